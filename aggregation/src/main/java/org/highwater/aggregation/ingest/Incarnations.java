package org.highwater.aggregation.ingest;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.HeardIncarnation;
import org.highwater.wire.message.Predecessor;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;

/**
 * When each switch's last few incarnations ran, as far as this coordinator has heard. If two ran in
 * one epoch, nobody can tell which of them saw the traffic, so neither's report may count.
 *
 * <p>A restart never looks like that, since an incarnation measures only epochs that began after
 * its start. If it sends a report that it inherited, it names the one that measured it. Two
 * incarnations may have different homes, so coordinators tell each other what they hear of any
 * switch that has two homes or a rival.
 *
 * <p>Two that have run at once are <em>rivals</em>. A rival that falls silent may only be paused,
 * so it is taken for dead once it has been silent for as long as a late report is awaited. A switch
 * is told when its rivals ran, and says so again to a coordinator that has restarted.
 *
 * <p>A router's standby collector runs beside its first one by design, so each has a <em>slot</em>
 * of its own, and only the incarnations of one slot can be rivals.
 */
final class Incarnations {
  static final String PROBLEM =
      "duplicate_switch: two processes report as this switch, so it is in no answer; stop one";

  /** Of each switch. Those that were heard last are kept, so two that run are always among them. */
  private static final int KEPT = 4;

  /**
   * Of a switch whose incarnations have overlapped, as when a duplicate keeps crashing. One that
   * restarts every 3 s is remembered for longer than a report is awaited.
   */
  private static final int KEPT_OF_RIVALS = 33;

  /** About 10 kB. */
  private static final int NEWS_AT_ONCE = 150;

  /** Times are by this node's monotonic clock, unless they say otherwise. */
  private static final class Run {
    final Identity identity;
    final long incarnation;
    final long beganMs;
    long lastHeardMs;

    /** When it was last heard, by {@link #listenedMs}. */
    long silentSinceMs;

    /** By that clock: a rival that only the switch has told of may be alive until then. */
    long rumouredUntilMs;

    boolean isRival;

    /** Whether it has spoken here since the peers were last told of it. */
    boolean hasNews;

    /** By its own clock, which does not count the time that a dead one's last words travelled. */
    long lastSpokeUnixMs;

    /** How often it has connected after another incarnation did. */
    int comebacks;

    boolean connectedLast = true;

    /** As it last named any. */
    List<Predecessor> predecessors = List.of();

    Run(Identity identity, long incarnation, long beganMs) {
      this.identity = identity;
      this.incarnation = incarnation;
      this.beganMs = beganMs;
      lastHeardMs = beganMs;
    }

    HeardIncarnation describe(long now) {
      return HeardIncarnation.newBuilder()
          .setName(identity.name())
          .setSerial(ByteString.copyFrom(identity.serial().toByteArray()))
          .setStatus(
              SwitchStatus.newBuilder()
                  .setIncarnation(incarnation)
                  .setUnixMs(lastSpokeUnixMs)
                  .setRunningMs(lastHeardMs - beganMs))
          .setAgoMs(now - lastHeardMs)
          .build();
    }

    /** The incarnation that measured the report of that epoch which this one sends. */
    long authorOf(long epoch) {
      for (Predecessor each : predecessors) {
        if (each.getFirstEpoch() <= epoch && epoch <= each.getLastEpoch()) {
          return each.getIncarnation();
        }
      }
      return incarnation;
    }

    boolean ranIn(long epoch, long clusterAheadMs) {
      long fromMs = Epochs.startMs(epoch) + TimeBudget.CLOCK_ERROR_MS;
      // A dead process can have left one connection on its way. More prove it alive, by any clock.
      return beganMs + clusterAheadMs < Epochs.closeMs(epoch)
          && lastHeardMs + clusterAheadMs > fromMs
          && (lastSpokeUnixMs > fromMs || comebacks > 1);
    }
  }

