package org.highwater.core.catalog;

/**
 * A coordinator of the cluster. Addresses are {@code host:port}.
 *
 * @param logAddress for the replicated log
 * @param peerAddress for reports and heartbeats from other coordinators
 * @param switchAddress for switches; not used unless it is an aggregator
 * @param api the base URL of its HTTP API
 * @param voter whether it votes in the log. Every member has the log, and serves the API
 * @param aggregator whether it takes reports from switches, and merges them
 */
public record Member(
    String name,
    String logAddress,
    String peerAddress,
    String switchAddress,
    String api,
    boolean voter,
    boolean aggregator) {
  /** An aggregator. */
  public Member(
      String name,
      String logAddress,
      String peerAddress,
      String switchAddress,
      String api,
      boolean voter) {
    this(name, logAddress, peerAddress, switchAddress, api, voter, true);
  }

  public Member withoutReports() {
    return new Member(name, logAddress, peerAddress, switchAddress, api, voter, false);
  }

  public Member withVote(boolean votes) {
    return new Member(name, logAddress, peerAddress, switchAddress, api, votes, aggregator);
  }
}
