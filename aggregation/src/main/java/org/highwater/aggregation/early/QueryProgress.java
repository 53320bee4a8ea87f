package org.highwater.aggregation.early;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.highwater.aggregation.answer.ActiveListVersions;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.frame.CreditList;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.EarlyCredits;
import org.highwater.wire.message.EarlyReport;

/** Adds up the early reports of one query in one epoch, and gives each key at most one notice. */
final class QueryProgress {

  /** More would tell nobody anything before the answer does, and would load every stream. */
  private static final int MAX_NOTICES = 1_000;

  /** They take about 16 MB. Only traffic of over 4,000 times the threshold brings so many. */
  private static final int MAX_KEYS = 65_536;

  final PlannedQuery query;

  /** The keys that may soon pass. {@link WatchList} takes out those that have slowed down. */
  final Set<KeyProgress> rising = new LinkedHashSet<>();

  /** In the order of their notices. */
  final SequencedSet<ByteString> proven = new LinkedHashSet<>();

  private final long epoch;
  private final EarlySettings settings;
  private final KeyLayout layout;
  private final ActiveListVersions lists;
  private final KeyThresholds thresholds;
  private final Consumer<EarlyNotice> notices;
  private final Map<ByteString, KeyProgress> keys = new HashMap<>();

  QueryProgress(PlannedQuery query, Plan plan, long epoch, Consumer<EarlyNotice> notices) {
    this.query = query;
    this.epoch = epoch;
    this.notices = notices;
    layout = new KeyLayout(query.query().key());
    lists = new ActiveListVersions(query, plan, epoch);
    thresholds = KeyThresholds.in(plan, epoch, query.query());
    settings = EarlySettings.of(plan.atLeastThreshold(query, epoch).query(), query.envelope());
  }

  /** Credits by a lower tilt may be too high, and labels by other lists mean something else. */
  void hear(EarlyReport report, EarlyCredits credits, long nowMs) {
    if (credits.getTilt() >= settings.bound().tilt()
        && lists.areAllAmong(report.getListsList())
        && query.query().filter().includesDevice(report.getDevice())) {
      CreditList.read(
          credits.getKeys(),
          layout,
          (key, credit, steps) -> hear(report.getDevice(), key, credit, steps, nowMs));
    }
  }

  private void hear(int device, ByteString packed, float credit, int steps, long nowMs) {
    if (proven.size() == MAX_NOTICES || proven.contains(packed)) {
      return;
    }
    if (keys.size() == MAX_KEYS) {
      forgetLighterHalf();
    }
    KeyProgress key =
        keys.computeIfAbsent(
            packed,
            unused -> new KeyProgress(packed, passMark(packed) + settings.bound().margin(), nowMs));
    key.hear(device, credit, steps, settings.step(), nowMs);
    long lower = settings.bound().lower(key.credit());
    if (key.credit() > key.needed && (double) lower > passMark(packed)) {
      keys.remove(packed);
      rising.remove(key);
      proven.add(packed);
      partsOf(packed).ifPresent(parts -> announce(packed, parts, lower));
    } else if (key.passesWithin(WatchList.LEAD_MS, nowMs)) {
      rising.add(key);
    }
  }

  /** A key that comes back starts from nothing, so none of its reports counts twice. */
  private void forgetLighterHalf() {
    double median =
        keys.values().stream().mapToDouble(KeyProgress::estimate).sorted().toArray()[MAX_KEYS / 2];
    keys.values().removeIf(key -> key.estimate() <= median);
    rising.removeIf(key -> key.estimate() <= median);
  }

  private double passMark(ByteString key) {
    return (1 + query.query().epsilon()) * thresholdOf(key);
  }

  private double thresholdOf(ByteString key) {
    return query.query().threshold().byLabel() == null
        ? query.query().threshold().value()
        : partsOf(key).map(thresholds::of).orElse(Double.POSITIVE_INFINITY);
  }

  /** Empty if it has a made-up label. */
  private Optional<List<Object>> partsOf(ByteString key) {
    return lists.withLabels(CreditList.partsOf(key, layout));
  }

  private void announce(ByteString key, List<Object> parts, long lower) {
    notices.accept(
        new EarlyNotice(
            query.number(),
            query.queryVersion(),
            epoch,
            parts,
            lower,
            thresholdOf(key),
            proven.size()));
  }
}
