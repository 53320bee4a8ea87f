package org.highwater.aggregation.publish;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Debts;

/**
 * Knows which reports each switch still owes. No other class judges that. Each switch tells its
 * home where its reports have got to, and each serving home tells all coordinators, so any of them
 * can lead.
 *
 * <p>A switch that is heard owes the reports that the coordinators lack. A silent one owes all that
 * were in no answer when it was last heard, since their holders may have gone with it. Nothing ends
 * that claim but the switch's own word, its retirement, or {@link Epochs#LONGEST_CLAIM_MS} of
 * silence while the cluster works. But after {@link Epochs#LONGEST_CUT_MS} it is <em>overdue</em>:
 * its epochs may be settled, and nothing waits for it but their end. journal/owed-reports.md has
 * the design.
 */
public final class OwedReports {
  /** A home tells its switches' debts this often. */
  public static final int STATEMENT_MS = 10 * TimeBudget.HEARTBEAT_MS;

  /** After so long a silence, no revision is likely enough to be worth a first answer's time. */
  private static final int IN_SERVICE_MS = Epochs.LATE_REPORT_MS + Epochs.REVISION_MS;

  /** A home names a silent switch for over 3 s, and a cut's links need not fail at once. */
  private static final int TOGETHER_MS = 10_000;

  /** Some switches of which one statement said the same. Times are the cluster's working time. */
  private static final class Debt {
    final String home;
    final BitSet switches;
    final long firstUndelivered;
    final long firstUnanswered;

    /** Its home asks them for no later epoch yet. */
    long pullsBelow = Long.MAX_VALUE;

    long ageMs;

    /** The part of its age that counts against its claim. */
    long silenceMs;

    /** The coordinators that went out of reach at about the time when its switches fell silent. */
    final Set<String> lostWith = new HashSet<>();

    /** Whether its switches had left before the first unsettled epoch, and so were overdue. */
    boolean wasAbsent;

    /**
     * Whether all that it owed was unfinished when it was stated. This node may have missed a later
     * statement, so it counts for every later epoch too once the log has finished those.
     */
    boolean wasInTime;

    /** False if nothing shows that its switches have reported since the last finished epoch. */
    boolean isKnown = true;

    /** Whether its home has spoken since. */
    boolean isSuperseded;

    Debt(String home, BitSet switches, long firstUndelivered, long firstUnanswered) {
      this.home = home;
      this.switches = switches;
      this.firstUndelivered = firstUndelivered;
      this.firstUnanswered = firstUnanswered;
    }

    boolean isOverdue() {
      return silenceMs > Epochs.LONGEST_CUT_MS;
    }

    boolean isOver() {
      return isKnown ? silenceMs > Epochs.LONGEST_CLAIM_MS : isOverdue();
    }

    boolean isHeard() {
      return !isSuperseded && ageMs < TimeBudget.EXPIRY_MS;
    }
  }

  /** A switch is in several if it has two collectors, or has just moved. */
  private final List<Debt> debts = new ArrayList<>();

  /** By coordinator that is out of reach, for how long it has been. */
  private final Map<String, Long> lostForMs = new HashMap<>();

  /**
   * A node that has just started does not know who left while it was away, so every switch may owe
   * every unfinished epoch.
   *
   * @param absent those that had left before the first unsettled epoch, and so with no coordinator
   *     that is out of reach now
   * @param known those that an answer shows to have reported since the last finished epoch. Only
   *     they are awaited once they are overdue
   * @param mayOwe false if no query has wanted a report yet
   */
  public void presume(
      BitSet enrolled, BitSet absent, BitSet known, long currentEpoch, boolean mayOwe) {
    for (boolean wasAbsent : List.of(false, true)) {
      for (boolean isKnown : List.of(false, true)) {
        BitSet switches = new BitSet();
        enrolled.stream()
            .filter(id -> absent.get(id) == wasAbsent && known.get(id) == isKnown)
            .forEach(switches::set);
        Debt debt = new Debt("", switches, mayOwe ? currentEpoch : Long.MIN_VALUE, Long.MIN_VALUE);
        debt.isSuperseded = true;
        debt.wasAbsent = wasAbsent;
        debt.isKnown = isKnown;
        debts.add(debt);
      }
    }
    debts.removeIf(debt -> debt.switches.isEmpty());
  }

