package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.UNSTATED_RATE;
import static org.highwater.traffic.export.ExportSink.UNUSABLE_RATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.traffic.export.RateScope.Cover;
import org.highwater.traffic.ipfix.Element;

/**
 * What a router's statements say of one kind of record. It has a rate only if all that may cover it
 * agree, apart from those that a narrower one overrides.
 *
 * @param grounds the statements that must be repeated to confirm it; without any, it is unstated
 * @param mayBeUnsampled whether an empty rate is among those that are not overridden
 */
record RateFinding(int rate, List<RateStatement> grounds, boolean isSure, boolean mayBeUnsampled) {
  /**
   * A statement that may cover the record.
   *
   * @param isRepeated false if its stream is thought to have ended
   */
  record Claim(RateStatement statement, Cover cover, boolean isRepeated) {
    RateScope scope() {
      return statement.scope;
    }

    boolean isEmpty() {
      return statement.rate == UNSTATED_RATE;
    }
  }

  static RateFinding of(Map<Element, Long> record, List<Claim> claims) {
    List<RateScope> sure =
        claims.stream()
            .filter(each -> each.cover() == Cover.SURELY && !each.isEmpty())
            .map(Claim::scope)
            .toList();
    List<RateScope> narrowest =
        sure.stream()
            .filter(each -> sure.stream().noneMatch(other -> other.isNarrowerThan(each)))
            .toList();
    List<Claim> standing = new ArrayList<>(claims);
    standing.removeIf(each -> narrowest.stream().anyMatch(scope -> overrides(scope, each)));
    List<Claim> giving =
        standing.stream()
            .filter(each -> each.cover() != Cover.ONLY_AGAINST && !each.isEmpty())
            .toList();
    if (giving.isEmpty()) {
      return new RateFinding(UNSTATED_RATE, List.of(), false, false);
    }
    // Each line card has its own word on a sampler's number, or on a bundle that spans cards.
    standing.removeIf(
        each ->
            each.cover() == Cover.ONLY_AGAINST
                && giving.stream().anyMatch(own -> own.scope().isLike(each.scope())));
    int rate = giving.getFirst().statement().rate;
    boolean agree =
        standing.stream()
            .allMatch(
                each ->
                    each.isEmpty()
                        || (each.statement().rate == rate && !each.statement().hasRival));
    boolean hasSampler =
        record.getOrDefault(RateScope.SAMPLER, 0L) != 0
            && sure.stream().anyMatch(RateScope::namesSampler);
    boolean isAnyEmpty =
        standing.stream().anyMatch(Claim::isEmpty)
            || (record.containsKey(RateScope.EMPTY_RATE) && !hasSampler);
    return new RateFinding(
        agree ? rate : UNUSABLE_RATE,
        standing.stream()
            .filter(each -> each.isRepeated() && !each.isEmpty())
            .map(Claim::statement)
            .toList(),
        !sure.isEmpty(),
        rate > 1 && isAnyEmpty);
  }

  private static boolean overrides(RateScope sure, Claim claim) {
    if (claim.isEmpty()) {
      return sure.overridesEmpty(claim.scope());
    }
    return claim.cover() == Cover.SURELY
        ? sure.isNarrowerThan(claim.scope())
        : sure.overridesPossible(claim.scope());
  }
}
