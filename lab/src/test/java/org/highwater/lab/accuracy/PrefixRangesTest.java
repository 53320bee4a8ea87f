package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.PlanCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges of prefixes on real meters and merges, with every answer held to exact counts. */
@Tag("slow")
class PrefixRangesTest {
  private static final int PACKET_BYTES = 1_000;

  private final Random random = new Random(1);
  private final List<Row> rows = new ArrayList<>();

  /** So many packets, each between one random address of the prefix and itself. */
  private void spread(String text, int packets) {
    Prefix prefix = Prefixes.parse(text).orElseThrow();
    boolean v6 = prefix.v6();
    for (int i = 0; i < packets; i++) {
      long high =
          v6 ? prefix.high() | (random.nextLong() & ~Prefix.highMask(true, prefix.length())) : 0;
      long free = (v6 ? -1L : 0xffff_ffffL) & ~Prefix.lowMask(v6, prefix.length());
      long low = prefix.low() | (random.nextLong() & free);
      rows.add(new Row(high, low, high, low, Header.of(v6, 1, 2, 17, 0), 1, PACKET_BYTES));
    }
  }

  private List<List<Row>> dealt(int switches) {
    Collections.shuffle(rows, random);
    List<List<Row>> traffic = Stream.<List<Row>>generate(ArrayList::new).limit(switches).toList();
    rows.forEach(row -> traffic.get(random.nextInt(switches)).add(row));
    return traffic;
  }

  private static List<Object> listed(Answer answer) {
    return answer.keys().stream().map(key -> key.key().getFirst()).toList();
  }

  private static Pipeline.Result run(List<Query> queries, List<List<Row>> traffic, long seed) {
    double packets = traffic.stream().mapToInt(List::size).sum();
    Envelope bytes = new Envelope(PACKET_BYTES * packets, PACKET_BYTES * packets);
    List<PlannedQuery> planned =
        Pipeline.planOf(queries, _ -> bytes, traffic.size(), seed).queries().stream()
            .map(each -> PlanCodec.decode(PlanCodec.encode(each)))
            .toList();
    Plan plan = new Plan(1, 1, 0, seed, traffic.size(), planned);
    return Pipeline.run(plan, null, traffic, 0, new SplittableRandom(seed), seed);
  }

  private static List<Oracle.Wrong> wrong(List<Oracle.Claim> claims, List<List<Row>> traffic) {
    Replay replay = (device, _, consumer) -> Pipeline.inBatches(traffic.get(device), consumer);
    return new Oracle(replay, 100_000).check(claims);
  }

