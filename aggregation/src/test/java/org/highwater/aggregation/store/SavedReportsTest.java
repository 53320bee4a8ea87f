package org.highwater.aggregation.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SavedReportsTest implements ReportDisk {
  private static final long EPOCH = 20;
  private static final int FRAME_BYTES = 10_000;
  private static final int FLEET = 4 * SavedReports.SLICE_BYTES / FRAME_BYTES;

  private final Map<Long, List<byte[]>> written = new TreeMap<>();
  private final Queue<Runnable> running = new ArrayDeque<>();
  private ChunkPool pool;
  private ReportStore store;
  private SavedReports saved;
  private boolean diskIsFree = true;
  private int syncs;

  @BeforeEach
  void start() {
    pool = new ChunkPool(64 << 20);
    store = new ReportStore(pool, () -> EPOCH + 1, new SimpleMeterRegistry());
    store.setFirstEpoch(EPOCH);
    saved = new SavedReports(store, this, () -> diskIsFree, epoch -> true);
  }

  @Test
  void aLargeEpochLeavesTheDiskToTheLogAfterOneSliceAndIsWrittenOnceInTheEnd() {
    report(FLEET);
    saved.follow();
    diskIsFree = false;
    endSaves();
    saved.follow();
    assertThat(written.get(EPOCH).size()).isBetween(1, FLEET / 4 + 1);

    diskIsFree = true;
    saved.follow();
    endSaves();
    assertThat(written.get(EPOCH).size()).isEqualTo(FLEET);
  }

  @Test
  void aSmallEpochIsSavedAheadOnceAndSyncedWhenTheLogCanSpareTheDisk() {
    report(3);
    diskIsFree = false;
    saved.saveAhead(store.epochs().firstEntry().getValue());
    endSaves();
    saved.follow();
    assertThat(written.get(EPOCH)).hasSize(3);
    assertThat(syncs).isZero();

    diskIsFree = true;
    saved.follow();
    saved.follow();
    assertThat(written.get(EPOCH)).hasSize(3);
    assertThat(syncs).isOne();
  }

  @Test
  void aLargeEpochIsNotSavedAhead() {
    report(FLEET);
    saved.saveAhead(store.epochs().firstEntry().getValue());

    assertThat(written).isEmpty();
  }

  @Test
  void aStalledDiskHoldsNoneOfThePoolAndIsGivenNoMore() {
    report(FLEET);
    saved.follow();
    saved.follow();
    store.close(EPOCH);

    assertThat(running).hasSize(1);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void filesAreDeletedOnlyWhileTheLogCanSpareTheDisk() {
    report(1);
    saved.follow();
    endSaves();
    store.close(EPOCH);
    diskIsFree = false;
    saved.follow();
    assertThat(written).containsOnlyKeys(EPOCH);

    diskIsFree = true;
    saved.follow();
    assertThat(written).isEmpty();
  }

  @Test
  void whatIsReadBackAndAlsoSentAgainCountsOnce() {
    report(2);
    saved.follow();
    endSaves();
    start();
    saved.restoreUpTo(EPOCH);
    report(2);
    saved.follow();

    assertThat(store.epochs().get(EPOCH).bytes()).isEqualTo(2 * FRAME_BYTES);
    assertThat(running).isEmpty();
  }

  /** Its replacement may be the contributor by now, so that the switch's frames are spared. */
  @Test
  void whatARevokedCertificateSentIsNotReadBack() {
    report(2);
    saved.follow();
    endSaves();
    start();
    store.revoke(Set.of(BigInteger.ONE), epoch -> BitSet.valueOf(new long[] {3}));
    saved.restoreUpTo(EPOCH);

    assertThat(store.epochs().get(EPOCH).whole().stream()).containsExactly(0);
  }

  /** Each switch's certificate has its id as the serial number. */
  private void report(int switches) {
    List<byte[]> frames = new ArrayList<>();
    FrameBuilder builder = new FrameBuilder((epoch, frame, last) -> frames.add(frame));
    builder.open(EPOCH);
    builder.seal(new EpochTrailer(1, 1, 0, 0, 1));
    for (int id = 0; id < switches; id++) {
      store.add(id, 1, id, Arrays.copyOf(frames.get(0), FRAME_BYTES), id % 2 == 0);
    }
  }

  private void endSaves() {
    while (!running.isEmpty()) {
      running.remove().run();
    }
  }

  @Override
  public Map<Long, List<byte[]>> takeSaved() {
    return new TreeMap<>(written);
  }

  @Override
  public void save(long epoch, Iterable<byte[]> records, Runnable onDone) {
    records.forEach(written.computeIfAbsent(epoch, unused -> new ArrayList<>())::add);
    running.add(onDone);
  }

  @Override
  public void sync(Runnable onDone) {
    syncs++;
    onDone.run();
  }

  @Override
  public void forget(long epoch) {
    written.remove(epoch);
  }
}
