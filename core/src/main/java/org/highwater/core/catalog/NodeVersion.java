package org.highwater.core.catalog;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a switch or a coordinator says that it runs.
 *
 * @param wireVersion the newest that it speaks
 */
public record NodeVersion(String version, int wireVersion) {
  private static final Pattern PRINTABLE = Pattern.compile("[\\w.+~-]{1,80}");

  /** Empty if the node has told none, or one that is not fit to be shown. */
  public static Optional<NodeVersion> told(String version, int wireVersion) {
    return Optional.of(new NodeVersion(version, wireVersion))
        .filter(unused -> PRINTABLE.matcher(version).matches());
  }
}
