package org.highwater.aggregation.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.highwater.wire.frame.ReplicatedFrame;

/**
 * Keeps on disk the frames of the epochs that may still be revised. A revision needs every earlier
 * contributor's frames, and a switch that is busy or has died cannot send them again to holders
 * that died together. An epoch whose first answers have every switch is never synced.
 *
 * <p>The log shares the disk, and its syncs wait behind these. So one slice is written at a time,
 * and none is synced while the log needs the disk.
 */
public final class SavedReports {
  /** A slice has about 2 s to end before answers are committed, so 2 MB/s is enough for that. */
  public static final int SLICE_BYTES = 4 << 20;

  /** How many of an epoch's frames of each kind have been handed to the disk. */
  private static final class Saved {
    final EpochReports reports;
    int own;
    int spare;
    boolean unsynced;

    Saved(EpochReports reports) {
      this.reports = reports;
    }
  }

  private final ReportStore store;
  private final ReportDisk disk;
  private final BooleanSupplier diskIsFree;
  private final LongPredicate due;
  private final NavigableMap<Long, List<byte[]>> unrestored;
  private final Map<Long, Saved> epochs = new TreeMap<>();
  private int savesRunning;

  /** What is left of the slice that is being written. */
  private int sliceBytesLeft;

  /**
   * @param diskIsFree whether the log can spare the disk
   * @param due whether an epoch is to be written, if it is held
   */
  public SavedReports(
      ReportStore store, ReportDisk disk, BooleanSupplier diskIsFree, LongPredicate due) {
    this.store = store;
    this.disk = disk;
    this.diskIsFree = diskIsFree;
    this.due = due;
    unrestored = new TreeMap<>(disk.takeSaved());
  }

  /** Drops what was saved for an unrelated cluster. Call it once, before anything is restored. */
  public void belongTo(String cluster, List<String> predecessors) {
    if (!disk.belongTo(cluster, predecessors)) {
      unrestored.clear();
    }
  }

  /**
   * Puts what earlier processes saved of the epochs up to this one in the store, as spare copies.
   * The store must know its window and the revocations. What it refuses is deleted.
   */
  public void restoreUpTo(long lastEpoch) {
    while (!unrestored.isEmpty() && unrestored.firstKey() <= lastEpoch) {
      Map.Entry<Long, List<byte[]>> first = unrestored.pollFirstEntry();
      restore(first.getKey(), first.getValue());
    }
  }

  private void restore(long epoch, List<byte[]> records) {
    boolean hadOthers = store.epochs().containsKey(epoch);
    for (byte[] record : records) {
      ReplicatedFrame copy = ReplicatedFrame.read(record);
      if (!store.isRevoked(copy.certificate())) {
        store.restore(copy.device(), copy.incarnation(), copy.certificate(), copy.frame(), false);
      }
    }
    EpochReports reports = store.epochs().get(epoch);
    if (reports == null) {
      disk.forget(epoch);
    } else {
      epochs.computeIfAbsent(epoch, unused -> new Saved(reports)).spare =
          hadOthers ? 0 : reports.spareFrames().size();
    }
  }

  /** Forgets the epochs that the store has dropped, and saves what is new of those that are due. */
  public void follow() {
    if (!diskIsFree.getAsBoolean()) {
      return;
    }
    for (Saved saved : List.copyOf(epochs.values())) {
      if (store.epochs().get(saved.reports.epoch()) != saved.reports) {
        epochs.remove(saved.reports.epoch());
        disk.forget(saved.reports.epoch());
      }
    }
    if (savesRunning == 0) {
      sliceBytesLeft = SLICE_BYTES;
      for (EpochReports reports : store.epochs().values()) {
        if (due.test(reports.epoch())) {
          save(epochs.computeIfAbsent(reports.epoch(), unused -> new Saved(reports)));
        }
      }
      if (epochs.values().stream().anyMatch(saved -> saved.unsynced)) {
        epochs.values().forEach(saved -> saved.unsynced = false);
        savesRunning++;
        disk.sync(this::onSaved);
      }
    }
  }

  /**
   * Saves an epoch at once if it is small, so that its frames outlive this process by the time that
   * its answers are committed. That takes no sync, and so does not hold up the log.
   */
  public void saveAhead(EpochReports reports) {
    if (savesRunning == 0 && reports.isLight()) {
      Saved saved = epochs.computeIfAbsent(reports.epoch(), unused -> new Saved(reports));
      // An epoch that was dropped and opened anew waits until its old files are forgotten.
      if (saved.reports == reports) {
        sliceBytesLeft = SLICE_BYTES;
        save(saved);
      }
    }
  }

  private void save(Saved saved) {
    List<byte[]> records = new ArrayList<>();
    saved.own = copy(saved.reports.ownFrames(), saved.own, records);
    saved.spare = copy(saved.reports.spareFrames(), saved.spare, records);
    if (!records.isEmpty()) {
      saved.unsynced = true;
      savesRunning++;
      disk.save(saved.reports.epoch(), records, this::onSaved);
    }
  }

  /** Copies, so that a stalled disk holds none of the pool. Returns the first that did not fit. */
  private int copy(List<StoredFrame> frames, int first, List<byte[]> records) {
    int next = first;
    for (; next < frames.size() && sliceBytesLeft > 0; next++) {
      byte[] record = recordOf(frames.get(next));
      records.add(record);
      sliceBytesLeft -= record.length;
    }
    return next;
  }

  private void onSaved() {
    if (--savesRunning == 0 && sliceBytesLeft <= 0) {
      follow();
    }
  }

  private static byte[] recordOf(StoredFrame frame) {
    Contribution from = frame.from();
    return ReplicatedFrame.write(
        from.device(), from.incarnation(), frame.certificate(), 0, frame.message());
  }
}
