package org.highwater.agent.uplink;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;

/**
 * The one owner of a switch's uplink: nothing is sent unless it fits the sliding second.
 *
 * <p>It is a window and not a token bucket, so that the close can use at once whatever the last
 * second left. The window is longer and the limit lower than the budget's, which leaves room for
 * jitter between here and the wire, and for the empty packets that acknowledge what comes down.
 *
 * <p>TCP decides when bytes really leave, and how often. So a second window follows each socket's
 * {@link Connection.Transmission}. Bytes that wait in a socket keep their room until they have
 * left, and what is sent again is charged again. Reports also leave room for all that is
 * unacknowledged to be sent once more, since nothing can hold a retransmission back but ending the
 * connection.
 */
public final class Pacer {
  /** A mutual TLS handshake with short certificate chains, and then some. */
  static final int HANDSHAKE_BYTES = 4_000;

  /** The window moves in steps of this, which is 1% of it. */
  private static final int SLICE_MS = 10;

  private static final int SLICES = TimeBudget.UPLINK_WINDOW_MS / SLICE_MS;
  private static final int LIMIT = Budgets.UPLINK_BYTES_PER_SECOND - 3_000;

  /** Reports leave this much for status messages, so that a busy switch is never taken for dead. */
  private static final int CONTROL_RESERVE = 5_000;

  /**
   * TLS 1.3 records with AES-GCM, rounded to the safe side, and TCP with timestamps at an MTU of
   * 1,500.
   */
  private static final int TLS_RECORD = 16_000;

  private static final int TLS_OVERHEAD = 38;
  private static final int SEGMENT = 1_448;
  private static final int SEGMENT_OVERHEAD = 52;

  /**
   * The budget is of what sockets send, and the pacer counts the headers of TCP and IP too. So this
   * much in the window is still within it. Only retransmissions may use what is above the limit.
   */
  private static final int CEILING =
      (int) ((long) Budgets.UPLINK_BYTES_PER_SECOND * (SEGMENT + SEGMENT_OVERHEAD) / SEGMENT);

  /** Room for what a stalled socket may send between two polls: a few segments. */
  private static final int LAST_ROOM = 3 * (SEGMENT + SEGMENT_OVERHEAD);

  /** The bytes of the last {@link TimeBudget#UPLINK_WINDOW_MS}. */
  private static final class Window {
    private final int[] slices = new int[SLICES];
    private long slice = Long.MIN_VALUE / 2;
    private int bytes;

    int bytesAt(long nowMs) {
      long now = Math.floorDiv(nowMs, SLICE_MS);
      for (slice = Math.max(slice, now - SLICES); slice < now; ) {
        int at = Math.floorMod(++slice, SLICES);
        bytes -= slices[at];
        slices[at] = 0;
      }
      return bytes;
    }

    void add(int more, long nowMs) {
      bytesAt(nowMs);
      addToLast(more);
    }

    void addToLast(int more) {
      bytes += more;
      slices[Math.floorMod(slice, SLICES)] += more;
    }
  }

  /** What was last seen of one socket. */
  private static final class Followed {
    final Connection connection;
    Connection.Transmission seen = Connection.Transmission.NONE;

    Followed(Connection connection) {
      this.connection = connection;
    }

    int outstandingBytes() {
      return seen.waitingBytes() + seen.unacknowledgedBytes();
    }
  }

  private final List<Followed> sockets = new ArrayList<>();

  /** What the sockets were given. */
  private final Window written = new Window();

  /** What has left them, with retransmissions. */
  private final Window left = new Window();

  private int lastTaken;
  private int withheld;
  private long withheldUntilMs;

  /** What a message costs with its length, TLS, TCP and IP. */
  static int wireBytes(int messageBytes) {
    int encrypted = messageBytes + 4 + TLS_OVERHEAD * (1 + messageBytes / TLS_RECORD);
    return encrypted + SEGMENT_OVERHEAD * (1 + encrypted / SEGMENT);
  }

  private static int withHeaders(long socketBytes) {
    return (int) ((socketBytes * (SEGMENT + SEGMENT_OVERHEAD) + SEGMENT - 1) / SEGMENT);
  }

  /** A switch must be able to reach a standby while its home's socket is sending again in vain. */
  boolean takeForControl(int wireBytes, long nowMs) {
    observe(nowMs);
    int onWire = CEILING - LAST_ROOM - left.bytesAt(nowMs) - waiting();
    return take(wireBytes, Math.min(LIMIT - written.bytesAt(nowMs), onWire), nowMs);
  }

