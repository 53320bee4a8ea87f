package org.highwater.coordinator.route;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredQuery;

/**
 * Says how long each key of one destination's rules must be listed before it fires.
 *
 * <p>A flood on one host also fires the rules for the prefixes around it, and {@code mitigate}
 * holds their routes back only once it has the host's alert. So <em>a prefix outwaits every rule of
 * its owner that can list a part of it</em>, its own rule included. It waits for that rule's
 * window, which the flood may have to fill, and for that rule's wait. Only the epochs in which that
 * rule was watching count. journal/safe-route-rules.md has the options.
 */
public final class RouteWaits {
  /** A key must be listed in so many epochs in a row, none of them before {@code fromEpoch}. */
  public record Wait(int epochs, long fromEpoch) {
    /** What the rule itself asks for. */
    private static Wait of(AlertRule rule) {
      return new Wait(rule.getForEpochs(), Long.MIN_VALUE);
    }

    /** The first epoch that counts, of a run that began in this one. */
    public long startOf(long sinceEpoch) {
      return Math.max(sinceEpoch, fromEpoch);
    }

    public boolean isOver(long sinceEpoch, long epoch) {
      return epoch - startOf(sinceEpoch) + 1 >= epochs;
    }

    /** Whether some rule can list a part of the key. */
    public boolean isForParts() {
      return fromEpoch != Long.MIN_VALUE;
    }

    private Wait orLonger(Wait other) {
      return new Wait(Math.max(epochs, other.epochs), Math.max(fromEpoch, other.fromEpoch));
    }
  }

  /**
   * A rule that can raise destinations. One that is ending still can, in its last epochs.
   *
   * @param column the place of {@code part} in its key
   * @param fromEpoch since when it has read a window that has not restarted
   */
  private record Watcher(
      AlertRule rule, int column, KeyPart part, int windowEpochs, long fromEpoch) {}

  private record Place(String owner, boolean v6, int length, boolean isOfRange) {}

  /** Every key waits as long as its rule asks. */
  public static final RouteWaits AS_ASKED = new RouteWaits();

  private static final Wait NONE = new Wait(0, Long.MIN_VALUE);

  /** Ranges can list parts of each other's keys. A total order keeps them from both waiting. */
  private static final Comparator<Watcher> WIDEST_FIRST =
      Comparator.<Watcher>comparingInt(one -> one.part().longest(false) + one.part().longest(true))
          .thenComparing(one -> !one.part().isRange())
          .thenComparingInt(Watcher::windowEpochs)
          .thenComparingLong(one -> one.rule().getNumber());

  private final Map<Long, Watcher> byRule = new HashMap<>();
  private final Map<String, List<Watcher>> byOwner = new HashMap<>();
  private final Map<Place, Wait> known = new HashMap<>();

  private RouteWaits() {}

  /** Only a destination that announces routes lengthens any wait. */
  public static RouteWaits at(AlertDestination destination, ClusterState state) {
    if (!AlertState.announcesRoutes(destination)) {
      return AS_ASKED;
    }
    RouteWaits waits = new RouteWaits();
    for (AlertRule rule : state.alerts().rules()) {
      if (rule.getDestination().equals(destination.getName())) {
        waits.add(rule, state);
      }
    }
    return waits;
  }

  /**
   * How many epochs a rule for routes needs to raise its widest keys, or nothing for another rule.
   *
   * @param saved a follower's state may not have it yet
   */
  public static Optional<Long> epochsToRaise(AlertRule saved, ClusterState state) {
    return state
        .alerts()
        .destination(saved.getDestination())
        .filter(AlertState::announcesRoutes)
        .map(
            destination -> {
              RouteWaits waits = at(destination, state);
              waits.add(saved, state);
              Wait wait = waits.longestOf(saved);
              long nextEpoch = state.alerts().progressOf(saved).getNextEpoch();
              return wait.startOf(nextEpoch) - nextEpoch + wait.epochs();
            });
  }

  private void add(AlertRule rule, ClusterState state) {
    if (rule.getOnKeys() && !byRule.containsKey(rule.getNumber())) {
      state.queries().find(rule.getQuery()).flatMap(all -> watcher(rule, all)).ifPresent(this::add);
    }
  }

