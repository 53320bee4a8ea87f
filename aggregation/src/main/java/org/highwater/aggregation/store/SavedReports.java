package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.highwater.aggregation.store.ReportDisk.Entry;
import org.highwater.aggregation.store.ReportDisk.Place;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.frame.ReplicatedFrame;

/**
 * Keeps on disk the frames of the epochs that may still be revised, and reads back those that a
 * merge wants. A saved frame needs no memory and outlasts a restart, so its switch need not send it
 * again, which a busy or dead one cannot. journal/open-epochs-on-disk.md has the design.
 *
 * <p>The log shares the disk, and its syncs wait behind these. So one slice is written at a time,
 * and none is synced while the log needs the disk. Spare copies get the time and the room that this
 * node's own switches leave. An epoch whose first answers have every switch is never synced.
 */
public final class SavedReports {
  /** A slice has about 2 s to end before answers are committed, so 2 MB/s is enough for that. */
  public static final int SLICE_BYTES = 4 << 20;

  /**
   * The disk may hold so many times the pool. A pool holds about 20 epochs with their copies, and
   * an epoch can wait for ten minutes.
   */
  public static final int POOLS_ON_DISK = 6;

  /**
   * A read that outlasts so many calls of {@link #follow}, or 5 s of this process's work, has met a
   * frozen disk. Other holders and the switches then stand in. Chosen by judgement.
   */
  static final int PATIENCE = 25;

  /** In place of a copy's number, it marks a frame of one of this node's own switches. */
  private static final int OWN = 1;

  private final ReportStore store;
  private final ReportDisk disk;
  private final BooleanSupplier diskIsFree;
  private final LongPredicate due;
  private final NavigableMap<Long, List<Entry>> unrestored;

  /** Those that have records on the disk. */
  private final Map<Long, EpochReports> epochs = new TreeMap<>();

  private int savesRunning;
  private boolean isUnsynced;

  /** What is left of the slice that is being written. */
  private int sliceBytesLeft;

  /** The frames that are being read. */
  private List<StoredFrame> reading = List.of();

  private long readingEpoch;
  private int readingAge;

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

  /** How much of a record says whose frame it is, and has its seal. */
  public static int headLength(byte[] record) {
    return FrameHead.endIn(ReplicatedFrame.read(record).frame());
  }

  /** Drops what was saved for an unrelated cluster. Call it once, before anything is restored. */
  public void belongTo(String cluster, List<String> predecessors) {
    if (!disk.belongTo(cluster, predecessors)) {
      unrestored.clear();
    }
  }

  /**
   * Tells the store what earlier processes saved of the epochs up to this one. The frames stay on
   * the disk. The store must know its window and the revocations. What it refuses is deleted.
   */
  public void restoreUpTo(long lastEpoch) {
    while (!unrestored.isEmpty() && unrestored.firstKey() <= lastEpoch) {
      Map.Entry<Long, List<Entry>> first = unrestored.pollFirstEntry();
      restore(first.getKey(), first.getValue());
    }
  }

  private void restore(long epoch, List<Entry> entries) {
    for (Entry entry : entries) {
      ReplicatedFrame head = ReplicatedFrame.read(entry.head());
      store.restoreOnDisk(head, entry.place(), head.number() == OWN);
    }
    EpochReports reports = store.epochs().get(epoch);
    if (reports == null) {
      disk.forget(epoch);
    } else {
      epochs.put(epoch, reports);
    }
  }

  /**
   * Forgets the epochs that the store has dropped, and saves what is new of those that are due.
   * Call it five times a second.
   */
  public void follow() {
    if (!reading.isEmpty() && ++readingAge > PATIENCE) {
      for (EpochReports reports : store.epochs().values()) {
        reports.forget(reports.takeWanted(Integer.MAX_VALUE));
        reports.forget(reports.epoch() == readingEpoch ? reading : List.of());
      }
    }
    saveSlice();
  }

  private void saveSlice() {
    if (!diskIsFree.getAsBoolean()) {
      return;
    }
    for (EpochReports reports : List.copyOf(epochs.values())) {
      if (!isHeld(reports)) {
        epochs.remove(reports.epoch());
        disk.forget(reports.epoch());
      }
    }
    if (savesRunning == 0) {
      sliceBytesLeft = SLICE_BYTES;
      saveDue(EpochReports::unsavedOwn);
      if (!disk.isHalfFull()) {
        saveDue(EpochReports::unsavedSpares);
      }
      if (isUnsynced) {
        isUnsynced = false;
        savesRunning++;
        disk.sync(this::onSaved);
      }
    }
  }

