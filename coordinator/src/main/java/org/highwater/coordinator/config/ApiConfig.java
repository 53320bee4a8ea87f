package org.highwater.coordinator.config;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.config.Setting;
import org.jspecify.annotations.Nullable;

/**
 * Where and how the HTTP API is served.
 *
 * @param certificate a PEM chain for HTTPS; null for plain HTTP
 * @param maxRequestBytes the largest request body
 * @param requestsPerSecond for each token that is not unlimited, at each coordinator
 * @param streamsPerToken open streams, likewise
 * @param maxConnections that have shown a token, over all tokens
 */
public record ApiConfig(
    InetSocketAddress listen,
    @Nullable Path certificate,
    @Nullable Path key,
    int maxRequestBytes,
    int requestsPerSecond,
    int streamsPerToken,
    int maxConnections,
    @Nullable SignOnConfig signOn) {

  static ApiConfig read(Setting api) {
    api.allowing(
        "listen",
        "certificate",
        "key",
        "allow_plain_http",
        "max_request_bytes",
        "requests_per_second",
        "streams_per_token",
        "max_connections",
        "oidc");
    InetSocketAddress named = api.get("listen").parsed("host:port", Addresses::hostAndPort);
    InetSocketAddress listen = Addresses.resolve(named.getHostString(), named.getPort());
    boolean https = api.get("certificate").isPresent() || api.get("key").isPresent();
    // On, the API needs no certificate beyond loopback. No gain in speed was measured, and no
    // journal entry weighs it: docs/how-to/access.md has the advice. It is off because tokens would
    // cross the network in the clear. Turn it on behind a proxy that does TLS.
    boolean plainAllowed = api.get("allow_plain_http").or(false, Setting::flag);
    if (!https && !plainAllowed && !listen.getAddress().isLoopbackAddress()) {
      throw api.get("listen")
          .wrong(
              "tokens would cross the network in the clear: set api.certificate and api.key,"
                  + " or api.allow_plain_http: true");
    }
    if (https) {
      requirePair(api.get("certificate"), api.get("key"));
    }
    return new ApiConfig(
        listen,
        https ? api.get("certificate").readableFile() : null,
        https ? api.get("key").readableFile() : null,
        api.get("max_request_bytes").integer(256 * 1024, 1024),
        api.get("requests_per_second").integer(100, 1),
        api.get("streams_per_token").integer(16, 1),
        api.get("max_connections").integer(4_096, 16),
        api.get("oidc").or(null, SignOnConfig::read));
  }

  private static void requirePair(Setting certificate, Setting key) {
    try {
      ApiKeyPair.read(certificate.readableFile(), key.readableFile());
    } catch (IOException e) {
      throw key.wrong(e.getMessage());
    }
  }
}
