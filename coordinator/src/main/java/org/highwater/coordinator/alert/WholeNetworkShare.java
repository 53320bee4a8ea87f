package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.AbsentSwitches;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys of an answer have their share of the whole network, and not just of its
 * contributors.
 *
 * <p>A switch that the answer lacks is taken to carry what it last did, and none of it for the key.
 * Its statistics say how much that is. Failing those, the totals of recent answers bound it. One
 * that has been silent for five minutes is out of service and carries nothing, as admission takes
 * it. If a switch may be in service and nothing shows its traffic, no key has a proved share.
 * journal/shares-of-the-whole-network.md has the alternatives.
 */
final class WholeNetworkShare {
  /** The query's answers, as far as the rule has read them. */
  interface History {
    /**
     * Of revision 0 and then of the latest, if that is another; empty if the epoch has no answer.
     */
    List<Coverage> coverageOf(long epoch);

    @Nullable Answer latest(long epoch);

    /** An earlier epoch that has no answer will never get one. */
    long nextEpoch();

    /** Of the switch's last sealed epoch; null if this coordinator has heard none. */
    @Nullable TrafficStats statsOf(int device);

    /** The most that the switch has stated for a later epoch; 0 if it has stated nothing. */
    long peakAfter(long epoch, int device, Measure.Kind measure);
  }

  /** Bounds the reading after a long outage. By judgement: the longest window, and 12 minutes. */
  static final int MAX_LOOK_BACK_EPOCHS = 204;

  /** Traffic that nothing bounds. No key has a share of it. */
  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private final Answer answer;
  private final History history;
  private final Coverage own;

  /** Newest first, beginning with the answer's own. */
  private final List<Coverage> recent = new ArrayList<>();

  /** The recent epochs in which a switch had its chance to report: an outage is no silence. */
  private int watchedEpochs;

  /** A switch that has stated nothing after this epoch has been silent for five minutes. */
  private long silentAfterEpoch;

  private WholeNetworkShare(Answer answer, Coverage own, History history) {
    this.answer = answer;
    this.history = history;
    this.own = own;
    recent.add(own);
    int reach = TrafficStats.SILENT_EPOCHS + own.epochs() - 1;
    long oldest = answer.epoch() - MAX_LOOK_BACK_EPOCHS;
    silentAfterEpoch = answer.epoch() - TrafficStats.SILENT_EPOCHS;
    for (long epoch = answer.epoch() - 1; watchedEpochs < reach && epoch >= oldest; epoch--) {
      List<Coverage> revisions = history.coverageOf(epoch);
      if (!revisions.isEmpty()) {
        recent.addAll(revisions.reversed());
        boolean isOutage =
            revisions.getFirst().late() || revisions.getLast().contributors().isEmpty();
        watchedEpochs += isOutage ? 0 : 1;
      } else if (epoch < history.nextEpoch()) {
        break;
      }
      if (watchedEpochs < TrafficStats.SILENT_EPOCHS) {
        silentAfterEpoch = Math.min(silentAfterEpoch, epoch - 1);
      }
    }
  }

  /**
   * Accepts every key of an absolute threshold, since more switches can only add to it.
   *
   * @param absent stands in for the answers that a new query does not have yet
   */
  static Predicate<ListedKey> provedBy(
      Answer answer, Coverage own, History history, AbsentSwitches absent) {
    DeviceSet lacking = own.gaps().stream().reduce(answer.missing(), DeviceSet::plus);
    return own.totalPerEpoch() == 0 || lacking.isEmpty()
        ? key -> true
        : new WholeNetworkShare(answer, own, history).despite(lacking, absent);
  }

  private Predicate<ListedKey> despite(DeviceSet lacking, AbsentSwitches absent) {
    DeviceSet strangers =
        recent.stream().map(Coverage::contributors).reduce(lacking, DeviceSet::minus);
    DeviceSet known = lacking.minus(strangers);
    double restPerEpoch = own.totalPerEpoch() + trafficOfStrangers(strangers, absent);
    double stated =
        statedTrafficOf(known.minus(own.contributors()))
            + own.gaps().stream().mapToDouble(this::statedTrafficOf).sum() / own.epochs();
    double wholePerEpoch = Math.max(restPerEpoch + stated, lastTotalWithLateOnesOf(known));
    Predicate<ListedKey> byStats = key -> hasShareOf(wholePerEpoch, key);
    // Statistics count all of a switch's traffic, so they only bound what a filter matches.
    return stated < UNKNOWN && own.sumsAllTraffic()
        ? byStats
        : byStats.or(byTotals(known, restPerEpoch));
  }

  /**
   * What the contributors have lost since a late switch's last revision may have moved to that
   * switch, and its next revision will tell. This is 0 if no such revision is due.
   */
  private double lastTotalWithLateOnesOf(DeviceSet switches) {
    DeviceSet left = switches.minus(own.ofLastEpoch()).minus(answer.leftOut());
    double total = 0;
    for (int age = 1; age <= Epochs.MAX_REVISABLE_EPOCHS && !left.isEmpty(); age++) {
      List<Coverage> revisions = history.coverageOf(answer.epoch() - age);
      if (revisions.isEmpty()) {
        continue;
      }
      Coverage latest = revisions.getLast();
      DeviceSet late = latest.ofLastEpoch().minus(revisions.getFirst().ofLastEpoch());
      if (!left.intersect(late).isEmpty() && latest.sumsSameTrafficAs(own)) {
        total = Math.max(total, latest.totalPerEpoch());
      }
      left = left.minus(latest.ofLastEpoch());
    }
    return total;
  }

