package org.highwater.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.lab.simulation.world.Host;

/**
 * A host's disk of reports. A crash loses the saves that have not ended, and a loss of power all
 * that was not synced.
 */
final class SimulatedDisk implements ReportDisk {
  private static final int WRITE_MS = 3;
  private static final int SYNC_MS = 50;
  private static final int READ_BYTES_PER_MS = 200_000;

  private final Host host;
  private final Map<Long, List<byte[]>> epochs = new TreeMap<>();

  /** By epoch, how many of its records are synced. */
  private final Map<Long, Integer> synced = new TreeMap<>();

  /** It stands for the file in a place, so that none from before an erasure is read. */
  private int erasures;

  private int powerLosses;
  private long usedBytes;

  /** How many writes it has been given. */
  int saves;

  /** As the real files do, it silently leaves out the records that would pass this. */
  long limitBytes = Long.MAX_VALUE;

  boolean isFull;

  SimulatedDisk(Host host) {
    this.host = host;
  }

  long usedBytes() {
    return usedBytes;
  }

  private static long bytesOf(List<byte[]> records) {
    return records.stream().mapToLong(each -> each.length).sum();
  }

  void erase() {
    erasures++;
    epochs.clear();
    synced.clear();
    usedBytes = 0;
  }

  @Override
  public Map<Long, List<Entry>> takeSaved() {
    if (powerLosses != host.powerLosses()) {
      powerLosses = host.powerLosses();
      epochs.keySet().retainAll(synced.keySet());
      epochs.forEach(
          (epoch, records) ->
              records.subList(synced.getOrDefault(epoch, 0), records.size()).clear());
      usedBytes = epochs.values().stream().mapToLong(SimulatedDisk::bytesOf).sum();
    }
    Map<Long, List<Entry>> entries = new TreeMap<>();
    epochs.forEach(
        (epoch, records) -> {
          List<Entry> all = entries.computeIfAbsent(epoch, _ -> new ArrayList<>());
          for (byte[] record : records) {
            byte[] head = Arrays.copyOf(record, SavedReports.headLength(record));
            all.add(new Entry(new Place(erasures, all.size(), record.length), head));
          }
        });
    return entries;
  }

  @Override
  public boolean isHalfFull() {
    return usedBytes > limitBytes / 2;
  }

  @Override
  public void read(long epoch, List<Place> places, Consumer<Map<Place, byte[]>> onDone) {
    host.after(
        WRITE_MS + places.stream().mapToInt(Place::length).sum() / READ_BYTES_PER_MS,
        () -> {
          List<byte[]> saved = epochs.getOrDefault(epoch, List.of());
          Map<Place, byte[]> records = new HashMap<>();
          places.stream()
              .filter(place -> place.file() == erasures && place.offset() < saved.size())
              .forEach(place -> records.put(place, saved.get((int) place.offset())));
          onDone.accept(records);
        });
  }

  @Override
  public void save(long epoch, List<byte[]> records, Consumer<List<Place>> onDone) {
    saves++;
    host.after(
        WRITE_MS,
        () -> {
          List<byte[]> saved = epochs.computeIfAbsent(epoch, unused -> new ArrayList<>());
          long roomBytes = isFull ? 0 : limitBytes - usedBytes();
          List<Place> places = new ArrayList<>();
          for (byte[] record : records) {
            roomBytes -= record.length;
            if (roomBytes < 0) {
              break;
            }
            places.add(new Place(erasures, saved.size(), record.length));
            saved.add(record);
            usedBytes += record.length;
          }
          onDone.accept(places);
        });
  }

  @Override
  public void sync(Runnable onDone) {
    host.after(
        SYNC_MS,
        () -> {
          epochs.forEach((epoch, records) -> synced.put(epoch, records.size()));
          onDone.run();
        });
  }

  @Override
  public void forget(long epoch) {
    host.after(
        WRITE_MS,
        () -> {
          usedBytes -= bytesOf(epochs.getOrDefault(epoch, List.of()));
          epochs.remove(epoch);
          synced.remove(epoch);
        });
  }
}
