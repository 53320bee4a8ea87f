package org.highwater.lab.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import org.highwater.cli.exit.CommandException;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Brings the demo's cluster up, and down again however the demo ends. */
@Command(
    name = "demo",
    description = {
      "Watch a small network find a flood that no single switch can see.",
      "Starts 3 coordinators and 16 switches on this machine. Ctrl-C stops them all."
    })
public final class DemoCommand implements Callable<Integer> {
  @Option(names = "--epochs", paramLabel = "N", description = "End after N epochs of 5 seconds.")
  Integer epochs;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the cluster's files and logs here.")
  Path directory;

  @Option(names = "--seed", paramLabel = "S", description = "Of the traffic (default: a new one).")
  Long seed;

  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException {
    if (epochs != null && epochs < 1) {
      throw new CommandException(ExitCode.USAGE, "--epochs must be at least 1");
    }
    Path root = directory != null ? directory : Files.createTempDirectory("highwater-demo");
    CountDownLatch cleanedUp = new CountDownLatch(1);
    interruptOnSignal(cleanedUp);
    try {
      run(root);
      if (directory == null) {
        Cluster.erase(root);
      }
    } finally {
      cleanedUp.countDown();
    }
    return 0;
  }

  private void run(Path root) throws IOException {
    Workload workload =
        Workload.of(
            Profile.DEMO, seed != null ? seed : ThreadLocalRandom.current().nextInt(1_000_000));
    SwitchTraffic.Scripted traffic =
        SwitchTraffic.Scripted.create(root.resolve("workload"), workload);
    System.out.printf("Starting 3 coordinators and %d switches in %s%n", workload.switches(), root);
    LabSpec lab = new LabSpec(root, traffic).lightLoad().progress(System.err::println);
    try (Cluster cluster = Cluster.up(lab)) {
      new DemoScript(cluster, workload, traffic, System.out)
          .run(epochs == null ? Integer.MAX_VALUE : epochs);
    } catch (InterruptedException | IOException | RuntimeException failure) {
      if (!stopping) {
        throw new CommandException(failure.getMessage() + " (logs are in " + root + ")");
      }
    }
    System.out.println("Stopped. Nothing is left running.");
  }

  /** The processes have sessions of their own and miss a Ctrl-C, so this thread must stop them. */
  private void interruptOnSignal(CountDownLatch cleanedUp) {
    Thread main = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stopping = true;
                  if (cleanedUp.getCount() > 0) {
                    main.interrupt();
                  }
                  try {
                    cleanedUp.await();
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  }
                }));
  }
}
