package org.highwater.agent;

import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.link.Connection;
import org.highwater.wire.tls.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials coordinators for a switch, and hangs up on any whose certificate is revoked before a word
 * has passed in either direction. A serial number that it has once learned stays revoked, so a
 * revoked coordinator cannot clear itself.
 */
final class RevocationCheckingDialer implements Connection.Dialer {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationCheckingDialer.class);

  private final Connection.Dialer dialer;
  private final Set<BigInteger> logged = new HashSet<>();
  private final Map<Connection, Identity> open = new HashMap<>();
  private KnownRevocations known = new KnownRevocations();

  RevocationCheckingDialer(Connection.Dialer dialer) {
    this.dialer = dialer;
  }

  /** Before anything is added or dialled. */
  void keepIn(KnownRevocations kept) {
    known = kept;
  }

  Revocations heard() {
    return known.heard();
  }

  /** Refuses these on the operator's word. */
  void configure(Collection<BigInteger> serials) {
    known.configure(serials);
    closeRevoked();
  }

  /** Closes the open connections whose certificates have been revoked since they were opened. */
  void closeRevoked() {
    open.entrySet().removeIf(each -> closeIfRevoked(each.getKey(), each.getValue()));
  }

  private boolean closeIfRevoked(Connection connection, Identity peer) {
    if (!known.contains(peer.serial())) {
      return false;
    }
    if (logged.add(peer.serial())) {
      LOG.warn("Refusing {}: its certificate is revoked", peer.name());
    }
    connection.close();
    return true;
  }

  @Override
  public Connection dial(String address, Connection.Listener listener) {
    return dialer.dial(
        address,
        new Connection.Listener() {
          @Override
          public void opened(Connection connection, Identity peer) {
            if (!closeIfRevoked(connection, peer)) {

              open.put(connection, peer);
              listener.opened(connection, peer);
            }
          }

          @Override
          public void received(Connection connection, byte[] message) {
            if (open.containsKey(connection)) {
              listener.received(connection, message);
            }
          }

          @Override
          public void closed(Connection connection) {
            open.remove(connection);
            listener.closed(connection);
          }
        });
  }
}
