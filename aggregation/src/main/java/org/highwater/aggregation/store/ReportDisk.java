package org.highwater.aggregation.store;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps records by epoch outside memory, and beyond the life of the process. No method waits for
 * the disk, and each callback runs on the owner's thread.
 */
public interface ReportDisk {
  /** Where a record of so many bytes lies among its epoch's. */
  record Place(long file, long offset, int length) {
    static final Comparator<Place> IN_ORDER =
        Comparator.comparingLong(Place::file).thenComparingLong(Place::offset);
  }

  /**
   * A record that an earlier process saved.
   *
   * @param head at least its first {@link SavedReports#headLength} bytes
   */
  record Entry(Place place, byte[] head) {}

  /** Keeps nothing. */
  ReportDisk NONE =
      new ReportDisk() {
        @Override
        public Map<Long, List<Entry>> takeSaved() {
          return Map.of();
        }

        @Override
        public void save(long epoch, List<byte[]> records, Consumer<List<Place>> onDone) {
          onDone.accept(List.of());
        }

        @Override
        public void read(long epoch, List<Place> places, Consumer<Map<Place, byte[]>> onDone) {
          onDone.accept(Map.of());
        }

        @Override
        public void sync(Runnable onDone) {
          onDone.run();
        }

        @Override
        public void forget(long epoch) {}
      };

  /** By epoch. Call it once. */
  Map<Long, List<Entry>> takeSaved();

  /**
   * Notes whose reports are saved from now on. Call it once, before any is saved.
   *
   * @return false if the earlier ones were measured by the plan of a cluster that this one does not
   *     carry on from. They are then deleted
   */
  default boolean belongTo(String cluster, List<String> predecessors) {
    return true;
  }

  /** Whether the records take half of the room that they may. */
  default boolean isHalfFull() {
    return false;
  }

  /**
   * Adds to an epoch's records. They then outlive the process.
   *
   * @param records are read by another thread
   * @param onDone is given the places of the first ones, as far as the disk had room
   */
  void save(long epoch, List<byte[]> records, Consumer<List<Place>> onDone);

  /**
   * @param onDone is given those of the records that are intact
   */
  void read(long epoch, List<Place> places, Consumer<Map<Place, byte[]>> onDone);

  /** Makes what has been saved outlive a loss of power too. */
  void sync(Runnable onDone);

  void forget(long epoch);
}
