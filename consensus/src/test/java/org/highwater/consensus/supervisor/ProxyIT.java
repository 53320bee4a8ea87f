package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The other voters reach c through a proxy, which ends each connection with a FIN. */
class ProxyIT {
  private static final String BEHIND = "127.0.0.2";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void theEndOfAProxyIsNotTakenForACrash() throws Exception {
    loseADiskAfterACut(false);
  }

  /** L-26. */
  @Test
  void theEndOfAProxyThatKeepsPortsIsNotTakenForACrash() throws Exception {
    loseADiskAfterACut(true);
  }

  private void loseADiskAfterACut(boolean keepsPorts) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node c = cluster.nodes.get(2);
      c.launcher = List.of("env", "LOG_LISTEN=" + BEHIND);
      Proxy proxy = new Proxy(c.port, keepsPorts);
      try {
        cluster.form();
        Cluster.await(
            "another leader than c",
            () -> c.ask("yield").join().isEmpty() && cluster.leader() != c);
        cluster.write(c, 3, 0);
        cluster.assertNothingLost();
        proxy.close();
        cluster.write(a, 3, 0);
        a.kill();
        b.powerOff();
        b.wipe();
        proxy = new Proxy(c.port, keepsPorts);
        b.start();

        String unaccounted = a.name + ", which may hold saved data";
        Cluster.await(
            "b to wait with c in reach, or to go on",
            () -> b.waitingFor().isEmpty() || b.waitingFor().contains("for " + unaccounted));
        assertThat(b.append("lost", 0, 3_000)).failsWithin(Duration.ofMillis(Cluster.PATIENCE_MS));
        a.start();
        cluster.assertNothingLost();
      } finally {
        proxy.close();
      }
    }
  }

  private static final class Proxy {
    private final ServerSocket port;
    private final List<Socket> sockets = new ArrayList<>();
    private final boolean keepsPorts;
    private final Thread accepting;

    Proxy(int number, boolean keepsPorts) throws IOException {
      this.keepsPorts = keepsPorts;
      port = new ServerSocket(number, 50, InetAddress.getLoopbackAddress());
      accepting = run(this::accept);
    }

    private void accept() {
      while (!port.isClosed()) {
        try {
          Socket caller = port.accept();
          sockets.add(caller);
          try {
            // Bound first, so that it never has the caller's port by chance.
            Socket called =
                keepsPorts
                    ? new Socket(
                        BEHIND,
                        port.getLocalPort(),
                        InetAddress.getByName(BEHIND),
                        caller.getPort())
                    : new Socket(BEHIND, port.getLocalPort(), caller.getInetAddress(), 0);
            sockets.add(called);
            run(() -> copy(caller, called));
            run(() -> copy(called, caller));
          } catch (IOException notUpYet) {
            caller.close();
          }
        } catch (IOException closed) {
          // The loop ends.
        }
      }
    }

    private static void copy(Socket from, Socket to) {
      try (to) {
        to.setTcpNoDelay(true);
        from.getInputStream().transferTo(to.getOutputStream());
      } catch (IOException ended) {
        // The other side is closed either way.
      }
    }

    private static Thread run(Runnable task) {
      Thread thread = new Thread(task, "proxy");
      thread.setDaemon(true);
      thread.start();
      return thread;
    }

    void close() throws IOException, InterruptedException {
      port.close();
      accepting.join();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
