package org.highwater.system.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.SflowFleet;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three routers send their sFlow to two collectors, which {@code fleet apply} has set up. */
class StandbyCollectorIT {
  private static final String PACKETS = "SELECT proto HAVING SUM(packets) > 50% WITHIN 50%";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private Deployment site;
  private SavedQuery packets;

  @Test
  void aKilledCollectorLeavesNoEpochWithoutItsRoutersAndNothingCountsTwice() throws Exception {
    List<Integer> ports = ShippedExamples.freePorts(2);
    try (Deployment deployment = new Deployment(root);
        ExecutorService routers = Executors.newSingleThreadExecutor();
        AutoCloseable _ = routers::shutdownNow) {
      site = deployment;
      for (String name : Deployment.COORDINATORS) {
        site.restart(name, Builds.present());
      }
      site.awaitReady();
      apply(ports);
      routers.submit(
          () -> {
            SflowFleet.send(
                Workload.parse("sampled,seed=7,switches=3"), ports.get(0), ports.get(1));
            return null;
          });
      Process first = site.restart("east", Builds.present());
      site.restart("west", Builds.present());
      Shell.await("whole epochs of every router", this::allHaveTraffic);
      packets = site.client.submit(QueryText.parse(PACKETS));
      long killedIn = packets.firstEpoch() + 1;

      Thread.sleep(Math.max(0, Epochs.startMs(killedIn) + 2_500 - System.currentTimeMillis()));
      first.destroyForcibly();

      // Each router repeats its first second.
      double sent = totalOf(packets.firstEpoch());
      for (long epoch = killedIn; epoch <= killedIn + 2; epoch++) {
        assertThat(totalOf(epoch)).as("epoch " + epoch).isBetween(0.8 * sent, 1.25 * sent);
      }
      Shell.await("the standby's statistics", this::allHaveTraffic);
    }
  }

  private boolean allHaveTraffic() {
    long epoch = Epochs.at(System.currentTimeMillis()) - 2;
    return site.client.devices().stream()
        .allMatch(
            device ->
                device.at("/stats/epoch").asLong() >= epoch
                    && device.at("/stats/records").asLong() > 0
                    && !device.has("problem"));
  }

  /** Of the epoch's first answer that has every router. */
  private double totalOf(long epoch) throws Exception {
    Shell.await("every router in epoch " + epoch, () -> whole(epoch).isPresent());
    return whole(epoch).orElseThrow().total();
  }

  private Optional<Answer> whole(long epoch) {
    return IntStream.range(0, 4)
        .mapToObj(revision -> site.client.answer(packets.id(), epoch, revision))
        .flatMap(Optional::stream)
        .filter(answer -> answer.missing().isEmpty())
        .findFirst();
  }

  private void apply(List<Integer> ports) throws Exception {
    String row = "%d,east,sflow://127.0.0.1:%d,west,sflow://127.0.0.1:%d,127.1.0.%1$d,1,4096\n";
    String file =
        IntStream.range(0, 3)
            .mapToObj(id -> row.formatted(id, ports.get(0), ports.get(1)))
            .collect(
                Collectors.joining(
                    "",
                    "id,collector,from,standby,standby_from,exporters,streams,max_sampling_rate\n",
                    ""));
    Path csv = Files.writeString(root.resolve("routers.csv"), file);
    assertThat(site.highwater("fleet", "apply", csv, "--dir", site.pki).succeeds())
        .contains("Issued 6 certificates");
    site.copyFolderTo("east");
    site.copyFolderTo("west");
  }
}
