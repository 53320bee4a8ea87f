package org.highwater.system.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.SflowFleet;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A collector follows its file while routers send it sFlow on one shared port. */
class ReconfiguredCollectorIT {
  private static final String HEADINGS =
      "Id;Name;Collector;From;Exporters;Streams;Max sampling rate;Site\r\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private Deployment site;

  @Test
  void itTakesUpRoutersAndSettingsAndOutlastsMistakes() throws Exception {
    int port = ShippedExamples.freePorts(1).getFirst();
    try (Deployment deployment = new Deployment(root);
        DatagramSocket taken = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        ExecutorService routers = Executors.newSingleThreadExecutor();
        AutoCloseable _ = routers::shutdownNow) {
      site = deployment;
      for (String name : Deployment.COORDINATORS) {
        site.restart(name, Builds.present());
      }
      site.awaitReady();
      routers.submit(
          () -> {
            SflowFleet.send(Workload.parse("sampled,seed=7,switches=3"), port);
            return null;
          });
      apply(row(0, port, 0) + row(1, port, 9));
      Process collector = site.restart("east", Builds.present());
      awaitTraffic(0);

      apply(row(0, port, 0) + row(1, port, 1) + row(2, port, 2));
      awaitLog("2 started, 1 stopped, 3 running");
      awaitTraffic(1);
      awaitTraffic(2);

      long arrivals = arrivals();
      Files.writeString(site.etcOf("east").resolve("switch.yaml"), "tsl: {}\n");
      awaitLog("switch.yaml:1:1: unknown key");
      apply(row(0, port, 0) + row(1, port, 1) + row(2, taken.getLocalPort(), 2));
      awaitLog("former configuration: cannot listen on");
      Shell.start("kill", "-HUP", collector.pid()).succeeds();
      for (int id = 0; id < 3; id++) {
        awaitTraffic(id);
      }
      assertThat(collector.isAlive()).isTrue();
      assertThat(arrivals()).as("inputs that began").isEqualTo(arrivals);

      assertThat(fleetApply(row(0, port, 0)).endsWith(2)).contains("lacks 2 of the 3 routers");
      assertThat(site.client.devices()).hasSize(3);

      String moved = (row(0, port, 0) + row(1, port, 1) + row(2, port, 2)).replace("east", "west");
      assertThat(fleetApply(moved).succeeds()).contains("Stop the collector east");
      assertThat(site.pki.resolve("collectors/east/switch.yaml")).doesNotExist();
      assertThat(site.pki.resolve("collectors/east/switch-0.key")).doesNotExist();
      assertThat(site.pki.resolve("collectors/west/switch-0.key")).exists();
    }
  }

  private static String row(int id, int port, int exporter) {
    return "%d;edge-%d;east;sflow://127.0.0.1:%d;127.1.0.%d;1;4096;Frankfurt, hall 2\r\n"
        .formatted(id, id, port, exporter);
  }

  private Shell fleetApply(String rows) throws IOException {
    Path file =
        Files.writeString(
            root.resolve("routers.csv"), "\uFEFFOur routers;;\r\n" + HEADINGS + rows + ";;;\r\n");
    return site.highwater("fleet", "apply", file, "--dir", site.pki);
  }

  private void apply(String rows) throws Exception {
    fleetApply(rows).succeeds();
    site.copyFolderTo("east");
  }

  /** A switch that starts again has lost what it held, and logs this anew. */
  private long arrivals() throws IOException {
    return site.logOf("east").lines().filter(line -> line.contains("exporter_arrivals")).count();
  }

  private void awaitLog(String text) throws Exception {
    Shell.await(text, () -> site.logOf("east").contains(text));
  }

  /** Until the switch has counted a whole epoch that ends after now. */
  private void awaitTraffic(int id) throws Exception {
    long epoch = Epochs.at(System.currentTimeMillis());
    Shell.await(
        "traffic at switch " + id,
        () -> {
          JsonNode device = site.client.devices().get(id);
          return device.at("/stats/epoch").asLong() >= epoch
              && device.at("/stats/records").asLong() > 0
              && !device.has("problem");
        });
  }
}
