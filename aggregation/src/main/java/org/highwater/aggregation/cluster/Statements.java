package org.highwater.aggregation.cluster;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.LinkState;
import org.highwater.wire.message.PeerHeartbeat;

/**
 * The latest {@link LinkState} of every coordinator, this one's too. A peer's comes in its own
 * heartbeats, or in a voter's, so that two who have lost only each other still agree.
 */
final class Statements {
  /** A coordinator that has stopped is known to be quiet a little before its links are late. */
  static final int FRESH_MS = TimeBudget.PAUSE_TOLERANCE_MS - TimeBudget.HEARTBEAT_MS;

  private record Heard(LinkState state, boolean direct, long atMs) {}

  private final Map<String, Heard> byPeer = new TreeMap<>();
  private LinkState own = LinkState.getDefaultInstance();
  private int failuresTolerated;
  private Set<String> voters = Set.of();

  void setMembers(List<Member> members) {
    byPeer.keySet().retainAll(members.stream().map(Member::name).toList());
    voters = members.stream().filter(Member::voter).map(Member::name).collect(toSet());
    failuresTolerated = Placement.failuresTolerated(members);
  }

  LinkState own() {
    return own;
  }

  /** An empty one for a peer that has not been heard. */
  LinkState lastOf(String peer) {
    Heard heard = byPeer.get(peer);
    return heard == null ? LinkState.getDefaultInstance() : heard.state();
  }

  void setOwn(LinkState state) {
    own = state;
  }

  /** Returns whether it is news that may change who is left out. */
  boolean hear(LinkState state, boolean direct, long now) {
    Heard known = byPeer.get(state.getName());
    if (known != null && !direct && !replaces(state, known, now)) {
      return false;
    }
    byPeer.put(state.getName(), new Heard(state, direct, now));
    return known == null
        || !state.getLateList().equals(known.state().getLateList())
        || !state.getExcludedList().equals(known.state().getExcludedList());
  }

  /**
   * A relayed state may have been overtaken. One that is far older than a state which has ceased to
   * come is from a machine that was put back, with its monotonic clock.
   */
  private static boolean replaces(LinkState relayed, Heard known, long now) {
    long laterMs = relayed.getSentMs() - known.state().getSentMs();
    boolean sameLife =
        known.state().getIncarnation() == relayed.getIncarnation()
            && laterMs > -TimeBudget.HOLD_DOWN_MS;
    return sameLife ? laterMs > 0 : now - known.atMs() > TimeBudget.SILENCE_MS;
  }

  /** The peer's connections have closed, so its statement is no longer fresh. */
  void onReset(String peer, long now) {
    byPeer.computeIfPresent(
        peer,
        (unused, last) ->
            new Heard(last.state(), last.direct(), Math.min(last.atMs(), now - FRESH_MS)));
  }

  /** This node's own, and then those of the peers that were heard in the last so many ms. */
  List<LinkState> within(int ms, long now) {
    List<LinkState> states = new ArrayList<>(1 + byPeer.size());
    states.add(own);
    for (Heard heard : byPeer.values()) {
      if (now - heard.atMs() < ms) {
        states.add(heard.state());
      }
    }
    return states;
  }

  /** How many peers have said so in the last so many ms. */
  int countPeers(Predicate<LinkState> statement, int ms, long now) {
    int count = 0;
    for (Heard heard : byPeer.values()) {
      count += now - heard.atMs() < ms && statement.test(heard.state()) ? 1 : 0;
    }
    return count;
  }

  /**
   * Whether more coordinators have lately said so than failures are tolerated, and at least two.
   */
  boolean areTooMany(Predicate<LinkState> statement, long now) {
    int count = countPeers(statement, TimeBudget.HOLD_DOWN_MS, now) + (statement.test(own) ? 1 : 0);
    return count > Math.max(1, failuresTolerated);
  }

  /** Whether a statement of that peer has lately come, by any way. */
  boolean isHeard(String peer, long now) {
    Heard heard = byPeer.get(peer);
    return heard != null && now - heard.atMs() < TimeBudget.SILENCE_MS;
  }

  /**
   * Adds the statements that this node passes on to that peer. Only voters pass any on, since a
   * coordinator that no voter hears is out of the view anyway. Among themselves they pass on their
   * own at all times, so that a majority agrees as soon as a link breaks. Any other goes only to a
   * peer that has called its link to the author late. So a calm cluster's statements grow with the
   * square of its members, and not with the cube.
   *
   * @param onlyLacked whether the voters' statements wait for a late link too
   */
  void relay(String to, boolean onlyLacked, long now, PeerHeartbeat.Builder heartbeat) {
    if (!voters.contains(own.getName())) {
      return;
    }
    Heard receiver = byPeer.get(to);
    boolean amongVoters = !onlyLacked && voters.contains(to);
    for (Heard heard : byPeer.values()) {
      String name = heard.state().getName();
      if (heard.direct()
          && !name.equals(to)
          && now - heard.atMs() < TimeBudget.SILENCE_MS
          && (receiver == null
              || (amongVoters && voters.contains(name))
              || receiver.state().getLateList().contains(name))) {
        heartbeat.addLinks(heard.state());
      }
    }
  }
}