  private void add(Watcher watcher) {
    byRule.put(watcher.rule().getNumber(), watcher);
    byOwner.computeIfAbsent(watcher.rule().getOwner(), owner -> new ArrayList<>()).add(watcher);
  }

  private static Optional<Watcher> watcher(AlertRule rule, StoredQuery stored) {
    List<KeyPart> key = stored.newest().query().key();
    int windowEpochs = stored.newest().query().windowEpochs();
    long fromEpoch = Math.max(rule.getFirstEpoch(), startOfWindow(stored.versions()));
    return IntStream.range(0, key.size())
        .filter(at -> key.get(at).field() == Field.DST_IP && !key.get(at).isLabel())
        .mapToObj(at -> new Watcher(rule, at, key.get(at), windowEpochs, fromEpoch))
        .findFirst();
  }

  /** The first epoch of the query, or of its last edit that may have restarted its window. */
  private static long startOfWindow(List<QueryVersion> versions) {
    int at = versions.getLast().query().hasWindow() ? versions.size() - 1 : 0;
    while (at > 0 && versions.get(at).query().asksNoMoreThan(versions.get(at - 1).query())) {
      at--;
    }
    return versions.get(at).planned().firstEpoch();
  }

  /**
   * @param key its parts with spaces between them, or empty for an alert about no single key
   */
  public Wait of(AlertRule rule, String key) {
    Watcher watcher = byRule.get(rule.getNumber());
    if (watcher == null || key.isEmpty()) {
      return Wait.of(rule);
    }
    String address = key.split(" ", -1)[watcher.column()];
    boolean v6 = address.contains(":");
    KeyPart part = watcher.part();
    return waitOf(
        watcher,
        v6,
        part.isRange() ? Prefixes.parse(address).orElseThrow().length() : part.longest(v6));
  }

  /** The wait of the rule's widest keys. */
  public Wait longestOf(AlertRule rule) {
    Watcher watcher = byRule.get(rule.getNumber());
    return watcher == null
        ? Wait.of(rule)
        : Stream.of(false, true)
            .map(v6 -> waitOf(watcher, v6, watcher.part().shortest(v6)))
            .reduce(NONE, Wait::orLonger);
  }

  /** The owner's other rules, whose alerts {@code mitigate} must have before this one's. */
  public List<AlertRule> narrowerThan(AlertRule rule) {
    Watcher wide = byRule.get(rule.getNumber());
    if (wide == null) {
      return List.of();
    }
    return byOwner.getOrDefault(rule.getOwner(), List.of()).stream()
        .filter(
            other ->
                other.part().longest(false) > wide.part().shortest(false)
                    || other.part().longest(true) > wide.part().shortest(true))
        .filter(other -> WIDEST_FIRST.compare(other, wide) > 0)
        .map(Watcher::rule)
        .toList();
  }

  private Wait waitOf(Watcher watcher, boolean v6, int length) {
    Place place = new Place(watcher.rule().getOwner(), v6, length, watcher.part().isRange());
    Wait wait = known.get(place);
    if (wait == null) {
      wait = NONE;
      for (Watcher other : byOwner.getOrDefault(place.owner(), List.of())) {
        if (other.part().longest(v6) > length) {
          wait = wait.orLonger(past(other, place));
        }
      }
      known.put(place, wait);
    }
    return wait.orLonger(Wait.of(watcher.rule()));
  }

  /**
   * A range's key waits only for the longest prefixes of a range. Otherwise each length would wait
   * a window longer than the next.
   */
  private Wait past(Watcher other, Place place) {
    KeyPart part = other.part();
    int length =
        place.isOfRange()
            ? part.longest(place.v6())
            : Math.max(place.length() + 1, part.shortest(place.v6()));
    Wait its = waitOf(other, place.v6(), length);
    return new Wait(
        Math.clamp((long) its.epochs() + other.windowEpochs(), 0, Integer.MAX_VALUE),
        its.startOf(other.fromEpoch()));
  }
}
