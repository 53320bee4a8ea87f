package org.highwater.aggregation.tune;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;

/** What some switches have told of one epoch: those of one coordinator, or the whole fleet. */
final class EpochProgress {
  private static final Volume NONE = new Volume(0);

  private final Long2ObjectMap<Volume> volumes = new Long2ObjectOpenHashMap<>();

  /** For each distinct count, the highest levels of two different switches, the higher first. */
  private final Long2ObjectMap<List<SamplingLevel>> levels = new Long2ObjectOpenHashMap<>();

  /**
   * Adds up what coordinators have told. A switch that has told several of them, because it moved
   * or in order to count twice, is still one switch.
   */
  static EpochProgress of(Collection<Progress> coordinators) {
    EpochProgress fleet = new EpochProgress();
    Long2ObjectMap<Int2LongMap> largest = new Long2ObjectOpenHashMap<>();
    for (Progress sums : coordinators) {
      sums.getLevelsList().forEach(fleet::addLevel);
      for (int at = 0; at + 3 < sums.getVolumesCount(); at += 4) {
        long key = sums.getVolumes(at);
        largest
            .computeIfAbsent(key, unused -> new Int2LongArrayMap())
            .mergeLong((int) sums.getVolumes(at + 1), sums.getVolumes(at + 2), Volume::plus);
        Volume volume = fleet.volume(key);
        volume.others = Volume.plus(volume.others, sums.getVolumes(at + 3));
      }
    }
    largest.forEach(
        (key, parts) -> parts.forEach((device, part) -> fleet.volume(key).add(device, 0, part)));
    return fleet;
  }

  /** Not to be changed. */
  Volume get(long key) {
    return volumes.getOrDefault(key, NONE);
  }

  Volume volume(long key) {
    return volumes.computeIfAbsent(key, unused -> new Volume(volumes.size()));
  }

  /**
   * @param parts what the switch has added, by {@link Volume#place}
   */
  void remove(int device, float[] parts) {
    for (Volume volume : volumes.values()) {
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
    volumes.forEach(
        (key, volume) ->
            sums.addVolumes(key)
                .addVolumes(volume.device)
                .addVolumes(volume.largest)
                .addVolumes(volume.others));
  }
}