  boolean takeForReports(int wireBytes, long nowMs) {
    observe(nowMs);
    int resend = Math.min(wireBytes, Budgets.UNACKNOWLEDGED_BYTES);
    return take(wireBytes, Math.min(room(nowMs), roomWithResends(nowMs) - resend), nowMs);
  }

  /** The longest message of reports that could be taken now. */
  int roomForReports(long nowMs) {
    observe(nowMs);
    int room = Math.max(0, Math.min(room(nowMs), roomWithResends(nowMs) / 2));
    return room - (wireBytes(room) - room);
  }

  private int room(long nowMs) {
    return Math.min(
        LIMIT - CONTROL_RESERVE - withheld(nowMs) - written.bytesAt(nowMs),
        LIMIT - left.bytesAt(nowMs) - waiting());
  }

  /** For a message and its own resend, if all that is outstanding must be sent once more too. */
  private int roomWithResends(long nowMs) {
    return CEILING - CONTROL_RESERVE - left.bytesAt(nowMs) - waiting() - outstanding();
  }

  private int waiting() {
    int bytes = 0;
    for (Followed socket : sockets) {
      bytes += withHeaders(socket.seen.waitingBytes());
    }
    return bytes;
  }

  private int outstanding() {
    int bytes = 0;
    for (Followed socket : sockets) {
      bytes += withHeaders(socket.outstandingBytes());
    }
    return bytes;
  }

  /** Whether sockets hold so much that they should be observed again soon. */
  boolean isWatchful() {
    return waiting() > 0 || outstanding() > LAST_ROOM;
  }

  /**
   * Whether retransmissions have used up even the room that was left for them, and this connection
   * has more to send. It must then be ended.
   */
  boolean mustEnd(Connection connection, long nowMs) {
    return left.bytesAt(nowMs) > CEILING - LAST_ROOM
        && sockets.stream()
            .anyMatch(each -> each.connection == connection && each.outstandingBytes() > SEGMENT);
  }

  /** Charges what has left the sockets since they were last observed, as if it left now. */
  void observe(long nowMs) {
    for (Followed socket : sockets) {
      if (socket.outstandingBytes() > 0) {
        observe(socket, 0, nowMs);
      }
    }
  }

  private void observe(Followed socket, int writtenBytes, long nowMs) {
    Connection.Transmission before = socket.seen;
    socket.seen = socket.connection.transmission();
    int gone =
        writtenBytes + withHeaders(before.waitingBytes()) - withHeaders(socket.seen.waitingBytes());
    int resent = withHeaders(socket.seen.resentBytes() - before.resentBytes());
    left.add(Math.max(0, gone) + resent, nowMs);
  }

  /** For a connection that has been closed, from which nothing more can leave. */
  void forget(Connection connection, long nowMs) {
    for (Followed socket : sockets) {
      if (socket.connection == connection) {
        observe(socket, 0, nowMs);
      }
    }
    sockets.removeIf(socket -> socket.connection == connection);
  }

  /** Keeps room for bytes that are stuck in a socket, and may leave at any time until then. */
  void withhold(int wireBytes, long nowMs, long untilMs) {
    withheld = withheld(nowMs) + wireBytes;
    withheldUntilMs = untilMs + SLICES * SLICE_MS;
  }

  private int withheld(long nowMs) {
    return nowMs < withheldUntilMs ? withheld : 0;
  }

  /**
   * Dates the bytes last taken by when they were written, as the thread may have been held up.
   * Those that the socket holds back are charged when they leave.
   */
  void written(Connection connection, long nowMs) {
    written.addToLast(-lastTaken);
    left.addToLast(-lastTaken);
    written.add(lastTaken, nowMs);
    observe(followed(connection), lastTaken, nowMs);
    lastTaken = 0;
  }

  private Followed followed(Connection connection) {
    for (Followed socket : sockets) {
      if (socket.connection == connection) {
        return socket;
      }
    }
    sockets.add(new Followed(connection));
    return sockets.get(sockets.size() - 1);
  }

  /** For bytes that have left already. */
  void takeAnyway(int wireBytes, long nowMs) {
    take(wireBytes, Integer.MAX_VALUE, nowMs);
  }

  private boolean take(int bytes, int room, long nowMs) {
    lastTaken = bytes > room ? 0 : bytes;
    written.add(lastTaken, nowMs);
    left.add(lastTaken, nowMs);
    return bytes <= room;
  }
}
