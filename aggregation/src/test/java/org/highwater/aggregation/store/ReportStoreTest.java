package org.highwater.aggregation.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;
import org.junit.jupiter.api.Test;

class ReportStoreTest {
  private static final long EPOCH = 100;
  private static final int LIMIT = 8 * ChunkPool.CHUNK_BYTES;

  private final ChunkPool pool = new ChunkPool(LIMIT);
  private final ReportStore store = new ReportStore(pool, () -> EPOCH, new SimpleMeterRegistry());

  ReportStoreTest() {
    store.setFirstEpoch(EPOCH - 8);
  }

  @Test
  void aRevocationDropsSpareCopiesTooButNotWhatAnAnswerHas() {
    store.add(7, 1, 2, frame(EPOCH, 0, true), false);
    store.add(8, 1, 2, frame(EPOCH, 0, true), false);
    store.add(9, 1, 3, frame(EPOCH, 0, true), false);

    store.revoke(Set.of(BigInteger.TWO), epoch -> BitSet.valueOf(new long[] {1 << 8}));
    store.add(7, 2, 2, frame(EPOCH, 0, true), false);

    assertThat(store.epochs().get(EPOCH).whole().stream()).containsExactly(8, 9);
  }

  /** As at a holder that has restarted since the revocation. */
  @Test
  void whatAnAnswerHasIsTakenBackFromAPeerButNotFromTheRevokedSwitch() {
    store.revoke(Set.of(BigInteger.TWO), epoch -> BitSet.valueOf(new long[] {3 << 8}));

    store.add(7, 1, 2, frame(EPOCH, 0, true), false);
    store.add(8, 1, 2, frame(EPOCH, 0, true), false);
    store.add(9, 1, 2, frame(EPOCH, 0, true), true);

    assertThat(store.epochs()).containsKey(EPOCH);
    assertThat(store.epochs().get(EPOCH).whole().stream()).containsExactly(8);
  }

  @Test
  void aSwitchIsWholeWithEveryFrameUpToItsSealInAnyOrderAndByAnyRoute() {
    store.add(7, 1, frame(EPOCH, 2, true), true);
    store.add(7, 1, frame(EPOCH, 0, false), false);
    store.add(7, 2, frame(EPOCH, 1, false), true);
    EpochReports held = store.epochs().get(EPOCH);
    assertThat(held.whole().isEmpty()).as("another run's frame fills no gap").isTrue();

    store.add(7, 1, frame(EPOCH, 1, false), false);
    store.add(7, 1, frame(EPOCH, 1, false), true);
    store.add(7, 1, frame(EPOCH, 3, false), true);

    assertThat(held.wholeContribution(7).frames()).hasSize(3);
    assertThat(held.wholeContribution(7).frames().get(0).message())
        .isEqualTo(frame(EPOCH, 2, true));
  }

  @Test
  void anInheritedSwitchHasEachFrameDecodedOnceHoweverItComes() {
    store.add(7, 1, frame(EPOCH, 0, false), false);
    store.add(8, 1, frame(EPOCH, 0, false), false);
    EpochReports held = store.epochs().get(EPOCH);

    held.inherit(device -> device == 7);
    assertThat(held.framesToDecode()).hasSize(1);
    store.add(7, 1, frame(EPOCH, 1, false), false);
    store.add(7, 1, frame(EPOCH, 1, false), true);
    store.add(7, 1, frame(EPOCH, 2, true), true);

    assertThat(held.framesToDecode()).isEqualTo(held.wholeContribution(7).frames());
  }

  @Test
  void aSwitchThatMovesHereWithNothingToSendIsAdoptedOnce() {
    store.add(7, 1, frame(EPOCH, 0, true), false);
    store.add(8, 1, frame(EPOCH, 0, false), false);
    EpochReports held = store.epochs().get(EPOCH);

    held.adopt(7);
    held.adopt(7);
    held.adopt(8);

    assertThat(held.framesToDecode().stream().map(StoredFrame::from).distinct())
        .containsExactly(held.wholeContribution(7));
    assertThat(held.own().stream()).containsExactly(7);
    assertThat(held.ownFrames()).as("it is not copied to the other holders again").isEmpty();
  }

