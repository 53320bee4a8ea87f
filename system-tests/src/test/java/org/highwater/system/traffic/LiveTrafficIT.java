package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.highwater.system.traffic.LiveLab.credentials;
import static org.highwater.system.traffic.LiveLab.freePort;
import static org.highwater.system.traffic.LiveLab.key;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.system.support.Installed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real programs feed real switches, which watch their cards or refuse them. */
@Tag("timed")
class LiveTrafficIT {
  private static final int PACKETS_A_MS = 5;
  private static final double PACKETS_AN_EPOCH = PACKETS_A_MS * Epochs.LENGTH_MS;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LiveLab lab;
  private String softflowd;

  @Test
  @Timeout(150)
  void watchedProbesGiveTheTrueRateAndOtherMetersAreRefused() throws Exception {
    softflowd = Installed.program("softflowd").toString();
    String pmacctd = Installed.program("pmacctd").toString();
    String tcpdump = Installed.program("tcpdump").toString();
    boolean root = "root".equals(System.getProperty("user.name"));
    assumeTrue(root || "true".equals(System.getenv("CI")), "needs the right to capture");
    try (LiveLab started = new LiveLab(dir, 6);
        DatagramSocket target = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      lab = started;
      List<SavedQuery> queries = IntStream.range(0, 6).mapToObj(this::packetsAt).toList();
      String filter = "udp and dst port " + target.getLocalPort();
      int[] ports = {freePort(), freePort(), freePort(), freePort()};
      lab.startSwitch(
          "routers",
          """
          tls: {authority: lab/tls/ca.pem}
          routers:
            - {%s, from: 'ipfix://127.0.0.1:%d', sampling_rate: 1, active_timeout_ms: 10000}
            - {%s, from: 'netflow://127.0.0.1:%d', sampling_rate: 1, families: [ipv4], active_timeout_ms: 10000}
            - {%s, from: 'sflow://127.0.0.1:%d'}
            - {%s, from: 'ipfix://127.0.0.1:%d', sampling_rate: 1, export_delay_ms: 2000}
          """
              .formatted(
                  credentials(0),
                  ports[0],
                  credentials(1),
                  ports[1],
                  credentials(2),
                  ports[2],
                  credentials(3),
                  ports[3]));
      Process fromTcpdump = lab.startSwitch(4, "from: '-'");
      Process fromTest = lab.startSwitch(5, "from: '-'");
      lab.awaitSwitches();

      startSoftflowd("10", ports[0], filter);
      startSoftflowd("5", ports[1], filter);
      String agent =
          "pcap_interface: lo\nplugins: sfprobe\nsampling_rate: 16\nsfprobe_receiver: 127.0.0.1:%d\n"
              .formatted(ports[2]);
      Files.writeString(dir.resolve("sfprobe.conf"), agent + "pcap_filter: " + filter + "\n");
      lab.start("pmacctd", pmacctd, "-f", "sfprobe.conf");
      String capture = tcpdump + " -i lo -U --immediate-mode -w - " + filter;
      lab.pipe(fromTcpdump, "tcpdump", capture.split(" "));
      // Reading a capture, softflowd exports only when its table is full, so that is kept small.
      String options = " -d -r - -m 8 -v 10 -A milli -c none -p pid -n 127.0.0.1:" + ports[3];
      Process reader = lab.start("softflowd-reading", (softflowd + options).split(" "));
      lab.feed(() -> SteadyTraffic.writePcap(10, reader.getOutputStream()));
      lab.feed(() -> SteadyTraffic.writeOwnCapture(10, fromTest.getOutputStream()));
      lab.feed(() -> send(target, ms -> true));

      // An exporter counts from the first whole epoch after its first record.
      long epoch = Epochs.at(System.currentTimeMillis() + 16_000) + 1;
      Answer.ListedKey piped = key(answer(queries, 5, epoch), "192.0.2.10");
      assertThat((double) SteadyTraffic.PACKETS_PER_EPOCH).isBetween(piped.lower(), piped.upper());
      assertThat(fromTcpdump.waitFor())
          .as("the exit code of the switch behind tcpdump")
          .isEqualTo(2);
      for (int device : List.of(0, 1)) {
        Answer.ListedKey key = key(answer(queries, device, epoch), "127.0.0.1");
        System.out.println(device + ": " + key);
        assertThat(key.estimate()).isCloseTo(PACKETS_AN_EPOCH, withinPercentage(5));
      }
      Answer sampled = answer(queries, 2, epoch);
      System.out.println(sampled);
      Answer.ListedKey key = key(sampled, "127.0.0.1");
      assertThat(sampled.sampled()).hasToString("2");
      assertThat(PACKETS_AN_EPOCH).isBetween(key.lower(), key.upper());
      assertThat(lab.revisions(queries.get(3), epoch))
          .as("the answers about a softflowd that cannot be watched")
          .isNotEmpty()
          .noneMatch(each -> each.contributors().contains(3));
    }
  }

  @Test
  @ExpectedToFail(
      value = "K-18: the test above takes the planned rate for the truth, which a stall changes",
      withExceptions = AssertionError.class)
  void theRateIsStillThePlannedOneIfTheSenderStallsAcrossAClose() throws Exception {
    long epoch = Epochs.at(System.currentTimeMillis()) + 1;
    long closeMs = Epochs.closeMs(epoch);
    AtomicLong sentInEpoch = new AtomicLong();
    try (DatagramSocket target = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      send(
          target,
          ms -> {
            while (ms == closeMs - 500 && System.currentTimeMillis() < closeMs) {
              LockSupport.parkNanos(1_000_000);
            }
            if (Epochs.at(ms) == epoch && System.currentTimeMillis() < closeMs) {
              sentInEpoch.addAndGet(PACKETS_A_MS);
            }
            return ms < closeMs;
          });
    }
    assertThat(sentInEpoch.doubleValue()).isCloseTo(PACKETS_AN_EPOCH, withinPercentage(5));
  }

  private SavedQuery packetsAt(int device) {
    String json =
        "{'name': 'at-%d', 'key': ['src_ip'], 'measure': 'packets', 'epsilon': 0.3,"
            + " 'threshold': {'share': 0.5, 'of': 'matched'}, 'filter': {'device': [%d]}}";
    return lab.client.submit(LiveLab.query(json.formatted(device, device)));
  }

  private Answer answer(List<SavedQuery> queries, int device, long epoch)
      throws InterruptedException {
    return lab.await(queries.get(device), epoch, DeviceSet.parse("" + device));
  }

  private void startSoftflowd(String version, int port, String filter) throws IOException {
    String command =
        "%s -d -6 -i lo -B 67108864 -v %s -A milli -n 127.0.0.1:%d -t maxlife=10 -t expint=1"
            .formatted(softflowd, version, port);
    lab.start("softflowd-" + version, (command + " -c none -p pid " + filter).split(" "));
  }

  /** Sends each millisecond's packets for as long as the condition holds of it. */
  private static void send(DatagramSocket target, LongPredicate goesOn)
      throws IOException, InterruptedException {
    DatagramPacket packet = new DatagramPacket(new byte[100], 100, target.getLocalSocketAddress());
    try (DatagramSocket socket = new DatagramSocket()) {
      for (long ms = System.currentTimeMillis(); goesOn.test(ms); ms++) {
        LiveLab.sleepUntil(ms);
        for (int each = 0; each < PACKETS_A_MS; each++) {
          socket.send(packet);
        }
      }
    }
  }
}
