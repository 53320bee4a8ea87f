package org.highwater.lab.bench.recorded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.lab.launch.FleetDirectory;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.recording.FleetRecording;

/**
 * Records the standard mix for a lab on many machines. The plan is made once, and goes with the
 * fleet's directory. Each machine then records the switches that it will play, so the gigabytes of
 * reports never cross the network before the run.
 */
public final class FleetRecorder {
  private FleetRecorder() {}

  /** Admits so many queries under the fleet's traffic, and returns how many fit. */
  public static int admit(FleetDirectory fleet, int queries, Consumer<String> progress)
      throws IOException {
    Plan plan = new Recorder(loadOf(fleet, queries), progress).admit();
    FleetRecording.writePlan(Files.createDirectories(fleet.recording()), plan);
    return plan.queries().size();
  }

  /** Writes the file by which the other parts' recordings know of this part's traffic. */
  public static void tally(
      FleetDirectory fleet, FleetPart part, Path tallies, Consumer<String> progress)
      throws IOException {
    new Recorder(loadOf(fleet, 0), progress)
        .tally(part, admitted(fleet).plan(), Files.createDirectories(tallies));
  }

  /** Replaces what the directory holds with the reports of one part of the switches. */
  public static void record(
      FleetDirectory fleet, FleetPart part, Path tallies, Path directory, Consumer<String> progress)
      throws IOException {
    FleetRecording admitted = admitted(fleet);
    Load load = loadOf(fleet, 0);
    admitted.copyPlanTo(Files.createDirectories(directory));
    for (long epoch = FleetRecording.FIRST_CALM_EPOCH; epoch <= load.lastEpoch(); epoch++) {
      Files.deleteIfExists(FleetRecording.tapeFile(directory, epoch));
    }
    new Recorder(load, progress).record(part, admitted.plan(), tallies, directory);
  }

  /** The plan, without any reports. */
  static FleetRecording admitted(FleetDirectory fleet) throws IOException {
    if (!Files.isDirectory(fleet.recording())) {
      throw new IOException(fleet.recording() + " is absent: run 'lab fleet admit' first");
    }
    return new FleetRecording(fleet.recording());
  }

  static Load loadOf(FleetDirectory fleet, int queries) {
    List<Query> offered = queries == 0 ? List.of() : StandardMix.queries(fleet.workload(), queries);
    Load load = new Load(fleet.workload(), offered, fleet.headroom(), fleet.members());
    if (load.isCountedOnce() || load.event().isPresent()) {
      throw new IllegalArgumentException(
          "a fleet records only calm traffic of flow records, and not " + fleet.workload());
    }
    return load;
  }
}
