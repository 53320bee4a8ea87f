package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;

/** A cluster that lives for one job, and is stopped even if the command is interrupted. */
final class TemporaryCluster {
  /** What is done with it. */
  interface Job {
    void run(Cluster cluster) throws IOException, InterruptedException;
  }

  private TemporaryCluster() {}

  static void use(LabSpec spec, Path directory, Job job) throws IOException, InterruptedException {
    Thread onInterrupt = new Thread(() -> stop(directory));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try (Cluster cluster = Cluster.up(spec)) {
      job.run(cluster);
    } finally {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
  }

  private static void stop(Path directory) {
    try {
      Cluster.down(directory);
    } catch (IOException e) {
      System.err.println("highwater: " + e.getMessage());
    }
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }
}
