package org.highwater.aggregation.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three switches each report 1,000 bytes of one key exactly. The fourth is the one in question. */
class ExclusionsTest {
  private static final long EPOCH = 20;
  private static final long ID = 3;
  private static final int ODD = 3;
  private static final String SHARE =
      "'measure': 'bytes', 'threshold': {'share': 0.1, 'of': 'matched'}";

  private Catalog catalog;
  private LocalMerge merge;
  private int oddUnknownFields;

  private void start(String measure, int participants) {
    start(measure, participants, ODD);
  }

  private void start(String measure, int participants, int exactSwitches) {
    String json = "{'name': 'q', 'key': ['src_ip'], 'epsilon': 0.2, " + measure + "}";
    Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    Measurement measurement =
        new Measurement(ID, query.filter(), query.key(), query.measure(), false);
    PlannedQuery planned =
        new PlannedQuery(ID, query, measurement, new Envelope(1e4, 5e3), EPOCH, EPOCH, 1, 1);
    Plan plan = new Plan(1, 1, 0, 7, ODD + 1, List.of(planned));
    catalog = new Catalog(plan, DeviceSet.parse("0-" + ODD), List.of(), Set.of());
    merge = new LocalMerge(EPOCH, catalog, participants, 1);
    for (int device = 0; device < exactSwitches; device++) {
      long mass = query.measure().isDistinct() ? 0 : 1_000;
      report(device, 1, mass, 1, new Summary(mass, 0, 0, 0, 0));
    }
  }

