package org.highwater.agent.count.pair;

import java.util.ArrayList;
import java.util.List;
import org.highwater.wire.frame.Band;
import org.highwater.wire.frame.EncodedPack;

/**
 * Encoded packs that wait for the uplink, as part of the send buffer. None is ever read again, but
 * one that holds a single {@link Band} is discarded whole when its count's cut falls below that
 * band. So packs leave in the order in which they are surest to be needed: mixed ones first, and
 * then the bands from the lowest hashes up.
 */
final class PackQueue {
  /** The last leaves first. */
  private final List<EncodedPack> packs = new ArrayList<>();

  private int bytes;
  private int words;
  private int bufferBytes;

  void add(EncodedPack pack) {
    int at = 0;
    while (at < packs.size() && urgency(packs.get(at)) < urgency(pack)) {
      at++;
    }
    packs.add(at, pack);
    bytes += pack.bytes();
    bufferBytes += pack.bufferBytes();
    words += pack.words();
  }

  private static int urgency(EncodedPack pack) {
    Band band = pack.band();
    return band == null ? Integer.MAX_VALUE : band.octave();
  }

  boolean isEmpty() {
    return packs.isEmpty();
  }

  /** Whether a lower cut could discard the pack that leaves next. */
  boolean isNextABand() {
    return packs.getLast().band() != null;
  }

  EncodedPack take() {
    return remove(packs.size() - 1);
  }

  private EncodedPack remove(int at) {
    EncodedPack pack = packs.remove(at);
    bytes -= pack.bytes();
    bufferBytes -= pack.bufferBytes();
    words -= pack.words();
    return pack;
  }

  /** Discards a count's bands that have no pair below this level's cut. */
  void discardAbove(int slot, int level) {
    for (int at = packs.size() - 1; at >= 0; at--) {
      Band band = packs.get(at).band();
      if (band != null && band.slot() == slot && band.floorLevel() <= level) {
        remove(at);
      }
    }
  }

  int bytes() {
    return bytes;
  }

  /** The most that they are decoded into. */
  int words() {
    return words;
  }

  /** With their labels. */
  int bufferBytes() {
    return bufferBytes;
  }

  /** Adds, by slot, the sizes of the bands. */
  void addBandsTo(double[] bytesBySlot, double[] wordsBySlot) {
    for (EncodedPack pack : packs) {
      Band band = pack.band();
      if (band != null) {
        bytesBySlot[band.slot()] += pack.bytes();
        wordsBySlot[band.slot()] += pack.words();
      }
    }
  }
}
