package org.highwater.lab.bench.recorded;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Stalls;
import org.highwater.lab.recording.SealDelays;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The troubles that only a recorded run on this machine can be given. */
public final class RecordedFaultOptions {
  @Option(
      names = "--behind",
      paramLabel = "IDS",
      description = "With --recorded: these switches count late, as on a starved machine.")
  String behind = "";

  @Option(names = "--behind-ms", paramLabel = "MS", description = "How late.")
  int behindMs = 30_000;

  @Option(
      names = "--stall",
      split = ",",
      paramLabel = "N|leader",
      description = "With --recorded: after each close, one of these coordinators stops for 1 s.")
  List<String> victims = List.of();

  @Option(
      names = "--stall-at-ms",
      split = ",",
      paramLabel = "MS",
      defaultValue = "0,200,400,600",
      description = "The moments after the close, in turn.")
  List<Integer> momentsMs = List.of();

  public void check(boolean isRecordedHere, boolean hasOtherFault, int coordinators) {
    require(
        isRecordedHere || (behind.isEmpty() && victims.isEmpty()),
        "--behind and --stall need --recorded, without --cluster");
    require(behindMs > 0, "--behind-ms must be above 0");
    require(victims.isEmpty() || !hasOtherFault, "give either --stall or --fault");
    List<String> numbers = IntStream.range(0, coordinators).mapToObj(Integer::toString).toList();
    require(
        victims.stream().allMatch(each -> each.equals(Stalls.LEADER) || numbers.contains(each)),
        "--stall takes 'leader', or numbers from 0 to " + (coordinators - 1));
    require(
        momentsMs.stream().allMatch(ms -> ms >= 0 && ms <= Epochs.DEADLINE_MS),
        "--stall-at-ms is from 0 to " + Epochs.DEADLINE_MS);
  }

  public SealDelays applyTo(SealDelays seals) {
    return seals.withBehind(DeviceSet.parse(behind), behindMs);
  }

  public Stalls stalls() {
    return new Stalls(victims, momentsMs);
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new CommandException(ExitCode.USAGE, message);
    }
  }
}
