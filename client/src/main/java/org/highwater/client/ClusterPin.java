package org.highwater.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a client talks to: the first that served it. Every later request names it, and a
 * coordinator of any other refuses that request before looking at it. Safe for any thread.
 */
final class ClusterPin {
  static final String HEADER = "Highwater-Cluster";

  /** The status of that refusal. */
  static final int OTHER_CLUSTER = 421;

  static final String MISMATCH = "it belongs to another cluster";

  private @Nullable String id;

  synchronized Optional<String> id() {
    return Optional.ofNullable(id);
  }

  /**
   * Whether a successful reply may be used. It can be another cluster's only if its request left
   * before the first reply came.
   */
  synchronized boolean accepts(@Nullable String replied) {
    id = id == null ? replied : id;
    return replied == null || replied.equals(id);
  }
}
