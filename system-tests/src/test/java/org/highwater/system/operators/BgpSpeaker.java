package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.system.support.Installed;
import org.jspecify.annotations.Nullable;

/** A real {@code gobgpd} on the loopback interface. */
public record BgpSpeaker(Process process, int apiPort, @Nullable BgpSpeaker peer)
    implements AutoCloseable {
  static BgpSpeaker start(Path directory, String name, String configuration) throws IOException {
    int apiPort = Program.freePort();
    Path file = Files.writeString(directory.resolve(name + ".toml"), configuration);
    Process process =
        new ProcessBuilder(
                Installed.program("gobgpd").toString(),
                "--config-file=" + file,
                "--api-hosts=127.0.0.1:" + apiPort,
                "--pprof-disable")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start();
    return new BgpSpeaker(process, apiPort, null);
  }

  /** One without peers, once it answers. */
  public static BgpSpeaker alone(Path directory) throws IOException, InterruptedException {
    BgpSpeaker speaker =
        start(
            directory, "own", "[global.config]\nas = 64512\nrouter-id = '192.0.2.10'\nport = -1\n");
    speaker.await("global", reply -> reply.contains("64512"));
    return speaker;
  }

  /** One with the shipped configuration, once its session with a peer of its own is established. */
  public static BgpSpeaker withPeer(Path directory) throws IOException, InterruptedException {
    int bgpPort = Program.freePort();
    String shipped =
        Files.readString(Path.of("../deploy/gobgp/gobgpd.toml")).replace("192.0.2.20", "127.0.0.1");
    String reflector =
        shipped
            .replace("192.0.2.10", "192.0.2.20")
            .replace("port = -1", "local-address-list = ['127.0.0.1']\nport = " + bgpPort)
            .replace("remote-port = 179", "passive-mode = true");
    BgpSpeaker peer = start(directory, "peer", reflector);
    BgpSpeaker own = start(directory, "own", shipped.replace("179", "" + bgpPort));
    own.await("neighbor", reply -> reply.contains("Establ"));
    return new BgpSpeaker(own.process(), own.apiPort(), peer);
  }

  /** Asks until the reply meets the condition, or the test times out. */
  String await(String words, Predicate<String> condition) throws IOException, InterruptedException {
    String reply = ask(words);
    while (!condition.test(reply)) {
      Thread.sleep(100);
      reply = ask(words);
    }
    return reply;
  }

  /** What {@code gobgp} prints for these words. */
  public String ask(String words) throws IOException {
    List<String> command =
        Stream.concat(Stream.of("gobgp", "-p", "" + apiPort), Stream.of(words.split(" "))).toList();
    Process asking = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(asking.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    if (peer != null) {
      peer.close();
    }
  }
}
