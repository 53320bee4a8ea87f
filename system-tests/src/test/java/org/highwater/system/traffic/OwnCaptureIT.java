package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.system.support.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two real switches watch one virtual card. Switch 0 captures for itself. Switch 1 may not capture,
 * and reads {@code highwater capture}. The whole cluster runs in a network namespace of its own.
 */
class OwnCaptureIT {
  private static final String HIGHWATER = Path.of("../highwater").toAbsolutePath().toString();
  private static final String UNPRIVILEGED = "setpriv --bounding-set -net_raw " + HIGHWATER;

  /**
   * A mix is 1,000 padded SYNs under two tags to port 1, as many that leave to port 2, and 10,000
   * UDP packets to port 3, of which Linux makes 500 frames. A flood is of SYNs to port 4.
   */
  private static final String SENDER =
      """
      import socket, struct, sys
      def send(card, tags, proto, transport, copies, offload=bytes(10)):
          ip = struct.pack(">BBHIBBHII", 0x45, 0, 20 + len(transport), 0, 64, proto, 0, 0xC0000201, 0xC6336402)
          frame = (bytes.fromhex("020000000002020000000001" + tags) + ip + transport).ljust(60, bytes(1))
          link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
          link.setsockopt(263, 15, 1)  # PACKET_VNET_HDR
          link.bind((card, 0))
          for _ in range(copies):
              link.send(offload + frame)
      syn = lambda port: struct.pack(">HHQHHI", 999, port, 0, 0x5002, 0, 0)
      if sys.argv[1] == "flood":
          send("far", "0800", 6, syn(4), 400_000)
      else:
          send("far", "88a80064810000c80800", 6, syn(1), 1000)
          send("near", "0800", 6, syn(2), 1000)
          udp = struct.pack(">4H", 999, 3, 24_008, 1) + bytes(24_000)
          send("far", "0800", 17, udp, 500, struct.pack("=BB4H", 1, 5, 0, 1200, 34, 6))
      """;

  private static final Map<String, Long> PACKETS = Map.of("1", 1_000L, "3", 10_000L);
  private static final Map<String, Long> BYTES = Map.of("1", 40_000L, "3", 12_280_000L);

  @Test
  @Timeout(120)
  void answersHaveThePacketsOfTheWireAndDropsAreInTheBound(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Installed.program("python3");
    Path log = dir.resolve("inside.log");
    String java = ProcessHandle.current().info().command().orElseThrow();
    List<String> command =
        new ArrayList<>(List.of("unshare", "--net", java, "@../deploy/jvm/common.options"));
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("highwater."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(
        List.of(
            "-cp", System.getProperty("java.class.path"), getClass().getName(), dir.toString()));
    Process inside =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      int exitCode = inside.waitFor();
      assertThat(exitCode).as(Files.readString(log)).isZero();
    } finally {
      inside.descendants().forEach(ProcessHandle::destroyForcibly);
      inside.destroyForcibly();
    }
  }

  /** Runs in the namespace. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    run(
        "sh",
        "-ec",
        "PATH=$PATH:/usr/sbin; ip link set dev lo up; echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6;"
            + " ip link add name far type veth peer name near; ip link set dev near up; ip link set dev far up");
    try (LiveLab lab = new LiveLab(dir, 2)) {
      Process own = lab.startSwitch(0, "from: 'capture://near'");
      assertThat(
              lab.start("refused", "sh", "-c", UNPRIVILEGED + " switch --config switch-0.yaml")
                  .waitFor())
          .isEqualTo(2);
      assertThat(dir.resolve("refused.log")).content().contains("CAP_NET_RAW");

      String piped = Files.readString(dir.resolve("switch-0.yaml")).replace("capture://near", "-");
      Files.writeString(dir.resolve("switch-1.yaml"), piped.replace("switch-0", "switch-1"));
      lab.start(
          "switch-1",
          "sh",
          "-c",
          HIGHWATER + " capture near | " + UNPRIVILEGED + " switch --config switch-1.yaml");
      List<SavedQuery> packets = List.of(query(lab, 0, "packets"), query(lab, 1, "packets"));
      List<SavedQuery> bytes = List.of(query(lab, 0, "bytes"), query(lab, 1, "bytes"));
      long idle = Math.max(lab.awaitSwitches(), bytes.get(1).firstEpoch());

      LiveLab.sleepUntil(Epochs.closeMs(idle));
      run("python3", "-c", SENDER, "mix");
      long mixEnd = Epochs.at(System.currentTimeMillis());

      LiveLab.sleepUntil(Epochs.closeMs(mixEnd) + 1_500);
      run("sh", "-c", "kill -STOP " + own.pid());
      run("python3", "-c", SENDER, "flood");
      run("sh", "-c", "kill -CONT " + own.pid());
      long floodEnd = Epochs.at(System.currentTimeMillis());

      for (int device : List.of(0, 1)) {
        assertThat(answers(lab, packets.get(device), device, idle, idle).getFirst().keys())
            .isEmpty();
        assertExact(answers(lab, packets.get(device), device, idle, mixEnd), PACKETS);
        assertExact(answers(lab, bytes.get(device), device, idle, mixEnd), BYTES);
        List<Answer.ListedKey> flood =
            keys(answers(lab, packets.get(device), device, mixEnd + 1, floodEnd), "4");
        assertThat(400_000.0)
            .isBetween(
                flood.stream().mapToDouble(Answer.ListedKey::lower).sum(),
                flood.stream().mapToDouble(Answer.ListedKey::upper).sum());
      }
      assertThat(dir.resolve("switch-0.log")).content().contains("capture_drops");
    }
  }

  private static SavedQuery query(LiveLab lab, int device, String measure) {
    return lab.client.submit(
        QueryText.parse(
            "SELECT dst_port WHERE device = %d HAVING SUM(%s) > 1 WITHIN 10%%"
                .formatted(device, measure)));
  }

  private static List<Answer> answers(
      LiveLab lab, SavedQuery query, int device, long first, long last)
      throws InterruptedException {
    List<Answer> answers = new ArrayList<>();
    for (long epoch = first; epoch <= last; epoch++) {
      answers.add(lab.await(query, epoch, DeviceSet.parse("" + device)));
    }
    return answers;
  }

  private static List<Answer.ListedKey> keys(List<Answer> answers, String port) {
    return answers.stream()
        .flatMap(answer -> answer.keys().stream())
        .filter(key -> key.key().getFirst().toString().equals(port))
        .toList();
  }

  private static void assertExact(List<Answer> answers, Map<String, Long> truth) {
    assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.OK);
    for (String port : List.of("0", "1", "2", "3")) {
      assertThat(keys(answers, port).stream().mapToDouble(Answer.ListedKey::estimate).sum())
          .as("port %s in %s", port, answers)
          .isEqualTo(truth.getOrDefault(port, 0L).doubleValue());
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).as(command[0]).isZero();
  }
}
