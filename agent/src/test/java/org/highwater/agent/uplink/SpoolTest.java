package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A send buffer on a disk that works, fills, stalls or damages what it holds. */
class SpoolTest {
  private static final int FRAME_BYTES = 25_000;

  /** An epoch of a full uplink. */
  private static final int FRAMES = 50;

  private final EventCounters events = new EventCounters();
  private final FakeDisk disk = new FakeDisk();
  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final SendBuffer buffer = new SendBuffer(Clock.of(() -> 0), events);
  private boolean isStalled;

  @BeforeEach
  void connect() {
    buffer.spoolTo(new Spool(disk, diskTasks::add));
  }

  @Test
  void aSwitchWhoseEpochsAreFinalizedInTimeNeverTouchesTheDisk() {
    isStalled = true;
    for (int epoch = 1; epoch < 100; epoch++) {
      add(epoch, FRAMES / 3);
      buffer.hear(Downstream.newBuilder().setWindowStart(epoch).build());
    }
    assertThat(diskTasks).isEmpty();
  }

  @Test
  void fiveMinutesOfAFullUplinkAreSentAndTheirRoomIsGivenBack() {
    addEpochs(1, 60);
    assertThat(60L * FRAMES * FRAME_BYTES - buffer.spooledBytes())
        .isLessThan(Budgets.SEND_BUFFER_BYTES);

    assertThat(sendAll(61)).hasSize(60).isSorted();
    assertThat(events.snapshot()).isEmpty();
    buffer.hear(Downstream.newBuilder().setWindowStart(61).build());
    runDisk();
    assertThat(disk.size).isZero();
    assertThat(buffer.spooledBytes()).isZero();
  }

  @Test
  void pagesAreUsedAgainWhileEveryEpochWaitsForAnAbsentSwitch() {
    for (int epoch = 9; epoch < 100; epoch++) {
      add(epoch, FRAMES);
      buffer.hear(Downstream.newBuilder().setWindowStart(epoch - 8).build());
    }
    assertThat(disk.size).isBetween(8 * FRAMES * FRAME_BYTES, 12 * FRAMES * FRAME_BYTES);
  }

  @Test
  void aFullDiskCostsOnlyTheEpochsThatOutgrowTheMemoryMeanwhile() {
    addEpochs(1, 2);
    disk.isFull = true;
    addEpochs(3, 4);
    disk.isFull = false;
    addEpochs(5, 7);

    assertThat(sendAll(8)).containsExactly(1L, 4L, 5L, 6L, 7L);
    assertThat(events.snapshot())
        .containsEntry("epochs_dropped_from_send_buffer", 2L)
        .containsKey("spool_writes_failed");
  }

  @Test
  void aStalledDiskHoldsUpNoTimelyEpochAndIsAskedNothingMore() {
    addEpochs(1, 3);
    isStalled = true;
    assertThat(buffer.nextFrameOf(requireNonNull(buffer.next(9, false)))).isNull();
    for (int epoch = 4; epoch < 20; epoch++) {
      add(epoch, FRAMES / 2);
      assertThat(sendAll(epoch)).containsExactly((long) epoch);
    }
    assertThat(diskTasks).hasSizeLessThan(5);

    isStalled = false;
    runDisk();
    assertThat(sendAll(20)).contains(1L, 2L);
  }

  @Test
  void anEpochThatTheDiskHasDamagedIsGivenUpAndNeverSent() {
    addEpochs(1, 4);
    disk.content[100] ^= 1;

    assertThat(sendAll(5)).containsExactly(2L, 3L, 4L);
    assertThat(events.snapshot()).containsEntry("spool_reads_failed", 1L);
  }

  @Test
  void framesMakeWayForReportsThatAreInNoFrameYet() {
    add(1, FRAMES / 2);
    for (int bytes = 0; bytes < SendBuffer.CAPACITY; bytes += FRAME_BYTES) {
      buffer.setAside(bytes);
      runDisk();
    }
    assertThat(sendAll(2)).containsExactly(1L);
  }

  @Test
  void closingDuringAWriteLeavesNothingOnDisk() {
    addEpochs(1, 2);
    isStalled = true;
    add(3, 20);
    buffer.close();
    isStalled = false;
    runDisk();
    assertThat(disk.size).isZero();
  }

  @Test
  void aSpoolGivesOutNoRoomBeyondItsLimit() {
    Spool spool = new Spool(disk, diskTasks::add);
    int count = 0;
    while (spool.allocate(1 << 20) != null) {
      count++;
    }
    assertThat(count).isEqualTo(Budgets.SPOOL_BYTES >> 20);
  }

  @Test
  void twoFilesInOneFolderNeverMeetAndLeaveNoName(@TempDir Path folder) throws IOException {
    SpoolFile first = new SpoolFile(folder);
    SpoolFile second = new SpoolFile(folder);
    first.write(4_096, frame(1));
    second.write(4_096, frame(2));

    assertThat(first.read(4_096, FRAME_BYTES)).isEqualTo(frame(1));
    assertThat(second.read(4_096, FRAME_BYTES)).isEqualTo(frame(2));
    assertThat(folder).isEmptyDirectory();
    first.truncate(0);
    second.truncate(0);
    assertThatIOException().isThrownBy(() -> first.read(4_096, FRAME_BYTES));
  }

  @Test
  void eachSpellOfFailedWritesIsLoggedOnce(@TempDir Path parent) throws IOException {
    Path folder = parent.resolve("spool");
    List<String> warnings = new ArrayList<>();
    SpoolFile file = new SpoolFile(folder, warnings::add);
    for (int spell = 0; spell < 2; spell++) {
      assertThatIOException().isThrownBy(() -> file.write(0, frame(1)));
      assertThatIOException().isThrownBy(() -> file.write(0, frame(1)));
      Files.createDirectory(folder);
      file.write(0, frame(1));
      file.truncate(0);
      Files.delete(folder);
    }
    assertThat(warnings).hasSize(2);
  }

  private void addEpochs(int first, int last) {
    for (int epoch = first; epoch <= last; epoch++) {
      add(epoch, FRAMES);
    }
  }

  private void add(long epoch, int frames) {
    for (int i = 0; i < frames; i++) {
      buffer.add(epoch, frame(epoch * FRAMES + i), i == frames - 1);
      runDisk();
    }
  }

  private void runDisk() {
    while (!isStalled && !diskTasks.isEmpty()) {
      diskTasks.remove().run();
      buffer.pollDisk();
    }
  }

  /** Returns the epochs that were sent whole. On a stalled disk it sends only timely ones. */
  private List<Long> sendAll(long firstTimely) {
    List<Long> whole = new ArrayList<>();
    for (SendBuffer.Held held; (held = buffer.next(firstTimely, isStalled)) != null; runDisk()) {
      int index = held.nextUnsent();
      byte[] frame = buffer.nextFrameOf(held);
      assertThat(frame != null || !isStalled).isTrue();
      if (frame != null) {
        assertThat(Arrays.equals(frame, frame(held.epoch * FRAMES + index))).isTrue();
        held.sent.set(index);
        if (buffer.unsentBytes(held.epoch, held.epoch, held.epoch) == 0) {
          whole.add(held.epoch);
        }
      }
    }
    return whole;
  }

  private static byte[] frame(long number) {
    byte[] frame = new byte[FRAME_BYTES];
    Arrays.fill(frame, (byte) number);
    return frame;
  }
}
