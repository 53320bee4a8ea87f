package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.system.support.Installed;

/** A real {@code gobgpd} on the loopback interface. */
record BgpSpeaker(Process process, int apiPort) implements AutoCloseable {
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
    return new BgpSpeaker(process, apiPort);
  }

  /** What {@code gobgp} prints for these words. */
  String ask(String words) throws IOException {
    List<String> command =
        Stream.concat(Stream.of("gobgp", "-p", "" + apiPort), Stream.of(words.split(" "))).toList();
    Process asking = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(asking.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
