package org.highwater.aggregation.early;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.message.EarlyCredits;
import org.highwater.wire.message.EarlyReport;
import org.highwater.wire.message.EarlyTuning;

/**
 * Turns switches' early reports into notices. Each coordinator passes its own switches' reports to
 * all others, and adds up all that it hears. So none waits for another or for the log, and a lost
 * report only delays a notice until the key's next.
 *
 * <p>Nothing counts twice, wherever a switch sends and however often: a report states a total, and
 * only the highest of one run of each switch counts. One thread owns it.
 */
public final class EarlyDetector {

  /** Takes new local thresholds to this coordinator's switches. */
  public interface Switches {
    /**
     * @param urgent false if they can wait for the next message that each is sent anyway
     */
    void tune(EarlyTuning tuning, boolean urgent);
  }

  /**
   * The bytes of reports that it takes from its own switches for each heartbeat, and as many again
   * may wait. That is 400 kB a second, which bounds its work, its memory and its peers' links.
   */
  private static final int BYTES_PER_HEARTBEAT = 16_000;

  /** What is known of one epoch. */
  private static final class Epoch {
    /** By the plan's entry. */
    final Map<Long, QueryProgress> queries = new TreeMap<>();

    /** By switch. Another run of it may have seen the same traffic. */
    final Int2LongMap firstIncarnations = new Int2LongOpenHashMap();

    final WatchList watchList;

    Epoch(WatchList watchList) {
      this.watchList = watchList;
    }
  }

  private final Clock clock;
  private final LongSupplier clusterTimeMs;
  private final Switches switches;
  private final Consumer<EarlyNotice> notices;
  private final Counter reportsTaken;
  private final Counter reportsDropped;
  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();
  private final Map<Long, PlannedQuery> byEntry = new HashMap<>();
  private final List<EarlyReport> forPeers = new ArrayList<>();

  private Plan plan = Plan.NONE;
  private int bytesForPeers;
  private long retuneAtMs = Long.MIN_VALUE;
  private EarlyTuning told = EarlyTuning.getDefaultInstance();

  public EarlyDetector(
      Clock clock,
      LongSupplier clusterTimeMs,
      Switches switches,
      Consumer<EarlyNotice> listener,
      MeterRegistry metrics) {
    this.clock = clock;
    this.clusterTimeMs = clusterTimeMs;
    this.switches = switches;
    Counter given =
        Counter.builder("highwater.early.notices")
            .description("Early notices that this coordinator has proven")
            .register(metrics);
    notices = listener.andThen(unused -> given.increment());
    reportsTaken =
        Counter.builder("highwater.early.reports")
            .description("Early reports taken from this coordinator's own switches")
            .register(metrics);
    reportsDropped =
        Counter.builder("highwater.early.reports.dropped")
            .description("Early reports that were damaged, or for which there was no room")
            .register(metrics);
  }

  public void setPlan(Plan next) {
    if (next.baseVersion() != plan.baseVersion()) {
      epochs.clear();
    }
    plan = next;
    byEntry.clear();
    next.queries().stream()
        .filter(PlannedQuery::givesNotices)
        .forEach(query -> byEntry.put(query.entryId(), query));
  }

  /** Takes a report from a switch whose id has been filled in. */
  public void hearSwitch(EarlyReport report) {
    if (bytesForPeers + report.getSerializedSize() > 2 * BYTES_PER_HEARTBEAT) {
      reportsDropped.increment();
    } else if (isWanted(report)) {
      reportsTaken.increment();
      forPeers.add(report);
      bytesForPeers += report.getSerializedSize();
      hearPeer(report);
    }
  }

  /** Takes a report that another coordinator has passed on. */
  public void hearPeer(EarlyReport report) {
    if (!isWanted(report)) {
      return;
    }
    long number = report.getEpoch();
    Epoch epoch = at(number);
    epoch.firstIncarnations.putIfAbsent(report.getDevice(), report.getIncarnation());
    if (epoch.firstIncarnations.get(report.getDevice()) != report.getIncarnation()) {
      return;
    }
    try {
      for (EarlyCredits credits : report.getCreditsList()) {
        PlannedQuery query = byEntry.get(credits.getEntry());
        if (query != null && query.isActiveIn(number)) {
          epoch
              .queries
              .computeIfAbsent(
                  query.entryId(), unused -> new QueryProgress(query, plan, number, notices))
              .hear(report, credits, clock.monotonicMs());
        }
      }
    } catch (BadFrameException e) {
      // It must not end the connection, which may be that of an innocent peer.
      reportsDropped.increment();
    }
  }

  private boolean isWanted(EarlyReport report) {
    long nowMs = clusterTimeMs.getAsLong();
    return !byEntry.isEmpty()
        && report.getEpoch() >= Epochs.at(nowMs - EarlySettings.GRACE_MS)
        && report.getEpoch() <= Epochs.at(nowMs + EarlySettings.GRACE_MS);
  }

  private Epoch at(long number) {
    Epoch epoch = epochs.get(number);
    if (epoch == null) {
      Map<Long, Set<ByteString>> proven = new HashMap<>();
      Epoch before = epochs.get(number - 1);
      if (before != null) {
        before.queries.values().forEach(each -> proven.put(each.query.number(), each.proven));
      }
      epoch = new Epoch(new WatchList(number, plan.switches(), proven));
      epochs.put(number, epoch);
    }
    return epoch;
  }

  /**
   * The reports that the next heartbeat is to carry. They are dropped unless the links have room.
   */
  public List<EarlyReport> takeForPeers(boolean haveRoom) {
    int count = 0;
    int keptBytes = Math.max(0, bytesForPeers - BYTES_PER_HEARTBEAT);
    while (bytesForPeers > keptBytes) {
      bytesForPeers -= forPeers.get(count++).getSerializedSize();
    }
    List<EarlyReport> taken = haveRoom ? List.copyOf(forPeers.subList(0, count)) : List.of();
    reportsDropped.increment(count - taken.size());
    forPeers.subList(0, count).clear();
    return taken;
  }

  /**
   * Call it every few milliseconds.
   *
   * @param hasRoom false while answers need all of this node's processors or link
   */
  public void tick(boolean hasRoom) {
    if (epochs.isEmpty()) {
      return;
    }
    long clusterMs = clusterTimeMs.getAsLong();
    long nowMs = clock.monotonicMs();
    epochs.headMap(Epochs.at(clusterMs) - 1).clear();
    Epoch open = epochs.get(Epochs.at(clusterMs));
    if (open == null || nowMs < retuneAtMs) {
      return;
    }
    boolean changed = open.watchList.retune(hasRoom ? open.queries.values() : List.of(), nowMs);
    if (changed || !open.watchList.isEmpty()) {
      retuneAtMs = nowMs + EarlySettings.intervalMs(plan.switches());
    }
    if (!open.watchList.tuning().equals(told)) {
      told = open.watchList.tuning();
      switches.tune(told, changed);
    }
  }
}