  private void saveDue(Function<EpochReports, List<StoredFrame>> unsaved) {
    for (EpochReports reports : store.epochs().values()) {
      if (sliceBytesLeft > 0 && !unsaved.apply(reports).isEmpty() && due.test(reports.epoch())) {
        save(reports, unsaved.apply(reports));
      }
    }
  }

  /**
   * Saves an epoch at once if it is small, so that its frames outlive this process by the time that
   * its answers are committed. That takes no sync, and so does not hold up the log.
   */
  public void saveAhead(EpochReports reports) {
    // An epoch that was dropped and opened anew waits until its old files are forgotten.
    if (savesRunning == 0
        && reports.isLight()
        && epochs.getOrDefault(reports.epoch(), reports) == reports) {
      sliceBytesLeft = SLICE_BYTES;
      save(reports, reports.unsavedOwn());
      save(reports, disk.isHalfFull() ? List.of() : reports.unsavedSpares());
    }
  }

  /** It copies the frames, so that a stalled disk holds none of the pool. */
  private void save(EpochReports reports, List<StoredFrame> unsaved) {
    List<StoredFrame> frames = new ArrayList<>();
    List<byte[]> records = new ArrayList<>();
    for (int i = 0; i < unsaved.size() && sliceBytesLeft > 0; i++) {
      StoredFrame frame = unsaved.get(i);
      if (frame.isOnlyInMemory()) {
        frames.add(frame);
        records.add(recordOf(frame, reports.own().get(frame.from().device())));
        sliceBytesLeft -= records.getLast().length;
      }
    }
    if (records.isEmpty()) {
      return;
    }
    epochs.put(reports.epoch(), reports);
    isUnsynced = true;
    savesRunning++;
    disk.save(
        reports.epoch(),
        records,
        places -> {
          for (int i = 0; i < places.size(); i++) {
            frames.get(i).place = places.get(i);
          }
          // A disk without room is tried again at the next call, and not at once.
          sliceBytesLeft = places.size() < frames.size() ? SLICE_BYTES : sliceBytesLeft;
          onSaved();
        });
  }

  private void onSaved() {
    if (--savesRunning == 0 && sliceBytesLeft <= 0) {
      saveSlice();
    }
  }

  private static byte[] recordOf(StoredFrame frame, boolean isOwn) {
    Contribution from = frame.from();
    byte[] head =
        ReplicatedFrame.head(
            from.device(), from.incarnation(), frame.certificate(), isOwn ? OWN : 0);
    byte[] record = Arrays.copyOf(head, head.length + frame.length());
    frame.copyTo(record, head.length);
    return record;
  }

  /** Reads back the frames that have been {@linkplain EpochReports#fetch fetched}, oldest first. */
  public void readBack() {
    if (!reading.isEmpty() || !store.hasRoomForLateFrames()) {
      return;
    }
    for (EpochReports reports : store.epochs().values()) {
      List<StoredFrame> frames = reports.takeWanted(SLICE_BYTES);
      if (!frames.isEmpty()) {
        reading = frames;
        readingEpoch = reports.epoch();
        readingAge = 0;
        disk.read(
            reports.epoch(),
            frames.stream().map(frame -> requireNonNull(frame.place)).toList(),
            records -> onRead(reports, records));
        return;
      }
    }
  }

  private void onRead(EpochReports reports, Map<Place, byte[]> records) {
    List<StoredFrame> unreadable = new ArrayList<>();
    for (StoredFrame frame : isHeld(reports) ? reading : List.<StoredFrame>of()) {
      frame.isWanted = false;
      byte[] record = records.get(frame.place);
      if (record == null) {
        unreadable.add(frame);
      } else {
        store.putBack(reports, frame, ReplicatedFrame.read(record).frame());
      }
    }
    reports.forget(unreadable);
    reading = List.of();
    readBack();
  }

  private boolean isHeld(EpochReports reports) {
    return store.epochs().get(reports.epoch()) == reports;
  }
}