  private static List<Answer> check(List<List<Row>> traffic, String... texts) {
    List<Query> queries = Stream.of(texts).map(QueryText::parse).toList();
    Pipeline.Result result = run(queries, traffic, 7);
    List<Oracle.Claim> claims = new ArrayList<>();
    for (int i = 0; i < texts.length; i++) {
      Answer answer = AnswerJson.parse(AnswerJson.write(result.answers().get(i)));
      DeviceSet all = DeviceSet.parse("0-" + (traffic.size() - 1));
      assertThat(AnswerForm.faults(queries.get(i), answer, all)).isEmpty();
      claims.add(new Oracle.Claim(queries.get(i), answer));
    }
    assertThat(wrong(claims, traffic)).isEmpty();
    assertThat(result.countersPeak()).isLessThanOrEqualTo(Budgets.COUNTERS);
    return result.answers();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 150})
  void theNarrowestPrefixesAreListedAtEveryLength(int switches) {
    spread("0.0.0.0/0", 40_000);
    // An even spread, and a host with a wider flood around it that is listed in its other half.
    spread("198.18.0.0/19", 6_000);
    spread("203.0.113.7/32", 6_000);
    spread("203.0.112.0/24", 6_000);
    spread("203.0.0.0/16", 1_000);
    spread("2001:db8:8000::/33", 6_000);
    spread("2001:db9::/61", 6_000);
    spread("2001:dba::2/127", 6_000);
    spread("ffff:ffff:ffff:ffff:8000::/65", 6_000);

    List<Answer> answers =
        check(
            dealt(switches),
            "SELECT dst_ip/16..32/32..128 HAVING bytes > 4.4M WITHIN 15%",
            "SELECT src_ip/16..32 HAVING packets > 5.3% WITHIN 15%",
            "SELECT dst_ip/20..24/0..1 HAVING bytes > 4.4M WITHIN 15%");

    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
    List<Object> inBoth =
        List.of(
            "198.18.0.0/19",
            "203.0.113.7/32",
            "203.0.112.0/24",
            "2001:db8:8000::/33",
            "2001:db9::/61");
    assertThat(listed(answers.get(0)))
        .hasSize(7)
        .containsAll(inBoth)
        .contains("2001:dba::2/127", "ffff:ffff:ffff:ffff:8000::/65");
    assertThat(listed(answers.get(1)))
        .hasSize(7)
        .containsAll(inBoth)
        .contains("2001:dba::/64", "ffff:ffff:ffff:ffff::/64");
    assertThat(listed(answers.get(2)))
        .containsExactlyInAnyOrder("203.0.113.0/24", "203.0.112.0/24", "::/1", "8000::/1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void skewedTrafficOfBothFamiliesIsAnsweredWithinEpsilon(long seed) {
    List<Answer> answers =
        check(
            new RandomCase(seed, 5, 20_000).switches,
            "SELECT dst_ip/0..32/0..128 HAVING bytes > 1% WITHIN 25%",
            "SELECT dst_ip/0..32/0..128 HAVING bytes > 10% WITHIN 5%",
            "SELECT src_ip/9..23/61..67 WHERE proto = tcp HAVING packets > 2% OF matched WITHIN 50%",
            "SELECT src_ip/0..0 HAVING packets > 2% WITHIN 10%");

    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
    assertThat(answers).noneMatch(answer -> answer.keys().isEmpty());
  }

  @Test
  void aSwitchWithFarMoreAddressesThanCountersStaysWithinEpsilon() {
    spread("0.0.0.0/0", 500_000);
    spread("2001:db8::/32", 200_000);
    spread("198.18.0.0/17", 20_000);
    spread("2001:db8:0:1::/79", 20_000);

    List<Answer> answers =
        check(
            dealt(1),
            "SELECT src_ip/16..32/40..128 HAVING bytes > 2% WITHIN 10%",
            "SELECT dst_ip/16..32/40..128 HAVING bytes > 15M WITHIN 10%");

    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
    assertThat(answers)
        .allSatisfy(
            answer ->
                assertThat(listed(answer))
                    .containsExactlyInAnyOrder("198.18.0.0/17", "2001:db8:0:1::/79"));
  }

  @Test
  void rangesThatNoSwitchCouldServeAreDegradedAndStillTrue() {
    spread("10.0.0.0/8", 70_000);
    spread("2001:db8::/32", 2_000);

    List<Answer> answers =
        check(
            dealt(1),
            IntStream.range(8, 11)
                .mapToObj(
                    from ->
                        "SELECT dst_ip/%d..32/32..128 HAVING bytes > 2k WITHIN 1%%".formatted(from))
                .toArray(String[]::new));

    assertThat(answers).allMatch(answer -> answer.status() == Answer.Status.DEGRADED);
    assertThat(answers).noneMatch(answer -> answer.keys().isEmpty());
  }

  /** Independent roundings of the addresses would fail this. */
  @Test
  void theErrorOfAWidePrefixIsThatOfOneKey() {
    IntStream.range(0, 20).forEach(n -> spread("10." + n + ".0.0/16", 900 + 12 * n));
    List<List<Row>> traffic = dealt(4);
    Query query = QueryText.parse("SELECT dst_ip/16..32 HAVING bytes > 1M WITHIN 10% DELTA 0.3");

    List<Oracle.Claim> claims =
        IntStream.range(0, 40)
            .mapToObj(seed -> run(List.of(query), traffic, seed).answers().getFirst())
            .map(answer -> new Oracle.Claim(query, answer))
            .toList();

    assertThat(claims).allMatch(claim -> claim.answer().epsilon() > 0.01);
    assertThat(claims).allMatch(claim -> claim.answer().status() == Answer.Status.OK);
    assertThat(wrong(claims, traffic)).hasSizeLessThanOrEqualTo(12);
  }

  /** The host has 1.6 MB of its /24's 2.5 in each epoch, and no address of the /19 has 10 kB. */
  @ParameterizedTest
  @CsvSource({"2M, 1, 1", "8M OVER 20s, 4, 1", "8M OVER 20s, 4, 4"})
  void aKeyStatesTheMostThatOneOfItsAddressesHas(String threshold, int epochs, int oneIn) {
    WindowRun run =
        new WindowRun("SELECT dst_ip/16..32 HAVING bytes > " + threshold + " WITHIN 20%", 3e7, 1);
    if (oneIn > 1) {
      run.sampleOneIn(oneIn);
    }
    for (int epoch = 0; epoch < 5; epoch++) {
      epochOfSlowCarpets();
      spread("192.0.2.9/32", 1_600);
      spread("192.0.2.128/25", 900);
      run.play(List.copyOf(rows));
    }

    Map<Object, ListedKey> keys =
        AnswerJson.parse(AnswerJson.write(run.answers().getLast())).keys().stream()
            .collect(Collectors.toMap(key -> key.key().getFirst(), key -> key));
    assertThat(keys.get("192.0.2.0/24").partUpper()).isBetween(1.6e6 * epochs, 2.2e6 * epochs);
    assertThat(keys.get("198.18.0.0/19").partUpper()).isBetween(1e3, 0.5e6 * epochs);
    assertThat(keys.get("203.0.113.7/32").partUpper()).isNull();
  }

  private List<Row> epochOfSlowCarpets() {
    rows.clear();
    spread("0.0.0.0/0", 12_000);
    spread("198.18.0.0/19", 3_000);
    spread("203.0.113.7/32", 3_000);
    spread("2001:db9::/61", 3_000);
    return List.copyOf(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"8.6M", "10%"})
  void aWindowKeepsTheLightAddressesOfAnEvenSpread(String threshold) {
    WindowRun run =
        new WindowRun(
            "SELECT dst_ip/16..32 HAVING bytes > " + threshold + " OVER 20s WITHIN 20%", 3e7, 1);
    for (int epoch = 0; epoch < 6; epoch++) {
      run.play(epochOfSlowCarpets(), DeviceSet.parse("0-2"));
      run.revise();
    }

    assertThat(listed(run.answers().getLast()))
        .containsExactlyInAnyOrder("198.18.0.0/19", "203.0.113.7/32", "2001:db9::/61");
    run.assertAllOkAndRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2_000, 8_000})
  void aWindowThatIsShortOfMemoryStaysTrue(int paneBytes) {
    WindowRun run =
        new WindowRun("SELECT dst_ip/0..32 HAVING bytes > 4M OVER 20s WITHIN 10%", 3e7, 1);
    run.leaveForAPane(paneBytes);
    for (int epoch = 0; epoch < 5; epoch++) {
      run.play(epochOfSlowCarpets());
    }

    assertThat(run.answers().getLast().reason()).contains("memory for windows");
    assertThat(run.wrong()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.2M", "8.6M OVER 20s"})
  void sampledInputIsBoundedAtEveryLength(String threshold) {
    WindowRun run =
        new WindowRun("SELECT dst_ip/16..32 HAVING bytes > " + threshold + " WITHIN 50%", 3e7, 1);
    run.sampleOneIn(4);
    for (int epoch = 0; epoch < 5; epoch++) {
      run.play(epochOfSlowCarpets());
    }

    assertThat(listed(run.answers().getLast())).contains("203.0.113.7/32").hasSize(3);
    assertThat(run.wrong()).isEmpty();
  }
}
