package org.highwater.aggregation.ingest;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.message.Downstream;

/**
 * Tells {@link EpochNeeds} to one switch of the first wire version, as in a rolling upgrade. Such a
 * switch reads three masks, and takes an acknowledgement for delivery. So its home remembers which
 * of its reports it has dropped, claims those for it, and has them sent again once there is room.
 */
final class EarlierNeeds {

  private final NavigableSet<Long> dropped = new TreeSet<>();

  /** The epochs of which the switch was last told that a coordinator has them. */
  private final NavigableSet<Long> held = new TreeSet<>();

  /** A frame of that epoch is acknowledged, and was not kept. */
  void onDropped(long epoch) {
    dropped.add(epoch);
  }

  /** The oldest epoch that the switch wrongly takes for delivered; 0 if there is none. */
  long oldestDropped() {
    return dropped.isEmpty() ? 0 : dropped.first();
  }

  /**
   * Adds to a message that has the needs. If that then says to send again, the caller must add all
   * the frames that are held.
   */
  void addTo(Downstream.Builder message, long currentEpoch) {
    EpochNeeds needs = new EpochNeeds(message);
    held.stream().filter(epoch -> needs.of(epoch) == Need.LATER).forEach(dropped::add);
    message.setSendAgain(isAnyAskedFor(dropped, needs) || isAnyAskedFor(held, needs));
    dropped.removeIf(epoch -> needs.of(epoch) != Need.LATER);
    held.clear();

    long start = message.getWindowStart();
    message.setUndescribedEpochs(Math.max(0, currentEpoch - start - Long.SIZE));
    long finalized = 0;
    long answered = 0;
    long heldWhole = 0;
    for (int bit = 0; bit < Math.min(Long.SIZE, currentEpoch - start); bit++) {
      long epoch = EpochNeeds.epochOfBit(bit, message);
      Need need = needs.of(epoch);
      if (need == Need.HELD || need == Need.ANSWERED) {
        held.add(epoch);
      }
      finalized |= need == Need.FINISHED ? 1L << bit : 0;
      answered |= need == Need.ANSWERED || need == Need.WANTED_AGAIN ? 1L << bit : 0;
      heldWhole |= held.contains(epoch) || dropped.contains(epoch) ? 1L << bit : 0;
    }
    message.setFinalized(finalized).setAnswered(answered).setHeldWhole(heldWhole);
  }

  private static boolean isAnyAskedFor(NavigableSet<Long> epochs, EpochNeeds needs) {
    return epochs.stream().anyMatch(epoch -> needs.of(epoch).asksForFrames());
  }
}
