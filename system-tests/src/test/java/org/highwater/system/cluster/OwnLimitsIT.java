package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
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
import org.highwater.lab.oracle.WindowRules;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One query watches 2,000 customers whose limits span three orders of magnitude, beside top N, AS
 * numbers and a negation. Customers are planted just outside the bound. The limits change, and
 * processes are paused, killed and cut off. The oracle checks every revision.
 */
class OwnLimitsIT {
  private static final int CUSTOMERS = 2_000;
  private static final int SWITCHES = 4;

  /** Its records have no routing fields. */
  private static final int CAPTURE = 3;

  private static final DeviceSet ALL = DeviceSet.parse("0-3");
  private static final int TRACE_EPOCHS = 60;
  private static final long TRUSTED = 0xc0000201L;

  private static final List<Query> QUERIES =
      QueryText.parseAll(
          """
    SELECT dst_ip@customers WHERE src_ip NOT IN @trusted
      HAVING SUM(bytes) > dst_ip@customers.limit ELSE 10 Gbps WITHIN 20% NAMED 'customers';
    SELECT dst_ip@customers WHERE src_ip NOT IN @trusted
      HAVING SUM(bytes) > dst_ip@customers.limit ELSE 10 Gbps OVER 15s WITHIN 20% NAMED 'sustained';
    SELECT dst_ip WHERE dst_ip IN (64.0.0.0/14) AND src_ip NOT IN (192.0.2.0/24)
      HAVING SUM(bytes) > dst_ip@customers.limit ELSE 10 Gbps WITHIN 20% NAMED 'hosts';
    SELECT dst_ip HAVING SUM(bytes) > 0.1% WITHIN 20% LIMIT 10 NAMED 'top';
    SELECT src_as WHERE device != 3 HAVING SUM(bytes) > 0.1% OVER 20s WITHIN 20% LIMIT 20 NAMED 'networks';
    SELECT out_if WHERE device != 3 AND dst_as != 4200000000 HAVING COUNT(DISTINCT dst_as) > 100 WITHIN 20%
    """);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void everyCustomerIsJudgedByItsOwnLimit() throws Exception {
    Path traces = writeTraces();
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, shiftMs))
            .switchesPerProcess(2)
            .lightLoad()
            .isolate(true);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      assertThat(highwater(cluster, "lists", "import", "customers", spreadsheet()))
          .contains("2000 labels and their limit");
      client.putList("trusted", Map.of("192.0.2.1", "scrubber"));
      while (client
          .call(Request.get("/v1/devices"))
          .path("devices")
          .valueStream()
          .anyMatch(device -> device.at("/stats/bytes").asLong() == 0)) {
        Thread.sleep(200);
      }
      checkRefusals(client);
      List<Reader> readers =
          QUERIES.stream().map(query -> new Reader(client, client.submit(query))).toList();
      Reader customers = readers.get(0);
      long full = readers.stream().mapToLong(Reader::nextEpoch).max().orElseThrow() + 2;
      assertThat(customers.answer(full).keys()).hasSize(CUSTOMERS / 10);
      assertThat(readers.get(1).answer(full).keys()).hasSize(CUSTOMERS / 10);
      assertThat(highwater(cluster, "query", "history", "sustained", "--from", full, "--to", full))
          .contains("200 keys over dst_ip@customers.limit in 15 s")
          .containsPattern("c1990 +11.6 Gbps .* 9.69 Gbps");
      checkBreakingVersions(client, customers.query().id());

      String paused = cluster.switchProcesses().get(0).name();
      cluster.pause(paused);
      long halvedFrom =
          client
              .call(Request.put("/v1/lists/customers", list(0.5)))
              .required("first_epoch")
              .asLong();
      cluster.kill("coordinator-0");
      assertThat(customers.answer(halvedFrom).contributors()).hasToString("2-3");
      cluster.cut(List.of(paused), false);
      cluster.resume(paused);
      cluster.restart("coordinator-0", cluster.switchProcesses().get(1).name());
      customers.answer(halvedFrom + 1);
      cluster.heal();
      cluster.awaitHealthy();
      long last = customers.nextEpoch();
      assertThat(customers.answer(last).keys()).hasSize(2 * CUSTOMERS / 10);

      JsonNode trusted = client.call(Request.get("/v1/lists/trusted"));
      List<JsonNode> versions = List.of(list(1), list(0.5));
      ListHistory lists =
          new ListHistory.OfBodies(
              (name, epoch) ->
                  name.equals("trusted") ? trusted : versions.get(epoch < halvedFrom ? 0 : 1));
      List<Oracle.Claim> claims = new ArrayList<>();
      for (int i = 0; i < QUERIES.size(); i++) {
        claims.addAll(wellFormed(QUERIES.get(i), readers.get(i), last, halvedFrom));
      }
      assertThat(new Oracle(Replay.ofTraces(traces, shiftMs), lists, 1e5).check(claims)).isEmpty();
    }
  }

  private static void checkRefusals(HighwaterClient client) {
    assertThat(
            refusal(
                    400,
                    () ->
                        client.submit(
                            QueryText.parse(
                                "SELECT dst_ip HAVING bytes > dst_ip@customers.burst ELSE 1G WITHIN 20%")))
                .toString())
        .contains("has no column burst");
    assertThat(
            refusal(
                    400,
                    () ->
                        client.submit(
                            QueryText.parse(
                                "SELECT dst_ip HAVING packets > dst_ip@customers.limit ELSE 1G WITHIN 20%")))
                .toString())
        .contains("a rate in bits");
    assertThat(
            refusal(
                    422,
                    () ->
                        client.submit(
                            QueryText.parse("SELECT src_as HAVING bytes > 1% WITHIN 20%")))
                .at("/offer/with_device_filter/text")
                .asText())
        .contains("device IN (0-2, 4-");
  }

  private static void checkBreakingVersions(HighwaterClient client, String firstId) {
    assertThat(
            refusal(
                    422,
                    () ->
                        client.call(Request.put("/v1/lists/customers", list(1).without("columns"))))
                .path("id")
                .asText())
        .isEqualTo(firstId);
    assertThat(
            refusal(422, () -> client.call(Request.put("/v1/lists/customers", list(1e-5))))
                .path("detail")
                .asText())
        .contains("too low for q-");
  }

  private static JsonNode refusal(int status, Runnable request) {
    ProblemException refused = assertThrows(ProblemException.class, request::run);
    assertThat(refused.status()).as(refused.getMessage()).isEqualTo(status);
    return refused.problem();
  }

  private static List<Oracle.Claim> wellFormed(
      Query query, Reader reader, long last, long halvedFrom) throws Exception {
    List<Answer> answers = reader.everyRevision(last);
    for (Answer answer : answers) {
      assertThat(AnswerForm.faults(query, answer, ALL)).isEmpty();
      assertThat(answer.status())
          .as(query.name() + ": " + answer.reason())
          .isNotEqualTo(Answer.Status.DEGRADED);
    }
    // This client does not see when a revision is published, but that is long before the next
    // close.
    List<WindowRules.Published> published =
        answers.stream()
            .map(
                answer ->
                    new WindowRules.Published(answer, answer.publishedAtMs() + Epochs.LENGTH_MS))
            .toList();
    Set<Long> restarts = query.threshold().byLabel() == null ? Set.of() : Set.of(halvedFrom);
    assertThat(WindowRules.faults(query, reader.query().firstEpoch(), restarts, published))
        .isEmpty();
    return answers.stream().map(answer -> new Oracle.Claim(query, answer)).toList();
  }

  private static String highwater(Cluster cluster, Object... arguments) throws Exception {
    return Shell.highwater(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.directory()))
                .toArray())
        .succeeds();
  }

  /** From 10 Mbps to 10 Gbps. */
  private static long limitKbps(int customer) {
    return Math.round(10_000 * Math.pow(1000, customer / (CUSTOMERS - 1.0)));
  }

  private static Prefix prefixOf(int customer) {
    return new Prefix(false, 0, (64L << 24) + 256L * customer, 24);
  }

  private Path spreadsheet() throws IOException {
    return Files.writeString(
        directory.resolve("customers.csv"),
        IntStream.range(0, CUSTOMERS)
            .mapToObj(
                customer ->
                    "c" + customer + ";" + prefixOf(customer) + ";" + limitKbps(customer) + "\r\n")
            .collect(
                Collectors.joining(
                    "", "Our customers;;\r\nCustomer;Prefix;Limit (kbps)\r\n", ";;\r\n")));
  }

  private static ObjectNode list(double times) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    for (int customer = 0; customer < CUSTOMERS; customer++) {
      body.withObject("/entries").put(prefixOf(customer).toString(), "c" + customer);
      body.withObject("/columns/limit").put("c" + customer, times * limitKbps(customer) + " kbps");
    }
    return body;
  }

  /** One customer in ten is just above its band, and one just below it. */
  private Path writeTraces() throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    Random random = new Random(1);
    RecordBatch batch = new RecordBatch();
    for (int device = 0; device < SWITCHES; device++) {
      try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-" + device + ".ipfix"))) {
        for (long turn = 0; turn < (long) TRACE_EPOCHS * CUSTOMERS; turn++) {
          int customer = (int) (turn * 777 % CUSTOMERS);
          double times =
              customer % 10 == 0 ? 1.2001 : customer % 10 == 1 ? 0.7999 : 0.1 * random.nextDouble();
          long timeMs = turn * Epochs.LENGTH_MS / CUSTOMERS;
          long bytes = (long) (times * limitKbps(customer) * 625 / SWITCHES);
          batch.size = 0;
          add(batch, device, timeMs, random.nextInt(1 << 30), customer, bytes);
          if (customer % 10 == 1) {
            add(batch, device, timeMs, TRUSTED, customer, bytes);
          }
          writer.write(batch);
        }
      }
    }
    return traces;
  }

  private static void add(
      RecordBatch batch, int device, long timeMs, long source, int customer, long bytes) {
    batch.add(
        timeMs,
        0,
        source,
        0,
        prefixOf(customer).low() + 1,
        Header.of(false, 53, 999, 17, 0),
        1 + bytes / 1_000,
        bytes);
    if (device != CAPTURE) {
      batch.setLast(Field.SRC_AS, 64_500 + source % 97);
      batch.setLast(Field.DST_AS, 4_200_000_000L + customer);
      batch.setLast(Field.OUT_IF, Integer.numberOfTrailingZeros(customer + 1));
    }
  }
}
