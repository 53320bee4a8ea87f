package org.highwater.aggregation.cluster;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Greeting;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.tls.Identity;

/**
 * Another coordinator: the connections to it, and how far behind its acknowledgements are. Each
 * side dials three connections and speaks only on those, so that heartbeats, merges and spare
 * copies with statistics never queue behind each other. Heartbeats acknowledge all three.
 */
final class Peer implements Connection.Listener {
  /** The connections that each side dials, in their order. */
  private enum Channel {
    HEARTBEATS,
    MERGES,
    SPARE_COPIES
  }

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Past this, a new connection heals sooner than TCP's backed-off retransmissions. */
  private static final int REDIAL_SILENT_MS = 2_500;

  /** 1 Gbit/s. That sends a calm epoch's burst in less than a round trip between sites. */
  private static final long LEAST_BURST_BYTES_PER_SECOND = 125_000_000;

  /** Numbered messages on one connection. It is judged by its progress, however much is queued. */
  private static final class Progress {
    private long sent;
    private long acknowledged;
    private long sinceMs;

    void onSent(long number, long now) {
      sinceMs = acknowledged >= sent ? now : sinceMs;
      sent = number;
    }

    void onAcknowledged(long number, long now) {
      sinceMs = number > acknowledged ? now : sinceMs;
      acknowledged = Math.max(acknowledged, number);
    }

    long waitingSinceMs() {
      return acknowledged >= sent ? Long.MAX_VALUE : sinceMs;
    }
  }

  private record Sent(long number, int bytes, long atMs) {}

  /** Its name and its address for peers never change. */
  Member member;

  final Replication replication = new Replication();
  final CopyRate copyRate = new CopyRate();
  QueueDelay delay = new QueueDelay();

  /** The most bytes of spare copies a second that it is to send here. */
  long copyBytesPerSecond = CopyRate.UNLIMITED;

  final Suspicion suspicion = new Suspicion();

  /** Whether a majority has left it out of the view for so long that its switches are to move. */
  boolean dismissed = true;

  /** As of the last tick. */
  boolean reachable;

  /** Until it has heard of this node's start, and has nothing more to send it again. */
  boolean owesRepairs = true;

  long lastLateMs = NEVER;

  /** Since when its link has been late without a break; Long.MAX_VALUE if it is not late. */
  long lateSinceMs = Long.MAX_VALUE;

  /** When it last lagged no more than a healthy peer may. */
  long promptMs = NEVER;

  /** The numbers of the last spare copy and merge message that this node has from it. */
  long spareNumber;

  long mergeNumber;

  /** The numbers of the last batch of statistics that each has from the other. */
  long statsNumber;

  long statsAcknowledged;

  final HeartbeatNews news = new HeartbeatNews();

  private final Greeting greeting;
  private final Clock clock;
  private final Consumer<Peer> onReset;
  private final List<Connection> inbound = new ArrayList<>();
  private final List<Connection> outbound = new ArrayList<>();
  private final Progress merges = new Progress();
  private final Progress spares = new Progress();

  /** The messages of merges that it has not acknowledged, the oldest first. */
  private final Deque<Sent> unacknowledged = new ArrayDeque<>();

  private long unacknowledgedBytes;
  private long bytesSinceBurst;
  private int opened;
  private long incarnation;
  private long dialedMs = NEVER;

  /** When its last heartbeat arrived, and the time in that. */
  private long heardMs = NEVER;

  private long heardSentMs;

  /** When this node sent the last heartbeat that the peer has acknowledged. */
  private long acknowledgedMs = NEVER;

  private long silenceIgnoredUntilMs = NEVER;
  private long sampledMs = NEVER;

  /**
   * @param onReset told whenever messages to or from the peer may have been lost
   */
  Peer(Member member, Greeting greeting, Clock clock, Consumer<Peer> onReset) {
    this.greeting = greeting;
    this.member = member;
    this.clock = clock;
    this.onReset = onReset;
  }

  void keepConnected(Connection.Dialer dialer, long now) {
    // A handshake can be slow, but hardly that of a peer whose own has got through.
    int factor = isOpen() || now - heardMs < TimeBudget.SILENCE_MS ? 1 : 4;
    if (now - Math.max(waitingSinceMs(), dialedMs) > (long) REDIAL_SILENT_MS * factor) {
      disconnect();
    }
    if (outbound.isEmpty() && now - dialedMs > TimeBudget.PAUSE_TOLERANCE_MS) {
      dialedMs = now;
      while (outbound.size() < Channel.values().length) {
        outbound.add(dialer.dial(member.peerAddress(), this));
      }
    }
  }

