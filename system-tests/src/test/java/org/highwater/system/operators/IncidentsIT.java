package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two attacks on one customer, from an ordinary operator's rules to their reports and routes. */
@Timeout(240)
class IncidentsIT {
  private static final String RIB = "global rib -a ipv4-flowspec";
  private static final String HOST = "203.0.113.9";
  private static final Pattern FIGURES =
      Pattern.compile("([0-9.]+) Gbps[ |(]+([0-9.]+) Gbps to ([0-9.]+) Gbps");
  private static final Truth HOST_REPORT =
      new Truth(
          64,
          List.of("**Peak:**", "| udp 123 |", "| 100.64.64.0/18 |", "| switch 0 |"),
          List.of("then rate-limit 1000000 | announced |", "| desk |"));
  private static final Truth CARPET_REPORT =
      new Truth(
          32,
          List.of("**Peak:**", "| tcp 443 |", "| 192.0.2.1/32 |", "| switch 0 |"),
          List.of("| 203.0.31.0/24 | q-"));

  /**
   * What an attack's report must say.
   *
   * @param whole mark the lines that have all of its traffic. Their figures are estimates, so each
   *     must be within 2% of the true rate, with an interval that holds that and lies within a
   *     tenth of it
   */
  private record Truth(double gbps, List<String> whole, List<String> texts) {
    boolean isIn(String report) {
      return texts.stream().allMatch(report::contains)
          && whole.stream()
              .allMatch(
                  mark -> report.lines().anyMatch(line -> line.contains(mark) && hasRate(line)));
    }

    private boolean hasRate(String line) {
      Matcher figures = FIGURES.matcher(line);
      boolean lacksShare =
          line.startsWith("|") && !line.matches(".*\\| (100|9[7-9][.0-9]*)% \\|.*");
      if (!figures.find() || lacksShare) {
        return false;
      }
      double estimate = Double.parseDouble(figures.group(1));
      double lower = Double.parseDouble(figures.group(2));
      double upper = Double.parseDouble(figures.group(3));
      return Math.abs(estimate - gbps) <= 0.02 * gbps
          && 0.9 * gbps <= lower
          && lower <= gbps
          && gbps <= upper
          && upper <= 1.1 * gbps;
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void eachAttackHasOneRightReportThroughAFailoverAndARestart() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.withPeer(directory);
        Mitigate mitigate =
            Mitigate.start(
                directory,
                speaker,
                "flowspec",
                Program.freePort(),
                "--await-approval",
                "--rate-limit-mbps=8");
        Cluster cluster = attacked()) {
      Files.writeString(
          directory.resolve("desk.token"),
          Run.on(cluster, "token issue desk --role operator").ok().out());
      Run.on(
              cluster,
              "alert destination set bgp --flowspec",
              "http://127.0.0.1:" + mitigate.port(),
              "--bearer-token-file=" + mitigate.secret())
          .ok();
      for (String length : List.of("32", "24", "16")) {
        desk(
                cluster,
                "query add -n by" + length,
                "SELECT dst_ip/" + length + " HAVING SUM(bytes) > 1 Gbps WITHIN 20%")
            .ok();
        desk(cluster, "alert add by" + length + " --to bgp --on keys").ok();
      }

      await(cluster, "mitigate list", out -> out.contains("awaiting_approval"));
      assertThat(speaker.ask(RIB)).contains("not in table");
      desk(cluster, "mitigate approve", HOST + "/32").ok();
      assertThat(speaker.ask(RIB)).contains("[destination: " + HOST + "/32]", "rate: 1000000");

      String leader = RotatingPortTraffic.leaderOf(cluster);
      cluster.kill(leader);
      await(
          cluster,
          "incident list",
          out -> out.contains("udp from port 123") && out.contains("tcp to port 443"));
      await(cluster, "mitigate list", out -> out.contains("203.0.0.0/16"));
      String host = idOf(cluster, HOST);
      String carpet = idOf(cluster, "203.0.16.1");
      await(cluster, "incident show --markdown " + host, HOST_REPORT::isIn);
      await(cluster, "incident show --markdown " + carpet, CARPET_REPORT::isIn);
      desk(cluster, "mitigate withdraw", host).ok();
      assertThat(speaker.ask(RIB)).contains("not in table");
      await(cluster, "incident show " + host, out -> out.contains("withdrawn"));

      List.of("a-3", "a-2", "a-1").forEach(rule -> desk(cluster, "alert remove", rule).ok());
      await(cluster, "incident list", out -> !out.contains("open"));
      await(cluster, "query list", out -> !out.contains("(incidents)"));
      String[] all = cluster.coordinators().stream().map(LabProcess::name).toArray(String[]::new);
      cluster.kill(Stream.of(all).filter(name -> !name.equals(leader)).toArray(String[]::new));
      cluster.restart(all);
      cluster.awaitHealthy();

      assertThat(desk(cluster, "incident list --json").json().findValuesAsText("title"))
          .containsExactlyInAnyOrder(HOST, "203.0.16.0/20");
      assertThat(desk(cluster, "incident show --markdown", host).ok().out())
          .matches(HOST_REPORT::isIn);
      assertThat(desk(cluster, "incident show --markdown", carpet).ok().out())
          .matches(CARPET_REPORT::isIn);
    }
  }

  private String idOf(Cluster cluster, String target) {
    return desk(cluster, "incident list --json --target", target)
        .json()
        .at("/incidents/0/id")
        .asText();
  }

  private void await(Cluster cluster, String words, Predicate<String> condition) {
    String last = "nothing";
    try {
      last = desk(cluster, words).ok().out();
      while (!condition.test(last)) {
        Thread.sleep(300);
        last = desk(cluster, words).ok().out();
      }
    } catch (InterruptedException | RuntimeException | AssertionError e) {
      throw new AssertionError("'" + words + "' last printed:\n" + last, e);
    }
  }

  private Run desk(Cluster cluster, String words, String... more) {
    String token = "--token-file=" + directory.resolve("desk.token");
    return Run.on(cluster, words, Stream.concat(Stream.of(more), Stream.of(token)).toArray());
  }

  /**
   * The host gets NTP replies from all over a /18, and each /24 of a /20 gets one source's SYNs.
   */
  private Cluster attacked() throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    long first = Epochs.at(System.currentTimeMillis());
    try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-0.ipfix"))) {
      for (long epoch = first; epoch < first + 48; epoch++) {
        RecordBatch batch = new RecordBatch();
        long atMs = Epochs.startMs(epoch) + 1000;
        for (int i = 0; i < 64; i++) {
          batch.add(
              atMs,
              0,
              0x6440_4001L + 256L * i,
              0,
              0xcb00_7109L,
              Header.of(false, 123, 40_000 + i, 17, 0),
              500_000,
              625_000_000);
          batch.add(
              atMs,
              0,
              0xc000_0201L,
              0,
              0xcb00_1000L + 64L * i,
              Header.of(false, 40_000 + i, 443, 6, 2),
              500_000,
              312_500_000);
        }
        writer.write(batch);
      }
    }
    return Cluster.up(
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, 0)).lightLoad());
  }
}