  @Test
  void theRunThatWasWholeFirstIsNotReplacedByAnother() {
    store.add(7, 1, frame(EPOCH, 0, false), true);
    store.add(7, 2, frame(EPOCH, 0, true), true);
    store.add(7, 1, frame(EPOCH, 1, true), true);

    assertThat(store.epochs().get(EPOCH).wholeContribution(7).incarnation()).isEqualTo(2);
  }

  @Test
  void framesBeyondASealKeepTheSwitchOutOfEveryAnswer() {
    store.add(7, 1, frame(EPOCH, 1, false), true);
    store.add(7, 1, frame(EPOCH, 0, true), true);

    assertThat(store.epochs().get(EPOCH).wholeContribution(7)).isNull();
    assertThat(store.epochs().get(EPOCH).excused().get(7)).isTrue();
  }

  @Test
  void itNeverHoldsMoreThanItsLimitAndEvictsOnlyEpochsThatArePastTheirDeadline() {
    for (int device = 0; device < 200; device++) {
      store.add(device, 1, frame(EPOCH - device % 3, 0, true), true);
    }
    assertThat(pool.usedBytes()).isEqualTo(LIMIT);

    store.cachePast(_ -> true, _ -> false, List.of(EPOCH - 2));
    store.evict();
    store.evict();

    assertThat(store.epochs().keySet()).containsExactly(EPOCH - 1, EPOCH);
    assertThat(pool.usedBytes()).isLessThan(LIMIT);
  }

  @Test
  void itEvictsAllThatThePresentIsShortOfAtOnceButAPulledEpochOnlyForTheLastEighth() {
    for (int age = 2; age <= 6; age++) {
      store.add(1, 1, frame(EPOCH - age, 0, true), true);
    }
    List<Long> order = List.of(EPOCH - 2, EPOCH - 3, EPOCH - 4, EPOCH - 5, EPOCH - 6);
    store.cachePast(_ -> false, epoch -> epoch <= EPOCH - 4, order);
    Arena present = new Arena(pool);
    IntStream.range(0, 3).forEach(_ -> present.take());

    store.evict();
    assertThat(store.epochs().keySet()).containsExactly(EPOCH - 6, EPOCH - 5, EPOCH - 4);

    present.take();
    store.evict();
    assertThat(store.epochs()).hasSize(3);

    present.take();
    store.evict();
    assertThat(store.epochs().keySet()).containsExactly(EPOCH - 6, EPOCH - 5);
  }

  @Test
  void aFrameOfAPastEpochThatNobodyAskedForDoesNotOpenIt() {
    store.cachePast(epoch -> epoch == EPOCH - 3, _ -> false, List.of());

    IntStream.rangeClosed(0, 4).forEach(age -> store.add(1, 1, frame(EPOCH - age, 0, true), true));

    assertThat(store.epochs().keySet()).containsExactly(EPOCH - 3, EPOCH - 1, EPOCH);
    assertThat(store.lacks(EPOCH - 2, 1, 1)).isTrue();
    assertThat(store.lacks(EPOCH - 3, 1, 1)).isFalse();
  }

  @Test
  void chunksThatAWorkerIsReadingAreNotUsedAgain() {
    store.add(1, 1, frame(EPOCH - 1, 0, true), true);
    EpochReports held = store.epochs().get(EPOCH - 1);
    held.arena().retain();

    store.close(EPOCH - 1);
    store.add(1, 1, frame(EPOCH, 0, true), true);

    assertThat(held.ownFrames().get(0).message()).isEqualTo(frame(EPOCH - 1, 0, true));
    held.arena().release();
    assertThat(pool.usedBytes()).isEqualTo(ChunkPool.CHUNK_BYTES);
  }

  private static byte[] frame(long epoch, int sequence, boolean last) {
    ByteSink head = new ByteSink().oneByte(Messages.FRAME).varint(epoch);
    head.varint(2L * sequence + (last ? 1 : 0));
    if (last) {
      Frame.writeSeal(head, new EpochTrailer(1, 1, 0, 0, 1));
    }
    return Arrays.copyOf(head.toArray(), 20_000);
  }
}
