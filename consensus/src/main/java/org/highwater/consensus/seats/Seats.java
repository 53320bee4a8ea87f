package org.highwater.consensus.seats;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.highwater.core.time.Clock;

/**
 * Lets one run at a time speak for each seat. Every message between logs passes through {@link
 * #hear}, and Raft gets only those that {@link #mayActOn} allows. Safe for any thread.
 */
public final class Seats {
  /** A live holder is heard five times in this. It only avoids duels, and was chosen by hand. */
  public static final int HEARD_FOR_MS = 1_000;

  /**
   * A machine that has been replaced leaves the seat to its successor for this long, which outlasts
   * a pause or a restart of that one's process. Chosen by hand.
   */
  private static final int VACANT_AFTER_MS = 15_000;

  /** Stands for the echo in a message whose sender has had none from the receiver. */
  public static final long NO_ECHO = Long.MIN_VALUE;

  private final String self;
  private final Clock clock;
  private final Map<String, Run> runs = new TreeMap<>();
  private final Map<String, SeatTable.Location> locations = new HashMap<>();
  private final Map<String, ClockOffset> offsets = new HashMap<>();
  private ClusterIdentity cluster = ClusterIdentity.NONE;
  private DiskCondition condition = DiskCondition.BLANK;
  private Run own = Run.NONE;

  /** Whether this process speaks as {@link #own}. */
  private boolean seated;

  /** For how long others have vouched that this seat's holder is silent, and when they last did. */
  private long silenceMs;

  private long silenceToldMs;

  public Seats(String self, Clock clock) {
    this.self = self;
    this.clock = clock;
  }

  /** To send with a message. */
  public synchronized CrashVector vector() {
    return new CrashVector(cluster.id(), run(), List.copyOf(runs.values()));
  }

  /**
   * Takes in what came with a message.
   *
   * @param sentMs on the sender's monotonic clock
   * @param echoMs a time on this node's monotonic clock that the sender had seen by then
   */
  public synchronized void hear(String peer, CrashVector vector, long sentMs, long echoMs) {
    if (vector.cluster() != cluster.id() || vector.runs().size() != runs.size()) {
      return;
    }
    raise(vector.runs());
    Run run = vector.sender();
    if (echoMs != NO_ECHO && run.equals(runs.get(peer))) {
      long nowMs = clock.monotonicMs();
      ClockOffset known = offsets.get(peer);
      if (known == null || !known.run().equals(run)) {
        offsets.put(peer, new ClockOffset(run, sentMs - nowMs, nowMs));
      } else if (known.isBrokenBy(sentMs - echoMs, nowMs)) {
        runs.put(peer, run.end());
      } else {
        offsets.put(peer, known.within(sentMs - nowMs, sentMs - echoMs, nowMs));
      }
    }
  }

  /** Whether the sender of that vector and this node are of one cluster, and both still count. */
  public synchronized boolean mayActOn(String peer, CrashVector vector) {
    return vector.cluster() == cluster.id() && holds(self, run()) && holds(peer, vector.sender());
  }

  /** Whether that is the seat's highest run. Any run will do for a non-voter. */
  public synchronized boolean holds(String name, Run run) {
    return !run.equals(Run.NONE) && run.equals(runs.getOrDefault(name, run));
  }

  /** Whether this process speaks as a run that has been ended or succeeded. */
  public synchronized boolean isUnseated() {
    return seated && !holds(self, own);
  }

