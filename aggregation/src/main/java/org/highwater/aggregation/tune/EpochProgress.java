package org.highwater.aggregation.tune;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;
import org.jspecify.annotations.Nullable;

/** What some switches have told of one epoch: those of one coordinator, or the whole fleet. */
final class EpochProgress {
  private static final Volume NONE = new Volume(-1, 0);
  private static final int NUMBERS_PER_VOLUME = 4;
  private static final int SLOTS_PER_VOLUME = 4;

  private final SortedKeys keys = new SortedKeys();

  /** By the index of its key. */
  private final List<Volume> volumes = new ArrayList<>();

  /**
   * A direct-mapped cache for {@link #find}. Measurements' ids are nearly consecutive, so it seldom
   * misses, where a search mispredicts a branch for each measurement of each switch.
   */
  private Volume[] found = {NONE};

  /** For each distinct count, the highest levels of two different switches, the higher first. */
  private final Long2ObjectMap<List<SamplingLevel>> levels = new Long2ObjectOpenHashMap<>();

  /**
   * Adds up what coordinators have told. A switch that has told several of them, because it moved
   * or in order to count twice, is still one switch.
   */
  static EpochProgress of(List<Progress> coordinators) {
    EpochProgress fleet = new EpochProgress();
    coordinators.forEach(sums -> sums.getLevelsList().forEach(fleet::addLevel));
    int[] next = new int[coordinators.size()];
    int[] devices = new int[next.length];
    long[] parts = new long[next.length];
    for (long key; (key = leastKey(coordinators, next)) < Long.MAX_VALUE; ) {
      Volume volume = fleet.volume(key);
      int told = 0;
      for (int i = 0; i < next.length; i++) {
        Progress sums = coordinators.get(i);
        if (keyAt(sums, next[i]) == key) {
          devices[told] = (int) sums.getVolumes(next[i] + 1);
          parts[told] = sums.getVolumes(next[i] + 2);
          long before = 0;
          for (int j = 0; j < told; j++) {
            before = Volume.plus(before, devices[j] == devices[told] ? parts[j] : 0);
          }
          volume.add(devices[told], before, parts[told]);
          volume.others = Volume.plus(volume.others, sums.getVolumes(next[i] + 3));
          next[i] += NUMBERS_PER_VOLUME;
          told++;
        }
      }
    }
    return fleet;
  }

  private static long leastKey(List<Progress> coordinators, int[] next) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < next.length; i++) {
      least = Math.min(least, keyAt(coordinators.get(i), next[i]));
    }
    return least;
  }

  private static long keyAt(Progress sums, int at) {
    return at + NUMBERS_PER_VOLUME <= sums.getVolumesCount() ? sums.getVolumes(at) : Long.MAX_VALUE;
  }

  /** Not to be changed. */
  Volume get(long key) {
    int index = keys.indexOf(key);
    return index < 0 ? NONE : volumes.get(index);
  }

  /** Null unless that volume has been made. The id may be any that a switch has sent. */
  @Nullable Volume find(Quantity quantity, long measurement) {
    long key = quantity.key(Math.min(measurement, Quantity.MAX_MEASUREMENT));
    Volume volume = found[slotOf(quantity, measurement)];
    if (volume.key == key) {
      return volume;
    }
    int index = keys.indexOf(key);
    if (index < 0) {
      return null;
    }
    if (found.length < SLOTS_PER_VOLUME * volumes.size()) {
      found = new Volume[2 * Integer.highestOneBit(SLOTS_PER_VOLUME * volumes.size())];
      Arrays.fill(found, NONE);
    }
    found[slotOf(quantity, measurement)] = volumes.get(index);
    return volumes.get(index);
  }

  /** No measurement has both a sum's quantity and a distinct count's. */
  private int slotOf(Quantity quantity, long measurement) {
    return (2 * (int) measurement + (quantity == Quantity.PAIRS ? 1 : 0)) & (found.length - 1);
  }

  Volume volume(long key) {
    int index = keys.indexOf(key);
    if (index < 0) {
      index = keys.add(key);
      volumes.add(index, new Volume(key, volumes.size()));
    }
    return volumes.get(index);
  }

  /**
   * @param parts what the switch has added, by {@link Volume#place}
   */
  void remove(int device, float[] parts) {
    for (Volume volume : volumes) {
      volume.remove(device, volume.place < parts.length ? (long) parts[volume.place] : 0);
    }
    levels.values().forEach(highest -> highest.removeIf(level -> level.getDevice() == device));
  }

  void addLevel(SamplingLevel level) {
    List<SamplingLevel> highest =
        levels.computeIfAbsent(level.getMeasurement(), unused -> new ArrayList<>());
    highest.add(level);
    highest.sort(Comparator.comparingInt(SamplingLevel::getAbovePlan).reversed());
    SamplingLevel first = highest.get(0);
    highest.subList(1, highest.size()).removeIf(other -> other.getDevice() == first.getDevice());
    highest.subList(Math.min(2, highest.size()), highest.size()).clear();
  }

  /**
   * How far above its planned level at least two switches sample a count that is beyond its
   * envelope there; -1 unless two say that it is beyond.
   */
  int agreedLevel(long measurement) {
    List<SamplingLevel> highest = levels.getOrDefault(measurement, List.of());
    return highest.size() < 2 ? -1 : highest.get(1).getAbovePlan();
  }

  void addTo(Progress.Builder sums) {
    levels.values().forEach(sums::addAllLevels);
    for (int i = 0; i < volumes.size(); i++) {
      Volume volume = volumes.get(i);
      if (volume.largest + volume.others > 0) {
        sums.addVolumes(keys.get(i)).addVolumes(volume.device);
        sums.addVolumes(volume.largest).addVolumes(volume.others);
      }
    }
  }
}
