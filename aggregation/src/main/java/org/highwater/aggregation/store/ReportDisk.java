package org.highwater.aggregation.store;

import java.util.List;
import java.util.Map;

/** Keeps records by epoch beyond the life of the process. No method waits for the disk. */
public interface ReportDisk {
  /** Keeps nothing. */
  ReportDisk NONE =
      new ReportDisk() {
        @Override
        public Map<Long, List<byte[]>> takeSaved() {
          return Map.of();
        }

        @Override
        public void save(long epoch, Iterable<byte[]> records, Runnable onDone) {
          onDone.run();
        }

        @Override
        public void sync(Runnable onDone) {
          onDone.run();
        }

        @Override
        public void forget(long epoch) {}
      };

  /** By epoch, the intact records that earlier processes saved. Call it once. */
  Map<Long, List<byte[]>> takeSaved();

  /**
   * Notes whose reports are saved from now on. Call it once, before any is saved.
   *
   * @return false if the earlier ones were measured by the plan of a cluster that this one does not
   *     carry on from. They are then deleted
   */
  default boolean belongTo(String cluster, List<String> predecessors) {
    return true;
  }

  /**
   * Adds to an epoch's records, if the disk has room. They then outlive the process.
   *
   * @param records are read by another thread
   * @param onDone runs on the owner's
   */
  void save(long epoch, Iterable<byte[]> records, Runnable onDone);

  /** Makes what has been saved outlive a loss of power too. */
  void sync(Runnable onDone);

  void forget(long epoch);
}
