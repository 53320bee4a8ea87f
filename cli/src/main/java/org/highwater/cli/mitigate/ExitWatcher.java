package org.highwater.cli.mitigate;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.highwater.core.route.RouteAction;

/**
 * Withdraws a process's routes when it ends, even by SIGKILL. A shell waits on a pipe, which the
 * kernel then closes, and runs {@link #main}.
 */
public final class ExitWatcher {
  /** Chosen by judgement. */
  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  private ExitWatcher() {}

  /**
   * @param listen where this process takes alerts, and so where its successor will
   */
  static void start(OwnRoutes routes, InetSocketAddress listen) throws IOException {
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
            routes.mark(),
            listen.getAddress().getHostAddress(),
            "" + listen.getPort())
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  /** Tries until the speaker has replied, or has ended and taken its routes with it. */
  public static void main(String[] args) throws InterruptedException {
    GoBgp speaker = new GoBgp(new InetSocketAddress(args[0], Integer.parseInt(args[1])));
    OwnRoutes routes =
        new OwnRoutes(speaker, RouteAction.valueOf(args[2]), args[3], route -> List.of());
    InetSocketAddress successor = new InetSocketAddress(args[4], Integer.parseInt(args[5]));
    for (boolean isFirst = true; mayListen(speaker.api()); isFirst = false) {
      try {
        if (isFirst || !mayListen(successor)) {
          routes.withdrawAll();
        } else {
          // A successor that reaches the speaker clears the old routes. Its own have the same mark.
          speaker.requireReply();
        }
        return;
      } catch (IOException e) {
        if (isFirst) {
          System.err.println("still trying to withdraw the routes, since " + e.getMessage());
        }
        Thread.sleep(RETRY_AFTER);
      }
    }
  }

  /** Only a refusal shows that no process is there. */
  private static boolean mayListen(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address, (int) GoBgp.TIMEOUT.toMillis());
      return true;
    } catch (IOException e) {
      return !(e instanceof ConnectException);
    }
  }
}
