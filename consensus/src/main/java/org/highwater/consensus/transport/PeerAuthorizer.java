package org.highwater.consensus.transport;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;

/** Decides who may talk to the log: coordinators whose certificates are not revoked. */
public record PeerAuthorizer(
    Supplier<SslContext> server, Supplier<SslContext> client, Predicate<BigInteger> revoked) {
  public static PeerAuthorizer of(Credentials credentials, Predicate<BigInteger> revoked)
      throws IOException {
    return new PeerAuthorizer(credentials.serverContexts(), credentials.clientContexts(), revoked);
  }

  /**
   * Returns why the peer is refused, if it is. It is asked for every message in both directions, so
   * that a revocation also ends the connections that are open.
   */
  Optional<String> refusal(Identity peer) {
    if (peer.role() != Identity.Role.COORDINATOR) {
      return Optional.of(peer.name() + " is not a coordinator");
    }
    return revoked.test(peer.serial())
        ? Optional.of("the certificate of " + peer.name() + " is revoked")
        : Optional.empty();
  }
}
