package org.highwater.wire.link;

import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;

/**
 * One authenticated, ordered stream of messages. The switch's and the coordinator's logic see the
 * network only through this, so they run unchanged over TLS sockets and in a simulation.
 */
public interface Connection {
  /** What happens to a connection. Called on the thread that owns the logic, never reentrantly. */
  interface Listener {
    void opened(Connection connection, Identity peer);

    /** May throw {@link BadFrameException}, which closes this connection and nothing else. */
    void received(Connection connection, byte[] message);

    /** Also when it never opened, or was closed from this side. */
    void closed(Connection connection);
  }

  /** Makes connections. */
  interface Dialer {
    Connection dial(String address, Listener listener);
  }

  /**
   * What TCP has done with the encrypted bytes that its socket has taken.
   *
   * @param waitingBytes have not left yet
   * @param unacknowledgedBytes have left, and may have to leave again
   * @param resentBytes all that have left again so far
   */
  record Transmission(int waitingBytes, int unacknowledgedBytes, long resentBytes) {
    public static final Transmission NONE = new Transmission(0, 0, 0);
  }

  /** Never blocks. Does nothing once closed. */
  void send(byte[] message);

  /** Sends one message of these two parts. The caller may reuse both once this returns. */
  default void send(byte[] head, ByteBuffer body) {
    send(ByteBuffer.allocate(head.length + body.remaining()).put(head).put(body).array());
  }

  /** Does not wait to share a write with later messages, for a sender that paces itself. */
  default void sendAtOnce(byte[] message) {
    send(message);
  }

  /** Whether the socket has yet to take some of what was sent at once. */
  default boolean isBackedUp() {
    return false;
  }

  /** As it is now, or as it was when the connection closed. Nothing where the socket cannot say. */
  default Transmission transmission() {
    return Transmission.NONE;
  }

  /** The least that TCP has seen in the last minutes. Empty where the socket cannot say. */
  default OptionalInt leastRoundTripMs() {
    return OptionalInt.empty();
  }

  /**
   * Prepares TCP to send a burst within the next seconds, at up to this rate. It does nothing where
   * the socket cannot be told.
   */
  default void expectBurst(long bytesPerSecond) {}

  /** How long the message that the listener is now given has waited for the listener's thread. */
  default int waitedMs() {
    return 0;
  }

  /** The newest {@link WireVersion} that both ends speak. */
  default int wireVersion() {
    return WireVersion.newest();
  }

  /** Closes a switch's connection, and tries to tell it why, in a word such as {@code revoked}. */
  default void refuse(String reason) {
    close();
  }

  /** Drops whatever has not been sent yet. */
  void close();
}
