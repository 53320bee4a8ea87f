package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.lab.traffic.Workload;

/** What a lab's switches measure, which also says which switches there are. */
public sealed interface SwitchTraffic {
  /** In rising order. */
  List<Integer> switchIds() throws IOException;

  /** How a {@link LabSwitch} is told. */
  List<String> arguments();

  /** A directory of {@code switch-<id>} files, each record played {@code shiftMs} later. */
  record Replayed(Path directory, long shiftMs) implements SwitchTraffic {
    @Override
    public List<Integer> switchIds() throws IOException {
      return List.copyOf(TraceFiles.in(directory).keySet());
    }

    @Override
    public List<String> arguments() {
      return List.of(
          "--traces", directory.toAbsolutePath().toString(), "--shift-ms", Long.toString(shiftMs));
    }
  }

  /**
   * Traffic made up on the fly, for switches 0 to {@code switches - 1}.
   *
   * @param workload a workload's text form
   */
  record Generated(String workload, int switches) implements SwitchTraffic {
    public Generated(Workload workload) {
      this(workload.toString(), workload.switches());
    }

    @Override
    public List<Integer> switchIds() {
      return IntStream.range(0, switches).boxed().toList();
    }

    @Override
    public List<String> arguments() {
      return List.of("--workload", workload);
    }
  }
}
