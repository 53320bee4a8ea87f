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

  /** How many writes it has been given. */
  int saves;

  SimulatedDisk(Host host) {
    this.host = host;
  }

  void erase() {
    epochs.clear();
    synced.clear();
  }

  @Override
  public Map<Long, List<byte[]>> takeSaved() {
    if (powerLosses != host.powerLosses()) {
      powerLosses = host.powerLosses();
      epochs.keySet().retainAll(synced.keySet());
      epochs.forEach(
          (epoch, records) ->
              records.subList(synced.getOrDefault(epoch, 0), records.size()).clear());
    }
    return new TreeMap<>(epochs);
  }

  @Override
  public void save(long epoch, Iterable<byte[]> records, Runnable onDone) {
    saves++;
    host.after(
        WRITE_MS,
        () -> {
          records.forEach(epochs.computeIfAbsent(epoch, unused -> new ArrayList<>())::add);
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
          epochs.remove(epoch);
          synced.remove(epoch);
        });
  }
}
