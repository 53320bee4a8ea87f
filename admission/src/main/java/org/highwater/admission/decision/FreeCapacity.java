package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.cost.ReservedCapacity;
import org.highwater.admission.cost.SwitchLoads;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.budget.Budget;
import org.highwater.wire.frame.PairPacker;

/**
 * How much of each budget one new query may take, at each place.
 *
 * <p>Any query may take its {@link QueryAllowance} of what the standing ones do not hold, short of
 * the reserve. A cheap query has two more chances: what they hold beyond their envelopes, which was
 * never promised to them, and the reserve itself. So it can be admitted in a storm, when operators
 * need it most and the standing queries would use every budget.
 */
final class FreeCapacity {
  /**
   * A switch that is short of counters reports sums early instead, so spare uplink stands in for
   * them. The quantum of such reports goes with the root of the switch's part of the network's
   * traffic, and so does the price of a counter: this many bytes an epoch for a lone switch. With
   * four switches full of broad sums, a price of 12 degraded 28 answers and 60 none.
   */
  private static final double BYTES_A_COUNTER_ALONE = 150;

  /**
   * What is held is mostly heavy keys, which are back at once. A missing counter cost 0 to 35 bytes
   * on {@code kestrel}, and 16 at its busiest switch.
   */
  private static final double MIN_BYTES_A_COUNTER = 20;

  /**
   * A fast link's heavy keys are back so soon that early reports free nothing. It can only sort so
   * many fewer pairs together.
   */
  private static final int OF_PACKER = PairPacker.CAPACITY - PairPacker.MIN_CAPACITY;

  /**
   * All of that adds 4.5 bits to each pair, which is so many bytes for each counter of its filter.
   */
  private static final double SMALL_PACKER_BYTES = 8;

  private final Reservations standing;
  private final BudgetLimits limits;
  private final boolean distinct;
  private final SwitchLoads added;

  /** Whether traffic beyond the envelopes takes half a reserve's worth of any budget, anywhere. */
  final boolean storm;

  /**
   * @param distinct whether the query is a distinct count
   * @param added what the query would take
   */
  FreeCapacity(Reservations standing, BudgetLimits limits, boolean distinct, SwitchLoads added) {
    this.standing = standing;
    this.limits = limits;
    this.distinct = distinct;
    this.added = added;
    long[] overrun = standing.overrun.toArray();
    storm =
        Budget.COSTED.stream().anyMatch(each -> overrun[each.ordinal()] > limits.reserve(each) / 2);
  }

  /** What the query may take. */
  double available(Budget budget, int place) {
    double ordinary = allowed(false, budget, place);
    double most = BudgetLimits.CHEAP_PART * limits.of(budget);
    if (ordinary >= most) {
      return ordinary;
    }
    double besidePromises =
        Math.min(
            BudgetLimits.PART_OF_RESERVE * room(true, budget, place), allowed(true, budget, place));
    double ofReserve = BudgetLimits.PART_OF_RESERVE * reserveLeft(budget, place);
    return Math.max(ordinary, Math.min(most, Math.max(besidePromises, ofReserve)));
  }

  /**
   * What is free beyond {@link #available} and short of the reserve: only cheaper queries get it.
   */
  double keptForCheaper(Budget budget, int place) {
    return Math.max(0, room(false, budget, place) - available(budget, place));
  }

  /** Whether the query fits here only because of the reserve. */
  boolean needsReserve(Budget budget, int place) {
    double needed = added.at(budget, place);
    double shortOfReserve =
        free(true, budget, place) + keptForOverload(budget, place) - limits.reserve(budget);
    return needed > allowed(false, budget, place)
        && needed > Math.min(allowed(true, budget, place), shortOfReserve);
  }

  /** What other queries may take ahead of this one, before it has to be assessed again. */
  double leftForOthers(Budget budget, int place) {
    double needed = added.at(budget, place);
    double ordinary =
        Math.min(
            room(false, budget, place) - needed,
            allowanceAt(place)
                .spare(
                    budget,
                    free(false, budget, place),
                    standing.held.pairs().at(budget, place),
                    needed));
    if (needed > BudgetLimits.CHEAP_PART * limits.of(budget)) {
      return ordinary;
    }
    double onReserve =
        Math.max(
            reserveLeft(budget, place),
            Math.min(limits.reserve(budget), room(true, budget, place)));
    return Math.max(ordinary, onReserve - needed);
  }

  /** Whether the uplink would have room for the query if it did not stand in for counters. */
  boolean isUplinkShortOnlyForCounters(int place) {
    return unreserved(false, Budget.COUNTERS, place) < 0
        && added.at(Budget.UPLINK, place) <= unreserved(false, Budget.UPLINK, place);
  }

