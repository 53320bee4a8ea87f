package org.highwater.lab.bench.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Oracle.Wrong;
import org.highwater.language.QueryText;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.api.Test;

/** Switch 1 is late. The key that is heavy there is too light at switch 0 to be listed. */
class ReferenceAnswersTest {
  private static final long EPOCH = 100;
  private static final int LATE_BYTES = 5_000;
  private static final Query QUERY =
      QueryJson.parse(
          """
          {"name": "q", "key": ["src_ip"], "measure": "bytes",
           "threshold": {"absolute": 1000}, "epsilon": 0.1}"""
              .getBytes(UTF_8));
  private static final Measurement SUM =
      new Measurement(1, QUERY.filter(), QUERY.key(), QUERY.measure(), false);
  private static final PlannedQuery PLANNED =
      new PlannedQuery(1, QUERY, SUM, new Envelope(1e6, 1e6), EPOCH, EPOCH, 2, 2);
  private static final Plan PLAN = new Plan(2, 1, 0, 7, 2, List.of(PLANNED));

  private final Answer first = mergeWith(LATE_BYTES).merge(DeviceSet.parse("0")).getFirst();
  private final ReferenceAnswers references =
      new ReferenceAnswers(mergeWith(LATE_BYTES), _ -> false);

  @Test
  void aRightExtensionPassesThoughItIsNotTheMergeOfItsContributors() {
    Answer extension = extensionWith(LATE_BYTES);
    Answer merged = mergeWith(LATE_BYTES).merge().getFirst();

    assertThat(Differences.between(extension, merged, false)).isNotEmpty();
    assertThat(check(first, extension)).isEmpty();
    assertThat(references.extensions()).isOne();
  }

  @Test
  void anExtensionThatIsOneByteOffIsWrongThoughItsIntervalHoldsTheTruth() {
    Answer extension = extensionWith(LATE_BYTES + 1);
    Answer merged = mergeWith(LATE_BYTES).merge().getFirst();

    assertThat(Differences.beyondTheirBounds(extension, merged)).isEmpty();
    assertThat(check(first, extension)).hasSize(1);
    assertThat(references.extensions()).isZero();
  }

  @Test
  void aRevisionThatCountsTheLateSwitchTwiceIsWrong() {
    LocalMerge twice = mergeWith(2 * LATE_BYTES);
    twice.merge(DeviceSet.parse("0"));

    assertThat(check(first, twice.merge().getFirst())).hasSize(1);
  }

  @Test
  void anExtensionWithoutItsEarlierRevisionIsWrong() {
    assertThat(check(extensionWith(LATE_BYTES))).hasSize(1);
  }

  @Test
  void anExtensionThatInheritsAWrongTotalIsWrongToo() {
    Query share = QueryText.parse("SELECT src_ip HAVING SUM(bytes) > 20% WITHIN 10%");
    Plan plan =
        PLAN.withQueries(
            List.of(new PlannedQuery(1, share, SUM, new Envelope(1e6, 1e6), EPOCH, EPOCH, 2, 2)));
    Answer before = mergeWith(plan, 401, LATE_BYTES).merge(DeviceSet.parse("0")).getFirst();
    LocalMerge right = mergeWith(plan, 400, LATE_BYTES);
    Answer extension = right.extend(List.of(before), DeviceSet.parse("1")).getFirst();
    List<Claim> claims = List.of(new Claim(share, before), new Claim(share, extension));

    assertThat(new ReferenceAnswers(right, _ -> false).check(claims)).hasSize(2);
  }

  private List<Wrong> check(Answer... answers) {
    return references.check(Stream.of(answers).map(each -> new Claim(QUERY, each)).toList());
  }

  private Answer extensionWith(int lateBytes) {
    return mergeWith(lateBytes).extend(List.of(first), DeviceSet.parse("1")).getFirst();
  }

  private static LocalMerge mergeWith(int lateBytes) {
    return mergeWith(PLAN, 400, lateBytes);
  }

  private static LocalMerge mergeWith(Plan plan, int punctualTotal, int lateBytes) {
    Catalog catalog = new Catalog(plan, DeviceSet.parse("0-1"), List.of(), Set.of());
    LocalMerge merge = new LocalMerge(EPOCH, catalog, 1, 1);
    report(merge, 0, 400, punctualTotal);
    report(merge, 1, lateBytes, lateBytes);
    return merge;
  }

  private static void report(LocalMerge merge, int device, int bytes, int total) {
    FrameBuilder frames = new FrameBuilder((_, frame, _) -> merge.add(device, frame));
    frames.open(EPOCH);
    BlockBuilder block = new BlockBuilder();
    block.addV4(new KeyLayout(QUERY.key()), 0, 0, bytes);
    frames.add(SUM.id(), block, 1, new Summary(bytes, 0, 0, 0, 0));
    frames.seal(new EpochTrailer(PLAN.version(), PLAN.baseVersion(), total, 1, 1));
  }
}
