package org.highwater.system.operators;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.traffic.ipfix.IpfixWriter;

/**
 * A cluster whose two switches each see 1,000 bytes an epoch, to a port that changes each epoch.
 */
final class RotatingPortTraffic {
  static final String QUERY = "SELECT dst_port HAVING SUM(bytes) > 1000 WITHIN 20%";

  private static final int SWITCHES = 2;
  private static final int EPOCHS = 200;
  private static final int SOURCES = 20;

  private RotatingPortTraffic() {}

  static int portOf(long epoch) {
    return 1000 + (int) (epoch % 50_000);
  }

  static Cluster up(Path directory, int coordinators) throws IOException {
    return up(directory, coordinators, 1);
  }

  static Cluster up(Path directory, int coordinators, int switchProcesses) throws IOException {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    long first = Epochs.at(System.currentTimeMillis());
    for (int id = 0; id < SWITCHES; id++) {
      try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-" + id + ".ipfix"))) {
        for (long epoch = first; epoch < first + EPOCHS; epoch++) {
          long header = Header.of(false, 9, portOf(epoch), 17, 0);
          RecordBatch batch = new RecordBatch();
          for (int source = id * SOURCES; source < (id + 1) * SOURCES; source++) {
            batch.add(Epochs.startMs(epoch) + 1000, 0, source, 0, 1, header, 1, 1000 / SOURCES);
          }
          writer.write(batch);
        }
      }
    }
    return Cluster.up(
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, 0))
            .coordinators(coordinators)
            .lightLoad()
            .switchesPerProcess(SWITCHES / switchProcesses));
  }

  static String leaderOf(Cluster cluster) {
    return Run.on(cluster, "status --json").json().path("leader").asText();
  }
}