  /**
   * @param amount is reported for a key of its own at the odd switch, whatever the summary says
   * @param scale the quantum of a sum, or the sampling level of a distinct count
   */
  private void report(int device, int samplingRate, long amount, long scale, Summary summary) {
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> merge.add(device, frame));
    frames.open(EPOCH);
    BlockBuilder block = new BlockBuilder();
    if (amount > 0) {
      KeyLayout layout = new KeyLayout(catalog.plan().activeIn(EPOCH).get(0).query().key());
      block.addV4(layout, (device == ODD ? 2L : 1L) << 32, 0, amount);
    }
    frames.add(ID, block, scale, summary);
    frames.seal(
        new EpochTrailer(1, 1, 0, 0, samplingRate)
            .withUnknownFields(device == ODD ? oddUnknownFields : 0)
            .withSecret(catalog.plan().secrets().newest().version()));
  }

  private void assertOkWithoutTheOddSwitch(Answer answer) {
    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(answer.missing()).hasToString("" + ODD);
    assertThat(AnswerJson.parse(AnswerJson.write(answer)).leftOut())
        .isEqualTo(oddUnknownFields == 0 ? answer.missing() : DeviceSet.EMPTY);
    assertThat(answer.total()).isEqualTo(3_000);
    assertThat(answer.keys())
        .containsExactly(new Answer.ListedKey(List.of("0.0.0.1"), 3e3, 3e3, 3e3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void aSwitchStaysWhateverErrorItDeclares(int participants) {
    for (Summary large :
        List.of(
            new Summary(900, 1L << 50, 0, 0, 0),
            new Summary(900, 0, 1e20, 0, 0),
            new Summary(900, 0, 0, 200, 0),
            new Summary(900, 0, 1, 0, 200, 0),
            new Summary(4_000, 4_000, 0, 0, 0),
            new Summary(1 << 20, 1 << 20, 0, 0, 0),
            new Summary(900, 250, 0, 0, 0))) {
      start(SHARE, participants);
      report(ODD, 1, 900, 1, large);
      Answer answer = merge.merge().get(0);
      assertDegradedWithEverySwitch(answer);
      assertThat(answer.total()).isEqualTo(3_000 + large.mass());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void itsKeyIsListedAndTheReasonNamesIt(int participants) {
    start(SHARE, participants);
    report(ODD, 1, 900, 1, new Summary(900, 250, 0, 0, 0));

    Answer answer = merge.merge().get(0);

    assertThat(answer.keys()).extracting(Answer.ListedKey::key).contains(List.of("0.0.0.2"));
    assertThat(answer.reason()).contains("switch " + ODD + " declared 100% of the error");
  }

  @Test
  void aSwitchStaysWhateverItsSamplingLevel() {
    start("'measure': {'distinct': ['dst_ip']}, 'threshold': {'absolute': 2000}", 2);
    report(ODD, 1, 0, PairSampling.MAX_LEVEL, Summary.ofPairs(0, 0, 0, false));
    assertDegradedWithEverySwitch(merge.merge().get(0));
  }

  private static void assertDegradedWithEverySwitch(Answer answer) {
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.missing().isEmpty()).isTrue();
  }

  /** The samples choose among three sets of two strata, and each needs a part of delta. */
  @Test
  void theBoundPaysForEverySetOfSwitchesThatCouldBeLeftOut() {
    double[] epsilons = new double[2];
    for (int strata = 1; strata <= 2; strata++) {
      start(SHARE, 2, 1);
      report(1, 1, 1_000, 1, new Summary(1_000, 0, 9, 0, 0));
      report(2, 1_024 * strata, 0, 1, new Summary(0, 0, 0, 0, 0));
      report(ODD, 1_024, 0, 1, new Summary(0, 0, 0, 0, 0));
      Answer answer = merge.merge().get(0);
      assertThat(answer.contributors()).hasToString("0-1");
      epsilons[strata - 1] = answer.epsilon();
    }
    assertThat(epsilons[1]).isGreaterThan(epsilons[0]);
  }

  @Test
  void aSampledSwitchIsLeftOutOnlyIfItSampledNoneOfTheTraffic() {
    start(SHARE, 2);
    report(ODD, 1_024, 900, 1, new Summary(0, 0, 0, 0, 0));
    assertOkWithoutTheOddSwitch(merge.merge().get(0));
    assertThat(merge.merge()).as("a revision").isEmpty();

    start(SHARE, 2);
    report(ODD, 1_024, 65_536, 1, new Summary(65_536, 0, 0, 0, 0));
    Answer answer = merge.merge().get(0);
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.sampled()).hasToString("" + ODD);
  }

  @Test
  void aSampledSwitchWhoseSamplesAreAllInItsBoundIsNotLeftOut() {
    start(SHARE, 2);
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> merge.add(ODD, frame));
    frames.open(EPOCH);
    InputSampling inBatches = new InputSampling(1_024, 1_500, 0, 3_600 * 1_024);
    frames.seal(
        new EpochTrailer(
            1, 1, 0, 0, inBatches, List.of(), catalog.plan().secrets().newest().version()));

    Answer answer = merge.merge().get(0);
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.sampled()).hasToString("" + ODD);
  }

  private void reportJumbos(int device, int rate, long mass, long sealed, long unmatched) {
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> merge.add(device, frame));
    frames.open(EPOCH);
    frames.add(
        ID,
        new BlockBuilder(),
        1,
        new Summary(mass, 0, 0, 0, 0).withUnmatchedJumboBytes(unmatched));
    InputSampling sampling = new InputSampling(rate, InputSampling.JUMBO_PACKET_BYTES, sealed, 0);
    frames.seal(
        new EpochTrailer(
            1, 1, 0, 0, sampling, List.of(), catalog.plan().secrets().newest().version()));
  }

  /** Switch 0 has only jumbo packets. The odd one is so coarse that it is left out. */
  private double epsilonBeside(int oddRate, long oddSealed, long oddUnmatched) {
    start("'measure': 'bytes', 'threshold': {'absolute': 1e8}", 2, 0);
    reportJumbos(0, 4, 1_000_000_000, 1_000_000_000, 0);
    reportJumbos(ODD, oddRate, 0, oddSealed, oddUnmatched);
    Answer answer = merge.merge().get(0);
    assertThat(answer.leftOut().contains(ODD)).isEqualTo(oddRate > 4);
    return answer.epsilon();
  }

  @Test
  void aSwitchThatIsLeftOutTakesNoJumboBytesOffThoseThatStay() {
    assertThat(epsilonBeside(65_536, 1L << 40, 1L << 40)).isEqualTo(epsilonBeside(65_536, 0, 0));
  }

  @Test
  void aSwitchCannotDeclareAnothersJumboBytesToBeUnmatched() {
    assertThat(epsilonBeside(4, 0, 1L << 40)).isEqualTo(epsilonBeside(4, 0, 0));
  }

  @Test
  void aRevisionKeepsTheSwitchesOfTheAnswerBefore() {
    start(SHARE, 2);
    report(ODD, 1_024, 0, 1, new Summary(0, 0, 0, 0, 0));
    assertThat(merge.merge(DeviceSet.parse("" + ODD)).get(0).contributors()).hasToString("" + ODD);
    assertThat(merge.merge().get(0).missing().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "1 | 'tcp_flags': {'mask': 18, 'value': 2} | 3",
        "14 | 'tcp_flags': {'mask': 18, 'value': 2} | \"\"",
        "1 | 'tcp_flags': {'mask': 18, 'value': 2}, 'device': [[0, 2]] | \"\"",
        "4 | 'dst_port': [53] | 3",
        "11 | 'dst_port': [53] | \"\"",
        "2 | 'src_port': [53] | 3",
        "8 | 'proto': [17] | 3",
        "15 | 'dst_ip': ['10.0.0.0/8'] | \"\""
      })
  void aSwitchIsMissingFromOnlyTheQueriesThatReadAFieldWhichItDidNotSee(
      int unknownFields, String filter, String missing) {
    oddUnknownFields = unknownFields;
    for (int participants : new int[] {1, 2}) {
      start(SHARE + ", 'filter': {" + filter + "}", participants);
      report(ODD, 1, 900, 1, new Summary(900, 0, 0, 0, 0));
      Answer answer = merge.merge().get(0);
      assertThat(answer.missing()).hasToString(missing);
      assertThat(answer.total()).isEqualTo(missing.isEmpty() ? 3_900 : 3_000);
    }
  }

  @Test
  void aSwitchIsMissingFromADistinctCountOfAFieldThatItDidNotSee() {
    oddUnknownFields = UnknownFields.DST_PORT;
    start("'measure': {'distinct': ['dst_port']}, 'threshold': {'absolute': 2000}", 2);
    report(ODD, 1, 0, 1, new Summary(0, 0, 0, 0, 0));
    assertThat(merge.merge().get(0).missing()).hasToString("" + ODD);
  }
}
