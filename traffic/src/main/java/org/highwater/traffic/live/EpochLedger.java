package org.highwater.traffic.live;

import java.util.TreeMap;

/** Remembers which recent epochs lost something, and how coarsely they were sampled. */
final class EpochLedger {
  /** Ten minutes: far longer than a switch may trail and still be of use. */
  private static final int REMEMBERED_EPOCHS = 120;

  private final TreeMap<Long, Boolean> spoiled = new TreeMap<>();
  private final TreeMap<Long, Integer> rates = new TreeMap<>();
  private long spoiledThrough;

  EpochLedger(long spoiledThrough) {
    this.spoiledThrough = spoiledThrough;
  }

  void spoil(long first, long last) {
    if (last - first > REMEMBERED_EPOCHS) {
      spoiledThrough = Math.max(spoiledThrough, last);
      return;
    }
    for (long epoch = first; epoch <= last; epoch++) {
      spoiled.put(epoch, true);
    }
  }

  void sampled(long epoch, int rate) {
    rates.merge(epoch, rate, Math::max);
  }

  boolean isComplete(long epoch) {
    return epoch > spoiledThrough && !spoiled.containsKey(epoch);
  }

  /**
   * The coarsest of late, not only of this epoch: a sampler that happened to pick nothing was still
   * sampling, and its traffic belongs in the bound.
   */
  int samplingRate(long epoch) {
    return rates.headMap(epoch, true).values().stream().reduce(1, Math::max);
  }

  void forgetLongBefore(long epoch) {
    long oldest = epoch - REMEMBERED_EPOCHS;
    spoiledThrough = Math.max(spoiledThrough, oldest);
    spoiled.headMap(oldest).clear();
    while (rates.size() > 1 && rates.firstKey() < oldest) {
      rates.pollFirstEntry();
    }
  }
}
