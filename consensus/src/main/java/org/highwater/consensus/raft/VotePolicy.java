package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.seats.Run;
import org.highwater.core.time.Clock;

/**
 * This node's rules for elections, beyond Raft's own. Each rule can only refuse or delay a vote,
 * which to Raft is a lost or slow message, so none can make it unsafe. No I/O. Safe for any thread.
 *
 * <p>Two rules make recovery safe, as docs/recovery.md argues: the {@linkplain #lowerMinLog minimum
 * log} and the {@linkplain #checkReply end of an election} in which a seat changes hands. The
 * others shorten failovers, and act only on pre-votes (Ongaro's thesis, 9.6): {@link
 * ElectionBackoff}, the {@linkplain #tieBreakMs tie-break}, and the wait of a leader that has
 * {@linkplain #onResigned resigned}.
 */
public final class VotePolicy {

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
  private long asked;
  private long electionTerm;
  private List<Run> electionRuns = List.of();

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

  /** Throws unless this node may take over from a leader that asks it to. */
  synchronized void checkTimeoutNow() throws IOException {
    if (!minLog.equals(LogPosition.NONE)) {
      throw new IOException("may not lead before it has caught up");
    }
  }

  /**
   * Throws unless this node may ask for a vote. Given the runs in the seats now, it returns those
   * with which the election began.
   */
  synchronized List<Run> checkOwnRequest(
      boolean preVote, long term, LogPosition log, List<Run> runs) throws IOException {
    asked++;
    long nowMs = clock.monotonicMs();
    if (!log.reaches(minLog)) {
      throw new IOException("this node may not stand until it has caught up");
    }
    if (preVote && nowMs < asideUntilMs) {
      throw new IOException("this node has just given up the lead");
    }
    if (preVote) {
      return runs;
    }
    if (term < electionTerm) {
      throw new IOException("that election is over");
    }
    if (term > electionTerm) {
      electionTerm = term;
      electionRuns = runs;
    }
    return electionRuns;
  }

  /** How many votes and pre-votes this node has tried to ask for. */
  synchronized long asked() {
    return asked;
  }

  /**
   * Throws if a seat has changed hands since the election began. The earlier run's vote must stop
   * counting, and Ratis cannot take a vote back, so no more are added to it.
   */
  static void checkReply(List<Run> atStart, List<Run> now) throws IOException {
    if (!now.equals(atStart)) {
      throw new IOException("a voter has started anew during this election");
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

  /**
   * This node gives up its lead of that term, and lets another win the next, however patient the
   * others are.
   */
  synchronized void onResigned(long term) {
    resignedTerm = term;
    asideUntilMs = clock.monotonicMs() + patienceMs() + STAND_ASIDE_MS;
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
