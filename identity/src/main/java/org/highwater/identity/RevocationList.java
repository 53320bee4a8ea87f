package org.highwater.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Serials;

/**
 * The file {@code ca.revoked} beside an authority's certificate, which gives a restore the
 * revocations that came after its backup. Each line begins with a serial number in hex, as in a
 * switch's file of revocations.
 */
public final class RevocationList {
  private final Path file;

  public RevocationList(Path authorityCertificate) {
    file = authorityCertificate.resolveSibling("ca.revoked");
  }

  /** In hex. There are none if the file does not exist. */
  public SortedSet<String> serials() throws IOException {
    SortedSet<String> serials = new TreeSet<>();
    if (Files.notExists(file)) {
      return serials;
    }
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      String first = line.strip().split(" ", 2)[0];
      if (first.matches("\\p{XDigit}+")) {
        serials.add(Serials.parse(first).toString(16));
      } else if (!first.isEmpty()) {
        throw new IOException(
            "%s must be plain ASCII, with a serial number in hex on each line, but has \"%s\""
                .formatted(file, first));
      }
    }
    return serials;
  }

  public void add(Collection<String> serials) throws IOException {
    SortedSet<String> all = serials();
    if (all.addAll(serials)) {
      DurableFiles.write(file, (String.join("\n", all) + "\n").getBytes(ISO_8859_1));
    }
  }
}
