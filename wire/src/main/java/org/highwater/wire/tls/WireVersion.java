package org.highwater.wire.tls;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLHandshakeException;

/**
 * The version of everything that switches and coordinators send to each other. It is agreed in the
 * TLS handshake by application-layer protocol negotiation (ALPN, RFC 7301), so no message has to be
 * parsed before both ends know that they read it alike.
 */
public final class WireVersion {
  /** The number rises with every change that the last release would misread. */
  public static final String NAME = "highwater/7";

  /** Lets the handshake finish without a match, so that the refusal can name the other end. */
  static final ApplicationProtocolConfig NEGOTIATION =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          NAME);

  /** The other end holds a good certificate, but speaks another version or names none. */
  public static final class MismatchException extends SSLHandshakeException {
    private static final long serialVersionUID = 1;

    MismatchException(Identity peer) {
      super(
          "%s does not speak %s, this program's wire version: run releases with the same wire version on both"
              .formatted(peer.name(), NAME));
    }
  }

  private WireVersion() {}

  /** Checks a finished handshake with {@code peer}. */
  public static void require(SslHandler handshake, Identity peer) throws MismatchException {
    if (!NAME.equals(handshake.applicationProtocol())) {
      throw new MismatchException(peer);
    }
  }
}