  /** Of switches that are in no recent answer. */
  private double trafficOfStrangers(DeviceSet strangers, AbsentSwitches absent) {
    DeviceSet noted =
        answer.epoch() > absent.getEpoch() + TrafficStats.SILENT_EPOCHS
            ? DeviceSet.EMPTY
            : DeviceSet.parse(absent.getSwitches());
    if (watchedEpochs <= Epochs.MAX_REVISABLE_EPOCHS && !noted.containsAll(strangers)) {
      // Their first reports may still be on their way.
      return UNKNOWN;
    }
    // One that was left out for want of samples has next to none of a filter's traffic.
    DeviceSet unseen = own.sumsAllTraffic() ? strangers : strangers.minus(answer.leftOut());
    double stated = unseen.stream().mapToDouble(this::peakOf).sum();
    return Math.max(stated, noted.intersect(strangers).isEmpty() ? 0 : absent.getTrafficPerEpoch());
  }

  private double peakOf(int device) {
    return history.peakAfter(silentAfterEpoch, device, own.query().measure().kind());
  }

  private double statedTrafficOf(DeviceSet switches) {
    return switches.stream().mapToDouble(this::statedTrafficOf).sum();
  }

  /** A switch whose input has failed states too little, but does not contribute to that epoch. */
  private double statedTrafficOf(int device) {
    TrafficStats stats = history.statsOf(device);
    if (stats == null
        || recent.stream()
            .noneMatch(one -> one.epoch() == stats.epoch() && one.ofLastEpoch().contains(device))) {
      return UNKNOWN;
    }
    return trafficIn(stats);
  }

  private double trafficIn(TrafficStats stats) {
    return own.query().measure().kind() == Measure.Kind.BYTES ? stats.bytes() : stats.packets();
  }

  private Predicate<ListedKey> byTotals(DeviceSet known, double restPerEpoch) {
    Predicate<ListedKey> proved = key -> true;
    double unseenPerEpoch = 0;
    DeviceSet left = known;
    for (Coverage fullest; (fullest = fullestWith(left)) != null; ) {
      unseenPerEpoch += trafficInGapsOf(fullest, left);
      left = left.minus(fullest.contributors());
      if (!fullest.equals(own)) {
        unseenPerEpoch += fallSince(fullest);
        proved = proved.and(hasShareOnTopOf(fullest));
      }
    }
    // Any that are left were last seen before an edit, in a total of other traffic.
    double wholePerEpoch = left.isEmpty() ? restPerEpoch + unseenPerEpoch : UNKNOWN;
    return proved.and(key -> hasShareOf(wholePerEpoch, key));
  }

  /** What even the fullest window lacks of these switches. All of its total may be theirs. */
  private double trafficInGapsOf(Coverage fullest, DeviceSet switches) {
    Map<Integer, Long> gapsBySwitch =
        fullest.gaps().stream()
            .flatMap(gap -> gap.intersect(switches).stream().boxed())
            .collect(Collectors.groupingBy(device -> device, Collectors.counting()));
    double stated = 0;
    long most = 0;
    for (Map.Entry<Integer, Long> gaps : gapsBySwitch.entrySet()) {
      stated += statedTrafficOf(gaps.getKey()) * gaps.getValue() / fullest.epochs();
      most = Math.max(most, gaps.getValue());
    }
    return Math.min(stated, fullest.totalPerEpoch() * most / (fullest.epochs() - most));
  }

  /** The newest of the answers that count most of these switches; null if none counts any. */
  private @Nullable Coverage fullestWith(DeviceSet switches) {
    DeviceSet enrolled = answer.contributors().plus(answer.missing());
    return recent.stream()
        .filter(other -> other.countOf(switches) > 0 && other.sumsSameTrafficAs(own))
        .max(
            Comparator.<Coverage>comparingDouble(other -> other.countOf(switches))
                .thenComparingDouble(other -> other.countOf(enrolled))
                .thenComparingLong(Coverage::epoch))
        .orElse(null);
  }

  /** What went out of the total with the switches that the answer lacks. */
  private double fallSince(Coverage fullest) {
    double least =
        recent.stream()
            .filter(other -> other.epoch() >= fullest.epoch() && other.hasSameSwitchesAs(own))
            .filter(own::sumsSameTrafficAs)
            .mapToDouble(Coverage::totalPerEpoch)
            .reduce(own.totalPerEpoch(), Math::min);
    // A switch that has joined since hides as much of the fall as it carries.
    double joined = statedTrafficOf(own.contributors().minus(fullest.contributors()));
    return Math.max(0, fullest.totalPerEpoch() - Math.max(0, least - joined));
  }

  /** A key that grows just as a switch goes hides that fall, by as much as it has grown. */
  private Predicate<ListedKey> hasShareOnTopOf(Coverage fullest) {
    Answer then = history.latest(fullest.epoch());
    Map<List<Object>, Double> before =
        then == null
            ? Map.of()
            : then.keys().stream()
                .collect(Collectors.toMap(ListedKey::key, ListedKey::estimate, Math::min));
    return key -> {
      double growth =
          key.estimate() / own.epochs() - before.getOrDefault(key.key(), 0.0) / fullest.epochs();
      return hasShareOf(fullest.totalPerEpoch() + growth, key);
    };
  }

  private boolean hasShareOf(double totalPerEpoch, ListedKey key) {
    return totalPerEpoch == own.totalPerEpoch()
        || key.estimate() >= answer.threshold() * totalPerEpoch / own.totalPerEpoch();
  }
}
