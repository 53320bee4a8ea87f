package org.highwater.consensus.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.ClusterIdentity;

/**
 * What a node makes of a voter whose clock seems to have lost time. No I/O.
 *
 * <p>Two clocks cannot show which of them moved, so the other voters decide. Refusing the suspect's
 * messages is always safe. Ending its run is safe too, but can stop a cluster, so it is done only
 * to a suspect that has no majority to lose. Excusing it is done only if it has a majority without
 * this node, which could then go on whatever this node did.
 */
enum LostTimeVerdict {
  /** The suspect was suspended, or put back with its memory. */
  END,
  /** This node's clock has gained time. */
  EXCUSE,
  /** Too few have answered. */
  UNDECIDED;

  /**
   * @param replies to a poll that began so long after the loss was seen that whoever still hears
   *     the suspect has heard it since
   */
  static LostTimeVerdict on(String suspect, NodeStatus self, List<NodeStatus> replies) {
    ClusterIdentity cluster = self.cluster();
    List<NodeStatus> voters =
        replies.stream()
            .filter(one -> one.cluster().equals(cluster) && cluster.seats().contains(one.name()))
            .toList();
    List<NodeStatus> accepting = voters.stream().filter(one -> accepts(one, suspect)).toList();
    if (cluster.isMajority(accepting.size())) {
      // Machines that were put back together accept each other, but may all lack a saved entry.
      return accepting.stream().anyMatch(one -> one.log().last().reaches(self.saved()))
          ? EXCUSE
          : END;
    }
    Set<String> mayAccept = new HashSet<>(cluster.seats());
    boolean isVoter = mayAccept.remove(self.name());
    for (NodeStatus one : voters) {
      if (!accepts(one, suspect)) {
        mayAccept.remove(one.name());
      }
      if (one.name().equals(suspect)) {
        mayAccept.removeIf(seat -> !seat.equals(suspect) && !one.heard().contains(seat));
      }
    }
    return isVoter && !cluster.isMajority(mayAccept.size()) ? END : UNDECIDED;
  }

  private static boolean accepts(NodeStatus voter, String suspect) {
    return voter.stage() == Stage.CAUGHT_UP
        && (voter.name().equals(suspect) || voter.heard().contains(suspect));
  }
}