  /** The seats whose holders have been heard lately. */
  public synchronized Set<String> heard() {
    long nowMs = clock.monotonicMs();
    return offsets.entrySet().stream()
        .filter(
            seat ->
                Math.abs(nowMs - seat.getValue().atMs()) < HEARD_FOR_MS
                    && holds(seat.getKey(), seat.getValue().run()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The others still hear the holder of this node's seat, or look for it only elsewhere. */
  public synchronized void onHolderExpected() {
    silenceMs = 0;
  }

  /**
   * Nodes that could admit this one do not hear the holder of its seat. Their word covers only the
   * last {@link #HEARD_FOR_MS}, so time in which they or this node slept counts for nothing.
   */
  public synchronized void onHolderSilent() {
    long nowMs = clock.monotonicMs();
    silenceMs += Math.clamp(nowMs - silenceToldMs, 0, HEARD_FOR_MS);
    silenceToldMs = nowMs;
  }

  /** Whether this disk has been replaced, by one that may only be pausing. */
  public synchronized boolean awaitsSuccessor() {
    return hasLaterDisk() && condition != DiskCondition.BLANK && silenceMs < VACANT_AFTER_MS;
  }

  /** Whether the disk that has replaced this one was last used at that address. */
  public synchronized boolean wasReplacedAt(String address) {
    SeatTable.Location last = locations.get(self);
    return hasLaterDisk()
        && last != null
        && last.run().disk() == runs.getOrDefault(self, own).disk()
        && last.address().equals(address);
  }

  /** The run that this process speaks as, or {@link Run#NONE}. */
  public synchronized Run run() {
    return seated ? own : Run.NONE;
  }

  public synchronized ClusterIdentity cluster() {
    return cluster;
  }

  public synchronized SeatTable table() {
    DiskCondition now =
        hasLaterDisk() && condition != DiskCondition.BLANK ? DiskCondition.DISPLACED : condition;
    return new SeatTable(cluster, self, own, now, List.copyOf(runs.values()), locations);
  }

  public synchronized Map<String, ClockOffset> offsets() {
    return Map.copyOf(offsets);
  }

  /** Forgets everything, and goes by this table and these offsets. */
  public synchronized void replace(SeatTable table, Map<String, ClockOffset> known) {
    cluster = table.cluster();
    // A disk that was copied from another node has had no run in this seat.
    own = table.name().equals(self) ? table.own() : Run.NONE;
    condition = table.condition();
    seated = false;
    runs.clear();
    locations.clear();
    offsets.clear();
    offsets.putAll(known);
    learn(table);
  }

  /**
   * Takes in the table on this node's disk, of the cluster that it remembers. If it remembers a
   * later disk, that one was on this machine and is gone, so it displaces nothing.
   */
  public synchronized void onDisk(SeatTable table) {
    if (table.name().equals(self) && table.own().compareTo(own) > 0) {
      own = table.own();
      condition = table.condition();
      seated = false;
    } else if (condition == DiskCondition.WHOLE) {
      condition = table.condition();
    }
    learn(table);
  }

  /** Takes in another table's runs and addresses, if it is of this cluster. */
  public synchronized void learn(SeatTable table) {
    if (table.cluster().equals(cluster)) {
      raise(table.runs());
      table.locations().forEach((seat, told) -> learn(seat, told, seat.equals(table.name())));
    }
  }

  private void learn(String seat, SeatTable.Location told, boolean isFirstHand) {
    int order = told.run().compareTo(locations.getOrDefault(seat, told).run());
    if (order > 0 || (order == 0 && isFirstHand) || !locations.containsKey(seat)) {
      locations.put(seat, told);
    }
  }

  private void raise(List<Run> told) {
    for (int i = 0; i < told.size(); i++) {
      runs.merge(cluster.seats().get(i), told.get(i), Run::max);
    }
  }

  private boolean hasLaterDisk() {
    return runs.getOrDefault(self, own).disk() > own.disk();
  }

  /** Begins a run above every one that this node knows its seat to have had. */
  public synchronized void claim(String address, RandomGenerator random) {
    condition = table().condition();
    Run highest = runs.getOrDefault(self, own);
    own = hasLaterDisk() ? highest.nextOnAnotherDisk(random) : highest.nextOnThisDisk(random);
    runs.replace(self, own);
    silenceMs = 0;
    resume(address);
  }

  /** Speaks as this node's latest run again. */
  public synchronized void resume(String address) {
    seated = true;
    if (runs.containsKey(self)) {
      locations.put(self, new SeatTable.Location(own, address));
    }
  }

  /** Speaks as no run from now on. */
  public synchronized void leave() {
    seated = false;
  }

  /** This node's disk is not the one that its latest run had. */
  public synchronized void onAnotherDisk() {
    seated = false;
    own = Run.NONE;
    condition = DiskCondition.BLANK;
  }

  public synchronized void setCondition(DiskCondition now) {
    condition = now;
  }
}
