package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.ListHistory;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.PlanCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real meters and coordinators against the oracle, for queries on where traffic entered and whose
 * it is.
 */
class IngressAndLabelsTest {
  @Test
  void aDeviceFilterCountsOnlyItsSwitchesAndAllStillContribute() {
    RandomCase scene = new RandomCase(1, 12, 6_000);
    List<Answer> answers =
        check(
            scene,
            "SELECT src_ip WHERE device = 3 HAVING bytes > 2% OF matched WITHIN 10%",
            "SELECT src_ip WHERE device IN (0, 5-7) HAVING bytes > 0.5% OF total WITHIN 10%",
            "SELECT dst_port WHERE device != 0 AND proto = tcp HAVING packets > 1% OF matched WITHIN 10%",
            "SELECT proto WHERE device > 1 HAVING COUNT(DISTINCT src_ip) > 20 WITHIN 10%",
            "SELECT src_ip HAVING bytes > 1% WITHIN 10%");
    assertThat(answers).allSatisfy(answer -> assertThat(answer.contributors()).hasToString("0-11"));
  }

  @Test
  void devicesAndInterfacesAreKeysItemsAndFilters() {
    check(
        new RandomCase(2, 6, 9_000),
        "SELECT device HAVING bytes > 1% WITHIN 5%",
        "SELECT in_if HAVING packets > 1% WITHIN 5%",
        "SELECT in_if, dst_ip/16, device HAVING bytes > 0.5% WITHIN 10%",
        "SELECT src_ip, dst_ip, src_port, dst_port, proto, device, in_if HAVING bytes > 0.05% WITHIN 10%",
        "SELECT src_ip HAVING bytes > 1% WITHIN 10%",
        "SELECT src_ip WHERE in_if IN (1, 4294967295) HAVING bytes > 1% OF matched WITHIN 10%",
        "SELECT device WHERE in_if != 0 AND proto = udp AND device < 4 HAVING bytes > 5% OF matched WITHIN 10%",
        "SELECT device, in_if HAVING COUNT(DISTINCT src_ip) > 50 WITHIN 10%",
        "SELECT src_ip HAVING COUNT(DISTINCT device, in_if) > 8 WITHIN 10%",
        "SELECT proto HAVING COUNT(DISTINCT src_ip) > 50 WITHIN 10%",
        "SELECT proto WHERE in_if = 2 HAVING COUNT(DISTINCT src_ip, in_if) > 50 WITHIN 10%");
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4, 5})
  void labelsAreKeysItemsAndFilters(long seed) {
    check(
        new RandomCase(seed, 4, 9_000),
        "SELECT dst_ip@customers HAVING bytes > 1% WITHIN 5%",
        "SELECT dst_ip@customers HAVING bytes > 1% OF matched WITHIN 5%",
        "SELECT src_ip@peers, dst_ip@customers, in_if HAVING packets > 0.5% OF matched WITHIN 10%",
        "SELECT dst_ip, dst_ip@customers HAVING bytes > 0.5% OF matched WITHIN 10%",
        "SELECT src_ip, src_ip@customers, dst_ip, dst_ip@peers, src_port, dst_port, proto, device, in_if HAVING bytes > 0.5% OF matched WITHIN 10%",
        "SELECT proto WHERE src_ip IN @peers AND dst_ip IN @customers HAVING bytes > 1% OF matched WITHIN 5%",
        "SELECT src_ip@customers WHERE src_ip IN @peers HAVING bytes > 1% OF matched WITHIN 5%",
        "SELECT dst_ip WHERE dst_ip@customers IN ('Zoë 1', 'Zoë 2', 'Zoë 3', 'gone') HAVING bytes > 1% OF matched WITHIN 5%",
        "SELECT dst_ip@customers HAVING COUNT(DISTINCT src_ip) > 20 WITHIN 10%",
        "SELECT dst_ip@peers HAVING COUNT(DISTINCT dst_ip@customers) > 2 WITHIN 10%");
  }

  /**
   * More flows than fit the tally and the tables, so that wide keys are cached, sifted, reported
   * early and coarsened.
   */
  @Test
  @Tag("slow")
  void aCrowdedSwitchKeepsWideKeysApart() {
    List<String> texts = new ArrayList<>();
    for (int length = 17; length <= 32; length++) {
      texts.add(
          "SELECT src_ip/%d, dst_port, in_if HAVING bytes > 0.05%% WITHIN 10%%".formatted(length));
      texts.add(
          "SELECT src_ip/%d, dst_ip@customers HAVING packets > 0.05%% WITHIN 10%%"
              .formatted(length));
      texts.add(
          "SELECT dst_ip/%d WHERE in_if = 1 HAVING packets > 0.05%% WITHIN 10%%".formatted(length));
    }
    check(new RandomCase(6, 2, 150_000), texts.toArray(String[]::new));
  }

  @Test
  void aSwitchWithAnotherVersionOfAListOrWithoutItIsNoContributor() {
    RandomCase scene = new RandomCase(7, 4, 4_000);
    List<Query> queries =
        parse(
            "SELECT dst_ip@customers HAVING bytes > 1% OF matched WITHIN 5%",
            "SELECT proto HAVING bytes > 1% WITHIN 5%");
    Map<Prefix, String> entries = listOver(scene, 1);
    ListVersion older = version(1, "customers", listOver(scene, 2));
    ListVersion inForce = version(2, "customers", entries);
    ListVersion newer = version(3, "customers", listOver(scene, 3));
    List<ListVersion> bySwitch = List.of(inForce, older, newer, inForce.withContent(null));
    List<Answer> answers =
        Pipeline.run(
                plan(queries, 4, inForce),
                id -> plan(queries, 4, bySwitch.get(id)),
                scene.switches,
                0,
                new SplittableRandom(1),
                1)
            .answers();
    assertThat(answers.get(0).contributors()).hasToString("0");
    assertThat(answers.get(0).lists()).isEqualTo(Map.of("customers", 2));
    assertThat(answers.get(1).contributors()).hasToString("0-3");
    requireRight(scene, Map.of("customers", entries), queries, answers);
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 9})
  void routingFieldsAreKeysItemsAndFilters(long seed) {
    List<Answer> answers =
        check(
            routed(new RandomCase(seed, 4, 9_000)),
            "SELECT src_as HAVING bytes > 1% WITHIN 5%",
            "SELECT dst_as HAVING packets > 1% WITHIN 5%",
            "SELECT out_if, in_if HAVING bytes > 1% WITHIN 5%",
            "SELECT src_ip HAVING bytes > 1% WITHIN 10%",
            "SELECT out_if, dst_as, src_as, src_ip, src_ip@customers, dst_ip, dst_ip@peers, src_port, dst_port, proto, device, in_if HAVING bytes > 0.2% OF matched WITHIN 10%",
            "SELECT out_if, dst_as, src_as, src_ip, src_ip@customers, dst_ip, dst_ip@peers, src_port, dst_port, proto, device, in_if HAVING COUNT(DISTINCT proto) > 0.5 WITHIN 90%",
            "SELECT proto WHERE src_as IN (0, 4294967295) AND dst_as != 64500 AND out_if > 0 HAVING bytes > 1% OF matched WITHIN 5%",
            "SELECT src_as, out_if HAVING COUNT(DISTINCT dst_ip) > 20 WITHIN 10%",
            "SELECT dst_as HAVING COUNT(DISTINCT src_ip, dst_ip) > 500 WITHIN 30%",
            "SELECT proto HAVING COUNT(DISTINCT src_as, dst_as, out_if) > 20 WITHIN 5%");

    assertThat(answers).allSatisfy(answer -> assertThat(answer.contributors()).hasToString("0-3"));
  }

  @Test
  void oneRecordWithoutARoutingFieldLeavesItsSwitchOutOfTheQueriesThatNameIt() {
    RandomCase scene = routed(new RandomCase(10, 3, 4_000));
    scene.switches.get(1).add(300, Pipeline.Row.v4(1, 2, 40).routedBy(Map.of(Field.DST_AS, 1L)));

    assertThat(
            check(
                scene,
                "SELECT src_as HAVING bytes > 1% WITHIN 5%",
                "SELECT proto WHERE out_if >= 0 AND proto = tcp HAVING bytes > 1% WITHIN 5%",
                "SELECT proto HAVING COUNT(DISTINCT src_as) > 2 WITHIN 20%",
                "SELECT src_as WHERE device != 1 HAVING bytes > 1% WITHIN 5%",
                "SELECT dst_as HAVING bytes > 1% WITHIN 5%",
                "SELECT proto HAVING bytes > 1% WITHIN 5%"))
        .extracting(answer -> answer.missing().toString())
        .containsExactly("1", "1", "1", "", "", "");
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13})
  void negationsLeaveTrafficOut(long seed) {
    check(
        new RandomCase(seed, 3, 6_000),
        Stream.of(
                "src_ip NOT IN @peers",
                "src_ip IN @peers",
                "src_ip NOT IN (@peers, @customers, 255.0.0.0/8)",
                "dst_ip IN @customers AND dst_ip@customers NOT IN ('Zoë 1', 'Zoë 2', 'gone')",
                "dst_ip@peers != 'gone'",
                "src_ip NOT IN (0.0.0.0/0)",
                "dst_ip NOT IN (::/0)",
                "src_ip IN (0.0.0.0/1, ::/1) AND src_ip NOT IN (0.0.0.0/30, ::/126) AND dst_ip != 0.0.0.1",
                "tcp_flags NOT HAS (syn, NOT ack)",
                "tcp_flags HAS syn AND tcp_flags NOT HAS ack",
                "proto = tcp AND tcp_flags & 258 != 2",
                "tcp_flags & 65535 != 0")
            .map(where -> "SELECT proto WHERE " + where + " HAVING bytes > 1% OF matched WITHIN 5%")
            .toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(longs = {14, 15, 16})
  void aLimitKeepsTheLargestKeysAndBoundsTheOthers(long seed) {
    List<Answer> answers =
        check(
            new RandomCase(seed, 6, 20_000),
            "SELECT src_ip HAVING bytes > 0.1% WITHIN 20% LIMIT 1",
            "SELECT src_ip HAVING bytes > 0.1% WITHIN 20% LIMIT 20",
            "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 30 WITHIN 20% LIMIT 5",
            "SELECT proto HAVING packets > 1% WITHIN 20% LIMIT 1000");

    assertThat(answers).extracting(answer -> answer.keys().size()).containsExactly(1, 20, 5, 4);
    assertThat(answers).allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {17, 18, 19})
  void eachKeyIsJudgedByItsOwnThreshold(long seed) {
    List<Answer> answers =
        check(
            new RandomCase(seed, 4, 9_000),
            "SELECT dst_ip@customers HAVING packets > dst_ip@customers.limit ELSE 300 WITHIN 20%",
            "SELECT proto, dst_ip HAVING packets > dst_ip@customers.limit ELSE 300 WITHIN 20%",
            "SELECT src_ip/32/128, dst_ip@customers HAVING bytes > src_ip@peers.limit ELSE 1M WITHIN 20%",
            "SELECT dst_ip@customers HAVING COUNT(DISTINCT src_ip) > dst_ip@customers.limit ELSE 40 WITHIN 25%",
            "SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > dst_ip@customers.limit ELSE 40 WITHIN 25%");

    assertThat(answers).allMatch(answer -> answer.status() == Answer.Status.OK);
    // Few single addresses have many sources, so the last query may list no key with a value.
    assertThat(answers.subList(0, 4))
        .allSatisfy(
            answer ->
                assertThat(answer.keys().stream().map(Answer.ListedKey::threshold).distinct())
                    .hasSizeGreaterThan(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {17, 18, 19})
  void aFloorRaisesTheLimitsBelowItAndTheThresholdOfKeysWithout(long seed) {
    String select = "SELECT dst_ip@customers HAVING packets > dst_ip@customers.limit";
    List<Answer> answers =
        check(
            new RandomCase(seed, 4, 9_000),
            select + " ELSE 300 AT LEAST 100 WITHIN 20%",
            select + " ELSE 1 AT LEAST 100 WITHIN 20%");

    assertThat(answers).extracting(Answer::threshold).containsExactly(300.0, 1.0);
    assertThat(answers)
        .allMatch(answer -> answer.status() == Answer.Status.OK)
        .allSatisfy(
            answer ->
                assertThat(answer.keys())
                    .extracting(Answer.ListedKey::threshold)
                    .contains(100.0)
                    .allMatch(own -> own >= 100)
                    .anyMatch(own -> own > 100));
  }

  private static RandomCase routed(RandomCase scene) {
    Random random = new Random(2);
    long[] values = {0, 1, 64_500, 1L << 31, 0xffff_ffffL};
    scene.switches.forEach(
        rows ->
            rows.replaceAll(
                row ->
                    row.routedBy(
                        Field.ROUTING.stream()
                            .collect(
                                Collectors.toMap(
                                    field -> field,
                                    field -> values[random.nextInt(values.length)])))));
    return scene;
  }

  /** From 20 to some 20,000. Every fourth label has none. */
  private static <T> Map<String, T> limits(LongFunction<T> form) {
    return IntStream.range(0, 40)
        .filter(rank -> rank % 4 != 3)
        .boxed()
        .collect(
            Collectors.toMap(
                rank -> "Zoë " + rank, rank -> form.apply(Math.round(20 * Math.pow(1.2, rank)))));
  }

  private static List<Answer> check(RandomCase scene, String... texts) {
    Random random = new Random(1);
    int[] interfaces = {0, 1, 1, 2, 700, Integer.MAX_VALUE, Integer.MIN_VALUE, -1};
    scene.switches.forEach(
        rows ->
            rows.replaceAll(row -> row.enteringBy(interfaces[random.nextInt(interfaces.length)])));
    Map<String, Map<Prefix, String>> lists =
        Map.of("customers", listOver(scene, 1), "peers", listOver(scene, 2));
    List<Query> queries = parse(texts);
    Plan plan =
        plan(
            queries,
            scene.switches.size(),
            version(1, "customers", lists.get("customers")),
            version(2, "peers", lists.get("peers")));
    List<Answer> answers =
        Pipeline.run(plan, null, scene.switches, 0, new SplittableRandom(1), 1).answers();
    requireRight(scene, lists, queries, answers);
    return answers;
  }

  /** Every answer must be true to its bound, and list something. */
  private static void requireRight(
      RandomCase scene,
      Map<String, Map<Prefix, String>> lists,
      List<Query> queries,
      List<Answer> answers) {
    List<Oracle.Claim> claims =
        IntStream.range(0, queries.size())
            .mapToObj(
                i ->
                    new Oracle.Claim(
                        queries.get(i), AnswerJson.parse(AnswerJson.write(answers.get(i)))))
            .toList();
    Replay replay =
        (device, epoch, consumer) -> Pipeline.inBatches(scene.switches.get(device), consumer);
    ListHistory history =
        new ListHistory() {
          @Override
          public Map<Prefix, String> entries(String name, long epoch) {
            return lists.get(name);
          }

          @Override
          public Map<String, String> column(String name, String column, long epoch) {
            return limits(Long::toString);
          }
        };
    DeviceSet all = DeviceSet.parse("0-" + (scene.switches.size() - 1));
    assertThat(claims)
        .flatMap(claim -> AnswerForm.faults(claim.query(), claim.answer(), all))
        .isEmpty();
    assertThat(new Oracle(replay, history, scene.rows.size()).check(claims)).isEmpty();
    assertThat(answers).noneMatch(answer -> answer.keys().isEmpty());
  }

  private static List<Query> parse(String... texts) {
    return Stream.of(texts).map(QueryText::parse).toList();
  }

  /**
   * Nested prefixes of many lengths around the traffic's own addresses. A label has both families.
   */
  private static Map<Prefix, String> listOver(RandomCase scene, long seed) {
    Random random = new Random(seed);
    Map<Prefix, String> entries = new HashMap<>();
    for (int i = 0; i < 400; i++) {
      Pipeline.Row row = scene.rows.get(random.nextInt(scene.rows.size()));
      boolean v6 = Header.isV6(row.header());
      int length = v6 ? random.nextInt(60, 129) : random.nextInt(24, 33);
      entries.put(new Prefix(v6, row.dstHigh(), row.dstLow(), length), "Zoë " + random.nextInt(40));
    }
    return entries;
  }

  private static ListVersion version(int id, String name, Map<Prefix, String> entries) {
    return new ListVersion(
        id,
        name,
        id,
        0,
        PlannedQuery.STANDING,
        0,
        PrefixList.of(
            entries,
            Map.of(
                "limit",
                limits(limit -> new ColumnValue((double) limit, ColumnValue.Unit.AMOUNT)))));
  }

  /** Its queries have been through the wire's encoding. */
  private static Plan plan(List<Query> queries, int switches, ListVersion... lists) {
    List<PlannedQuery> planned =
        Pipeline.planOf(
                queries,
                query ->
                    query.threshold().byLabel() == null
                        ? new Envelope(1, 1)
                        : new Envelope(1e10, 1e10),
                switches,
                1)
            .queries()
            .stream()
            .map(each -> PlanCodec.decode(PlanCodec.encode(each)))
            .toList();
    return new Plan(9, 1, 0, HashSecrets.of(1), switches, planned, List.of(lists));
  }
}
