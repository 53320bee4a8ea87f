package org.highwater.agent;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.tls.Credentials;

/**
 * What one switch needs to run.
 *
 * @param id must be the one in its certificate
 * @param coordinators {@code host:port} of coordinators' switch ports; it learns of others from
 *     them
 * @param site without one, it takes the nearest
 * @param revokedSerials of coordinators' certificates that it refuses from its start
 * @param revocationsFile where it keeps the revocations that it is told of; its receipts and its
 *     spool go beside that
 */
public record SwitchSettings(
    int id,
    List<String> coordinators,
    Optional<String> site,
    Credentials credentials,
    RecordSource source,
    List<BigInteger> revokedSerials,
    Path revocationsFile) {
  /** Where its undelivered reports wait for its next process. It is named as that file is. */
  Path reportsFolder() {
    String name = revocationsFile.getFileName().toString();
    return revocationsFile.resolveSibling(name.replaceFirst("\\.revoked$", "") + ".reports");
  }
}
