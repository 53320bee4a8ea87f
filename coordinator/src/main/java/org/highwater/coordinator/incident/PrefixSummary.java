package org.highwater.coordinator.incident;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.highwater.core.query.Prefix;

/**
 * Finds the few prefixes that explain some traffic, from those that are listed at several lengths.
 */
final class PrefixSummary {
  /** Longer prefixes stand for a shorter one if they have this part of its traffic. */
  private static final double MOST = 0.75;

  /** If they do not, one with this part is still worth showing beside it. */
  private static final double NOTABLE = 1 / 3.0;

  /** A prefix with its traffic. */
  record Part(Prefix prefix, double estimate, double lower, double upper) {}

  private PrefixSummary() {}

  static List<Part> of(List<Part> listed) {
    List<Part> sorted =
        listed.stream()
            .sorted(Comparator.comparing(Part::prefix, Prefix.WIDEST_FIRST_BY_ADDRESS))
            .toList();
    return explainEach(sorted, 0);
  }

  private static List<Part> explainEach(List<Part> sorted, int length) {
    return PrefixTree.split(sorted, Part::prefix, length).stream()
        .flatMap(under -> explain(under, length).stream())
        .toList();
  }

  /** For the parts under one prefix of this length, which may itself be the first. */
  private static List<Part> explain(List<Part> under, int length) {
    Part first = under.getFirst();
    boolean isListed = first.prefix().length() == length;
    List<Part> inner = explainEach(under.subList(isListed ? 1 : 0, under.size()), length + 1);
    if (areEvenHalves(inner, length)) {
      return List.of(
          isListed
              ? first
              : new Part(
                  first.prefix().withLength(length),
                  sum(inner, Part::estimate),
                  sum(inner, Part::lower),
                  sum(inner, Part::upper)));
    }
    if (!isListed || sum(inner, Part::estimate) >= MOST * first.estimate()) {
      return inner;
    }
    return Stream.concat(
            Stream.of(first),
            inner.stream()
                .filter(
                    part ->
                        part.estimate() >= NOTABLE * first.estimate()
                            && part.prefix().length() > length + 2))
        .toList();
  }

  private static boolean areEvenHalves(List<Part> parts, int length) {
    return parts.size() == 2
        && parts.stream()
            .allMatch(
                half ->
                    half.prefix().length() == length + 1
                        && half.estimate() <= MOST * sum(parts, Part::estimate));
  }

  /** Leaves out the parts that lie inside others. */
  private static double sum(List<Part> parts, ToDoubleFunction<Part> figure) {
    return parts.stream()
        .filter(
            part ->
                parts.stream()
                    .noneMatch(
                        other -> !other.equals(part) && other.prefix().covers(part.prefix())))
        .mapToDouble(figure)
        .sum();
  }
}
