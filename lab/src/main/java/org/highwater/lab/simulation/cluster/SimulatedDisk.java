package org.highwater.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.lab.simulation.world.Host;

/**
 * A host's disk of reports. A crash loses the saves that have not ended, and a loss of power all
 * that was not synced.
 */
final class SimulatedDisk implements ReportDisk {
  private static final int WRITE_MS = 3;
  private static final int SYNC_MS = 50;

  private final Host host;
  private final Map<Long, List<byte[]>> epochs = new TreeMap<>();

  /** By epoch, how many of its records are synced. */
  private final Map<Long, Integer> synced = new TreeMap<>();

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
    epochs.clear();
    synced.clear();
    usedBytes = 0;
  }

  @Override
  public Map<Long, List<byte[]>> takeSaved() {
    if (powerLosses != host.powerLosses()) {
      powerLosses = host.powerLosses();
      epochs.keySet().retainAll(synced.keySet());
      epochs.forEach(
          (epoch, records) ->
              records.subList(synced.getOrDefault(epoch, 0), records.size()).clear());
      usedBytes = epochs.values().stream().mapToLong(SimulatedDisk::bytesOf).sum();
    }
    return new TreeMap<>(epochs);
  }

  @Override
  public void save(long epoch, Iterable<byte[]> records, Runnable onDone) {
    saves++;
    host.after(
        WRITE_MS,
        () -> {
          List<byte[]> saved = epochs.computeIfAbsent(epoch, unused -> new ArrayList<>());
          long roomBytes = isFull ? 0 : limitBytes - usedBytes();
          for (byte[] record : records) {
            roomBytes -= record.length;
            if (roomBytes < 0) {
              break;
            }
            saved.add(record);
            usedBytes += record.length;
          }
          onDone.run();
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
