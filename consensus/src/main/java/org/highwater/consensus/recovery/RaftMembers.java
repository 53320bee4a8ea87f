package org.highwater.consensus.recovery;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/**
 * The log's members: names and addresses.
 *
 * @param formerVoters empty, except while Ratis changes the members
 */
public record RaftMembers(
    Map<String, String> voters, Map<String, String> formerVoters, Map<String, String> listeners) {
  public static final RaftMembers NONE = new RaftMembers(Map.of(), Map.of(), Map.of());

  public static RaftMembers of(RaftConfiguration configuration) {
    return new RaftMembers(
        addresses(configuration.getCurrentPeers(RaftPeerRole.FOLLOWER)),
        addresses(configuration.getPreviousPeers(RaftPeerRole.FOLLOWER)),
        addresses(configuration.getCurrentPeers(RaftPeerRole.LISTENER)));
  }

  private static Map<String, String> addresses(Collection<RaftPeer> peers) {
    return peers.stream()
        .collect(Collectors.toMap(peer -> peer.getId().toString(), RaftPeer::getAddress));
  }

  public Map<String, String> everyone() {
    Map<String, String> all = new TreeMap<>(formerVoters);
    all.putAll(listeners);
    all.putAll(voters);
    return all;
  }

  public List<RaftPeer> votingPeers() {
    return peers(voters, RaftPeerRole.FOLLOWER);
  }

  public List<RaftPeer> listeningPeers() {
    return peers(listeners, RaftPeerRole.LISTENER);
  }

  private static List<RaftPeer> peers(Map<String, String> addresses, RaftPeerRole role) {
    return addresses.entrySet().stream()
        .map(
            member ->
                RaftPeer.newBuilder()
                    .setId(member.getKey())
                    .setAddress(member.getValue())
                    .setStartupRole(role)
                    .build())
        .toList();
  }
}
