package org.highwater.coordinator.alert;

import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.RosterEntry.State;
import org.highwater.state.model.SwitchRoster;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys of an answer have their share of the whole network, and not just of its
 * contributors.
 *
 * <p>A switch that the answer lacks is taken to carry what the {@link SwitchRoster} says, and none
 * of it for the key. That figure is old for a late switch, so traffic that the contributors have
 * lost since its last report is taken to have moved there. journal/shares-of-the-whole-network.md
 * has the alternatives.
 */
final class WholeNetworkShare {
  /** The query's answers, as far as the rule has read them. */
  interface History {
    /**
     * Of revision 0 and then of the latest, if that is another; empty if the epoch has no answer.
     */
    List<Coverage> coverageOf(long epoch);

    @Nullable Answer latest(long epoch);

    /** Whether its latest revision lacks no awaited switch. */
    boolean isComplete(long epoch);
  }

  /** A switch that is still in service has reported within so many epochs, outages apart. */
  static final int LOOK_BACK_EPOCHS = TrafficStats.SILENT_EPOCHS + TrafficStats.MAX_FRESH_EPOCHS;

  /** Traffic that nothing bounds. No key has a share of it. */
  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private final Answer answer;
  private final Coverage own;
  private final History history;
  private final SwitchRoster roster;

  /** Filled only on demand, since each entry reads the keys of two earlier answers. */
  private final Map<Coverage, Predicate<ListedKey>> risenKeys = new HashMap<>();

  /** A late switch's first reports may still be on their way to a query's first answers. */
  private final boolean isQueryNew;

  private WholeNetworkShare(Answer answer, Coverage own, History history, SwitchRoster roster) {
    this.answer = answer;
    this.own = own;
    this.history = history;
    this.roster = roster;
    isQueryNew = history.coverageOf(answer.epoch() - Epochs.MAX_REVISABLE_EPOCHS - 1).isEmpty();
  }

  /** Accepts every key of an absolute threshold, since more switches can only add to it. */
  static Predicate<ListedKey> provedBy(
      Answer answer, Coverage own, History history, SwitchRoster roster) {
    DeviceSet lacking = own.gaps().stream().reduce(answer.missing(), DeviceSet::plus);
    return own.totalPerEpoch() == 0 || lacking.isEmpty()
        ? key -> true
        : new WholeNetworkShare(answer, own, history, roster).despite(lacking);
  }

  private Predicate<ListedKey> despite(DeviceSet lacking) {
    // One that was left out for want of samples has next to none of a filter's traffic.
    DeviceSet absent = own.sumsAllTraffic() ? lacking : lacking.minus(answer.leftOut());
    double whole = own.totalPerEpoch() + trafficOf(absent);
    Predicate<ListedKey> proved = key -> hasShareOf(whole, key);
    DeviceSet late =
        those(
            answer.missingInLastEpoch().minus(answer.leftOut()),
            entry ->
                entry.getState() == State.LATE
                    || (entry.getState() == State.GONE && entry.getWaitsForExports()));
    for (Map.Entry<Coverage, DeviceSet> last : lastWith(late, Coverage::ofLastEpoch).entrySet()) {
      proved = proved.and(despiteMoveTo(last.getValue(), last.getKey(), absent, whole));
    }
    return proved;
  }

  /**
   * The roster counts all of a switch's traffic. What a filter matches of it is also at most the
   * total of the last answer that had the switch, less what the other switches still carry.
   */
  private double trafficOf(DeviceSet absent) {
    if (own.sumsAllTraffic()) {
      return statedTrafficOf(absent);
    }
    double traffic = 0;
    DeviceSet left = absent;
    DeviceSet inService = those(absent, entry -> entry.getState() != State.OUT_OF_SERVICE);
    for (Map.Entry<Coverage, DeviceSet> last : lastWith(inService, Coverage::whole).entrySet()) {
      traffic += Math.min(statedTrafficOf(last.getValue()), matchedTrafficGoneSince(last.getKey()));
      left = left.minus(last.getValue());
    }
    return traffic + statedTrafficOf(left);
  }

  /**
   * Traffic that began at the other switches could hide the fall. So only unlisted traffic counts
   * as theirs, and only as much as they had both in their next answer and now.
   */
  private double matchedTrafficGoneSince(Coverage last) {
    Coverage next =
        LongStream.range(last.epoch() + own.epochs(), own.epoch())
            .mapToObj(this::firstCoverageOf)
            .filter(other -> other.epoch() < own.epoch() && other.whole().containsAll(own.whole()))
            .findFirst()
            .orElse(own);
    boolean hasAnyJoined = !last.whole().containsAll(next.contributors().plus(own.contributors()));
    double stayed = hasAnyJoined ? 0 : Math.min(next.unlistedPerEpoch(), own.unlistedPerEpoch());
    return Math.max(0, last.totalPerEpoch() - stayed);
  }

  /** Of that epoch's revision 0 if it is earlier and comparable, and otherwise of this answer. */
  private Coverage firstCoverageOf(long epoch) {
    List<Coverage> revisions = epoch < own.epoch() ? history.coverageOf(epoch) : List.of();
    return revisions.stream().findFirst().filter(own::sumsSameTrafficAs).orElse(own);
  }

  /** Per epoch. A switch that is in half of a window lacks half of its traffic. */
  private double statedTrafficOf(DeviceSet absent) {
    return absent.minus(own.contributors()).stream().mapToDouble(this::statedTrafficOf).sum()
        + own.gaps().stream()
                .flatMapToInt(gap -> gap.intersect(absent).stream())
                .mapToDouble(this::statedTrafficOf)
                .sum()
            / own.epochs();
  }

