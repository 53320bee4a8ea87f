package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameHead;
import org.jspecify.annotations.Nullable;

/** What is held of one epoch from one run of one switch. An answer has all of it or none. */
public final class Contribution {
  /** For sealed ones, by the bytes of their switches' traffic. */
  public static final Comparator<Contribution> BUSIEST_FIRST =
      Comparator.<Contribution>comparingLong(each -> requireNonNull(each.seal).bytes()).reversed();

  private final int index;
  private final int device;
  private final long incarnation;
  private final int quotaNumber;
  private final List<StoredFrame> frames = new ArrayList<>();
  private final BitSet sequences = new BitSet();
  private int lastSequence = Integer.MAX_VALUE;
  private @Nullable EpochTrailer seal;
  boolean damaged;

  Contribution(int index, int device, long incarnation, int quotaNumber) {
    this.index = index;
    this.device = device;
    this.incarnation = incarnation;
    this.quotaNumber = quotaNumber;
  }

  /** False for a frame that is held already. This is what makes a report count once. */
  boolean lacks(FrameHead head) {
    return head.sequence() <= lastSequence && !sequences.get(head.sequence());
  }

  void add(FrameHead head, StoredFrame frame) {
    frames.add(frame);
    sequences.set(head.sequence());
    if (head.seal() != null) {
      // No honest switch seals twice, or sends frames beyond its seal.
      damaged |= seal != null || sequences.length() > head.sequence() + 1;
      seal = seal == null ? head.seal() : seal;
      lastSequence = head.sequence();
    }
  }

  /** Whether every frame up to the seal is here, and none has been found unreadable. */
  public boolean isWhole() {
    return seal != null && !isExcused() && sequences.nextClearBit(0) > lastSequence;
  }

  /** All the frames that it lacks, once it is sealed, have a lower sequence number than this. */
  public int gapEnd() {
    return isExcused() ? 0 : 1 + sequences.previousClearBit(sequences.length() - 1);
  }

  /** Whether it is known that this can never be in an answer. */
  boolean isExcused() {
    return damaged || (seal != null && seal.isPartial());
  }

  /** Whether any of its frames was sent with one of these certificates. */
  public boolean wasSentWith(LongSet certificates) {
    return !certificates.isEmpty()
        && frames.stream().anyMatch(frame -> certificates.contains(frame.certificate()));
  }

  public boolean isDamaged() {
    return damaged;
  }

  /** Its place among the epoch's contributions, from 0. */
  public int index() {
    return index;
  }

  public int device() {
    return device;
  }

  /** The runs of one certificate share a quota. */
  public int quotaNumber() {
    return quotaNumber;
  }

  public long incarnation() {
    return incarnation;
  }

  /** Null until it arrives, and then never changed. */
  public @Nullable EpochTrailer seal() {
    return seal;
  }

  /** In order of arrival. Not a copy. */
  public List<StoredFrame> frames() {
    return frames;
  }

  /** The sequence numbers of the frames. Not a copy. */
  public BitSet sequences() {
    return sequences;
  }
}
