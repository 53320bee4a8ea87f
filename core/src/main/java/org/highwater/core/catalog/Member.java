package org.highwater.core.catalog;

/**
 * A coordinator of the cluster. Addresses are {@code host:port}.
 *
 * @param logAddress for the replicated log
 * @param peerAddress for reports and heartbeats from other coordinators
 * @param switchAddress for switches
 * @param api the base URL of its HTTP API
 * @param voter false for one that only ingests, merges and serves
 */
public record Member(
    String name,
    String logAddress,
    String peerAddress,
    String switchAddress,
    String api,
    boolean voter) {

  public Member withVote(boolean votes) {
    return new Member(name, logAddress, peerAddress, switchAddress, api, votes);
  }
}
