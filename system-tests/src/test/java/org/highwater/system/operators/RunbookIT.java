package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.time.Clock;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's procedures of last resort, on the whole product. */
@Timeout(240)
class RunbookIT {
  private final HttpClient http = HttpClient.newHttpClient();

  @TempDir Path directory;

  @Test
  void aQueryOutlivesAForcedStartARemovalAndARestore() throws Exception {
    try (Cluster cluster = RotatingPortTraffic.up(directory, 3)) {
      LabProcess kept = cluster.coordinators().get(0);
      LabProcess second = cluster.coordinators().get(1);
      LabProcess third = cluster.coordinators().get(2);
      Run.on(cluster, "query add -n precious", RotatingPortTraffic.QUERY).ok();
      cluster.kill(third.name());
      // With the third down, this can be saved only if the first has the query too.
      Run.on(cluster, "members remove", third.name()).ok();
      cluster.kill(kept.name(), second.name());
      cluster.wipe(second.name());

      cluster.restart(kept.name());
      awaitWords(kept, "highwater coordinator recover");
      Run.of("coordinator", "recover", "--config", configuration(kept)).exits(2);
      Run.of("coordinator", "recover", "--accept-data-loss", "--config", configuration(kept)).ok();
      cluster.restart(second.name(), third.name());
      awaitWords(second, "\"ready\":true");
      awaitWords(third, "to add " + third.name());
      assertThat(Run.on(cluster, "query list").ok().out()).contains("precious");

      cluster.kill(kept.name(), second.name(), third.name());
      Path snapshot =
          new LogDisk(Path.of(kept.dataDir()), Clock.SYSTEM)
              .snapshots()
              .latest()
              .orElseThrow()
              .directory();
      cluster.wipe(second.name());
      Run.of("coordinator", "restore", "--from", "" + snapshot, "--config", configuration(second))
          .ok();
      cluster.restart(second.name());
      awaitWords(second, "\"ready\":true");
      assertThat(Run.on(cluster, "query list").ok().out()).contains("precious");
    }
  }

  private static String configuration(LabProcess coordinator) {
    List<String> command = coordinator.command();
    return command.get(command.indexOf("--config") + 1);
  }

  private void awaitWords(LabProcess coordinator, String words) throws InterruptedException {
    HttpRequest readiness =
        HttpRequest.newBuilder(URI.create(coordinator.api() + "/readyz")).build();
    while (true) {
      try {
        if (http.send(readiness, HttpResponse.BodyHandlers.ofString()).body().contains(words)) {
          return;
        }
      } catch (IOException notListeningYet) {
        // It is starting.
      }
      Thread.sleep(50);
    }
  }
}
