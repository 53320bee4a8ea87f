package org.highwater.lab.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import org.highwater.core.time.EpochStep;
import org.highwater.lab.timeline.MachineTimes.State;
import org.highwater.lab.timeline.Steps.Epoch;
import org.highwater.lab.timeline.Steps.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StepsTest {
  @TempDir Path directory;

  @Test
  void anEpochHasItsSealsAndTheMergeThatGaveItsFirstAnswers() throws IOException {
    Path file = directory.resolve("a.jfr");
    try (Recording recording = new Recording()) {
      recording.enable(EpochStep.class);
      recording.start();
      EpochStep.ofSwitch(EpochStep.SEAL_READ, 7, 3);
      EpochStep.ofMerge("REQUEST", 7, 100, 0, 1);
      EpochStep.ofMerge("COUNTS", 0, 100, 0, 20);
      EpochStep.ofMerge("REQUEST", 7, 101, 0, 1);
      EpochStep.ofMerge("COUNTS", 0, 101, 0, 300);
      EpochStep.ofMerge(Steps.COMMITTED, 0, 101, 0, 1);
      EpochStep.ofMerge(EpochStep.REVISION, 7, 102, 0, 1);
      EpochStep.ofMerge("COUNTS", 0, 102, 0, 4_000);
      EpochStep.ofMerge(Steps.COMMITTED, 0, 102, 0, 1);
      EpochStep.ofMerge(Steps.COMMITTED, 0, 102, 1, 1);
      recording.dump(file);
    }
    Steps steps = new Steps();
    steps.read(file, "a");
    Epoch epoch = steps.byEpoch().get(7L);
    assertThat(epoch.merges()).isEqualTo(2);
    assertThat(epoch.bytes("COUNTS")).isEqualTo(300);
    assertThat(epoch.ends(EpochStep.SEAL_READ)).extracting(Step::part).containsExactly(3);
  }

  @Test
  void aSealEndsWhenItIsFirstReadAndAMergesStepWithItsLastMessage() {
    Steps steps = new Steps();
    steps.add(new Step(EpochStep.SEAL_READ, "a", 7, 0, 3, 10, 0));
    steps.add(new Step(EpochStep.SEAL_READ, "b", 7, 0, 3, 90, 0));
    steps.add(new Step("REQUEST", "a", 7, 100, 0, 0, 0));
    steps.add(new Step("COUNTS", "a", 0, 100, 0, 20, 0));
    steps.add(new Step("COUNTS", "a", 0, 100, 0, 40, 0));
    steps.add(new Step("COUNTS", "b", 0, 100, 0, 30, 0));
    steps.add(new Step(Steps.COMMITTED, "a", 0, 100, 0, 50, 0));
    Epoch epoch = steps.byEpoch().get(7L);
    assertThat(epoch.ends(EpochStep.SEAL_READ)).extracting(Step::unixMs).containsExactly(10L);
    assertThat(epoch.ends("COUNTS")).extracting(Step::unixMs).containsExactly(30L, 40L);
  }

  @Test
  void aMachinesTicksAreSpreadEvenlyBetweenItsSamples() throws IOException {
    MachineTimes machine = new MachineTimes();
    machine.read(
        Files.writeString(
            directory.resolve("a.times"), "100  0 0 0 0 0 0 0 0\n200  30 10 4 20 2 1 1 8\n"));
    assertThat(machine.between(125, 175))
        .containsEntry(State.COMPUTING, 20.0)
        .containsEntry(State.KERNEL, 3.0)
        .containsEntry(State.DISK, 1.0)
        .containsEntry(State.WITHHELD, 4.0)
        .containsEntry(State.WAITING, 10.0);
    assertThat(machine.between(50, 175)).isEmpty();
  }
}