  void disconnect() {
    boolean wasOpen = isOpen();
    outbound.forEach(Connection::close);
    outbound.clear();
    opened = 0;
    acknowledgedMs = NEVER;
    unacknowledged.clear();
    unacknowledgedBytes = 0;
    silenceIgnoredUntilMs = NEVER;
    merges.acknowledged = merges.sent;
    spares.acknowledged = spares.sent;
    replication.rewind();
    news.onDisconnect();
    if (wasOpen) {
      onReset.accept(this);
    }
  }

  OptionalInt leastRoundTripMs() {
    return isOpen() ? outbound.getFirst().leastRoundTripMs() : OptionalInt.empty();
  }

  boolean isOpen() {
    return opened == Channel.values().length;
  }

  /** How long no heartbeat has come from it. Without connections both ways, that is for ever. */
  long quietForMs(long now) {
    return now - Math.max(acknowledgedMs == NEVER ? NEVER : heardMs, silenceIgnoredUntilMs);
  }

  /** How long a heartbeat has been unacknowledged, or another connection has been stalled. */
  long lagMs(long now) {
    return now - waitingSinceMs();
  }

  /**
   * By how much its acknowledgements of merges' messages trail those of heartbeats. A narrow link
   * with a short queue shows in nothing else: it makes steady progress, and heartbeats are on time.
   *
   * @param narrowBytesPerSecond the time that the waiting bytes take at this rate is not counted
   */
  long mergeLagMs(long narrowBytesPerSecond, long now) {
    return unacknowledged.isEmpty()
        ? 0
        : acknowledgedMs
            - unacknowledged.peek().atMs()
            - 1_000 * unacknowledgedBytes / Math.max(1, narrowBytesPerSecond);
  }

  /** Whether heartbeats get through in both directions, however slow the rest is. */
  boolean answers(long now) {
    return now - Math.max(acknowledgedMs, silenceIgnoredUntilMs) <= TimeBudget.SILENCE_MS;
  }

  private long waitingSinceMs() {
    long stalledMs = Math.min(merges.waitingSinceMs(), spares.waitingSinceMs());
    return Math.max(Math.min(acknowledgedMs, stalledMs), silenceIgnoredUntilMs);
  }

  /**
   * This node stood still, so the silence until now was its own. If it has heard nothing since its
   * last stall either, the time between the two counts, or stalls in a row would hide a dead peer.
   */
  void excuseStall(long gapMs, long now) {
    silenceIgnoredUntilMs = heardMs < silenceIgnoredUntilMs ? silenceIgnoredUntilMs + gapMs : now;
  }

  /** Whether it has acknowledged a heartbeat that this node sent at that time or later. */
  boolean hasAcknowledged(long sentMs) {
    return acknowledgedMs >= sentMs;
  }

  /** Adds this node's acknowledgements. */
  void sendHeartbeat(PeerHeartbeat.Builder heartbeat, long now) {
    if (isOpen()) {
      news.shorten(heartbeat);
      heartbeat.setHears(incarnation).setHeardSentMs(heardSentMs).setHeardAgoMs(now - heardMs);
      heartbeat.setSpareNumber(spareNumber).setMergeNumber(mergeNumber).setStatsNumber(statsNumber);
      heartbeat.setRepairing(replication.isRepairing());
      heartbeat.clearCopyBytesPerSecond();
      if (copyBytesPerSecond != CopyRate.UNLIMITED) {
        heartbeat.setCopyBytesPerSecond(copyBytesPerSecond);
      }
      PeerMessage message = PeerMessage.newBuilder().setHeartbeat(heartbeat).build();
      send(Channel.HEARTBEATS, Messages.control(message));
    }
  }

  /** Only while it is open. */
  void sendMerge(MergeMessage message) {
    merges.onSent(merges.sent + 1, clock.monotonicMs());
    PeerMessage numbered =
        PeerMessage.newBuilder().setMerge(message).setNumber(merges.sent).build();
    byte[] bytes = Messages.control(numbered);
    unacknowledged.add(new Sent(merges.sent, bytes.length, clock.monotonicMs()));
    unacknowledgedBytes += bytes.length;
    bytesSinceBurst += bytes.length;
    send(Channel.MERGES, bytes);
  }