  /** The one that was heard last is at the end. */
  private final Int2ObjectMap<List<Run>> bySlot = new Int2ObjectOpenHashMap<>();

  /** The switches that have a rival, or also another home, and of which peers are to be told. */
  private final BitSet suspects = new BitSet();

  /** The suspects take turns, since a fleet with standby collectors can have thousands. */
  private int lastTold = -1;

  private final LongSupplier listenedMs;

  /**
   * @param listenedMs a clock that stands still in an outage, when silence says nothing
   */
  Incarnations(LongSupplier listenedMs) {
    this.listenedMs = listenedMs;
  }

  /**
   * @param connects whether it is the first status of a connection
   */
  void hear(Identity from, SwitchStatus status, boolean connects, long now) {
    List<Run> runs = bySlot.computeIfAbsent(slotOf(from), _ -> new ArrayList<>(1));
    Run run = take(runs, from, status, now);
    if (connects) {
      run.comebacks += run.connectedLast ? 0 : 1;
      run.connectedLast = true;
      runs.forEach(other -> other.connectedLast = false);
    }
    if (status.getPredecessorsCount() > 0) {
      run.predecessors = status.getPredecessorsList();
    }
    run.hasNews = true;
    if (run.isRival) {
      suspects.set(from.switchId());
    }
    putBack(runs, run, status, now, 0);
  }

  void suspect(BitSet switches) {
    suspects.or(switches);
  }

  /** What has been heard here of the suspects since the last call, as far as it fits. */
  List<HeardIncarnation> takeNews(long now) {
    List<HeardIncarnation> news = new ArrayList<>();
    while (!suspects.isEmpty() && news.size() < NEWS_AT_ONCE) {
      int next = suspects.nextSetBit(lastTold + 1);
      lastTold = next < 0 ? suspects.nextSetBit(0) : next;
      suspects.clear(lastTold);
      for (int slot = slotOf(lastTold, false); slot <= slotOf(lastTold, true); slot++) {
        for (Run run : bySlot.getOrDefault(slot, List.of())) {
          if (run.hasNews) {
            run.hasNews = false;
            news.add(run.describe(now));
          }
        }
      }
    }
    return news;
  }

  static int slotOf(Identity from) {
    return slotOf(from.switchId(), from.isStandbyCollector());
  }

  static int slotOf(int device, boolean isStandbyCollector) {
    return 2 * device + (isStandbyCollector ? 1 : 0);
  }

  /**
   * Whether an incarnation of that slot may have been running when the epoch began, and so measures
   * it. Every holder hears of each one shortly before a close.
   */
  boolean ranAtStartOf(int slot, long epoch, long clusterAheadMs) {
    long startMs = Epochs.startMs(epoch) - clusterAheadMs;
    return bySlot.getOrDefault(slot, List.of()).stream()
        .anyMatch(
            run ->
                run.beganMs < startMs + TimeBudget.CLOCK_ERROR_MS
                    && run.lastHeardMs
                        > startMs - TimeBudget.HOME_STATUS_MS - TimeBudget.SILENCE_MS);
  }

  void hearOf(Identity from, HeardIncarnation news, long now) {
    List<Run> runs = bySlot.computeIfAbsent(slotOf(from), _ -> new ArrayList<>(1));
    Run run = take(runs, from, news.getStatus(), now - news.getAgoMs());
    putBack(runs, run, news.getStatus(), now, news.getAgoMs());
  }

  private void putBack(List<Run> runs, Run run, SwitchStatus status, long now, long agoMs) {
    if (now - agoMs >= run.lastHeardMs) {
      run.lastHeardMs = now - agoMs;
      run.silentSinceMs = listenedMs.getAsLong() - agoMs;
      run.lastSpokeUnixMs = status.getUnixMs();
    }
    runs.add(run);
    runs.sort(Comparator.comparingLong(each -> each.lastHeardMs));
    while (runs.size() > KEPT_OF_RIVALS || (runs.size() > KEPT && !overlapsAnother(runs))) {
      runs.removeFirst();
    }
  }

