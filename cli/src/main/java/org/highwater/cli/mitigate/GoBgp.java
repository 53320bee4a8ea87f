package org.highwater.cli.mitigate;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Drives a running {@code gobgpd} with the {@code gobgp} command. No shell reads a route. */
record GoBgp(InetSocketAddress api) implements Speaker {
  /** Half of the 10 s in which a destination of alerts must reply. */
  private static final int TIMEOUT_SECONDS = 5;

  @Override
  public void announce(Route route) throws IOException {
    run(route.family(), "add", route.arguments());
  }

  @Override
  public void withdraw(Route route) throws IOException {
    run(route.family(), "del", route.arguments());
  }

  /** Withdraws every route of this family that the speaker itself originates. */
  void withdrawAll(String family) throws IOException {
    run(family, "del", List.of("all"));
  }

  /**
   * Leaves a process behind that withdraws those routes when this one ends, even by SIGKILL. It
   * waits on a pipe, which the kernel then closes.
   */
  void withdrawAllAtExit(String family) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "trap '' HUP INT TERM; read -r _; exec \"$@\"", "sh"));
    command.addAll(command(family, "del", List.of("all")));
    new ProcessBuilder(command)
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  private List<String> command(String family, String verb, List<String> arguments) {
    List<String> command =
        new ArrayList<>(List.of("gobgp", "-u", api.getHostString(), "-p", "" + api.getPort()));
    command.addAll(List.of("global", "rib", "-a", family, verb));
    command.addAll(arguments);
    return command;
  }

  private void run(String family, String verb, List<String> arguments) throws IOException {
    List<String> command = command(family, verb, arguments);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(String.join(" ", command) + " did not end");
      }
      if (process.exitValue() != 0) {
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        throw new IOException(String.join(" ", command) + " failed: " + output.strip());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      process.destroyForcibly();
    }
  }
}
