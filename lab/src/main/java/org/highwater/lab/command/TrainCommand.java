package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.launch.AotCache;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.switches.Input;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.disk.DurableFiles;
import picocli.CommandLine.Command;

/**
 * The {@code train} command, which makes the coordinators' {@link AotCache}. That takes about a
 * quarter off the wait in a large fleet's first epoch. No build runs it, since it takes over a
 * minute, and coordinators with under a core each did worse with it. Run it for a large fleet; see
 * journal/aot-cache.md.
 */
@Command(
    name = "train",
    description = {
      "Run a small cluster for a minute, and save what its JVMs learned beside the jars.",
      "Coordinators then start warm, until the next build."
    })
final class TrainCommand implements Callable<Integer> {
  /**
   * Enough for every hot method to be profiled, and little enough for two cores. Chosen by hand.
   */
  private static final String WORKLOAD = "demo,seed=1,switches=48,markers";

  private static final int QUERIES = 100;
  private static final int EPOCHS = 8;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("highwater-train-");
    Workload workload = Workload.parse(WORKLOAD);
    var settings =
        new Bench.Settings(
            "standard",
            QUERIES,
            0,
            0,
            EPOCHS,
            true,
            DeviceSet.EMPTY,
            DeviceSet.EMPTY,
            Duration.ZERO,
            false,
            null,
            System.err::println);
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Generated(workload, Input.DIRECT))
            .switchesPerProcess(workload.switches())
            .coordinatorJvmOptions(AotCache.recordingOptions(directory));
    TemporaryCluster.use(
        spec,
        directory,
        cluster -> {
          new Bench(settings, workload).drive(cluster);
          LabProcess trained = cluster.coordinators().getFirst();
          ProcessHandle process = cluster.handle(trained.name()).orElseThrow();
          process.destroy();
          process.onExit().join();
          Path lib = Path.of(System.getProperty("highwater.lib"));
          System.out.println("Saved " + AotCache.create(trained, lib));
        });
    DurableFiles.delete(directory);
    return 0;
  }
}
