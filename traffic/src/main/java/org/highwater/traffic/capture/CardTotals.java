package org.highwater.traffic.capture;

import java.io.IOException;

/**
 * What a network card has carried so far, both ways.
 *
 * @param missed the packets that it, or a card beneath it, has dropped before any capture
 * @param merges whether it, or a card beneath it, has GRO or LRO on
 */
public record CardTotals(long frames, long bytes, long missed, boolean merges) {
  public static final CardTotals NONE = new CardTotals(0, 0, 0, false);

  /** Of the card with this index, or of all cards for the index 0. */
  public static CardTotals of(int index) throws IOException {
    try (CardStates states = new CardStates()) {
      return states.totalsOf(index);
    }
  }

  public CardTotals plus(CardTotals other) {
    return new CardTotals(
        frames + other.frames, bytes + other.bytes, missed + other.missed, merges || other.merges);
  }
}
