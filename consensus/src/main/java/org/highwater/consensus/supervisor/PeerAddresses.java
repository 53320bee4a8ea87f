package org.highwater.consensus.supervisor;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.seats.SeatTable;

/**
 * Tells the links where to look for the other coordinators. An address proves nothing, so a voter
 * is looked for at every one that is known for it, unless its seat's holder and the list of members
 * agree on one. A machine that has been replaced is then called no more. For one thread.
 */
final class PeerAddresses {
  private final NodeContext context;
  private final RaftMembers configured;

  /** The last answers that can tell of this node's cluster. An empty disk heeds any. */
  private List<NodeStatus> guides = List.of();

  PeerAddresses(NodeContext context) {
    this.context = context;
    this.configured = MembershipChanges.membersOf(context.settings().members());
  }

  void connect(RaftMembers wanted, RaftMembers inLog) {
    Map<String, Set<String>> addresses = new HashMap<>();
    BiConsumer<String, String> add =
        (peer, at) -> addresses.computeIfAbsent(peer, key -> new LinkedHashSet<>()).add(at);
    Map<String, SeatTable.Location> holders = locations();
    holders.forEach((seat, location) -> add.accept(seat, location.address()));
    List.of(configured, wanted, inLog).forEach(members -> members.everyone().forEach(add));
    List<String> seats = context.seats().cluster().seats();
    for (Map.Entry<String, String> member : wanted.everyone().entrySet()) {
      SeatTable.Location holder = holders.get(member.getKey());
      // Nothing else tells a non-voter from the machine that it has replaced.
      if (!seats.contains(member.getKey())
          || (holder != null && holder.address().equals(member.getValue()))) {
        addresses.put(member.getKey(), Set.of(member.getValue()));
      }
    }
    addresses.remove(context.settings().name());
    context.links().connectTo(addresses);
  }

  /** Hangs up on a machine that answers for a seat whose holder is heard elsewhere. */
  void onPoll(Polls.Poll poll) {
    NodeStatus self = poll.self();
    guides =
        poll.replies().stream()
            .filter(one -> one.log().holdsLog())
            .filter(one -> !self.log().holdsLog() || one.cluster().equals(self.cluster()))
            .toList();
    Set<String> heard = new HashSet<>(self.heard());
    guides.forEach(guide -> heard.addAll(guide.heard()));
    Map<String, SeatTable.Location> holders = new HashMap<>(locations());
    holders.keySet().retainAll(heard);
    holders.forEach(context.links()::hangUpOnPredecessor);
  }

  private Map<String, SeatTable.Location> locations() {
    return Stream.concat(Stream.of(context.seats().table()), guides.stream().map(NodeStatus::table))
        .flatMap(table -> table.locations().entrySet().stream())
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                Map.Entry::getValue,
                BinaryOperator.maxBy(Comparator.comparing(SeatTable.Location::run))));
  }
}
