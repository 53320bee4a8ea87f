package org.highwater.agent.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.highwater.agent.uplink.EventCounters;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReportHandoverTest {
  private static final EpochTrailer WHOLE = new EpochTrailer(1, 1, 0, 0, 1);
  private static final KeyLayout KEY = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));

  @TempDir Path folder;

  /** One process of switch 7, with a map for its send buffer. */
  private final class Run implements ReportHandover.Outlet {
    final Map<Long, List<byte[]>> buffer = new TreeMap<>();
    final EventCounters events = new EventCounters();
    final long incarnation;
    final ReportHandover handover;
    String cluster = "ours";
    int wireVersion = WireVersion.newest();
    List<String> formerClusters = List.of();
    long lastAnswered;
    boolean hasRival;
    boolean hasRoom = true;

    Run(long incarnation, long startEpoch) {
      this(incarnation, startEpoch, Runnable::run);
    }

    Run(long incarnation, long startEpoch, Executor disk) {
      this.incarnation = incarnation;
      handover = new ReportHandover(new ReportFolder(folder, 7), disk, startEpoch, this, events);
    }

    FrameBuilder begin(long epoch) {
      FrameBuilder frames =
          new FrameBuilder(
              (frameEpoch, frame, isLast) -> {
                enqueue(frameEpoch, frame, isLast);
                handover.keep(frameEpoch, incarnation, frame, isLast);
              });
      frames.open(epoch);
      BlockBuilder block = new BlockBuilder();
      for (int frame = 0; frame < 3; frame++) {
        block.addV4(KEY, frame, 0, epoch);
        frames.add(1, block, 0, null);
        frames.flush();
      }
      return frames;
    }

    Run measure(long... epochs) {
      Arrays.stream(epochs).forEach(epoch -> begin(epoch).seal(WHOLE));
      return this;
    }

    Run inherit() {
      for (int polls = 0; polls < 100; polls++) {
        handover.poll();
      }
      return this;
    }

    Run end() {
      handover.close();
      return this;
    }

    @Override
    public String cluster() {
      return cluster;
    }

    @Override
    public List<String> formerClusters() {
      return formerClusters;
    }

    @Override
    public boolean isUnanswered(long epoch) {
      return holds(epoch) && epoch > lastAnswered;
    }

    @Override
    public int wireVersion() {
      return wireVersion;
    }

    @Override
    public boolean hasRival() {
      return hasRival;
    }

    @Override
    public boolean holds(long epoch) {
      return buffer.containsKey(epoch);
    }

    @Override
    public boolean hasRoom() {
      return hasRoom;
    }

    @Override
    public void enqueue(long epoch, byte[] frame, boolean sealed) {
      buffer.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(frame);
    }
  }

  @Test
  void aSuccessorSendsTheSameFramesAndNamesWhoMeasuredThem() {
    Run first = new Run(-1, 9).measure(10, 11).end();
    Run second = new Run(2, 12).inherit().measure(13).end();
    Run third = new Run(3, 14).inherit().end();

    assertThat(third.buffer).containsOnlyKeys(10L, 11L, 13L);
    assertThat(third.buffer.get(11L)).containsExactlyElementsOf(first.buffer.get(11L));
    assertThat(third.buffer.get(13L)).containsExactlyElementsOf(second.buffer.get(13L));
    assertThat(third.handover.predecessors())
        .map(
            each -> each.getIncarnation() + ": " + each.getFirstEpoch() + "-" + each.getLastEpoch())
        .containsExactly("2: 13-13", "-1: 10-11");
  }

  @Test
  void anUnsealedOrPartialReportIsNotInherited() {
    Run first = new Run(1, 9).measure(10);
    first.begin(11).seal(EpochTrailer.PARTIAL);
    first.begin(12);
    first.end();

    assertThat(new Run(2, 20).inherit().end().buffer).containsOnlyKeys(10L);
  }

  @Test
  void aFileThatIsCutShortOrHasAnyBadByteGivesNoFrame() throws IOException {
    new Run(1, 9).measure(10).end();
    Path file = folder.resolve("10-0000000000000001");
    byte[] whole = Files.readAllBytes(file);

    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      for (byte[] bytes : List.of(damaged, Arrays.copyOf(whole, at))) {
        Files.write(file, bytes);
        assertThat(new Run(2, 20).inherit().end().buffer).as("at byte %d", at).isEmpty();
      }
    }
  }

  @Test
  void aReportIsNeverSentToAnotherClusterOrBeforeTheClusterIsKnown() {
    new Run(1, 9).measure(10).end();
    Run second = new Run(2, 20);

    second.cluster = "";
    assertThat(second.inherit().buffer).isEmpty();
    second.cluster = "theirs";
    assertThat(second.inherit().end().buffer).isEmpty();
  }

  @Test
  void reportsAreSentToAClusterThatCarriesOnFromTheirs() {
    new Run(1, 9).measure(10).end();
    Run second = new Run(2, 11);
    second.cluster = "resized";
    second.formerClusters = List.of("ours");

    assertThat(second.inherit().end().buffer).containsOnlyKeys(10L);
  }

  @Test
  void onceAReportIsInNoAnswerAtTheNextSealEachIsSyncedAsItIsMadeAndOnlyOnce() {
    Run run = new Run(1, 9);
    run.lastAnswered = 11;
    assertThat(run.measure(10, 11, 12).events.snapshot()).doesNotContainKey("reports_synced");

    assertThat(run.measure(13).events.snapshot()).containsEntry("reports_synced", 2L);
    assertThat(run.measure(14, 15).end().events.snapshot()).containsEntry("reports_synced", 4L);
  }

  @Test
  void afterAClockWasSetBackNoEpochIsBothInheritedAndMeasured() {
    new Run(1, 9).measure(10, 11, 12).end();

    assertThat(new Run(2, 11).inherit().end().buffer).containsOnlyKeys(10L);
  }

  @Test
  void aSecondProcessNeitherTakesNorLeavesReportsWhileTheFirstRuns() {
    Run first = new Run(1, 9).measure(10);

    assertThat(new Run(2, 11).inherit().measure(12).end().buffer).containsOnlyKeys(12L);
    first.end();
    assertThat(new Run(3, 20).inherit().end().buffer).containsOnlyKeys(10L);
  }

  @Test
  void epochsInWhichARivalMayHaveRunAreNotHandedOn() {
    Run first = new Run(1, 9).measure(10);
    first.handover.doubt(1, 11);
    first.measure(11, 12).end();

    assertThat(new Run(2, 20).inherit().end().buffer).containsOnlyKeys(12L);
  }

  @Test
  void aRivalIsTakenToRunOnUntilACoordinatorSaysOtherwise() {
    Run first = new Run(1, 9);
    first.hasRival = true;
    first.handover.doubt(1, 10);
    first.measure(10, 11, 12);
    first.hasRival = false;
    first.measure(13).end();

    assertThat(new Run(2, 20).inherit().end().buffer).containsOnlyKeys(13L);
  }

  @Test
  void inheritedReportsWaitUntilEveryCoordinatorKnowsOfPredecessors() {
    new Run(1, 9).measure(10).end();
    Run second = new Run(2, 11);

    second.wireVersion = WireVersion.FIRST;
    assertThat(second.inherit().buffer).isEmpty();
    second.wireVersion = WireVersion.newest();
    assertThat(second.inherit().end().buffer).containsOnlyKeys(10L);
  }

  @Test
  void filesGoWithTheirEpochsAndSoDoesTheMentionOfAPredecessor() {
    new Run(1, 9).measure(10).end();
    Run second = new Run(2, 11).inherit().measure(12);

    second.buffer.clear();
    second.measure(13).end();

    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("lock", "13-0000000000000002");
    assertThat(second.handover.predecessors()).isEmpty();
  }

  @Test
  void inheritedFramesWaitForRoomInTheSendBuffer() {
    new Run(1, 9).measure(10).end();
    Run second = new Run(2, 11);

    second.hasRoom = false;
    assertThat(second.inherit().measure(12).buffer).containsOnlyKeys(12L);
    second.hasRoom = true;
    assertThat(second.inherit().end().buffer).containsOnlyKeys(10L, 12L);
  }

  @Test
  void aFrozenDiskTiesUpBoundedMemory() {
    List<Runnable> waiting = new ArrayList<>();
    Run run = new Run(1, 9, waiting::add);

    run.begin(10);
    for (int frame = 0; frame < 100; frame++) {
      run.handover.keep(10, 1, new byte[50_000], false);
    }

    assertThat(waiting).hasSizeLessThan(30);
    assertThat(run.end().events.snapshot()).containsKey("frames_not_kept_for_restart");
  }

  @Test
  @ExpectedToFail(
      value =
          "K-3001: a switch that cannot write its state directory keeps nothing for its successor",
      withExceptions = AssertionError.class)
  void reportsOutlastARestartThoughTheFolderCouldNotBeWritten() throws IOException {
    Path obstacle = Files.createDirectory(folder.resolve("lock"));
    new Run(1, 9).measure(10).end();
    Files.delete(obstacle);

    assertThat(new Run(2, 11).inherit().end().buffer).containsOnlyKeys(10L);
  }
}
