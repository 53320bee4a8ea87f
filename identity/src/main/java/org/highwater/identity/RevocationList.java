package org.highwater.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.tls.RevocationFile;

/**
 * The file {@code ca.revoked} beside an authority's certificate. It records what the authority has
 * revoked, and gives a restore the revocations that came after its backup.
 */
public final class RevocationList {
  private final Path file;

  public RevocationList(Path authorityCertificate) {
    file = authorityCertificate.resolveSibling("ca.revoked");
  }

  /** Whether this is the authority's own directory, or has been given a copy of its list. */
  public boolean isAtHand() {
    return Files.exists(file) || Authority.isIn(file.resolveSibling(""));
  }

  /** For whatever makes a cluster from a disk or a backup, which may lack the last revocations. */
  public void requireAtHand() throws IOException {
    if (!isAtHand()) {
      throw new IOException(
          "this needs the authority's ca.revoked, or certificates that were revoked lately would be valid again."
              + " Give --dir with a copy of ca.pem and ca.revoked. If the authority has no such file, ca.pem alone will do");
    }
  }

  /** There are none if the file does not exist. */
  public List<Revocation> read() throws IOException {
    List<String> damaged = new ArrayList<>();
    List<Revocation> all = RevocationFile.read(file, damaged::add);
    if (!damaged.isEmpty()) {
      throw new IOException(
          "%s must be plain ASCII, with a serial number in hex on each line, but has \"%s\""
              .formatted(file, damaged.getFirst()));
    }
    return all;
  }

  public void add(Collection<Revocation> signed) throws IOException {
    Map<BigInteger, Revocation> all = new HashMap<>();
    read()
        .forEach(
            one -> all.merge(one.serial(), one, (first, next) -> first.isSigned() ? first : next));
    signed.forEach(one -> all.put(one.serial(), one));
    RevocationFile.write(file, all.values());
  }
}