  private double statedTrafficOf(int device) {
    RosterEntry entry = roster.at(device, answer.epoch());
    if (entry == null) {
      return UNKNOWN;
    } else if (entry.getState() == State.OUT_OF_SERVICE) {
      if (!own.contributors().contains(device)) {
        return 0;
      }
    } else if (entry.getStarting() && isQueryNew) {
      return UNKNOWN;
    }
    return own.query().measure().kind() == Measure.Kind.BYTES
        ? entry.getBytes()
        : entry.getPackets();
  }

  /** Holds a key to the traffic that may have moved to these late switches since they reported. */
  private Predicate<ListedKey> despiteMoveTo(
      DeviceSet switches, Coverage last, DeviceSet absent, double whole) {
    // A later fall came when they had long stopped reporting, and is not theirs.
    Coverage after = firstCoverageOf(last.epoch() + Epochs.MAX_REVISABLE_EPOCHS + own.epochs() - 1);
    double moved =
        last.totalPerEpoch()
            - after.totalPerEpoch()
            - trafficOf(absent.intersect(last.contributors()));
    if (!(moved > 0)) {
      return key -> true;
    }
    boolean areGone = those(switches, entry -> entry.getState() == State.LATE).isEmpty();
    if (!areGone && !history.isComplete(answer.epoch())) {
      // Their reports are owed, and will tell.
      return key -> hasShareOf(whole + moved, key);
    }
    return key ->
        hasShareOf(whole + moved, key)
            || risenKeys
                .computeIfAbsent(last, _ -> provedByRise(areGone, last, whole, moved))
                .test(key);
  }

  /**
   * For an epoch that no revision will settle. A key that has doubled since that answer does not
   * owe its share to the fall alone. For such a key, the listed keys that have gone are taken to
   * have ended. If the switches are gone, all of the fall is. It is then also enough that the key
   * doubled in the minutes before that answer, hidden by the listed keys that have gone.
   */
  private Predicate<ListedKey> provedByRise(
      boolean areGone, Coverage last, double whole, double moved) {
    Predicate<ListedKey> hasDoubled = hasDoubledSince(last.epoch());
    double rest = Math.max(0, moved - fallOfKeysSince(last));
    Predicate<ListedKey> holdsIfKeysEnded = key -> hasShareOf(whole + rest, key);
    return areGone
        ? hasDoubled.or(holdsIfKeysEnded.and(hasDoubledSince(own.epoch() - LOOK_BACK_EPOCHS)))
        : hasDoubled.and(holdsIfKeysEnded);
  }

  private double fallOfKeysSince(Coverage last) {
    Answer then = history.latest(last.epoch());
    Map<List<Object>, Double> now = byKey(answer, ListedKey::estimate);
    return then == null
        ? 0
        : then.keys().stream()
            .mapToDouble(
                key ->
                    key.estimate() / last.epochs()
                        - now.getOrDefault(key.key(), 0.0) / own.epochs())
            .filter(fall -> fall > 0)
            .sum();
  }

  /** The answer with the least total has the lowest threshold, and so bounds a key best. */
  private Predicate<ListedKey> hasDoubledSince(long epoch) {
    Answer then =
        LongStream.range(epoch, own.epoch())
            .mapToObj(history::coverageOf)
            .filter(revisions -> !revisions.isEmpty())
            .map(List::getLast)
            .filter(other -> other.ofLastEpoch().containsAll(own.ofLastEpoch()))
            .filter(other -> other.query().filter().equals(own.query().filter()))
            .min(Comparator.comparingDouble(Coverage::totalPerEpoch))
            .map(other -> history.latest(other.epoch()))
            .orElse(null);
    if (then == null) {
      return key -> false;
    }
    Map<List<Object>, Double> listed = byKey(then, ListedKey::upper);
    double unlisted =
        requireNonNullElse(then.unlistedUpper(), (1 + then.epsilon()) * then.threshold());
    return key ->
        key.lower() / own.epochs()
            >= 2 * listed.getOrDefault(key.key(), unlisted) / then.spannedEpochs();
  }

  private static Map<List<Object>, Double> byKey(Answer answer, ToDoubleFunction<ListedKey> value) {
    return answer.keys().stream()
        .collect(Collectors.toMap(ListedKey::key, value::applyAsDouble, Math::max));
  }

  /** Groups switches by the newest earlier answer that counts them. Some may be in none. */
  private Map<Coverage, DeviceSet> lastWith(
      DeviceSet switches, Function<Coverage, DeviceSet> counted) {
    Map<Coverage, DeviceSet> groups = new LinkedHashMap<>();
    DeviceSet left = switches;
    for (int age = 1; age <= LOOK_BACK_EPOCHS && !left.isEmpty(); age++) {
      List<Coverage> revisions = history.coverageOf(own.epoch() - age);
      if (!revisions.isEmpty() && revisions.getLast().sumsSameTrafficAs(own)) {
        DeviceSet found = left.intersect(counted.apply(revisions.getLast()));
        if (!found.isEmpty()) {
          groups.put(revisions.getLast(), found);
          left = left.minus(found);
        }
      }
    }
    return groups;
  }

  private DeviceSet those(DeviceSet switches, Predicate<RosterEntry> wanted) {
    BitSet ids = new BitSet();
    for (int device : switches.stream().toArray()) {
      RosterEntry entry = roster.at(device, answer.epoch());
      ids.set(device, entry != null && wanted.test(entry));
    }
    return DeviceSet.copyOf(ids);
  }

  private boolean hasShareOf(double totalPerEpoch, ListedKey key) {
    return totalPerEpoch == own.totalPerEpoch()
        || key.estimate() >= answer.threshold() * totalPerEpoch / own.totalPerEpoch();
  }
}
