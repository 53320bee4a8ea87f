package org.highwater.core.catalog;

import java.util.regex.Pattern;

/**
 * A coordinator of the cluster. Addresses are {@code host:port}.
 *
 * @param logAddress for the replicated log
 * @param peerAddress for reports and heartbeats from other coordinators
 * @param switchAddress for switches; not used unless it is an aggregator
 * @param api the base URL of its HTTP API
 * @param voter whether it votes in the log. Every member has the log, and serves the API
 * @param aggregator whether it takes reports from switches, and merges them
 * @param site where it runs, as its own configuration last said
 */
public record Member(
    String name,
    String logAddress,
    String peerAddress,
    String switchAddress,
    String api,
    boolean voter,
    boolean aggregator,
    String site) {
  /** The site of every coordinator that names none. */
  public static final String DEFAULT_SITE = "default";

  /** The view holds no more coordinators than this. */
  public static final int MAX_COUNT = 64;

  private static final Pattern SITE_NAME = Pattern.compile("[\\w.-]{1,64}");

  /** One in the default site. */
  public Member(
      String name,
      String logAddress,
      String peerAddress,
      String switchAddress,
      String api,
      boolean voter,
      boolean aggregator) {
    this(name, logAddress, peerAddress, switchAddress, api, voter, aggregator, DEFAULT_SITE);
  }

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
    return new Member(name, logAddress, peerAddress, switchAddress, api, voter, false, site);
  }

  public Member withVote(boolean votes) {
    return new Member(name, logAddress, peerAddress, switchAddress, api, votes, aggregator, site);
  }

  public Member inSite(String other) {
    return new Member(name, logAddress, peerAddress, switchAddress, api, voter, aggregator, other);
  }

  /** Whether it has up to 64 letters, digits, dots and dashes. */
  public static boolean isSiteName(String text) {
    return SITE_NAME.matcher(text).matches();
  }
}
