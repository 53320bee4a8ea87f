package org.highwater.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param coordinators their API addresses. Those of the nearest site are tried first, and equals in
 *     this order
 * @param authority a PEM file of the authorities to trust for HTTPS; null for the JDK's own
 * @param attemptTimeout how long one coordinator gets to reply at first; doubles with each round. A
 *     submission or an edit stays for up to 6 s with one that says it is ready
 * @param totalTimeout how long a request is retried in all
 * @param idleTimeout how long a stream may be quiet before it moves to another coordinator
 */
public record ClientSettings(
    List<URI> coordinators,
    String token,
    @Nullable Path authority,
    Duration attemptTimeout,
    Duration totalTimeout,
    Duration idleTimeout) {
  public ClientSettings {
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("at least one coordinator is needed");
    }
    for (URI address : coordinators) {
      if (address.getHost() == null || !String.valueOf(address.getScheme()).matches("https?")) {
        throw new IllegalArgumentException("not an http:// or https:// address: " + address);
      }
    }
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException("a token is printable ASCII without spaces");
    }
    coordinators =
        coordinators.stream().map(uri -> URI.create(uri.toString().replaceAll("/+$", ""))).toList();
  }

  /**
   * Returns the defaults. A stream times out after missing three of the heartbeats that a
   * coordinator sends every 250 ms. The other two times were chosen by judgement, to outlast an
   * election.
   */
  public static ClientSettings of(List<URI> coordinators, String token) {
    return new ClientSettings(
        coordinators,
        token,
        null,
        Duration.ofSeconds(2),
        Duration.ofSeconds(30),
        Duration.ofMillis(750));
  }

  public ClientSettings withAuthority(@Nullable Path pem) {
    return new ClientSettings(coordinators, token, pem, attemptTimeout, totalTimeout, idleTimeout);
  }

  public ClientSettings withAttemptTimeout(Duration timeout) {
    return new ClientSettings(coordinators, token, authority, timeout, totalTimeout, idleTimeout);
  }

  public ClientSettings withTotalTimeout(Duration limit) {
    return new ClientSettings(coordinators, token, authority, attemptTimeout, limit, idleTimeout);
  }

  public ClientSettings withIdleTimeout(Duration limit) {
    return new ClientSettings(coordinators, token, authority, attemptTimeout, totalTimeout, limit);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "ClientSettings" + coordinators;
  }
}