  /** Whether the one that was heard least recently ran beside any other. */
  private static boolean overlapsAnother(List<Run> runs) {
    long heardMs = runs.getFirst().lastHeardMs;
    return runs.stream().skip(1).anyMatch(other -> other.beganMs < heardMs);
  }

  private Run take(List<Run> runs, Identity from, SwitchStatus status, long now) {
    long incarnation = status.getIncarnation();
    for (int i = runs.size() - 1; i >= 0; i--) {
      if (runs.get(i).incarnation == incarnation) {
        return runs.remove(i);
      }
    }
    Run run =
        new Run(from, incarnation, now - Math.clamp(status.getRunningMs(), 0, Integer.MAX_VALUE));
    run.isRival = status.getHasRival();
    run.rumouredUntilMs = run.isRival ? listenedMs.getAsLong() + Epochs.LATE_REPORT_MS : 0;
    return run;
  }

  /**
   * Whether an incarnation of the switch ran during the epoch, besides the one that measured this
   * one's report of it.
   *
   * @param clusterAheadMs the cluster's time less this node's monotonic clock
   */
  boolean hadAnother(Identity from, long incarnation, long epoch, long clusterAheadMs) {
    List<Run> runs = bySlot.getOrDefault(slotOf(from), List.of());
    long author = incarnation;
    for (Run run : runs) {
      author = run.incarnation == incarnation ? run.authorOf(epoch) : author;
    }
    for (Run run : runs) {
      if (run.incarnation != author && run.ranIn(epoch, clusterAheadMs)) {
        // An inherited report says nothing of who runs now.
        if (author == incarnation) {
          runs.forEach(each -> each.isRival |= each == run || each.incarnation == incarnation);
        }
        return true;
      }
    }
    return false;
  }

  /** The other incarnations that were heard after this one began. */
  List<HeardIncarnation> beside(Identity from, long incarnation, long now) {
    List<Run> runs = bySlot.getOrDefault(slotOf(from), List.of());
    long beganMs = Long.MAX_VALUE;
    for (Run run : runs) {
      beganMs = run.incarnation == incarnation ? run.beganMs : beganMs;
    }
    List<HeardIncarnation> others = new ArrayList<>(0);
    for (Run run : runs) {
      if (run.incarnation != incarnation && run.lastHeardMs > beganMs) {
        others.add(run.describe(now));
      }
    }
    return others;
  }

  /** Takes a switch's word for an incarnation that this coordinator has never heard of. */
  void remind(Identity from, HeardIncarnation news, long now) {
    if (bySlot.getOrDefault(slotOf(from), List.of()).stream()
        .noneMatch(run -> run.incarnation == news.getStatus().getIncarnation())) {
      long agoMs = Math.clamp(news.getAgoMs(), 0, Integer.MAX_VALUE);
      hearOf(from, news.toBuilder().setAgoMs(agoMs).build(), now);
    }
  }

  /** Whether another incarnation of the switch is a rival, and is not yet taken for dead. */
  boolean hasRival(Identity from, long incarnation) {
    List<Run> runs = bySlot.getOrDefault(slotOf(from), List.of());
    for (Run run : runs) {
      long untilMs =
          run.incarnation == incarnation
              ? run.rumouredUntilMs
              : run.silentSinceMs + Epochs.LATE_REPORT_MS;
      if (run.isRival && listenedMs.getAsLong() < untilMs) {
        return true;
      }
    }
    // It has outlived its rivals, so its own successor need not wait for it.
    runs.forEach(run -> run.isRival &= run.incarnation != incarnation);
    return false;
  }

  /** What the holder of a revoked key did must not keep its replacement out. */
  void forget(Predicate<Identity> unwelcome) {
    bySlot.values().forEach(runs -> runs.removeIf(run -> unwelcome.test(run.identity)));
    bySlot.values().removeIf(List::isEmpty);
  }
}
