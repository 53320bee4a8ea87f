package org.highwater.wire.tls;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;

/**
 * The version of everything that switches and coordinators send to each other, and of the commands
 * in the log. It rises with every change that the last release would misread.
 *
 * <p>A build speaks its own version and the one before. Each connection finds the newest that both
 * ends have, by application-layer protocol negotiation (ALPN, RFC 7301). That is only a ceiling:
 * reports and commands are passed on to other nodes, so every node writes the <em>cluster's</em>
 * version, which the log holds and {@code highwater upgrade finalize} raises.
 */
public final class WireVersion {
  /**
   * That of a state which names none. No earlier wire can share a cluster with this one, so a state
   * that an earlier release saved is upgraded by a stop, and then has this version.
   */
  public static final int FIRST = 9;

  private static final List<Integer> SPOKEN = List.of(9, 10);
  private static final String PREFIX = "highwater/";

  /** Lets the handshake finish without a match, so that the refusal can name the other end. */
  static final ApplicationProtocolConfig NEGOTIATION =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          names());

  /** The other end holds a good certificate, but has no version in common with this one. */
  public static final class MismatchException extends SSLHandshakeException {
    private static final long serialVersionUID = 1;

    MismatchException(Identity peer) {
      super(
          "%s does not speak %s, this program's wire version: upgrade the older of the two, by the steps in the changelog"
              .formatted(peer.name(), String.join(" or ", names())));
    }
  }

  private WireVersion() {}

  public static int oldest() {
    return SPOKEN.getFirst();
  }

  public static int newest() {
    return SPOKEN.getLast();
  }

  /** As the handshake names them, newest first. */
  public static List<String> names() {
    return SPOKEN.reversed().stream().map(version -> PREFIX + version).toList();
  }

  /** Returns the version that a finished handshake with {@code peer} has agreed on. */
  public static int require(SslHandler handshake, Identity peer) throws MismatchException {
    String agreed = handshake.applicationProtocol();
    if (agreed == null || !names().contains(agreed)) {
      throw new MismatchException(peer);
    }
    return Integer.parseInt(agreed.substring(PREFIX.length()));
  }
}
