package org.highwater.traffic.capture;

import java.util.Set;

/**
 * What Linux says of a network card at one moment. The offloads and {@code missed} include the
 * cards beneath a VLAN, bridge or bond.
 *
 * @param index 0 if there is no card of that name
 * @param up whether it is up, and has a carrier
 * @param lowerCards the indexes of the cards beneath it
 * @param gro whether Linux merges the packets that it receives, which can be undone
 * @param lro whether the card itself merges them, which cannot
 * @param received the frames that the lowest of those cards have received
 * @param missed the packets that the card has had no room for, or has found damaged or too long, or
 *     that its driver says an XDP program has taken
 * @param discarded the frames that its driver or Linux has dropped, before or after a capture
 * @param backlogDrops the frames, of any card, that have found a processor's input queue full
 * @param offeredToXdp the packets received, if an XDP program runs whose verdicts the driver does
 *     not count; otherwise {@link #NO_UNCOUNTED_XDP}
 * @param countsDropsOnRequest whether the lowest cards' drops are known to be up to date once their
 *     drivers have been asked for statistics
 */
record CardState(
    int index,
    boolean up,
    long carrierChanges,
    int mtu,
    Set<Integer> lowerCards,
    boolean gro,
    boolean lro,
    long received,
    long missed,
    long discarded,
    long backlogDrops,
    long offeredToXdp,
    boolean countsDropsOnRequest) {
  static final long NO_UNCOUNTED_XDP = -1;

  static final CardState ABSENT =
      new CardState(0, false, 0, 0, Set.of(), false, false, 0, 0, 0, 0, NO_UNCOUNTED_XDP, true);

  boolean hasUncountedXdp() {
    return offeredToXdp != NO_UNCOUNTED_XDP;
  }

  /** Whether it has been up ever since the earlier state, with its counters running. */
  boolean continues(CardState earlier) {
    return up
        && earlier.up
        && index == earlier.index
        && carrierChanges == earlier.carrierChanges
        && missed >= earlier.missed
        && discarded >= earlier.discarded;
  }
}
