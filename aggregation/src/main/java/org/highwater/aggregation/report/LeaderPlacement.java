package org.highwater.aggregation.report;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;

/**
 * Tells the log's leader when a voter in another site would publish answers sooner. The leader's
 * site does the merge's central steps, so an answer takes four trips between it and the farthest
 * member, and a round trip to the nearest majority. Between sites that are about as quick, the one
 * with more aggregators wins, since they share that work.
 *
 * <p>The lead moves only between one epoch's deadline and the request for the next one's merge, and
 * only to a voter that was the best at that moment of two epochs running.
 */
final class LeaderPlacement {
  /** What one more aggregator in the leader's site is worth. Chosen, not measured. */
  private static final int AGGREGATOR_MS = 20;

  /** A smaller gain is not worth an election. It is under {@link #AGGREGATOR_MS}. */
  private static final int LEAST_GAIN_MS = 10;

  /** More aggregators in a site than this gain nothing that is worth a longer trip. */
  private static final int MOST_AGGREGATORS = 3;

  /** A move that failed, or that something undid, is not tried again for this many epochs. */
  private static final int EPOCHS_BETWEEN_MOVES = 12;

  private static final int QUIET_FOR_MS = 400;

  private final String name;
  private final BiFunction<String, String, OptionalInt> roundTripMs;
  private final Predicate<String> isFit;
  private Optional<String> lastBest = Optional.empty();
  private long judgedEpoch;
  private long movedEpoch;

  /**
   * @param isFit whether a member works, and could lead now
   */
  LeaderPlacement(
      String name, BiFunction<String, String, OptionalInt> roundTripMs, Predicate<String> isFit) {
    this.name = name;
    this.roundTripMs = roundTripMs;
    this.isFit = isFit;
  }

  /** Call it at every tick while this node leads. */
  Optional<String> betterLeader(List<Member> members, long nowMs) {
    long epoch = Epochs.at(nowMs);
    long sinceDeadlineMs = nowMs - Epochs.startMs(epoch) - Epochs.DEADLINE_MS;
    if (epoch == judgedEpoch || sinceDeadlineMs < 0 || sinceDeadlineMs > QUIET_FOR_MS) {
      return Optional.empty();
    }
    Optional<String> best = best(members);
    boolean steady = epoch == judgedEpoch + 1 && best.equals(lastBest);
    judgedEpoch = epoch;
    lastBest = best;
    if (best.isEmpty() || !steady || epoch - movedEpoch < EPOCHS_BETWEEN_MOVES) {
      return Optional.empty();
    }
    movedEpoch = epoch;
    return best;
  }

  private Optional<String> best(List<Member> members) {
    List<Member> fit = members.stream().filter(each -> isFit.test(each.name())).toList();
    long majority = members.stream().filter(Member::voter).count() / 2 + 1;
    Optional<Member> self = fit.stream().filter(each -> each.name().equals(name)).findAny();
    double ownMs = self.map(own -> waitMs(own, fit, majority)).orElse(Double.NaN);
    return fit.stream()
        .filter(each -> each.voter() && waitMs(each, fit, majority) < ownMs - LEAST_GAIN_MS)
        .filter(each -> !each.site().equals(self.orElseThrow().site()))
        .min(Comparator.comparingDouble(each -> waitMs(each, fit, majority)))
        .map(Member::name);
  }

  /**
   * The part of an answer's wait that depends on the leader. It is NaN if a distance is unknown.
   */
  private double waitMs(Member leader, List<Member> fit, long majority) {
    double farthestMs = fit.stream().mapToDouble(to -> distanceMs(leader, to)).max().orElseThrow();
    double commitMs =
        fit.stream()
            .filter(Member::voter)
            .mapToDouble(to -> distanceMs(leader, to))
            .sorted()
            .skip(majority - 1)
            .findFirst()
            .orElse(Double.NaN);
    long aggregators =
        fit.stream().filter(each -> each.aggregator() && each.site().equals(leader.site())).count();
    return 2 * farthestMs + commitMs - AGGREGATOR_MS * Math.min(aggregators, MOST_AGGREGATORS);
  }

  private double distanceMs(Member from, Member to) {
    OptionalInt ms =
        from.equals(to) ? OptionalInt.of(0) : roundTripMs.apply(from.name(), to.name());
    return ms.isPresent() ? ms.getAsInt() : Double.NaN;
  }
}
