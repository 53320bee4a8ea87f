package org.highwater.aggregation.ingest;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.SwitchStatus;

/**
 * All of a coordinator's sessions, with a row of figures for each. The periodic scans of the fleet
 * read these rows, which lie in one array, where reading the sessions would miss the cache twice
 * for each. A row must be {@linkplain #update updated} after each message of its switch.
 */
final class SessionTable {
  /** The columns. Times are monotonic. */
  private static final int LOOK_AT_MS = 0;

  private static final int DEVICE = 1;
  private static final int HEARD_UNTIL_MS = 2;
  private static final int KEEPING_UP_UNTIL_MS = 3;
  private static final int UNIX_LESS_MONOTONIC_MS = 4;

  /** The version that the switch has, or -1 if this is not its home. */
  private static final int PLAN_AT_HOME = 5;

  private static final int OLDEST_UNDELIVERED_EPOCH = 6;
  private static final int IS_SLOW_AT_HOME = 7;
  private static final int COLUMNS = 8;

  /** Each at its {@link SwitchSession#place}. */
  private final List<SwitchSession> sessions = new ArrayList<>();

  private long[] rows = {};

  /** Not a copy. */
  List<SwitchSession> sessions() {
    return sessions;
  }

  void add(SwitchSession session) {
    session.place = sessions.size();
    sessions.add(session);
    rows = LongArrays.grow(rows, sessions.size() * COLUMNS);
    Arrays.fill(rows, session.place * COLUMNS, sessions.size() * COLUMNS, Long.MIN_VALUE);
  }

  void remove(SwitchSession session) {
    SwitchSession last = sessions.removeLast();
    if (last != session) {
      System.arraycopy(rows, last.place * COLUMNS, rows, session.place * COLUMNS, COLUMNS);
      last.place = session.place;
      sessions.set(last.place, last);
    }
  }

  void update(SwitchSession session) {
    int row = session.place * COLUMNS;
    rows[row + LOOK_AT_MS] = Math.min(rows[row + LOOK_AT_MS], session.dueMs);
    SwitchStatus status = session.status;
    if (status != null) {
      rows[row + DEVICE] = session.device;
      rows[row + HEARD_UNTIL_MS] = session.heardUntilMs();
      rows[row + KEEPING_UP_UNTIL_MS] =
          session.keepsUp() ? session.heardMs + TimeBudget.SILENCE_MS : Long.MIN_VALUE;
      rows[row + OLDEST_UNDELIVERED_EPOCH] = status.getOldestUndeliveredEpoch();
      rows[row + UNIX_LESS_MONOTONIC_MS] = session.unixLessMonotonicMs;
      rows[row + IS_SLOW_AT_HOME] = status.getHome() && status.getIsSlow() ? 1 : 0;
      rows[row + PLAN_AT_HOME] = status.getHome() ? Math.max(0, status.getPlanVersion()) : -1;
    }
  }

  /** The switch counts as unheard, and so does its clock. */
  void ignoreUntilUpdated(SwitchSession session) {
    rows[session.place * COLUMNS + HEARD_UNTIL_MS] = Long.MIN_VALUE;
  }

  void lookAtOnce(SwitchSession session) {
    rows[session.place * COLUMNS + LOOK_AT_MS] = Long.MIN_VALUE;
  }

  /**
   * Looks at the sessions that need it by this time.
   *
   * @param look returns when the session needs another
   */
  void lookAtDue(long byMs, ToLongFunction<SwitchSession> look) {
    for (int place = 0; place < sessions.size(); place++) {
      if (byMs >= rows[place * COLUMNS + LOOK_AT_MS]) {
        rows[place * COLUMNS + LOOK_AT_MS] = look.applyAsLong(sessions.get(place));
      }
    }
  }

  /** The switches that are heard, have a plan, and have their home here. */
  BitSet connected(long now) {
    BitSet switches = new BitSet();
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + PLAN_AT_HOME] > 0) {
        switches.set((int) rows[row + DEVICE]);
      }
    }
    return switches;
  }

  /** The switches that are worth waiting for, wherever their homes are. */
  BitSet keepingUp(long now) {
    BitSet switches = new BitSet();
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + KEEPING_UP_UNTIL_MS]) {
        switches.set((int) rows[row + DEVICE]);
      }
    }
    return switches;
  }

  /** See {@link Ingest#oldestUndeliveredEpoch}. */
  long oldestUndeliveredEpoch(long firstEpoch, long now) {
    long oldest = Long.MAX_VALUE;
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      long epoch = rows[row + OLDEST_UNDELIVERED_EPOCH];
      if (now < rows[row + HEARD_UNTIL_MS]
          && rows[row + PLAN_AT_HOME] >= 0
          && epoch >= firstEpoch) {
        oldest = Math.min(oldest, epoch);
      }
    }
    return oldest;
  }

  /** See {@link Ingest#slowClocks}. */
  int slowClocks(long now) {
    int count = 0;
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + IS_SLOW_AT_HOME] == 1) {
        count++;
      }
    }
    return count;
  }

  BitSet atHome(long now) {
    BitSet switches = new BitSet();
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + PLAN_AT_HOME] >= 0) {
        switches.set((int) rows[row + DEVICE]);
      }
    }
    return switches;
  }

  /** See {@link Ingest#clockOffsetsMs}. */
  LongStream clockOffsetsMs(boolean onlyAtHome, long now) {
    long[] offsetsMs = new long[sessions.size()];
    int count = 0;
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && (!onlyAtHome || rows[row + PLAN_AT_HOME] >= 0)) {
        offsetsMs[count++] = rows[row + UNIX_LESS_MONOTONIC_MS];
      }
    }
    return Arrays.stream(offsetsMs, 0, count);
  }
}
