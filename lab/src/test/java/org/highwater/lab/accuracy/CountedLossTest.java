package org.highwater.lab.accuracy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real meters and merges, whose switches lose packets and say how many, against a naive count of
 * what really flowed. {@code -Dcases=N} runs more random cases.
 */
class CountedLossTest {
  private static final String BYTES = "'key': ['dst_ip'], 'measure': 'bytes', ";

  /** What entered one switch, and what it made of that. */
  private static final class Link {
    final List<Row> flowed = new ArrayList<>();
    final List<Row> read = new ArrayList<>();
    InputLoss loss = InputLoss.NONE;

    Link reads(List<Row> rows) {
      flowed.addAll(rows);
      read.addAll(rows);
      return this;
    }

    Link drops(List<Row> rows) {
      flowed.addAll(rows);
      rows.forEach(row -> loss = loss.plus(InputLoss.dropped(packets(row), row.bytes())));
      return this;
    }

    Link readsWithout(int fields, List<Row> rows) {
      flowed.addAll(rows);
      for (Row row : rows) {
        long was = row.header();
        long header =
            Header.of(
                Header.isV6(was),
                (fields & UnknownFields.SRC_PORT) != 0 ? 0 : Header.srcPort(was),
                (fields & UnknownFields.DST_PORT) != 0 ? 0 : Header.dstPort(was),
                (fields & UnknownFields.PROTO) != 0 ? 44 : Header.proto(was),
                (fields & UnknownFields.TCP_FLAGS) != 0 ? 0 : Header.tcpFlags(was));
        read.add(
            new Row(
                row.srcHigh(),
                row.srcLow(),
                row.dstHigh(),
                row.dstLow(),
                header,
                row.packets(),
                row.bytes()));
        loss = loss.plus(InputLoss.partlyRead(fields, packets(row), row.bytes()));
      }
      return this;
    }

    /** A random record may have no packets, and still be an item of a distinct count. */
    private static long packets(Row row) {
      return Math.max(1, row.packets());
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("cases", 6));
  }

  /** Losses fall on whole ports, so that they take much of some keys and nothing of others. */
  @ParameterizedTest
  @MethodSource("seeds")
  void answersAreTrueOfWhatFlowed(long seed) throws UnknownHostException {
    RandomCase scene = new RandomCase(seed, 4, 2_000);
    SplittableRandom random = new SplittableRandom(seed);
    int oneIn = 3 << (2 * (seed % 3));
    List<Link> links = new ArrayList<>();
    for (List<Row> rows : scene.switches) {
      Link link = new Link();
      int fields = 1 + random.nextInt(UnknownFields.ALL);
      for (Row row : rows) {
        int fate = Header.dstPort(row.header()) % oneIn;
        if (fate == oneIn - 1 && seed % 2 == 0) {
          link.drops(List.of(row));
        } else if (fate == oneIn - 2) {
          link.readsWithout(fields, List.of(row));
        } else {
          link.reads(List.of(row));
        }
      }
      links.add(link);
    }
    List<Query> queries = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      Query shape = scene.shape();
      queries.add(scene.near(shape, new NaiveCount(shape, scene.rows)));
    }

