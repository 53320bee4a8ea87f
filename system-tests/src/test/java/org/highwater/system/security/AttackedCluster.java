package org.highwater.system.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.system.support.SteadyTrace;

/** One coordinator with a small heap, and one honest switch. The other switches' ids are free. */
final class AttackedCluster {
  private AttackedCluster() {}

  /** Only switch 0 is left running, on a {@link SteadyTrace}. */
  static Cluster up(Path directory, int switches) throws IOException {
    Path traces = directory.resolve("traces");
    for (int id = 0; id < switches; id++) {
      SteadyTrace.write(traces.resolve("switch-" + id + ".ipfix"));
    }
    SwitchTraffic traffic = new SwitchTraffic.Replayed(traces, System.currentTimeMillis());
    Cluster cluster =
        Cluster.up(
            new LabSpec(directory, traffic)
                .coordinators(1)
                .coordinatorJvmOptions(List.of("-Xmx384m")));
    for (int id = 1; id < switches; id++) {
      cluster.kill("switch-" + id);
    }
    return cluster;
  }

  static CoordinatorConfig config(Path directory) {
    return CoordinatorConfig.load(directory.resolve("coordinators/coordinator-0.yaml"));
  }
}
