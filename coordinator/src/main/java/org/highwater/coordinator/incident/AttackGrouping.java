package org.highwater.coordinator.incident;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.query.Prefix;

/**
 * Groups one epoch's sightings into attacks, as hierarchical heavy hitters (Cormode, Korn,
 * Muthukrishnan and Srivastava, 2003): a wider key is an attack of its own only if it would pass
 * its threshold without the attacks inside it. The answers' bounds decide that, so the error of a
 * large flood's estimate is not taken for a second attack. journal/incidents.md explains the
 * constants.
 */
final class AttackGrouping {
  /** So many neighbouring keys of one length are one attack on the prefix that covers them. */
  private static final int NEIGHBOURS = 4;

  /** Neighbours lie in one IPv4 prefix of this length, or an IPv6 prefix of twice that. */
  private static final int NEIGHBOURHOOD = 16;

  /**
   * A range's key up to so many thresholds may have a neighbour of its own size that was just too
   * light to be listed.
   */
  private static final double NEAR_THRESHOLD = 2.5;

  /** Tells which labels a prefix has. */
  interface Labels {
    boolean overlap(String list, String label, Prefix prefix);
  }

  /** Tells what the epochs before show. */
  interface Tails {
    /** Whether the wider key has been listed without a pause since the other one lately was. */
    boolean isTailOf(Sighting wide, Sighting unlisted);
  }

  /** The attacks under a prefix, and the unlisted keys there that are part of none. */
  private record Found(List<Attack> attacks, List<Sighting> unlisted) {}

  private AttackGrouping() {}

  /** Returns the attacks that have raised an alert. */
  static List<Attack> of(List<Sighting> sightings, Labels labels, Tails tails) {
    Map<Target, List<Sighting>> byTarget =
        sightings.stream()
            .collect(
                Collectors.groupingBy(Sighting::target, LinkedHashMap::new, Collectors.toList()));
    Found all = new Found(new ArrayList<>(), new ArrayList<>());
    for (String field : List.of("dst_ip", "src_ip")) {
      NavigableMap<Prefix, List<Sighting>> rest = new TreeMap<>(Prefix.WIDEST_FIRST_BY_ADDRESS);
      byTarget.forEach(
          (target, own) -> {
            if (target.prefix() != null && target.fields().contains(field)) {
              rest.put(target.prefix(), own);
            }
          });
      Found found = takeUnder(prefix -> true, rest, tails);
      all.attacks.addAll(found.attacks);
      all.unlisted.addAll(found.unlisted);
    }
    List<Attack> attacks = new ArrayList<>(all.attacks);
    byTarget.forEach(
        (target, own) -> {
          List<Sighting> listed = own.stream().filter(Sighting::isListed).toList();
          if (target.prefix() == null
              && !listed.isEmpty()
              && !attachIfExplained(listed, withLabel(listed.getFirst(), all, labels, tails))) {
            attacks.add(Attack.on(target, listed, List.of()));
          }
        });
    attacks.removeIf(attack -> attack.sinceEpoch().isEmpty());
    List<Attack> onDestinations =
        attacks.stream().filter(one -> one.target().isDestination()).toList();
    attacks.removeIf(
        attack ->
            !attack.target().isDestination() && attachIfCoincident(attack, onDestinations, labels));
    return attacks;
  }

  /** Takes the first prefixes off the map, for as long as they are inside. */
  private static Found takeUnder(
      Predicate<Prefix> isInside, NavigableMap<Prefix, List<Sighting>> rest, Tails tails) {
    List<Attack> attacks = new ArrayList<>();
    List<Sighting> unlisted = new ArrayList<>();
    while (!rest.isEmpty() && isInside.test(rest.firstKey())) {
      Map.Entry<Prefix, List<Sighting>> node = rest.pollFirstEntry();
      Found found = resolve(node.getValue(), takeUnder(node.getKey()::covers, rest, tails), tails);
      attacks.addAll(found.attacks);
      unlisted.addAll(found.unlisted);
    }
    return new Found(joinNeighbours(joinCarpets(attacks)), unlisted);
  }