    assertThat(checkedAnswers(queries, links))
        .filteredOn(each -> !each.keys().isEmpty())
        .hasSizeGreaterThan(25);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BYTES + "'threshold': {'absolute': 500000}",
        BYTES + "'threshold': {'share': 0.25}",
        BYTES + "'threshold': {'share': 0.25, 'of': 'matched'}, 'filter': {'dst_port': [2]}",
        "'key': ['dst_ip'], 'measure': 'packets', 'threshold': {'absolute': 5000}",
        "'key': ['dst_ip'], 'measure': {'distinct': ['src_ip']}, 'threshold': {'absolute': 5000}"
      })
  void aFewLostPacketsLeaveAnAnswerOkAndAWholeFloodDegradesIt(String text)
      throws UnknownHostException {
    Link healthy = new Link().reads(flood(1, 10_000));

    Answer few =
        checkedAnswer(text, healthy, new Link().reads(flood(2, 10_000)).drops(flood(3, 7)));
    Answer many =
        checkedAnswer(text, healthy, new Link().reads(flood(2, 3)).drops(flood(3, 30_000)));

    assertThat(few.status()).isEqualTo(Answer.Status.OK);
    assertThat(few.keys()).hasSize(2);
    assertThat(many.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(many.reason())
        .isEqualTo(
            "input was lost: up to 30000 packets with up to 3000000 bytes were dropped; switch 1"
                + " had 30000 of them");
    assertThat(many.keys()).hasSize(1);
    assertThat(many.keys().get(0).lower()).isGreaterThan(many.threshold());
  }

  @Test
  void aLossAtASwitchThatTheFilterLeavesOutTouchesOnlyAShareOfTheTotal()
      throws UnknownHostException {
    Link[] links = {new Link().reads(flood(1, 100)), new Link().drops(flood(1, 900))};
    String filtered = BYTES + "'filter': {'device': [0]}, 'threshold': ";

    Answer ofMatched = checkedAnswer(filtered + "{'share': 0.5, 'of': 'matched'}", links);
    Answer ofTotal = checkedAnswer(filtered + "{'share': 0.5}", links);

    assertThat(ofMatched.status()).isEqualTo(Answer.Status.OK);
    assertThat(ofMatched.sampled().isEmpty()).isTrue();
    assertThat(ofTotal.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(ofTotal.sampled()).hasToString("1");
  }

  @Test
  void portsThatWereMadeUpMayOverstateAnyKey() throws UnknownHostException {
    Link link = new Link().reads(flood(1, 1_000));
    link.read.addAll(flood(1, 900));
    link.flowed.addAll(new Link().readsWithout(UnknownFields.PORTS, flood(1, 900)).read);
    link.loss = InputLoss.partlyRead(UnknownFields.PORTS | UnknownFields.GUESSED, 900, 90_000);

    Answer byPort =
        checkedAnswer(
            "'key': ['dst_port'], 'measure': 'packets', 'threshold': {'absolute': 500}", link);

    assertThat(byPort.keys().get(0).lower()).isLessThanOrEqualTo(1_000);
  }

  @Test
  void unknownPortsTouchOnlyQueriesOnPortsAndHideNoFloodElsewhere() throws UnknownHostException {
    Link[] links = {
      new Link().reads(flood(1, 1_000)),
      new Link().readsWithout(UnknownFields.PORTS, flood(2, 9_000))
    };
    String rest = "'measure': 'packets', 'threshold': {'absolute': 500}";

    Answer byAddress = checkedAnswer("'key': ['dst_ip'], " + rest, links);
    Answer byPort = checkedAnswer("'key': ['dst_port'], " + rest, links);
    Answer ofOnePort =
        checkedAnswer("'key': ['dst_ip'], 'filter': {'dst_port': [2]}, " + rest, links);

    assertThat(byAddress.status()).isEqualTo(Answer.Status.OK);
    assertThat(byPort.reason()).contains("9000 packets", "showed no dst_port");
    assertThat(byPort.keys().get(0).lower()).as("port 0").isZero();
    assertThat(byPort.keys().get(1).lower()).isGreaterThan(900);
    assertThat(ofOnePort.keys().get(0).lower()).isGreaterThan(900);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BYTES + "'threshold': {'absolute': 500}",
        BYTES + "'threshold': {'share': 0.25}",
        "'key': ['dst_ip'], 'measure': {'distinct': ['src_ip']}, 'threshold': {'absolute': 50}"
      })
  void aSwitchThatLostEverythingDoesNotSayThatNothingFlowed(String text)
      throws UnknownHostException {
    Link link = new Link().drops(flood(1, 100));
    assertThat(checkedAnswer(text, link).status()).isEqualTo(Answer.Status.DEGRADED);

    link.reads(flood(2, 100)).loss = InputLoss.dropped(Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(checkedAnswer(text, link, link).status()).isEqualTo(Answer.Status.DEGRADED);
  }

  /** One packet of 100 bytes to port 2 from each of so many sources. */
  private static List<Row> flood(long victim, int sources) {
    return LongStream.range(0, sources).mapToObj(source -> Row.v4(source, victim, 100)).toList();
  }

  private static Answer checkedAnswer(String text, Link... links) throws UnknownHostException {
    String json = "{'name': 'q', 'epsilon': 0.2, " + text + "}";
    Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    return checkedAnswers(List.of(query), List.of(links)).get(0);
  }

  private static List<Answer> checkedAnswers(List<Query> queries, List<Link> links)
      throws UnknownHostException {
    Plan plan = Pipeline.planOf(queries, query -> new Envelope(4e6, 2e6), links.size(), 7);
    DeviceSet all = DeviceSet.parse("0-" + (links.size() - 1));
    LocalMerge merge =
        new LocalMerge(Pipeline.EPOCH, new Catalog(plan, all, List.of(), Set.of()), 2, 1);
    for (int id = 0; id < links.size(); id++) {
      int device = id;
      Meter meter =
          new Meter(
              id,
              (epoch, frame, last) -> merge.add(device, frame),
              new SplittableRandom(id),
              false);
      meter.open(Pipeline.EPOCH, plan, new PlanCompiler().compile(plan, Pipeline.EPOCH, id));
      Pipeline.measure(meter, links.get(id).read, null);
      meter.seal(InputQuality.EXACT.plus(links.get(id).loss));
    }
    List<Answer> answers = merge.merge();
    for (int i = 0; i < queries.size(); i++) {
      assertThat(answers.get(i).contributors()).isEqualTo(all);
      check(queries.get(i), links, answers.get(i));
    }
    return answers;
  }

  private static void check(Query query, List<Link> links, Answer answer)
      throws UnknownHostException {
    List<Row> included = new ArrayList<>();
    List<Row> others = new ArrayList<>();
    for (int id = 0; id < links.size(); id++) {
      (query.filter().includesDevice(id) ? included : others).addAll(links.get(id).flowed);
    }
    NaiveCount truth = new NaiveCount(query, included);
    long total =
        query.threshold() instanceof Threshold.ShareOfTotal
            ? truth.whole + new NaiveCount(query, others).whole
            : truth.matched;
    if (query.threshold() instanceof Threshold.Share && answer.sampled().isEmpty()) {
      assertThat(answer.total()).isEqualTo(total);
    }
    double threshold =
        query.threshold().value() * (query.threshold() instanceof Threshold.Share ? total : 1);
    boolean ok = answer.status() == Answer.Status.OK;
    assertThat(ok).isEqualTo(answer.epsilon() <= query.epsilon());

    Map<List<Object>, Long> unlisted = new HashMap<>(truth.values);
    List<Answer.ListedKey> wrong = new ArrayList<>();
    for (Answer.ListedKey key : answer.keys()) {
      Long known = unlisted.remove(NaiveCount.parse(query.key(), key.key()));
      long value = known == null ? 0 : known;
      double widest = 3 * query.epsilon() * Math.max(answer.threshold(), key.estimate());
      if (Math.min((double) value, key.estimate()) < key.lower()
          || Math.max((double) value, key.estimate()) > key.upper()
          || value < (1 - answer.epsilon()) * threshold
          || (ok && key.upper() - key.lower() > widest)) {
        wrong.add(key);
      }
    }
    unlisted.values().removeIf(value -> value == 0 || value <= (1 + answer.epsilon()) * threshold);
    assertThat(wrong).as("wrongly listed for %s", query).isEmpty();
    assertThat(unlisted).as("missed for %s", query).isEmpty();
  }
}
