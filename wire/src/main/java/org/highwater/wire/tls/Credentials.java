package org.highwater.wire.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** PEM files: the cluster's authority, and this node's certificate and PKCS #8 key. */
public record Credentials(Path authority, Path certificate, Path key) {
  private static final String PROTOCOL = "TLSv1.3";

  /** For accepting connections, from holders of the authority's certificates only. */
  public SslContext serverContext() throws IOException {
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
        .trustManager(authority.toFile())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(PROTOCOL)
        .applicationProtocolConfig(WireVersion.NEGOTIATION)
        .build();
  }

  /** For making connections. The caller checks the peer's {@link Identity}, not its host name. */
  public SslContext clientContext() throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(certificate.toFile(), key.toFile())
        .trustManager(authority.toFile())
        .endpointIdentificationAlgorithm(null)
        .protocols(PROTOCOL)
        .applicationProtocolConfig(WireVersion.NEGOTIATION)
        .build();
  }
}
