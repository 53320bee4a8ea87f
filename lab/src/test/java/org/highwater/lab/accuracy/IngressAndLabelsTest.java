package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.Header;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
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
    assertThat(
            new Oracle(replay, (name, epoch) -> lists.get(name), scene.rows.size()).check(claims))
        .isEmpty();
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
    return new ListVersion(id, name, id, 0, PlannedQuery.STANDING, 0, PrefixList.of(entries));
  }

  /** Its queries have been through the wire's encoding. */
  private static Plan plan(List<Query> queries, int switches, ListVersion... lists) {
    List<PlannedQuery> planned =
        Pipeline.planOf(queries, query -> new Envelope(1, 1), switches, 1).queries().stream()
            .map(each -> PlanCodec.decode(PlanCodec.encode(each)))
            .toList();
    return new Plan(9, 1, 0, HashSecrets.of(1), switches, planned, List.of(lists));
  }
}
