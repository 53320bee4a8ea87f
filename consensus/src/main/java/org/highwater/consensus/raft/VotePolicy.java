package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.core.time.Clock;

/**
 * This node's rules for elections, beyond Raft's own. Each rule can only refuse or delay a vote,
 * which to Raft is a lost or slow message, so none can make it unsafe. No I/O. Safe for any thread.
 *
 * <p>Two rules make recovery safe, as docs/recovery.md argues: the {@linkplain #lowerMinLog minimum
 * log} and the {@linkplain #VOTING_WINDOW_MS voting window}. The others shorten failovers, and act
 * only on pre-votes (Ongaro's thesis, 9.6): {@link ElectionBackoff}, the {@linkplain #tieBreakMs
 * tie-break}, and the wait of a leader that has {@linkplain #onResigned resigned}.
 */
public final class VotePolicy {
  /**
   * The votes of one election are all cast within this time, or not counted. A starting node waits
   * as long before it polls, so it sees the outcome of any election that it has forgotten. It must
   * exceed {@link TimeBudget#ELECTION_TIMEOUT_MS}, the usual length of a round. In a longer round
   * the votes are asked for twice, and only the second asking has to fit.
   */
  public static final int VOTING_WINDOW_MS = 400;

  /** With 700 ms, the lossy node that had resigned often won again (journal/log-elections.md). */
  private static final int STAND_ASIDE_MS = 2_000;

  /** Allows for the rival's sync of its own vote. Chosen by hand, not measured. */
  private static final int TIE_BREAK_MARGIN_MS = 30;

  private final String self;
  private final Clock clock;
  private final ElectionBackoff backoff = new ElectionBackoff();

  /**
   * The minimum log: until it has caught up, a node votes for no log that is older than this, not
   * even its own.
   */
  private LogPosition minLog;

  private long resignedTerm = -1;
  private long asideUntilMs;
  private long electionTerm;
  private long electionEndsMs;

  /** The latest pre-vote request of each other candidate. */
  private final Map<String, Rival> rivals = new HashMap<>();

  private record Rival(LogPosition log, long askedMs) {}

  VotePolicy(String self, LogPosition minLog, Clock clock) {
    this.self = self;
    this.minLog = minLog;
    this.clock = clock;
    this.asideUntilMs = clock.monotonicMs();
  }

  /**
   * Lowers the minimum log to this position, and never raises it. {@link LogPosition#NONE} lifts
   * the rule.
   */
  public synchronized void lowerMinLog(LogPosition lower) {
    if (minLog.reaches(lower)) {
      minLog = lower;
    }
  }

  public synchronized LogPosition minLog() {
    return minLog;
  }

  /** Throws unless a candidate with this log, which is this node's own, may stand. */
  synchronized void checkOwnLog(LogPosition log) throws IOException {
    if (!log.reaches(minLog)) {
      throw new IOException("this node may not stand until it has caught up");
    }
  }

  /** Throws unless this node may take over from a leader that asks it to. */
  synchronized void checkTimeoutNow() throws IOException {
    if (!minLog.equals(LogPosition.NONE)) {
      throw new IOException("may not lead before it has caught up");
    }
  }

  /**
   * Throws unless this node may ask for a vote. Returns the last time at which the reply counts.
   */
  synchronized long checkOwnRequest(boolean preVote, long term, LogPosition log)
      throws IOException {
    long nowMs = clock.monotonicMs();
    checkOwnLog(log);
    if (preVote && nowMs < asideUntilMs) {
      throw new IOException("this node has just given up the lead");
    }
    if (preVote) {
      return nowMs + VOTING_WINDOW_MS;
    }
    if (term < electionTerm) {
      throw new IOException("that election is over");
    }
    if (term > electionTerm) {
      electionTerm = term;
      electionEndsMs = nowMs + VOTING_WINDOW_MS;
    }
    return electionEndsMs;
  }

  /** Throws if a reply that arrives now is too late to count. */
  void checkReply(long endsMs) throws IOException {
    if (clock.monotonicMs() >= endsMs) {
      throw new IOException("the vote came too late");
    }
  }

  /** Throws unless Ratis may consider another candidate's request. */
  synchronized void checkRequest(String candidate, boolean preVote, LogPosition log)
      throws IOException {
    long nowMs = clock.monotonicMs();
    if (!log.reaches(minLog)) {
      throw new IOException("may not vote for that log before it has caught up");
    }
    if (preVote && backoff.withholdsPreVote(nowMs)) {
      throw new IOException(
          "the last winner gets more time, after several elections or in an overload");
    }
    if (preVote) {
      rivals.put(candidate, new Rival(log, nowMs));
    }
  }

  /**
   * Returns how long to hold back a pre-vote that this node asked for at {@code askedMs}, and has
   * just been granted. Two nodes that stand within half a round trip of each other would both pass,
   * and then split the vote. Each sees the other's request, so the one with the older log, or else
   * the later name, waits for a round trip. The other's request for a real vote arrives meanwhile.
   */
  synchronized long tieBreakMs(LogPosition log, long askedMs) {
    for (Map.Entry<String, Rival> entry : rivals.entrySet()) {
      int order = entry.getValue().log().compareTo(log);
      boolean ranksHigher = order > 0 || (order == 0 && entry.getKey().compareTo(self) < 0);
      if (ranksHigher && entry.getValue().askedMs() >= askedMs - TIE_BREAK_MARGIN_MS) {
        return clock.monotonicMs() - askedMs + TIE_BREAK_MARGIN_MS;
      }
    }
    return 0;
  }

  /** This node gives up its lead of that term, and lets another win the next. */
  synchronized void onResigned(long term) {
    resignedTerm = term;
    asideUntilMs = clock.monotonicMs() + STAND_ASIDE_MS;
  }

  synchronized boolean hasResigned(long term) {
    return term == resignedTerm;
  }

  /** How long a leader may be unheard in an overload; 0 when there is none. */
  public void setPatience(int ms) {
    backoff.setPatience(ms);
  }

  public int patienceMs() {
    return backoff.patienceMs();
  }

  ElectionBackoff backoff() {
    return backoff;
  }
}
