package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.highwater.wire.tls.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** From an ordinary operator's filtered queries, over HTTPS, to the rules at a real GoBGP. */
@Timeout(120)
class FilteredMitigationIT {
  private static final String RIB = "global rib -a ipv4-flowspec";
  private static final String VICTIM = "[destination: 203.0.113.9/32]";
  private static final String HEAVY = " HAVING SUM(bytes) > 1000 WITHIN 20%";
  private static final Pattern RULE = Pattern.compile("(\\[[a-z-]+: [^]]+])+");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aRouteMatchesNoMoreThanItsQueryOrTheRuleIsRefused() throws Exception {
    Credentials tls =
        Authority.create(directory.resolve("ca"))
            .issueCoordinator("mitigate", List.of("127.0.0.1"), directory);
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory);
        Mitigate mitigate =
            Mitigate.start(
                directory,
                speaker,
                "flowspec",
                Program.freePort(),
                "--certificate=" + tls.certificate(),
                "--key=" + tls.key());
        Cluster cluster = attacked()) {
      Files.writeString(
          directory.resolve("desk.token"),
          Run.on(cluster, "token issue desk --role operator").ok().out());
      String url = "https://127.0.0.1:" + mitigate.port();
      Run.on(
              cluster,
              "alert destination set bgp --flowspec",
              url,
              "--bearer-token-file=" + mitigate.secret(),
              "--destination-ca=" + tls.authority())
          .ok();
      Run.on(cluster, "alert destination set rtbh --blackhole", url).ok();

      desk(
              cluster,
              "query add -n ntp",
              "SELECT dst_ip WHERE proto = udp AND src_port = 123" + HEAVY)
          .ok();
      desk(
              cluster,
              "query add -n low",
              "SELECT dst_ip, proto, src_port WHERE src_port IN (0-9)" + HEAVY)
          .ok();
      desk(cluster, "query add -n edge", "SELECT dst_ip WHERE device = 0" + HEAVY).ok();
      assertThat(desk(cluster, "alert add edge --to bgp").err())
          .contains("a Flowspec rule cannot match device");
      assertThat(desk(cluster, "alert add ntp --to rtbh").err())
          .contains("a blackhole route cannot match src_port or proto");
      desk(cluster, "alert add ntp --to bgp --hold-down 15m").ok();
      desk(cluster, "alert add low --to bgp").ok();

      assertThat(rulesIn(speaker.await(RIB, rib -> rulesIn(rib).size() >= 3)))
          .containsExactlyInAnyOrder(
              VICTIM + "[protocol: ==udp][source-port: ==123]",
              VICTIM + "[protocol: ==udp][source-port: ==0]",
              VICTIM + "[protocol: ==udp][fragment: =is-fragment&!first-fragment]");

      assertThat(desk(cluster, "query edit ntp", "SELECT dst_ip WHERE in_if = 0" + HEAVY).err())
          .contains("the rule a-1", "cannot match in_if");
      desk(cluster, "query edit ntp", "SELECT dst_ip WHERE proto = tcp" + HEAVY).ok();
      assertThat(speaker.await(RIB, rib -> rib.contains(VICTIM + "[protocol: ==tcp]")))
          .doesNotContain("==123");

      desk(cluster, "alert remove a-1").ok();
      desk(cluster, "alert remove a-2").ok();
      speaker.await(RIB, rib -> rib.contains("not in table"));

      // A coordinator cannot know that this kind announces routes, so only mitigate can refuse.
      Run.on(
              cluster,
              "alert destination set bgp --alertmanager",
              url,
              "--bearer-token-file=" + mitigate.secret(),
              "--destination-ca=" + tls.authority())
          .ok();
      desk(cluster, "alert add edge --to bgp").ok();
      while (!desk(cluster, "alert firing").ok().out().contains("cannot match device")) {
        Thread.sleep(200);
      }
      assertThat(speaker.ask(RIB)).contains("not in table");
    }
  }

  private static List<String> rulesIn(String rib) {
    return RULE.matcher(rib).results().map(MatchResult::group).toList();
  }

  private Run desk(Cluster cluster, String words, String... more) {
    String token = "--token-file=" + directory.resolve("desk.token");
    return Run.on(cluster, words, Stream.concat(Stream.of(more), Stream.of(token)).toArray());
  }

  /** The victim gets NTP replies, their later fragments, and its customers' HTTPS. */
  private Cluster attacked() throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    long first = Epochs.at(System.currentTimeMillis());
    try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-0.ipfix"))) {
      for (long epoch = first; epoch < first + 30; epoch++) {
        RecordBatch batch = new RecordBatch();
        for (long header :
            List.of(
                Header.of(false, 123, 40_000, 17, 0),
                Header.of(false, 0, 0, 17, 0),
                Header.of(false, 40_000, 443, 6, 16))) {
          batch.add(Epochs.startMs(epoch) + 1000, 0, 1, 0, 0xcb00_7109L, header, 5, 5000);
        }
        writer.write(batch);
      }
    }
    return Cluster.up(
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, 0))
            .coordinators(1));
  }
}
