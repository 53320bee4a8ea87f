package org.highwater.state.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.SavedRoster;
import org.jspecify.annotations.Nullable;

/**
 * Each switch's state and recent traffic, as the log's ticks have stated them. Alerts and live
 * views read here whether a switch that an answer lacks is awaited, and how much it carries.
 *
 * <p>A change holds from the first epoch that has no answer yet. So what the roster says of an
 * epoch is fixed before its first answer, and is the same on every coordinator. The log's thread
 * writes, and any thread may read.
 */
public final class SwitchRoster {
  /** A new leader reads a minute of answers again. A tick changes an entry at most once. */
  private static final int KEPT_CHANGES = 16;

  /** An hour, which is the default retention of answers. */
  private static final int KEPT_EPOCHS = 720;

  /** Each switch's entries, oldest first. A list is replaced, and never changed. */
  private final Map<Integer, List<RosterEntry>> entries = new ConcurrentHashMap<>();

  private final Map<Integer, RosterEntry> late = new ConcurrentHashMap<>();
  private volatile long watchedTicks;

  public SwitchRoster(SavedRoster saved) {
    watchedTicks = saved.getWatchedTicks();
    saved.getEntriesList().forEach(this::add);
  }

  /** Returns null if no tick before that epoch's first answer named the switch. */
  public @Nullable RosterEntry at(int device, long epoch) {
    for (RosterEntry entry : entries.getOrDefault(device, List.of()).reversed()) {
      if (entry.getFromEpoch() <= epoch) {
        return entry;
      }
    }
    return null;
  }

  public @Nullable RosterEntry now(int device) {
    return at(device, Long.MAX_VALUE);
  }

  /** Every switch that a tick has named, retired ones included. */
  public Collection<Integer> devices() {
    return Collections.unmodifiableSet(entries.keySet());
  }

  /** The entries of the switches that are late now. */
  public List<RosterEntry> late() {
    return List.copyOf(late.values());
  }

  /** Counts the ticks at which some switch was reporting, so it stands still in an outage. */
  public long watchedTicks() {
    return watchedTicks;
  }

  /**
   * @param fromEpoch later than every epoch that has an answer
   */
  public void apply(RosterChange change, long fromEpoch) {
    change.getEntriesList().forEach(one -> add(one.toBuilder().setFromEpoch(fromEpoch).build()));
    watchedTicks = watchedTicks + (change.getWatched() ? 1 : 0);
  }

  private void add(RosterEntry entry) {
    List<RosterEntry> kept = new ArrayList<>(entries.getOrDefault(entry.getDevice(), List.of()));
    kept.removeIf(other -> other.getFromEpoch() >= entry.getFromEpoch());
    kept.add(entry);
    while (kept.size() > KEPT_CHANGES
        || (kept.size() > 2 && kept.get(2).getFromEpoch() < entry.getFromEpoch() - KEPT_EPOCHS)) {
      // The oldest entry that is kept also stands for the epochs before it.
      long fromEpoch = kept.removeFirst().getFromEpoch();
      kept.set(0, kept.getFirst().toBuilder().setFromEpoch(fromEpoch).build());
    }
    entries.put(entry.getDevice(), List.copyOf(kept));
    late.compute(
        entry.getDevice(), (_, _) -> entry.getState() == RosterEntry.State.LATE ? entry : null);
  }

  public SavedRoster save() {
    SavedRoster.Builder saved = SavedRoster.newBuilder().setWatchedTicks(watchedTicks);
    new TreeMap<>(entries).values().forEach(saved::addAllEntries);
    return saved.build();
  }
}
