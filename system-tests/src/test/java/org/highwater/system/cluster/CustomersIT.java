package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.highwater.client.HighwaterClient;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.ListHistory;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * "Over 10 Gbps to any of 5,000 customers" is one query, on real processes. Its list changes while
 * a switch is paused, a coordinator dies and a switch restarts, and the oracle checks every answer.
 */
class CustomersIT {
  private static final int SWITCHES = 4;
  private static final DeviceSet ALL = DeviceSet.parse("0-3");
  private static final int TRACE_SECONDS = 240;
  private static final int BACKGROUND_A_SECOND = 2_000;
  private static final long GIGABIT_BYTES = 125_000_000;

  private static final Prefix ACME = prefix("203.0.112.0/22");
  private static final Prefix RESOLD = prefix("203.0.115.0/26");
  private static final Prefix GLOBEX_V4 = prefix("198.51.100.0/24");
  private static final Prefix GLOBEX_V6 = prefix("2001:db8::/32");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random random = new Random(1);
  private final Map<Prefix, String> customers = customers();
  private final Map<Prefix, String> networks = networks();

  @Test
  void theAnswerNamesTheCustomer() throws Exception {
    Path traces = writeTraces();
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, shiftMs))
            .switchesPerProcess(2)
            .lightLoad();
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      Path csv = directory.resolve("customers.csv");
      Files.writeString(
          csv,
          customers.entrySet().stream()
              .map(entry -> entry.getKey() + ",\"" + entry.getValue() + "\"\n")
              .collect(Collectors.joining("", "prefix,customer\n", "")));
      assertThat(
              Shell.highwater("lists", "import", "customers", csv, "--cluster", cluster.directory())
                  .succeeds())
          .contains("5000 labels");
      Shell.highwater("devices", "name", "2=fra-edge-1", "--cluster", cluster.directory())
          .succeeds();
      client.putList("asns", asText(networks));
      List<Query> queries =
          QueryText.parseAll(
              """
          SELECT dst_ip@customers HAVING SUM(bytes) > 10 Gbps WITHIN 10%;
          SELECT device, in_if WHERE dst_ip@customers = 'Acme, Inc.' AND device != 'fra-edge-1'
            HAVING SUM(bytes) > 1 Gbps WITHIN 10%;
          SELECT src_ip@asns WHERE dst_ip IN @customers HAVING SUM(bytes) > 1% OF matched WITHIN 20%;
          SELECT dst_ip@customers HAVING COUNT(DISTINCT device, in_if) > 3 WITHIN 25%
          """,
              DeviceNames.of(client::deviceNames));
      List<Reader> readers =
          queries.stream().map(query -> new Reader(client, client.submit(query))).toList();
      Reader heavy = readers.get(0);
      // A query waits for its lists, so the last to be submitted need not be the last to start.
      long first = readers.stream().mapToLong(Reader::nextEpoch).max().orElseThrow();

      // No address or /24 of Acme's gets 10 Gbps, nor does either of Globex's families.
      assertThat(keys(heavy.answer(first)))
          .containsExactly(List.of("Acme, Inc."), List.of("Globex"));
      assertThat(keys(readers.get(1).answer(first)))
          .containsExactlyInAnyOrder(List.of(0, 100), List.of(1, 101), List.of(3, 103));
      assertThat(keys(readers.get(2).answer(first))).contains(List.of("AS64500"));
      for (Reader reader : readers) {
        assertThat(reader.answer(first).status()).isEqualTo(Answer.Status.OK);
        assertThat(reader.answer(first).contributors()).isEqualTo(ALL);
      }

      // A label that sorts first changes the number of every other one.
      Map<Prefix, String> changed = new HashMap<>(customers);
      changed.put(GLOBEX_V6, "A new customer");
      changed.put(RESOLD, "A new customer");
      String paused = cluster.switchProcesses().get(0).name();
      cluster.pause(paused);
      long changedFrom =
          client.putList("customers", asText(changed)).required("first_epoch").asLong();
      cluster.kill("coordinator-0");
      assertThat(heavy.answer(changedFrom).contributors()).hasToString("2-3");
      cluster.resume(paused);
      cluster.restart("coordinator-0", cluster.switchProcesses().get(1).name());
      cluster.awaitHealthy();
      long last = heavy.nextEpoch();
      for (Reader reader : readers) {
        assertThat(reader.answer(last).contributors()).isEqualTo(ALL);
      }
      assertThat(keys(heavy.answer(last))).containsExactly(List.of("Acme, Inc."));

      List<Oracle.Claim> claims = new ArrayList<>();
      for (int i = 0; i < queries.size(); i++) {
        for (Answer answer : readers.get(i).everyRevision(last)) {
          assertThat(AnswerForm.faults(queries.get(i), answer, ALL)).isEmpty();
          assertThat(answer.lists())
              .containsEntry("customers", answer.epoch() < changedFrom ? 1 : 2);
          claims.add(new Oracle.Claim(queries.get(i), answer));
        }
      }
      ListHistory history =
          (name, epoch) ->
              name.equals("asns") ? networks : epoch < changedFrom ? customers : changed;
      assertThat(new Oracle(Replay.ofTraces(traces, shiftMs), history, 1e5).check(claims))
          .isEmpty();
    }
  }

  /** From /18 to /28 and from /32 to /48, with some inside others. */
  private Map<Prefix, String> customers() {
    Map<Prefix, String> all = new LinkedHashMap<>();
    while (all.size() < 4_998) {
      Prefix prefix =
          random.nextInt(5) == 0
              ? new Prefix(
                  true, 0x2a00L << 48 | random.nextLong() >>> 20, 0, random.nextInt(32, 49))
              : new Prefix(false, 0, 64L << 24 | random.nextInt(1 << 26), random.nextInt(18, 29));
      all.putIfAbsent(prefix, "customer " + all.size());
    }
    all.put(ACME, "Acme, Inc.");
    all.put(RESOLD, "customer 7");
    all.put(GLOBEX_V4, "Globex");
    all.put(GLOBEX_V6, "Globex");
    return all;
  }

  /** As large as a list can be. */
  private Map<Prefix, String> networks() {
    Map<Prefix, String> all = new HashMap<>(Map.of(prefix("192.0.2.0/24"), "AS64500"));
    while (all.size() < PrefixList.MAX_PREFIXES) {
      all.put(
          new Prefix(false, 0, random.nextInt(1 << 30), random.nextInt(16, 25)),
          "AS" + random.nextInt(30_000));
    }
    return all;
  }

  private Path writeTraces() throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    List<Prefix> targets = List.copyOf(customers.keySet());
    RecordBatch batch = new RecordBatch();
    for (int device = 0; device < SWITCHES; device++) {
      try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-" + device + ".ipfix"))) {
        for (long tick = 0; tick < TRACE_SECONDS * 10; tick++) {
          batch.size = 0;
          // Over the four switches: 14 Gbps to Acme, 2 to its resold part, and 6 + 6 to Globex.
          flood(
              batch,
              tick,
              new Prefix(false, 0, ACME.low() + 256L * device + 200, 32),
              3.5,
              100 + device);
          flood(batch, tick, RESOLD, 0.5, 7);
          flood(batch, tick, GLOBEX_V4, 1.5, 8);
          flood(batch, tick, GLOBEX_V6, 1.5, 8);
          for (int i = 0; i < BACKGROUND_A_SECOND / 10; i++) {
            Prefix target = targets.get(random.nextInt(1 + random.nextInt(targets.size() - 4)));
            add(
                batch,
                tick,
                random.nextInt(1 << 30),
                target,
                random.nextInt(40, 200_000),
                1 + random.nextInt(2));
          }
          writer.write(batch);
        }
      }
    }
    return traces;
  }

  private static void flood(
      RecordBatch batch, long tick, Prefix target, double gigabits, int inIf) {
    add(batch, tick, 0xc0000201L, target, (long) (gigabits * GIGABIT_BYTES / 10), inIf);
  }

  private static void add(
      RecordBatch batch, long tick, long source, Prefix target, long bytes, int inIf) {
    batch.add(
        100 * tick,
        0,
        source,
        target.high(),
        target.low(),
        Header.of(target.v6(), 53, 999, 17, 0),
        1 + bytes / 1_000,
        bytes);
    batch.setLastInIf(inIf);
  }

  private static List<List<Object>> keys(Answer answer) {
    return answer.keys().stream().map(Answer.ListedKey::key).toList();
  }

  private static Map<String, String> asText(Map<Prefix, String> entries) {
    return entries.entrySet().stream()
        .collect(Collectors.toMap(entry -> entry.getKey().toString(), Map.Entry::getValue));
  }

  private static Prefix prefix(String text) {
    return Prefixes.parse(text).orElseThrow();
  }
}
