package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.switches.Input;
import org.highwater.lab.switches.LabSwitch;
import org.highwater.lab.switches.TraceFiles;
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
  record Generated(String workload, int switches, Input input) implements SwitchTraffic {
    public Generated(Workload workload) {
      this(workload, Input.DIRECT);
    }

    public Generated(Workload workload, Input input) {
      this(workload.toString(), workload.switches(), input);
    }

    @Override
    public List<Integer> switchIds() {
      return IntStream.range(0, switches).boxed().toList();
    }

    @Override
    public List<String> arguments() {
      return List.of("--workload", workload, "--input", input.name());
    }
  }

  /**
   * The reports of a recording. Its processes start only with {@link Cluster#restart}, so that the
   * recording's queries can first be admitted to an idle network.
   *
   * @param playlist the file that will say when to play what
   */
  record Recorded(Path recording, Path playlist, int switches, SealDelays seals)
      implements SwitchTraffic {
    /**
     * Each has a connection to every holder of its reports, and a process has limited descriptors.
     */
    public static final int SWITCHES_PER_PLAYER = 3_400;

    @Override
    public List<Integer> switchIds() {
      return IntStream.range(0, switches).boxed().toList();
    }

    @Override
    public List<String> arguments() {
      return List.of(
          "--recording",
          recording.toAbsolutePath().toString(),
          "--playlist",
          playlist.toAbsolutePath().toString(),
          "--seal-delays",
          seals.text());
    }
  }

  /**
   * Whatever somebody sends to switches 0 to {@code switches - 1}.
   *
   * @param from the source, in which {@code %d} stands for a switch's id. On an sFlow port, switch
   *     n takes the datagrams from 127.1.0.0 plus n
   */
  record Live(String from, int switches) implements SwitchTraffic {
    @Override
    public List<Integer> switchIds() {
      return IntStream.range(0, switches).boxed().toList();
    }

    @Override
    public List<String> arguments() {
      return List.of("--from", from);
    }
  }

  /** Generated traffic whose workload is in a file, and can be changed while the lab runs. */
  record Scripted(Path script, int switches) implements SwitchTraffic {
    /** A switch peeks into the next epoch, so a change is only sure to reach the one after. */
    public static final int NOTICE_EPOCHS = 2;

    public static Scripted create(Path script, Workload workload) throws IOException {
      Scripted traffic = new Scripted(script.toAbsolutePath(), workload.switches());
      Files.createDirectories(traffic.script().getParent());
      traffic.change(workload);
      return traffic;
    }

    public void change(Workload workload) throws IOException {
      Path draft = script.resolveSibling(script.getFileName() + ".new");
      Files.move(Files.writeString(draft, workload + "\n"), script, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public List<Integer> switchIds() {
      return IntStream.range(0, switches).boxed().toList();
    }

    @Override
    public List<String> arguments() {
      return List.of("--script", script.toString());
    }
  }
}