  private static Found resolve(List<Sighting> own, Found inner, Tails tails) {
    List<Sighting> listed = own.stream().filter(Sighting::isListed).toList();
    if (listed.isEmpty()) {
      return new Found(
          inner.attacks, Stream.concat(inner.unlisted.stream(), own.stream()).toList());
    }
    Sighting wide = listed.getFirst();
    List<Attack> apart = new ArrayList<>();
    List<Attack> parts = new ArrayList<>();
    // Each is judged against what the larger ones leave, so that one flood cannot hide another.
    double rest = wide.estimate();
    for (Attack attack : inner.attacks.stream().sorted(bySizeBeside(wide).reversed()).toList()) {
      Sighting size = attack.sizeBeside(wide).orElse(null);
      if (!attack.target().equals(wide.target())
          && (size == null || standsOut(attack.target(), size.estimate(), wide.target(), rest))) {
        apart.add(attack);
        rest -= size == null ? 0 : size.upper();
      } else {
        parts.add(attack);
      }
    }
    double left = rest;
    List<Sighting> fading =
        inner.unlisted.stream()
            .filter(
                one ->
                    one.isComparableTo(wide)
                        && standsOut(one.target(), one.upper(), wide.target(), left)
                        && tails.isTailOf(wide, one))
            .toList();
    if (attachIfExplained(listed, new Found(apart, fading))) {
      return inner;
    }
    apart.add(Attack.on(wide.target(), listed, parts));
    return new Found(apart, List.of());
  }

  /**
   * Whether a part has far more of a prefix's traffic than an attack on all of it would give it.
   */
  private static boolean standsOut(Target part, double amount, Target whole, double total) {
    double share = amount / Math.max(amount, total);
    int bits = requireNonNull(part.prefix()).length() - requireNonNull(whole.prefix()).length();
    double timesEven = Math.scalb(share, bits);
    return share >= 0.75 || timesEven >= (share >= 1 / 3.0 ? 4 : 64);
  }

  /**
   * Gives a wider key's sightings to the largest attack inside it, unless what is left of the key
   * is surely above its threshold.
   */
  private static boolean attachIfExplained(List<Sighting> wide, Found inner) {
    if ((inner.attacks.isEmpty() && inner.unlisted.isEmpty())
        || wide.stream().anyMatch(one -> one.lower() - mostOf(inner, one) >= one.threshold())) {
      return false;
    }
    largest(inner.attacks, wide.getFirst()).ifPresent(attack -> attack.indirect().addAll(wide));
    return true;
  }

  private static double mostOf(Found inner, Sighting wide) {
    return inner.attacks.stream().mapToDouble(attack -> attack.mostOf(wide)).sum()
        + inner.unlisted.stream().filter(wide::isComparableTo).mapToDouble(Sighting::upper).sum();
  }

  private static Optional<Attack> largest(List<Attack> attacks, Sighting beside) {
    return attacks.stream().max(bySizeBeside(beside));
  }

  private static Comparator<Attack> bySizeBeside(Sighting other) {
    return Comparator.comparingDouble(
        attack -> attack.sizeBeside(other).map(Sighting::estimate).orElse(0.0));
  }

  /** A range lists an even spread as many prefixes near its threshold. This puts them together. */
  private static List<Attack> joinCarpets(List<Attack> attacks) {
    List<Attack> joined = new ArrayList<>(attacks);
    joined.removeIf(Attack::isListedByRange);
    List<Attack> sorted =
        attacks.stream()
            .filter(Attack::isListedByRange)
            .sorted(Comparator.comparing(Attack::prefix, Prefix.WIDEST_FIRST_BY_ADDRESS))
            .toList();
    PrefixTree.split(sorted, Attack::prefix, 0)
        .forEach(family -> joined.addAll(joinHalves(family)));
    return joined;
  }

  /** A prefix is one attack if each of its halves is filled by one. Others inside it stay apart. */
  private static List<Attack> joinHalves(List<Attack> sorted) {
    Prefix cover = sorted.getFirst().prefix().coverWith(sorted.getLast().prefix());
    List<Attack> found = new ArrayList<>();
    List<Attack> inside = new ArrayList<>();
    sorted.forEach(attack -> (attack.prefix().equals(cover) ? found : inside).add(attack));
    boolean isListedWhole = !found.isEmpty();
    List<Attack> filling = new ArrayList<>();
    for (List<Attack> half : PrefixTree.split(inside, Attack::prefix, cover.length() + 1)) {
      List<Attack> ofHalf = joinHalves(half);
      ofHalf.stream()
          .filter(attack -> fillsAHalfOf(cover, attack))
          .findFirst()
          .ifPresent(filling::add);
      found.addAll(ofHalf);
    }
    if (filling.size() == 2 && !isListedWhole) {
      found.removeIf(
          attack -> filling.stream().anyMatch(part -> part.target().equals(attack.target())));
      found.add(
          Attack.on(Target.of(sorted.getFirst().target().field(), cover), List.of(), filling));
    }
    return found;
  }

