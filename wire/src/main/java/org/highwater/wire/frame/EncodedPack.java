package org.highwater.wire.frame;

import org.jspecify.annotations.Nullable;

/**
 * A finished {@link PairPack}, with what each of its measurements takes of it. A measurement is
 * named by its <em>place</em> in the pack, from 0. Only the pack's own bytes are sent.
 */
public final class EncodedPack {
  private static final int SLOT = 0;
  private static final int LEVEL = 1;
  private static final int REPORTS = 2;
  private static final int BYTES = 3;
  private static final int WORDS = 4;
  private static final int FIGURES = 5;

  final byte[] encoded;
  private final @Nullable Band band;
  private final char[] figures;

  EncodedPack(byte[] encoded, @Nullable Band band, int measurements) {
    this.band = band;
    this.encoded = encoded;
    figures = new char[FIGURES * measurements];
  }

  void describe(int place, int slot, int level, int reports, int bytes, int words) {
    figures[FIGURES * place + SLOT] = (char) slot;
    figures[FIGURES * place + LEVEL] = (char) level;
    figures[FIGURES * place + REPORTS] = (char) reports;
    figures[FIGURES * place + BYTES] = (char) bytes;
    figures[FIGURES * place + WORDS] = (char) words;
  }

  /** Null unless all its pairs are of one band. */
  public @Nullable Band band() {
    return band;
  }

  public int measurements() {
    return figures.length / FIGURES;
  }

  public int slot(int place) {
    return figures[FIGURES * place + SLOT];
  }

  public int level(int place) {
    return figures[FIGURES * place + LEVEL];
  }

  public int reports(int place) {
    return figures[FIGURES * place + REPORTS];
  }

  public int reports() {
    return total(REPORTS);
  }

  /** Adds each measurement's reports to its slot. */
  public void addReportsTo(int[] bySlot) {
    for (int place = 0; place < measurements(); place++) {
      bySlot[slot(place)] += reports(place);
    }
  }

  /** About. What a key takes is divided evenly among its reports. */
  public int bytes(int place) {
    return figures[FIGURES * place + BYTES];
  }

  public int bytes() {
    return encoded.length;
  }

  /** The most words that a coordinator decodes the measurement's part into. */
  public int words(int place) {
    return figures[FIGURES * place + WORDS];
  }

  public int words() {
    return total(WORDS);
  }

  /** What it takes of the send buffer. */
  public int bufferBytes() {
    return encoded.length + Character.BYTES * figures.length;
  }

  private int total(int figure) {
    int total = 0;
    for (int at = figure; at < figures.length; at += FIGURES) {
      total += figures[at];
    }
    return total;
  }
}