  /** Lets the next merge send, in one round trip, as much as was sent since the last call. */
  void expectMerge() {
    if (isOpen()) {
      long rate = 1_000 * bytesSinceBurst / Math.max(1, leastRoundTripMs().orElse(0));
      outbound
          .get(Channel.MERGES.ordinal())
          .expectBurst(Math.max(LEAST_BURST_BYTES_PER_SECOND, rate));
    }
    bytesSinceBurst = 0;
  }

  /** Only while it is open. */
  void sendSpare(byte[] head, ByteBuffer frame) {
    spares.onSent(replication.lastNumber(), clock.monotonicMs());
    outbound.get(Channel.SPARE_COPIES.ordinal()).send(head, frame);
  }

  /** Only while it is open. */
  void sendStats(byte[] message) {
    send(Channel.SPARE_COPIES, message);
  }

  private void send(Channel channel, byte[] message) {
    outbound.get(channel.ordinal()).send(message);
  }

  /**
   * Returns whether the peer has restarted since its last heartbeat. One whose monotonic clock has
   * gone back was put back with its machine, and has lost as much.
   *
   * @param waitedMs for this thread, which is no queue on the link
   */
  boolean onHeartbeat(PeerHeartbeat heartbeat, long ownIncarnation, int waitedMs, long now) {
    boolean restarted =
        incarnation != 0
            && (heartbeat.getIncarnation() != incarnation
                || heartbeat.getLinks(0).getSentMs() < heardSentMs);
    incarnation = heartbeat.getIncarnation();
    heardSentMs = heartbeat.getLinks(0).getSentMs();
    heardMs = now;
    delay = restarted ? new QueueDelay() : delay;
    delay.onHeartbeat(heardSentMs + waitedMs, now);
    replication.limitTo(
        heartbeat.hasCopyBytesPerSecond() ? heartbeat.getCopyBytesPerSecond() : CopyRate.UNLIMITED);
    // If this node was put back, the peer may still be acknowledging the life that was undone.
    if (heartbeat.getHears() == ownIncarnation && heartbeat.getHeardSentMs() <= now && isOpen()) {
      acknowledgedMs = Math.max(acknowledgedMs, heartbeat.getHeardSentMs());
      owesRepairs = heartbeat.getRepairing();
      merges.onAcknowledged(heartbeat.getMergeNumber(), now);
      while (!unacknowledged.isEmpty() && unacknowledged.peek().number() <= merges.acknowledged) {
        unacknowledgedBytes -= unacknowledged.poll().bytes();
      }
      spares.onAcknowledged(heartbeat.getSpareNumber(), now);
      statsAcknowledged = heartbeat.getStatsNumber();
      replication.acknowledge(heartbeat.getSpareNumber());
      // Around a close, heartbeats come far more often than the window can have an effect.
      if (now - sampledMs >= TimeBudget.HEARTBEAT_MS / 2) {
        sampledMs = now;
        replication.window.onRoundTrip(now - acknowledgedMs - heartbeat.getHeardAgoMs());
      }
    }
    return restarted;
  }

  /** The peer dials all its connections anew together, so one more replaces them all. */
  void addInbound(Connection connection) {
    if (inbound.size() == Channel.values().length) {
      closeInbound();
    }
    inbound.add(connection);
  }

  boolean hasInbound(Connection connection) {
    return inbound.contains(connection);
  }

  void closeInbound() {
    inbound.forEach(Connection::close);
    inbound.clear();
    spareNumber = 0;
    mergeNumber = 0;
    statsNumber = 0;
    acknowledgedMs = NEVER;
    silenceIgnoredUntilMs = NEVER;
    onReset.accept(this);
  }

  @Override
  public void opened(Connection connection, Identity peer) {
    if (outbound.contains(connection)) {
      if (peer.role() != Identity.Role.COORDINATOR || !peer.name().equals(member.name())) {
        disconnect();
        return;
      }
      connection.send(Messages.control(PeerMessage.newBuilder().setGreeting(greeting).build()));
      if (++opened == Channel.values().length) {
        dialedMs = clock.monotonicMs();
        onReset.accept(this);
      }
    }
  }

  @Override
  public void received(Connection connection, byte[] message) {
    throw new BadFrameException("a peer speaks only on the connections that it dialed");
  }

  @Override
  public void closed(Connection connection) {
    if (outbound.contains(connection)) {
      disconnect();
    }
  }
}