  private static boolean fillsAHalfOf(Prefix whole, Attack attack) {
    int bits = attack.prefix().length() - whole.length();
    return bits == 1
        || (bits == 2
            && attack.totals().stream()
                .filter(total -> total.query().isRange())
                .anyMatch(total -> total.estimate() < NEAR_THRESHOLD * total.threshold()));
  }

  private static List<Attack> joinNeighbours(List<Attack> attacks) {
    if (attacks.size() < NEIGHBOURS) {
      return attacks;
    }
    List<Attack> joined = new ArrayList<>();
    attacks.stream()
        .sorted(Comparator.comparing(Attack::prefix, Prefix.WIDEST_FIRST_BY_ADDRESS))
        .collect(
            Collectors.groupingBy(
                attack -> attack.prefix().length(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            alike ->
                PrefixTree.split(alike, Attack::prefix, 0).forEach(family -> join(family, joined)));
    return joined;
  }

  /** Each half of the cover must have a quarter of them, so that one outlier cannot widen it. */
  private static void join(List<Attack> sorted, List<Attack> into) {
    Prefix cover = sorted.getFirst().prefix().coverWith(sorted.getLast().prefix());
    if (sorted.size() < NEIGHBOURS || cover.equals(sorted.getFirst().prefix())) {
      into.addAll(sorted);
      return;
    }
    Collection<List<Attack>> halves = PrefixTree.split(sorted, Attack::prefix, cover.length() + 1);
    if (cover.length() >= NEIGHBOURHOOD * (cover.v6() ? 2 : 1)
        && halves.stream().allMatch(half -> 4 * half.size() >= sorted.size())) {
      into.add(Attack.on(Target.of(sorted.getFirst().target().field(), cover), List.of(), sorted));
    } else {
      halves.forEach(half -> join(half, into));
    }
  }

  /** Nothing, unless the target is a label. */
  private static Found withLabel(Sighting wide, Found all, Labels labels, Tails tails) {
    Target label = wide.target();
    String list = label.list().orElse(null);
    Predicate<Target> hasIt =
        target ->
            list != null
                && target.field().equals(label.field())
                && labels.overlap(list, label.values().getFirst(), requireNonNull(target.prefix()));
    return new Found(
        all.attacks.stream().filter(attack -> hasIt.test(attack.target())).toList(),
        all.unlisted.stream()
            .filter(sighting -> hasIt.test(sighting.target()) && tails.isTailOf(wide, sighting))
            .toList());
  }

  /**
   * A source or a port is part of a flood that began with it, and is large enough to be its cause.
   */
  private static boolean attachIfCoincident(Attack other, List<Attack> floods, Labels labels) {
    Sighting size = other.totals().iterator().next();
    long sinceEpoch = other.sinceEpoch().orElseThrow();
    List<Attack> causes =
        floods.stream()
            .filter(
                flood ->
                    Math.abs(flood.sinceEpoch().orElseThrow() - sinceEpoch) <= 1
                        && flood.sizeBeside(size).isPresent()
                        && mayCount(size.query().filter().dstIp(), flood.target(), labels))
            .toList();
    if (causes.isEmpty()
        || size.lower() - mostOf(new Found(causes, List.of()), size) >= size.threshold()) {
      return false;
    }
    List<Sighting> indirect = largest(causes, size).orElseThrow().indirect();
    indirect.addAll(other.direct());
    indirect.addAll(other.indirect());
    return true;
  }

  /** Whether a filter with these destinations, or with none, lets any of the flood through. */
  private static boolean mayCount(List<Prefix> destinations, Target flood, Labels labels) {
    Prefix target = flood.prefix();
    return destinations.isEmpty()
        || destinations.stream()
            .anyMatch(
                prefix ->
                    target == null
                        ? labels.overlap(
                            flood.list().orElseThrow(), flood.values().getFirst(), prefix)
                        : prefix.covers(target) || target.covers(prefix));
  }
}
