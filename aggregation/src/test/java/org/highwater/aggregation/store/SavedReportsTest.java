package org.highwater.aggregation.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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
  private boolean isHalfFull;
  private boolean isFull;
  private int damagedRecord = -1;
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

  @Test
  void aSavedEpochLeavesMemoryAndIsStillHeldAndCanBeReadBack() {
    report(FLEET);
    byte[] frame = framesOf(7).getFirst().message();
    saveAndEvict();

    assertThat(pool.usedBytes()).isZero();
    assertThat(held().whole().cardinality()).isEqualTo(FLEET);
    assertThat(held().fetch(framesOf(7))).isFalse();
    saved.readBack();
    endSaves();
    assertThat(held().fetch(framesOf(7))).isTrue();
    assertThat(framesOf(7).getFirst().message()).isEqualTo(frame);
    assertThat(pool.usedBytes()).isEqualTo(ChunkPool.CHUNK_BYTES);
  }

  @Test
  void anEpochThatIsBeingMergedStaysInMemory() {
    report(FLEET);
    held().arena().retain();
    saveAndEvict();

    assertThat(held().fetch(framesOf(7))).isTrue();
  }

  @Test
  void aStartKnowsItsReportsAndWhichAreItsOwnWithoutReadingTheirFrames() {
    report(4);
    saveAndEvict();
    start();
    saved.restoreUpTo(EPOCH);

    assertThat(held().whole().stream()).containsExactly(0, 1, 2, 3);
    assertThat(held().own().stream()).containsExactly(0, 2);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void spareCopiesGiveWayToItsOwnSwitchesOnTheDiskAndThenInMemory() {
    isHalfFull = true;
    report(3 * FLEET);
    saveAndEvict();

    assertThat(pool.usedBytes()).isZero();
    assertThat(held().whole()).isEqualTo(held().own());
    assertThat(held().whole().cardinality()).isEqualTo(Math.ceilDiv(3 * FLEET, 2));
    assertThat(store.lacks(EPOCH, 1, 1)).isTrue();
  }

  @Test
  void whatAFullDiskRefusedStaysInMemoryAndIsSavedOnceThereIsRoom() {
    isFull = true;
    report(FLEET);
    saveAndEvict();
    assertThat(held().fetch(framesOf(7))).isTrue();

    isFull = false;
    saveAndEvict();
    assertThat(written.get(EPOCH)).hasSize(FLEET);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aReportThatTheDiskHasDamagedIsLackedAndCanBeSentAgain() {
    report(FLEET);
    saveAndEvict();
    damagedRecord = 0;
    held().fetch(framesOf(0));
    saved.readBack();
    endSaves();

    assertThat(held().whole().cardinality()).isEqualTo(FLEET - 1);
    assertThat(held().excused().stream()).isEmpty();
    assertThat(store.lacks(EPOCH, 0, 1)).isTrue();
    report(1);
    assertThat(held().whole().cardinality()).isEqualTo(FLEET);
  }

  @Test
  void reportsThatAFrozenDiskDoesNotGiveBackAreLacked() {
    report(FLEET);
    saveAndEvict();
    held().fetch(framesOf(0));
    saved.readBack();
    held().fetch(framesOf(2));
    for (int call = 0; call < SavedReports.PATIENCE; call++) {
      saved.follow();
    }
    assertThat(held().whole().cardinality()).isEqualTo(FLEET);

    saved.follow();
    assertThat(store.lacks(EPOCH, 0, 1)).isTrue();
    assertThat(store.lacks(EPOCH, 2, 1)).isTrue();
  }

  private void saveAndEvict() {
    saved.follow();
    endSaves();
    store.cachePast(_ -> true, _ -> true, List.of(EPOCH));
    store.evict();
  }

  private EpochReports held() {
    return store.epochs().get(EPOCH);
  }

  private List<StoredFrame> framesOf(int device) {
    return held().wholeContribution(device).frames();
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
  public Map<Long, List<Entry>> takeSaved() {
    Map<Long, List<Entry>> entries = new TreeMap<>();
    written.forEach(
        (epoch, records) -> {
          List<Entry> all = entries.computeIfAbsent(epoch, _ -> new ArrayList<>());
          for (byte[] record : records) {
            byte[] head = Arrays.copyOf(record, SavedReports.headLength(record));
            all.add(new Entry(new Place(0, all.size(), record.length), head));
          }
        });
    return entries;
  }

  @Override
  public boolean isHalfFull() {
    return isHalfFull;
  }

  @Override
  public void save(long epoch, List<byte[]> records, Consumer<List<Place>> onDone) {
    List<byte[]> all = written.computeIfAbsent(epoch, _ -> new ArrayList<>());
    List<Place> places = new ArrayList<>();
    for (byte[] record : isFull ? List.<byte[]>of() : records) {
      places.add(new Place(0, all.size(), record.length));
      all.add(record);
    }
    running.add(() -> onDone.accept(places));
  }

  @Override
  public void read(long epoch, List<Place> places, Consumer<Map<Place, byte[]>> onDone) {
    Map<Place, byte[]> records = new HashMap<>();
    places.stream()
        .filter(place -> place.offset() != damagedRecord)
        .forEach(place -> records.put(place, written.get(epoch).get((int) place.offset())));
    running.add(() -> onDone.accept(records));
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
