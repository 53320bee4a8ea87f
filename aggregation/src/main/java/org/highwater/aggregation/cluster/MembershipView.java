package org.highwater.aggregation.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.wire.message.LinkState;

/**
 * The coordinators that are working. The aggregators among them serve switches and take part in
 * merges. Every kind of fault has the same effect, which is that a coordinator is left out.
 *
 * <p>Each coordinator says which of its links are late. The view leaves out the fewest coordinators
 * such that no late link remains: a minimum vertex cover, as in Rapid (Suresh et al., 2018) a node
 * is blamed by several observers. It is a pure function of those statements, so coordinators that
 * have heard the same agree without a vote. While they disagree, a merge may be repeated, but no
 * answer can be wrong.
 *
 * <p>Late links are explained by as many coordinators as may fail, or by one site, however many
 * aggregators that has. A site uses up the tolerance of its voters, and at least one failure.
 *
 * @param members the aggregators among those that are working
 * @param working by name; empty if no majority of the voters can work together
 * @param blamed those that are left out for their links, and not by their own request
 * @param congested whether more links have lately been late than the tolerated failures can
 *     explain, or as many coordinators are short of processors. Lateness then says nothing about
 *     who is faulty, so only silent coordinators are left out
 */
public record MembershipView(
    List<String> members, List<String> working, List<String> blamed, boolean congested) {
  public static final MembershipView NONE =
      new MembershipView(List.of(), List.of(), List.of(), true);

  /** Whether it is working, whatever its roles. */
  public boolean contains(String name) {
    return working.contains(name);
  }

  /**
   * @param all sorted by name; at most 64
   * @param states the latest of each coordinator that has been heard lately
   * @param fresh those whose state is still being renewed. The others are suspected first
   */
  static MembershipView of(
      List<Member> all, Collection<LinkState> states, Collection<String> fresh) {
    List<String> names = all.stream().map(Member::name).toList();
    if (states.stream().allMatch(MembershipView::isContent)) {
      List<String> merging = all.stream().filter(Member::aggregator).map(Member::name).toList();
      return new MembershipView(merging, names, List.of(), false);
    }
    Graph late = new Graph(names, states, LinkState::getLateList);
    Graph recent = new Graph(names, states, LinkState::getRecentlyLateList);
    long alive = fresh.stream().mapToLong(name -> bitOf(names, name)).sum();
    long crowded = stating(names, states, LoadMonitor::isShortOfLink).reduce(0L, (a, b) -> a | b);
    long aggregators =
        all.stream().filter(Member::aggregator).mapToLong(each -> bitOf(names, each.name())).sum();
    Comparator<Long> likeliestFaultFirst =
        Comparator.<Long>comparingInt(set -> Long.bitCount(set & alive))
            .thenComparing(set -> (aggregators & ~set) == 0)
            .thenComparingInt(Long::bitCount)
            .thenComparingInt(set -> -recent.degree(set))
            .thenComparingInt(set -> -Long.bitCount(set & crowded))
            .thenComparingInt(late::accusationsBy)
            .thenComparing(Comparator.reverseOrder());
    int tolerated = Placement.failuresTolerated(all);
    long voters =
        all.stream().filter(Member::voter).mapToLong(each -> bitOf(names, each.name())).sum();
    long gone = gone(all, names, states, voters);
    // The failures that are tolerated are a share of the voters, which no other may use up.
    long down = gone & ~voters;
    Tolerance tolerance = new Tolerance(tolerated, voters, sitesOf(all), down);
    boolean congested =
        recent.coversWithin(gone, tolerance).isEmpty()
            || stating(names, states, LoadMonitor::isCpuBound).count() > Math.max(1, tolerated);
    Optional<Long> cover =
        congested
            ? new Graph(names, states, LinkState::getSilentList)
                .covers(gone, voters, set -> leavesMajority(all, set)).stream()
                    .min(likeliestFaultFirst)
            : late.coversWithin(gone, tolerance).stream().min(likeliestFaultFirst);
    if (cover.isEmpty()) {
      return NONE;
    }
    long out = cover.get();
    if (!congested) {
      // Without the log it would fail every merge, so it stays only if the majority needs it.
      for (long behind :
          stating(names, states, state -> state.getLog() == LinkState.Log.BEHIND)
              .sorted(likeliestFaultFirst)
              .toList()) {
        out |= leavesMajority(all, out | behind) ? behind : 0;
      }
      for (long resting :
          stating(names, states, asksFor(LinkState.Absence.HOLD_DOWN))
              .sorted(likeliestFaultFirst)
              .toList()) {
        out |= tolerance.allows(out | resting) ? resting : 0;
      }
      // All or none: where several are short of processors, taking turns would only move switches.
      long relieved =
          stating(names, states, asksFor(LinkState.Absence.RELIEF)).reduce(0L, (a, b) -> a | b);
      out |= tolerance.allowsSingly(out | relieved) ? relieved : 0;
    }
    return new MembershipView(
        namesIn(names, aggregators & ~out),
        namesIn(names, ~out),
        namesIn(names, cover.get()),
        congested);
  }

  /**
   * Those that this view leaves out, and a majority of the voters' views too. Switches are told
   * only of these. A coordinator that is being cut off sees its links go late one by one, and for a
   * moment blames a healthy peer, whose switches must not move to it.
   */
  List<Member> excludedByMajority(List<Member> all, Collection<LinkState> states) {
    List<String> names = all.stream().map(Member::name).toList();
    List<Member> excluded = new ArrayList<>();
    for (Member member : all.stream().filter(each -> !contains(each.name())).toList()) {
      long agreeing =
          stating(names, states, state -> state.getExcludedList().contains(member.name()))
              .reduce(0L, (a, b) -> a | b);
      if (leavesMajority(all, ~agreeing)) {
        excluded.add(member);
      }
    }
    return excluded;
  }

  /**
   * Those that are silent to a peer, and of which no statement has come by any other way. They are
   * left out even if fewer others would cover the late links, or one pause after two deaths would
   * give a view of the dead. Voters count only while a majority is heard, since a coordinator that
   * is cut off must blame itself.
   */
  private static long gone(
      List<Member> all, List<String> names, Collection<LinkState> states, long voters) {
    long heard = stating(names, states, _ -> true).reduce(0L, (a, b) -> a | b);
    long silent =
        states.stream()
            .flatMap(state -> state.getSilentList().stream())
            .mapToLong(name -> bitOf(names, name))
            .reduce(0L, (a, b) -> a | b);
    return silent & ~heard & (leavesMajority(all, ~heard) ? -1L : ~voters);
  }

  private static boolean isContent(LinkState state) {
    return state.getRecentlyLateCount() + state.getLateCount() + state.getSilentCount() == 0
        && state.getLog() != LinkState.Log.BEHIND
        && state.getAsksFor() == LinkState.Absence.NO_ABSENCE
        && !LoadMonitor.isCpuBound(state);
  }

  private static Predicate<LinkState> asksFor(LinkState.Absence absence) {
    return state -> state.getAsksFor() == absence;
  }

  private static Stream<Long> stating(
      List<String> names, Collection<LinkState> states, Predicate<LinkState> statement) {
    return states.stream().filter(statement).map(state -> bitOf(names, state.getName()));
  }

  private static boolean leavesMajority(List<Member> all, long out) {
    int margin = 0;
    for (int i = 0; i < all.size(); i++) {
      margin += !all.get(i).voter() ? 0 : (out >>> i & 1) == 0 ? 1 : -1;
    }
    return margin > 0;
  }

  private static long bitOf(List<String> names, String name) {
    int index = Collections.binarySearch(names, name);
    return index < 0 ? 0 : 1L << index;
  }

  private static Collection<Long> sitesOf(List<Member> all) {
    Map<String, Long> bySite = new TreeMap<>();
    for (int i = 0; i < all.size(); i++) {
      bySite.merge(all.get(i).site(), 1L << i, Long::sum);
    }
    return bySite.values();
  }

  /**
   * Which sets of coordinators may be out together.
   *
   * @param down those without a vote that are gone, and so use up nothing
   */
  private record Tolerance(int failures, long voters, Collection<Long> sites, long down) {
    boolean allowsSingly(long set) {
      return Long.bitCount(set & ~down) <= failures;
    }

    boolean allows(long set) {
      for (long site : sites) {
        int ofSite = Math.max(1, Long.bitCount(site & voters));
        if (ofSite + Long.bitCount(set & ~site & ~down) <= failures) {
          return true;
        }
      }
      return allowsSingly(set);
    }
  }

  private static List<String> namesIn(List<String> names, long set) {
    return names.stream().filter(name -> (set & bitOf(names, name)) != 0).toList();
  }

  /** Links of which either end complains. Sets of coordinators are bit masks. */
  private static final class Graph {
    /**
     * The search can take exponential time, as when 64 coordinators lose each other in pairs. It
     * ends after so many steps, which take about a millisecond and are enough for any 15.
     */
    private static final int MOST_STEPS = 4_000;

    private int stepsLeft;
    private final long[] accused;
    private final long[] neighbours;

    Graph(
        List<String> names, Collection<LinkState> states, Function<LinkState, List<String>> peers) {
      accused = new long[names.size()];
      neighbours = new long[names.size()];
      for (LinkState state : states) {
        int from = Collections.binarySearch(names, state.getName());
        for (String peer : peers.apply(state)) {
          int to = Collections.binarySearch(names, peer);
          if (from >= 0 && to >= 0) {
            accused[from] |= 1L << to;
            neighbours[from] |= 1L << to;
            neighbours[to] |= 1L << from;
          }
        }
      }
    }

    int degree(long set) {
      return edgesOf(neighbours, set);
    }

    /** Of two ends, the one that complains of nothing is the likelier fault. */
    int accusationsBy(long set) {
      return edgesOf(accused, set);
    }

    private static int edgesOf(long[] edges, long set) {
      int count = 0;
      for (long rest = set; rest != 0; rest &= rest - 1) {
        count += Long.bitCount(edges[Long.numberOfTrailingZeros(rest)]);
      }
      return count;
    }

    List<Long> coversWithin(long given, Tolerance tolerance) {
      return covers(given, tolerance.voters(), tolerance::allows);
    }

    /**
     * Sets with those given that touch every link. All the smallest are among them, unless there
     * are too many.
     *
     * @param allowed holds for every part of a set for which it holds
     */
    List<Long> covers(long given, long voters, LongPredicate allowed) {
      List<Long> found = new ArrayList<>();
      stepsLeft = MOST_STEPS;
      extend(given, voters, allowed, found);
      return found;
    }

    /**
     * A cover has either a coordinator, or all of its neighbours. Voters are decided first, so that
     * a lost majority shows early, and then those with the most links, so that small covers do.
     */
    private void extend(long set, long voters, LongPredicate allowed, List<Long> found) {
      if (stepsLeft-- <= 0 || !allowed.test(set)) {
        return;
      }
      int next = -1;
      int highest = 0;
      for (int i = 0; i < neighbours.length; i++) {
        int links = (set >>> i & 1) == 0 ? Long.bitCount(neighbours[i] & ~set) : 0;
        int rank = links > 0 && (voters >>> i & 1) != 0 ? Long.SIZE + links : links;
        if (rank > highest) {
          next = i;
          highest = rank;
        }
      }
      if (next >= 0) {
        extend(set | 1L << next, voters, allowed, found);
        extend(set | neighbours[next], voters, allowed, found);
        return;
      }
      found.add(set);
    }
  }
}
