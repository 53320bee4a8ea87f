package org.highwater.aggregation.ingest;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Debts;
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

  private static final int EPOCH_BYTES = 6;
  private static final int IS_SLOW_AT_HOME = 7;
  private static final int PLAN_BASE_VERSION = 8;

  /** The last version of which it lacks no prefix list; Long.MAX_VALUE if it lacks none. */
  private static final int LISTS_VERSION = 9;

  private static final int FIRST_UNDELIVERED = 10;
  private static final int FIRST_UNANSWERED = 11;
  private static final int BEHIND_UNTIL_MS = 12;
  private static final int COLUMNS = 13;

  private record Debt(long firstUndelivered, long firstUnanswered) {}

  /** Takes what a switch has confirmed. */
  interface Confirmations {
    void add(int device, long baseVersion, long planVersion, long listsVersion);
  }

  /** Each at its {@link SwitchSession#place}. */
  private final List<SwitchSession> sessions = new ArrayList<>();

  private long[] rows = {};

  /** Where the last pass of {@link #lookAtDue} stopped; 0 if it reached the end. */
  private int nextToLookAt;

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
      rows[row + BEHIND_UNTIL_MS] = session.behindUntilMs();
      rows[row + EPOCH_BYTES] = Math.clamp(status.getEpochBytes(), 0, Budgets.SEND_BUFFER_BYTES);
      rows[row + FIRST_UNDELIVERED] = session.firstUndelivered();
      rows[row + FIRST_UNANSWERED] = session.firstUnanswered();
      rows[row + UNIX_LESS_MONOTONIC_MS] = session.unixLessMonotonicMs;
      rows[row + IS_SLOW_AT_HOME] = status.getHome() && status.getIsSlow() ? 1 : 0;
      rows[row + PLAN_AT_HOME] = status.getHome() ? Math.max(0, status.getPlanVersion()) : -1;
      rows[row + PLAN_BASE_VERSION] = status.getPlanBaseVersion();
      long listsVersion = Long.MAX_VALUE;
      for (int i = 0; i < status.getListsWantedCount(); i++) {
        listsVersion = Math.min(listsVersion, status.getListsWanted(i).getId() - 1);
      }
      rows[row + LISTS_VERSION] = listsVersion;
    }
  }

  /** The switch counts as unheard, and so does its clock. */
  void ignoreUntilUpdated(SwitchSession session) {
    rows[session.place * COLUMNS + HEARD_UNTIL_MS] = Long.MIN_VALUE;
  }

  void lookAtOnce(SwitchSession session) {
    rows[session.place * COLUMNS + LOOK_AT_MS] = Long.MIN_VALUE;
  }

  void lookAtAll() {
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      rows[row + LOOK_AT_MS] = Long.MIN_VALUE;
    }
  }

  /**
   * Looks at the sessions that need it by now, from where the last call stopped and once round.
   *
   * @param look returns when the session needs another
   * @param mustStop is asked before each look
   * @return whether it had to stop
   */
  boolean lookAtDue(long now, ToLongFunction<SwitchSession> look, BooleanSupplier mustStop) {
    int first = nextToLookAt < sessions.size() ? nextToLookAt : 0;
    nextToLookAt = 0;
    return lookAtDue(first, sessions.size(), now, look, mustStop)
        || lookAtDue(0, first, now, look, mustStop);
  }

  private boolean lookAtDue(
      int from, int to, long now, ToLongFunction<SwitchSession> look, BooleanSupplier mustStop) {
    for (int place = from; place < Math.min(to, sessions.size()); place++) {
      if (now >= rows[place * COLUMNS + LOOK_AT_MS]) {
        if (mustStop.getAsBoolean()) {
          nextToLookAt = place;
          return true;
        }
        rows[place * COLUMNS + LOOK_AT_MS] = look.applyAsLong(sessions.get(place));
      }
    }
    return false;
  }

  /** Of the switches that are heard, and have their home here. */
  void readConfirmations(long now, Confirmations to) {
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + PLAN_AT_HOME] >= 0) {
        to.add(
            (int) rows[row + DEVICE],
            rows[row + PLAN_BASE_VERSION],
            rows[row + PLAN_AT_HOME],
            rows[row + LISTS_VERSION]);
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

  /**
   * Those with their home here that are too far behind, as is any other collector of theirs here.
   */
  BitSet behind(long now) {
    BitSet behind = new BitSet();
    BitSet others = new BitSet();
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + PLAN_AT_HOME] >= 0) {
        (now < rows[row + BEHIND_UNTIL_MS] ? behind : others).set((int) rows[row + DEVICE]);
      }
    }
    behind.andNot(others);
    return behind;
  }

  /** Of the switches that are heard, and have their home here. */
  Debts debts(long now) {
    Map<Debt, BitSet> groups = new LinkedHashMap<>();
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      if (now < rows[row + HEARD_UNTIL_MS] && rows[row + PLAN_AT_HOME] >= 0) {
        Debt debt = new Debt(rows[row + FIRST_UNDELIVERED], rows[row + FIRST_UNANSWERED]);
        groups.computeIfAbsent(debt, _ -> new BitSet()).set((int) rows[row + DEVICE]);
      }
    }
    Debts.Builder debts = Debts.newBuilder();
    groups.forEach(
        (debt, switches) ->
            debts.addGroups(
                Debts.Group.newBuilder()
                    .setSwitches(SwitchSets.write(switches))
                    .setFirstUndelivered(debt.firstUndelivered())
                    .setFirstUnanswered(debt.firstUnanswered())));
    return debts.build();
  }

  /** See {@link Ingest#epochBytes}. */
  long epochBytes() {
    long sum = 0;
    for (int row = 0; row < sessions.size() * COLUMNS; row += COLUMNS) {
      sum += rows[row + PLAN_AT_HOME] >= 0 ? rows[row + EPOCH_BYTES] : 0;
    }
    return sum;
  }

  /** Visits the sessions of those switches that have their home here, and looks at them soon. */
  void forEachAtHome(BitSet switches, Consumer<SwitchSession> visit) {
    for (int place = 0; place < sessions.size(); place++) {
      int row = place * COLUMNS;
      if (rows[row + PLAN_AT_HOME] >= 0 && switches.get((int) rows[row + DEVICE])) {
        visit.accept(sessions.get(place));
        rows[row + LOOK_AT_MS] = Long.MIN_VALUE;
      }
    }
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
