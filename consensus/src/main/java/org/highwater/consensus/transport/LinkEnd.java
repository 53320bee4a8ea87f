package org.highwater.consensus.transport;

import org.highwater.consensus.seats.CrashVector;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.time.Clock;
import org.highwater.wire.link.Connection;

/**
 * What both ends of a connection do alike: each sends this node's crash vector and time with every
 * message, and shows the other's to the {@link Seats}. Safe for any thread.
 */
final class LinkEnd {
  private final String peer;
  private final Connection connection;
  private final Seats seats;
  private final Clock clock;
  private volatile long echoMs = Seats.NO_ECHO;

  LinkEnd(String peer, Connection connection, Seats seats, Clock clock) {
    this.peer = peer;
    this.connection = connection;
    this.seats = seats;
    this.clock = clock;
  }

  LinkMessage receive(byte[] bytes) {
    LinkMessage message = LinkMessage.decode(bytes);
    echoMs = message.sentMs();
    seats.hear(peer, message.vector(), message.sentMs(), message.echoMs());
    return message;
  }

  /** Whether this request, or the reply to one of that kind, counts. Anyone may poll. */
  boolean mayActOn(MessageKind request, LinkMessage message) {
    return request == MessageKind.STATUS || seats.mayActOn(peer, message.vector());
  }

  /** For a message that promises nothing. */
  void send(MessageKind kind, long call, byte[] body) {
    send(kind, call, seats.vector(), body);
  }

  private void send(MessageKind kind, long call, CrashVector vector, byte[] body) {
    // In this order, since the echo must be from before the time of sending.
    long echo = echoMs;
    connection.send(new LinkMessage(kind, call, clock.monotonicMs(), echo, vector, body).encode());
  }

  /** Returns false, and sends nothing, if this process no longer speaks as that run. */
  boolean sendAs(Run run, MessageKind kind, long call, byte[] body) {
    CrashVector vector = seats.vector();
    boolean isCurrent = vector.sender().equals(run);
    if (isCurrent) {
      send(kind, call, vector, body);
    }
    return isCurrent;
  }
}
