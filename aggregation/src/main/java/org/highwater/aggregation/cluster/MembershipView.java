package org.highwater.aggregation.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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
    int more = tolerated - Long.bitCount(gone & voters);
    boolean congested =
        recent.covers(gone, more).isEmpty()
            || stating(names, states, LoadMonitor::isCpuBound).count() > Math.max(1, tolerated);
    Optional<Long> cover =
        congested
            ? new Graph(names, states, LinkState::getSilentList)
                .covers(gone, names.size() - 1).stream()
                    .filter(set -> leavesMajority(all, set))
                    .min(likeliestFaultFirst)
            : late.covers(gone, more).stream().min(likeliestFaultFirst);
    if (cover.isEmpty()) {
      return NONE;
    }
    long out = cover.get();
    List<Long> requests = new ArrayList<>();
    if (!congested) {
      // Without the log it would fail every merge, so it stays only if the majority needs it.
      for (long behind :
          stating(names, states, state -> state.getLog() == LinkState.Log.BEHIND)
              .sorted(likeliestFaultFirst)
              .toList()) {
        out |= leavesMajority(all, out | behind) ? behind : 0;
      }
      stating(names, states, asksFor(LinkState.Absence.HOLD_DOWN))
          .sorted(likeliestFaultFirst)
          .forEach(requests::add);
      // All or none: where several are short of processors, taking turns would only move switches.
      requests.add(
          stating(names, states, asksFor(LinkState.Absence.RELIEF)).reduce(0L, (a, b) -> a | b));
    }
    for (long request : requests) {
      out |= Long.bitCount((out | request) & ~down) <= tolerated ? request : 0;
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
    for (Member member : all) {
      long agreeing =
          stating(names, states, state -> state.getExcludedList().contains(member.name()))
              .reduce(0L, (a, b) -> a | b);
      if (!contains(member.name()) && leavesMajority(all, ~agreeing)) {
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
    return names.contains(name) ? 1L << names.indexOf(name) : 0;
  }

  private static List<String> namesIn(List<String> names, long set) {
    return names.stream().filter(name -> (set & bitOf(names, name)) != 0).toList();
  }

  /** Links of which either end complains. Sets of coordinators are bit masks. */
  private static final class Graph {
    private final long[] accused;
    private final long[] neighbours;

    Graph(
        List<String> names, Collection<LinkState> states, Function<LinkState, List<String>> peers) {
      accused = new long[names.size()];
      neighbours = new long[names.size()];
      for (LinkState state : states) {
        int from = names.indexOf(state.getName());
        for (String peer : peers.apply(state)) {
          int to = names.indexOf(peer);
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

    /**
     * Sets of those given and at most so many more that touch every link. All the smallest are
     * among them.
     */
    List<Long> covers(long given, int more) {
      List<Long> found = new ArrayList<>();
      extend(given, Long.bitCount(given) + more, found);
      return found;
    }

    /** A cover has either a coordinator, or all of its neighbours. */
    private void extend(long set, int maxSize, List<Long> found) {
      if (Long.bitCount(set) > maxSize) {
        return;
      }
      for (int i = 0; i < neighbours.length; i++) {
        if ((set >>> i & 1) == 0 && (neighbours[i] & ~set) != 0) {
          extend(set | 1L << i, maxSize, found);
          extend(set | neighbours[i], maxSize, found);
          return;
        }
      }
      found.add(set);
    }
  }
}
