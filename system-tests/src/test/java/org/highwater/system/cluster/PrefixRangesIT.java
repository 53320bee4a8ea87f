package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.Prefixes;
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
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Ranges of prefixes and a floor under labels' limits on real processes, across the kill of a
 * coordinator. The oracle checks every revision.
 */
class PrefixRangesIT {
  private static final int SWITCHES = 3;
  private static final int TRACE_EPOCHS = 36;

  /** Each is an even spread of about 1.4 thresholds. The first three lie in {@link #AROUND}. */
  private static final List<String> HEAVY =
      List.of(
          "198.18.0.0/19",
          "198.18.200.7/32",
          "198.18.201.0/24",
          "2001:db8:8000::/33",
          "2001:db9::2/127");

  private static final String AROUND = "198.18.0.0/16";
  private static final int RECORDS_EACH = 700;

  private static final List<Query> QUERIES =
      QueryText.parseAll(
          """
    SELECT dst_ip/16..32/32..128 HAVING SUM(bytes) > 1.5M WITHIN 10%;
    SELECT dst_ip/16..32/32..128 HAVING SUM(packets) > 12% OVER 15s WITHIN 10%;
    SELECT dst_ip@customers HAVING SUM(bytes) > dst_ip@customers.limit ELSE 1M AT LEAST 1.5M WITHIN 10%
    """);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void theNarrowestPrefixesAreListedThroughAFailover() throws Exception {
    Path traces = writeTraces();
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, shiftMs))
            .switchesPerProcess(SWITCHES)
            .lightLoad();
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      ObjectNode list = JsonNodeFactory.instance.objectNode();
      list.putObject("entries").put(HEAVY.get(0), "flooded").put("198.18.32.0/19", "quiet");
      list.putObject("columns").putObject("limit").put("flooded", 1).put("quiet", 1);
      client.call(Request.put("/v1/lists/customers", list));
      List<Reader> readers =
          QUERIES.stream().map(query -> new Reader(client, client.submit(query))).toList();
      long full = readers.stream().mapToLong(Reader::nextEpoch).max().orElseThrow() + 2;
      readers.getFirst().answer(full - 1);
      cluster.kill("coordinator-0");

      List<Oracle.Claim> claims = new ArrayList<>();
      for (int i = 0; i < QUERIES.size(); i++) {
        Query query = QUERIES.get(i);
        assertThat(readers.get(i).answer(full + 1).keys())
            .extracting(key -> key.key().getFirst())
            .containsExactlyInAnyOrderElementsOf(query.isRange() ? HEAVY : List.of("flooded"));
        for (Answer answer : readers.get(i).everyRevision(full + 1)) {
          assertThat(AnswerForm.faults(query, answer, DeviceSet.parse("0-2"))).isEmpty();
          assertThat(answer.status()).as(answer.reason()).isEqualTo(Answer.Status.OK);
          claims.add(new Oracle.Claim(query, answer));
        }
      }
      ListHistory lists = new ListHistory.OfBodies((_, _) -> list);
      assertThat(new Oracle(Replay.ofTraces(traces, shiftMs), lists, 1e4).check(claims)).isEmpty();
    }
  }

  private Path writeTraces() throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    List<Prefix> heavy = HEAVY.stream().map(text -> Prefixes.parse(text).orElseThrow()).toList();
    Prefix around = Prefixes.parse(AROUND).orElseThrow();
    Random random = new Random(1);
    RecordBatch batch = new RecordBatch();
    for (int device = 0; device < SWITCHES; device++) {
      try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-" + device + ".ipfix"))) {
        for (long turn = 0; turn < TRACE_EPOCHS * RECORDS_EACH; turn++) {
          long timeMs = turn * Epochs.LENGTH_MS / RECORDS_EACH;
          batch.size = 0;
          heavy.forEach(prefix -> add(batch, timeMs, prefix, 1_000, random));
          add(batch, timeMs, around, 400, random);
          writer.write(batch);
        }
      }
    }
    return traces;
  }

  /** One packet, to a random address of the prefix. */
  private static void add(RecordBatch batch, long timeMs, Prefix to, int bytes, Random random) {
    boolean v6 = to.v6();
    long high = v6 ? to.high() | (random.nextLong() & ~Prefix.highMask(true, to.length())) : 0;
    long free = (v6 ? -1L : 0xffff_ffffL) & ~Prefix.lowMask(v6, to.length());
    long low = to.low() | (random.nextLong() & free);
    batch.add(timeMs, 0, 1, high, low, Header.of(v6, 53, 999, 17, 0), 1, bytes);
  }
}
