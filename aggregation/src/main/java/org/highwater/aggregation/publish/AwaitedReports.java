package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.jspecify.annotations.Nullable;

/**
 * Tells which held epochs are likely to be merged again. Only those are worth writing to the disk
 * and keeping decoded.
 *
 * <p>A large fleet always has a switch that is out of service, and every epoch stays open for it.
 * That alone makes no revision likely. If such a switch does return with old reports, they are
 * revised in from the frames in memory, and the epochs are written as soon as it is heard.
 */
public final class AwaitedReports {
  /** A switch that is not heard is out of service once it is in no answer of so many epochs. */
  private static final int ABSENT_EPOCHS = 8;

  /** The switches that are in some of an epoch's answers, and those that are in all of them. */
  private record Answered(BitSet inSome, BitSet inAll) {}

  private final AnswerLog log;
  private final Set<Long> settled = new HashSet<>();
  private final BitSet outOfService = new BitSet();

  public AwaitedReports(AnswerLog log) {
    this.log = log;
  }

  /**
   * @param heard the switches that are connected and keeping up
   */
  public void refresh(
      Catalog catalog, NavigableMap<Long, EpochReports> held, long currentEpoch, BitSet heard) {
    NavigableSet<Long> epochs = new TreeSet<>(held.headMap(currentEpoch, false).keySet());
    settled.clear();
    outOfService.clear();
    if (epochs.isEmpty()) {
      return;
    }
    LongStream.range(currentEpoch - 1 - ABSENT_EPOCHS, currentEpoch).forEach(epochs::add);
    BitSet inService = (BitSet) heard.clone();
    Map<Long, Answered> answered = new HashMap<>();
    for (long epoch : epochs) {
      List<PlannedQuery> active = catalog.plan().entriesIn(epoch).toList();
      Answered switches = active.isEmpty() ? null : answered(active, epoch, catalog);
      if (switches != null) {
        answered.put(epoch, switches);
        inService.or(switches.inSome());
      } else if (active.isEmpty()) {
        settled.add(epoch);
      }
    }
    held.values()
        .forEach(
            reports -> {
              inService.or(reports.own());
              inService.or(reports.whole());
            });
    BitSet expected = catalog.enrolled().toBitSet();
    if (answered.size() >= ABSENT_EPOCHS) {
      outOfService.or(expected);
      outOfService.andNot(inService);
      expected.and(inService);
    }
    answered.forEach(
        (epoch, switches) -> {
          BitSet lacking = (BitSet) expected.clone();
          lacking.andNot(switches.inAll());
          if (lacking.isEmpty()) {
            settled.add(epoch);
          }
        });
  }

  /** Returns null if some query has no answer. */
  private @Nullable Answered answered(List<PlannedQuery> active, long epoch, Catalog catalog) {
    Answered switches = new Answered(new BitSet(), catalog.enrolled().toBitSet());
    DeviceSet last = null;
    for (PlannedQuery query : active) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest == null) {
        return null;
      }
      if (!latest.contributors().equals(last)) {
        last = latest.contributors();
        switches.inSome().or(last.toBitSet());
        switches.inAll().and(last.toBitSet());
      }
    }
    return switches;
  }

  /** The enrolled switches that were out of service when last seen. Not a copy. */
  BitSet outOfService() {
    return outOfService;
  }

  /** Whether the epoch lacked an answer when last seen, or lacked a switch that is in service. */
  public boolean awaitsReports(long epoch) {
    return !settled.contains(epoch);
  }
}
