package org.highwater.consensus.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;

/** Who may talk to the log: coordinators whose certificates are not revoked. */
public record PeerAuthorizer(SslContext server, SslContext client, Predicate<BigInteger> revoked) {
  public static PeerAuthorizer of(Credentials credentials, Predicate<BigInteger> revoked)
      throws IOException {
    return new PeerAuthorizer(credentials.serverContext(), credentials.clientContext(), revoked);
  }

  Identity identify(Channel channel) throws SSLException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    Identity peer = Identity.of(tls.engine().getSession());
    check(peer);
    WireVersion.require(tls, peer);
    return peer;
  }

  /** Called for every message, so that a revocation also ends connections that are open. */
  void check(Identity peer) throws SSLPeerUnverifiedException {
    if (peer.role() != Identity.Role.COORDINATOR) {
      throw new SSLPeerUnverifiedException(peer.name() + " is not a coordinator");
    }
    if (revoked.test(peer.serial())) {
      throw new SSLPeerUnverifiedException("the certificate of " + peer.name() + " is revoked");
    }
  }
}