  /** Takes a home's statement of all the switches that it hears. */
  public void hear(String home, Debts statement, long firstUnfinished) {
    List<Debt> stated = new ArrayList<>();
    BitSet named = new BitSet();
    for (Debts.Group group : statement.getGroupsList()) {
      BitSet switches = SwitchSets.read(group.getSwitches());
      named.or(switches);
      stated.add(new Debt(home, switches, group.getFirstUndelivered(), group.getFirstUnanswered()));
      stated.getLast().wasInTime = group.getFirstUndelivered() >= firstUnfinished;
      if (statement.getPullsBelow() > 0) {
        stated.getLast().pullsBelow = statement.getPullsBelow();
      }
    }
    for (Debt debt : debts) {
      debt.isSuperseded |= debt.home.equals(home);
      if (!debt.isHeard()) {
        debt.switches.andNot(named);
      }
    }
    debts.removeIf(debt -> debt.switches.isEmpty());
    debts.addAll(stated);
  }

  /**
   * A switch that fell silent when a coordinator went out of reach may be cut off with it, as in a
   * site's cut. Its silence does not count until that coordinator is back.
   *
   * @param workedMs for how long the cluster has taken reports since the last call
   */
  public void advance(long workedMs, List<String> outOfReach, BitSet enrolled) {
    lostForMs.keySet().retainAll(outOfReach);
    outOfReach.forEach(name -> lostForMs.merge(name, workedMs, Long::sum));
    List<String> justLost =
        outOfReach.stream().filter(name -> lostForMs.getOrDefault(name, 0L) < TOGETHER_MS).toList();
    for (Debt debt : debts) {
      debt.switches.and(enrolled);
      debt.ageMs += workedMs;
      if (!debt.wasAbsent && debt.silenceMs < TOGETHER_MS) {
        debt.lostWith.addAll(justLost);
      }
      debt.silenceMs += Collections.disjoint(debt.lostWith, outOfReach) ? workedMs : 0;
    }
    debts.removeIf(debt -> debt.switches.isEmpty() || debt.isOver());
  }

  /**
   * The first epoch from this one on that some switch owes and is not overdue with; Long.MAX_VALUE
   * if none does. A switch that is further behind than that, as with a clock that is hours slow,
   * holds up nothing.
   */
  public long firstOwed(long firstUnfinished) {
    return firstOwedBy(debt -> !debt.isOverdue() && !debt.wasAbsent, firstUnfinished);
  }

  /**
   * The first epoch that must stay open if the overdue switches are counted too. A restart renews
   * their claims, so it also lies no further behind the settled epochs than a claim lasts.
   *
   * @param from the first epoch that is open now
   */
  public long firstUnfinished(long from, long firstUnsettled) {
    return Math.clamp(
        firstOwedBy(_ -> true, from),
        firstUnsettled - Epochs.LONGEST_CLAIM_MS / Epochs.LENGTH_MS,
        firstUnsettled);
  }

  /** The first epoch from this one on that a switch which is heard has yet to deliver. */
  long firstComing(long firstUnfinished) {
    return firstOwedBy(Debt::isHeard, firstUnfinished);
  }

  private long firstOwedBy(Predicate<Debt> counts, long firstUnfinished) {
    return debts.stream()
        .filter(counts)
        .filter(debt -> debt.wasInTime || debt.firstUndelivered >= firstUnfinished)
        .mapToLong(debt -> debt.isHeard() ? debt.firstUndelivered : debt.firstUnanswered)
        .map(epoch -> Math.max(epoch, firstUnfinished))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether one of these switches is heard, and has yet to deliver the epoch. */
  boolean isComing(long epoch, BitSet switches) {
    for (Debt debt : debts) {
      if (debt.isHeard() && debt.firstUndelivered <= epoch && debt.switches.intersects(switches)) {
        return true;
      }
    }
    return false;
  }

  /** Whether one of these switches is silent, and still awaited. */
  boolean mayReturn(BitSet switches) {
    return debts.stream()
        .anyMatch(
            debt -> !debt.isHeard() && !debt.isOverdue() && debt.switches.intersects(switches));
  }

  /**
   * Whether one of these switches is heard, at a home that has had no room to ask for the epoch.
   */
  boolean hasYetToBeAsked(long epoch, BitSet switches) {
    return debts.stream()
        .anyMatch(
            debt ->
                debt.isHeard() && debt.pullsBelow <= epoch && debt.switches.intersects(switches));
  }

  /** A new set of the switches that may still bring a report, heard or not. */
  BitSet claimants() {
    return heardWithin(Long.MAX_VALUE);
  }

  /** A new set of the switches that are likely to bring one. */
  public BitSet inService() {
    return heardWithin(IN_SERVICE_MS);
  }

  private BitSet heardWithin(long ms) {
    BitSet switches = new BitSet();
    debts.stream().filter(debt -> debt.ageMs < ms).forEach(debt -> switches.or(debt.switches));
    return switches;
  }
}