  /**
   * Only the queries that were admitted on the reserve count against it. All others fitted beside
   * it when they came, so a later and higher estimate of them cannot shut out a cheap query. Under
   * churn many take the same room in turn, so the half for storms counts only those that came in
   * one.
   */
  private double reserveLeft(Budget budget, int place) {
    double open = limits.reserve(budget) - keptForOverload(budget, place);
    double ofStormsHalf =
        storm ? limits.reserve(budget) / 2 - standing.promised.ofStorm().at(budget, place) : 0;
    return Math.max(
        0, Math.max(ofStormsHalf, open - standing.promised.ofReserve().at(budget, place)));
  }

  /**
   * Half of the reserve opens only in a storm, or where the standing queries hold all the rest.
   * Cheap queries alone bring about neither, so that half is still there when a storm comes. A
   * storm opens it at every switch, since a query also needs room at the full ones that the storm
   * spares.
   */
  private double keptForOverload(Budget budget, int place) {
    double half = limits.reserve(budget) / 2;
    return storm || standing.held.all().at(budget, place) > limits.of(budget) - half ? 0 : half;
  }

  private double allowed(boolean cheap, Budget budget, int place) {
    return Math.min(
        room(cheap, budget, place),
        allowanceAt(place)
            .of(budget, free(cheap, budget, place), account(cheap).pairs().at(budget, place)));
  }

  /**
   * What is left for a query of this one's kind.
   *
   * @param cheap whether to count the reserve as free, and with it what standing queries use beyond
   *     their envelopes: a switch that runs short degrades those first
   */
  private double room(boolean cheap, Budget budget, int place) {
    double free = free(cheap, budget, place);
    if (distinct && budget == Budget.COUNTERS) {
      TrafficSnapshot snapshot = standing.snapshot;
      double addressPairs =
          snapshot.isIdle() ? Double.POSITIVE_INFINITY : snapshot.addressPairs[place];
      double pairs = account(cheap).pairs().at(budget, place);
      free = Math.min(free, limits.countersOfDistinct(addressPairs) - pairs);
    }
    return Math.max(0, free);
  }

  private QueryAllowance allowanceAt(int place) {
    boolean captures =
        !standing.snapshot.isIdle() && Double.isFinite(standing.snapshot.backlogRecords[place]);
    return new QueryAllowance(limits, distinct, standing.queries(), isFastLink(place), captures);
  }

  private boolean isFastLink(int place) {
    return !standing.snapshot.isIdle() && standing.snapshot.isFastLink(place);
  }

  private ReservedCapacity account(boolean cheap) {
    return cheap ? standing.promised : standing.held;
  }

  /**
   * With the counters that spare uplink can stand in for, and less the uplink that already does.
   */
  private double free(boolean cheap, Budget budget, int place) {
    double free = unreserved(cheap, budget, place);
    return switch (budget) {
      case COUNTERS -> {
        double spare = unreserved(cheap, Budget.UPLINK, place) - added.at(Budget.UPLINK, place);
        double standIns = Math.max(0, spare) / bytesACounter(place);
        yield free + (isFastLink(place) ? Math.min(standIns, OF_PACKER) : standIns);
      }
      case UPLINK -> {
        double standingIn = -unreserved(cheap, Budget.COUNTERS, place) * bytesACounter(place);
        // Early reports that are being sent already are in the measured use.
        yield free - Math.max(0, standingIn - standing.unmodelledBytes(place));
      }
      default -> free;
    };
  }

  private double unreserved(boolean cheap, Budget budget, int place) {
    double reserve = cheap ? keptForOverload(budget, place) : limits.reserve(budget);
    return limits.of(budget)
        - reserve
        - limits.keptForFollowUps(budget)
        - account(cheap).all().at(budget, place);
  }

  private double bytesACounter(int place) {
    if (isFastLink(place)) {
      double ofPairs =
          standing.held.pairs().at(Budget.COUNTERS, place)
              + (distinct ? added.at(Budget.COUNTERS, place) : 0);
      return Math.max(MIN_BYTES_A_COUNTER, SMALL_PACKER_BYTES * ofPairs / OF_PACKER);
    }
    TrafficSnapshot snapshot = standing.snapshot;
    double part = snapshot.isIdle() ? 1 : snapshot.records[place] / snapshot.allRecords;
    return Math.max(MIN_BYTES_A_COUNTER, BYTES_A_COUNTER_ALONE * Math.sqrt(part));
  }
}
