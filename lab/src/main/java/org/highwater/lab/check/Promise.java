package org.highwater.lab.check;

/**
 * Everything that a run is checked for. The number is that of the promise of docs/guarantees.md
 * that it belongs to, or 0 for what the other documents promise.
 */
public enum Promise {
  QUERY_KEPT(1, "an acknowledged query, edit or cancel is in every later list, unchanged"),
  RULE_KEPT(1, "an acknowledged alert rule is in every list until it is removed, and then goes"),
  AUDIT(1, "every coordinator has the same audit log, with every acknowledged query"),
  CHANGE_KEPT(
      1, "the last acknowledged version of a list, and name of a switch, are what is shown"),
  EVERY_EPOCH(1, "a query has an answer for every epoch from first_epoch to last_epoch"),
  LIFETIME(1, "a query has no answer outside those epochs"),
  VERSION(1, "an answer is for the version of its query that holds in its epoch"),
  FIRST_EPOCH(1, "a query or an edit starts after its request, at most 10 s after the reply"),
  LAST_EPOCH(1, "last_epoch is never before the last closed epoch, and the same on a retry"),
  CLUSTER(1, "every answer names its cluster, which only a forced start changes"),
  SUSPENDED(1, "after a forced start, an old token is refused until it is enabled"),
  DEADLINE(2, "a caught-up coordinator with a majority has the answer within 3 s of the close"),
  READABLE(2, "after that deadline such a coordinator gives the answer to a GET, and never a 503"),
  NO_MAJORITY(2, "without a majority nobody publishes, says ready, or sends a comment"),
  OVERDUE(2, "an epoch that closed without a majority is published within 13 s of its return"),
  NOT_EARLY(2, "no answer is read before its epoch closes"),
  PUBLISHED_AT(2, "nor before the time that it gives as published_at_ms"),
  FINAL(2, "no revision ever differs between coordinators, reads or restarts"),
  REVISIONS(2, "revisions count up from 0, each a strict superset of the one before"),
  NO_FALSE_404(2, "what was read or acknowledged anywhere is never a 404 or 410 later"),
  STREAM(2, "a stream, of all queries or of one, resumes anywhere with no gap and no repeat"),
  LATEST(2, "latest passes over no revision, and over no newer answer that has every switch"),
  HISTORY(2, "a history has every answer that had been read anywhere"),
  CONTRIBUTORS(2, "while there is a majority, all healthy switches are in revision 0"),
  NOT_LOST(
      2, "through any outage, a switch that was away for 30 s at most is in the last revision"),
  LATE_REPORTS(2, "a healthy or briefly held switch that is missing appears in a revision in time"),
  PRESENT(2, "no backlog costs a current first answer its deadline or a healthy switch"),
  BACKLOG_ENDS(2, "beside a dead switch and a lagging one, first_revisable_epoch moves on"),
  MEMORY_FLAT(0, "once a backlog has gone, the memory that holds reports does not grow"),
  HOMES(0, "a coordinator that was paused gets switches back, though old epochs are open"),
  EXPORTS(2, "a healthy switch that waits for its router is in a revision within 40 s"),
  NEW_QUERY(2, "in outages too, a new query's first answer gets the switches that older ones get"),
  LIST_SWITCHES(2, "in outages too, a query with a list gets the switches that the others get"),
  LIST_EPOCH(3, "an answer is by the version of its list that the replies named for its epoch"),
  BOUND(3, "every key and interval is true to the stated bound, by the exact oracle"),
  FORM(3, "status, missing, threshold, order, widths and times agree with each other"),
  WINDOWS(4, "a window covers all of its epochs, with every report that an earlier answer counted"),
  EXACT_TOTAL(4, "total is the exact sum over exactly the contributors"),
  WHOLE_EPOCHS(4, "a restarted switch is no contributor to an epoch that it saw in part"),
  IDEMPOTENT(4, "a retried submission or edit gets the same outcome, and happens once"),
  OK(5, "outside storms and while there is a majority, an admitted query's answers are ok"),
  ENVELOPE(5, "in storms and outages too, no answer is degraded inside its own envelope"),
  ENVELOPE_COVERS(5, "98% of first envelopes cover the traffic of the epoch before the request"),
  ENVELOPE_KEPT(5, "no list gives a version a smaller envelope than the 201 or an earlier list"),
  EXPLAINED(
      5, "a 201 states its envelope, a 422 its budget, and degraded a wider bound and figure"),
  REFUSAL(5, "a refused query is never saved"),
  OFFER(5, "the query that a refusal offers fits, until anything changes"),
  LIMITS(5, "a filter of 4,096 prefixes, which is the stated limit, fits in an empty cluster"),
  SAMPLES(5, "a sum that a sampled switch cannot serve is refused, with an offer"),
  FALSE_CLAIMS(5, "a switch's false traffic or sampling rate has no cheap query refused"),
  BUDGETS(5, "no switch reports over 64,000 counters or 2 Mbps, or sends more on its interface"),
  ALERT_FIRES(0, "a key that answers list for as long as its rule asks has a firing alert"),
  ALERT_TRUE(0, "an alert fires only when answers list its key, and ends only when one does not"),
  ALERT_ORDER(0, "a key's alerts fire and end in turn, a repeat keeps its id, and each one ends"),
  TOKENS(0, "a token works everywhere until it is revoked, and then changes and reads nothing"),
  CLOCK_SHOWN(0, "the status shows how far a coordinator's clock is off, within 500 ms"),
  RECOVERY(0, "no process ends by itself, and a coordinator is ready within 60 s of a repair"),
  HEARTBEAT(0, "without faults, a stream never goes a second without a comment"),
  TOKEN_FIRST(0, "a request with no token gets its 401 before its body is read"),
  REVOCATION(0, "a revoked key is refused everywhere, and no hash secret that it saw stays in use"),
  WIRE_VERSION(0, "a switch that speaks another version of the wire is not served"),
  REPLIES(0, "every status is one that the contract allows, and errors are problem documents"),
  UNDAMAGED(0, "honest nodes never refuse each other, or find each other's reports unreadable"),
  NOTICE_TRUE(3, "an early notice's lower end is above the pass mark, and at most the true value"),
  NOTICE_COMES(2, "between faults, every coordinator gives a flood's notice within 2 s");

  private final int number;
  private final String text;

  Promise(int number, String text) {
    this.number = number;
    this.text = text;
  }

  /** Whether only the simulation sees enough to check it. */
  boolean isOnlySimulated() {
    return this == PRESENT
        || this == HOMES
        || this == UNDAMAGED
        || this == NOTICE_TRUE
        || this == NOTICE_COMES;
  }

  public int number() {
    return number;
  }

  public String text() {
    return text;
  }
}
