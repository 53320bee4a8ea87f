package org.highwater.cli.mitigate;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.route.RouteAction;

/**
 * Withdraws a process's routes when it ends, even by SIGKILL. A shell waits on a pipe, which the
 * kernel then closes, and runs {@link #main}.
 */
public final class ExitWatcher {
  private ExitWatcher() {}

  static void start(OwnRoutes routes) throws IOException {
    new ProcessBuilder(
            "sh",
            "-c",
            "trap '' HUP INT TERM; read -r _; exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            ExitWatcher.class.getName(),
            routes.speaker().api().getHostString(),
            "" + routes.speaker().api().getPort(),
            routes.action().name(),
            routes.mark())
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  public static void main(String[] args) throws IOException {
    GoBgp speaker = new GoBgp(new InetSocketAddress(args[0], Integer.parseInt(args[1])));
    new OwnRoutes(speaker, RouteAction.valueOf(args[2]), args[3], route -> List.of()).withdrawAll();
  }
}
