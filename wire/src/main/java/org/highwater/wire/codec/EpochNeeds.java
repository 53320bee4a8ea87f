package org.highwater.wire.codec;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.DownstreamOrBuilder;

/**
 * What a home needs of each of a switch's reports, from the first unfinished epoch on. It is the
 * whole state and not a change of it, so a message that is lost or late needs no repair. On the
 * wire it is run-length coded: each number is a run's epochs times eight, plus its need.
 */
public final class EpochNeeds {
  private static final int NEED_BITS = 3;

  /** Of more epochs than bits, the masks describe so many of the oldest, and then the newest. */
  private static final int OLDEST_BITS = 48;

  /** The ordinals are on the wire. */
  public enum Need {
    /** No answer has the report, and there is no room for it yet. */
    LATER,

    /** No answer has the report, and the home lacks some of it. */
    WANTED,

    /** An answer has the report, but a revision needs it too, and the view has lost it. */
    WANTED_AGAIN,

    /** No answer has the report yet, but the coordinators have all that they can use. */
    HELD,

    /** An answer has the report, and nobody needs it now. */
    ANSWERED,

    /** No revision can follow, so the switch may forget the report. */
    FINISHED;

    public boolean asksForFrames() {
      return this == WANTED || this == WANTED_AGAIN;
    }
  }

  private static final Need[] NEEDS = Need.values();

  /** Adds the needs to a message that has its window's start, by rising epoch. */
  public static final class Writer {
    private final Downstream.Builder message;
    private long nextEpoch;

    public Writer(Downstream.Builder message) {
      this.message = message;
      nextEpoch = message.getWindowStart();
    }

    /** The epochs that were skipped are {@link Need#LATER}. */
    public void add(long epoch, Need need) {
      if (epoch > nextEpoch) {
        addRun(epoch - nextEpoch, Need.LATER);
      }
      addRun(1, need);
      nextEpoch = epoch + 1;
    }

    @SuppressWarnings("EnumOrdinal") // They are the wire's numbers.
    private void addRun(long epochs, Need need) {
      int last = message.getNeedsCount() - 1;
      if (last >= 0 && needOf(message.getNeeds(last)) == need) {
        message.setNeeds(last, message.getNeeds(last) + (epochs << NEED_BITS));
      } else {
        message.addNeeds(epochs << NEED_BITS | need.ordinal());
      }
    }
  }

  /** By the first epoch of each run. */
  private final NavigableMap<Long, Need> runs = new TreeMap<>();

  public EpochNeeds(DownstreamOrBuilder message) {
    long epoch = message.getWindowStart();
    runs.put(Long.MIN_VALUE, Need.FINISHED);
    for (long run : message.getNeedsList()) {
      runs.put(epoch, needOf(run));
      epoch += run >>> NEED_BITS;
    }
    runs.put(epoch, Need.LATER);
    if (message.getNeedsCount() == 0) {
      readMasks(message);
    }
  }

  /** A home of the first wire version says only what it does not need. */
  private void readMasks(DownstreamOrBuilder message) {
    long answered = message.getAnswered() & message.getHeldWhole();
    for (long bits = message.getFinalized() | answered; bits != 0; bits &= bits - 1) {
      int bit = Long.numberOfTrailingZeros(bits);
      long epoch = epochOfBit(bit, message);
      runs.put(epoch, (message.getFinalized() >>> bit & 1) != 0 ? Need.FINISHED : Need.ANSWERED);
      runs.put(epoch + 1, Need.LATER);
    }
  }

  /** The epoch that a bit of the first wire version's masks stands for. */
  public static long epochOfBit(int bit, DownstreamOrBuilder message) {
    return message.getWindowStart()
        + bit
        + (bit < OLDEST_BITS ? 0 : message.getUndescribedEpochs());
  }

  public Need of(long epoch) {
    return runs.floorEntry(epoch).getValue();
  }

  private static Need needOf(long run) {
    int ordinal = (int) (run & ((1 << NEED_BITS) - 1));
    return ordinal < NEEDS.length ? NEEDS[ordinal] : Need.LATER;
  }
}
