package org.highwater.system.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small recorded runs, through the command line. They assert right answers, and no speed. */
class RecordedLoadIT {
  @TempDir Path directory;

  @Test
  void aStormIsPlayedThroughTheLeadersLossAndAnswersThatLackASwitchAreCheckedToo()
      throws Exception {
    String output =
        bench("storm-up", "--profile", "demo,seed=5", "--fault", "kill-leader", "--dead", "3");

    assertThat(output)
        .contains(
            "recorded epoch 6 of 6", "counting recorded epoch 6 exactly", "killed [coordinator-")
        .containsPattern(
            "0 wrong; (\\d{3}) checked for form and planted keys, \\1 whole in 1\\d epochs");
  }

  @Test
  void aSecondRunNeitherRecordsNorCountsAgain() throws Exception {
    Object[] arguments = {"--profile", "demo", "--epochs", "2", "--coordinators", "1"};

    assertThat(bench(arguments)).contains("recorded epoch 4 of 4", "counting recorded epoch 4");
    assertThat(bench(arguments)).doesNotContain("recorded epoch");
  }

  private String bench(Object... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of("lab", "bench"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--recorded", "--smooth", "--queries", "25", "--warm-up", "1"));
    command.addAll(
        List.of(
            "--dir", directory.resolve("lab"), "--recordings", directory.resolve("recordings")));
    Shell shell = Shell.highwater(command.toArray());
    assertThat(shell.process().waitFor(Duration.ofMinutes(6))).as("it ends").isTrue();
    String output = Files.readString(shell.outputFile());
    assertThat(output)
        .containsPattern(
            "(PASSED|FAILED) admitted=25/25 ok=\\d\\d+\\.\\S+ switches=\\d\\d+\\.\\S+ .* wrong=0 missing=0 .* reports=recorded");
    return output;
  }
}
