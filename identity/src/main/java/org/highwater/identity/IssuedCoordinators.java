package org.highwater.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.highwater.wire.tls.Identity;

/**
 * The file {@code ca.issued}, with a line of a name and a serial number for each coordinator's
 * certificate. An authority in a read-only directory keeps none.
 */
final class IssuedCoordinators {
  private final Path directory;
  private final Path file;

  IssuedCoordinators(Path authority) {
    directory = authority.toAbsolutePath();
    file = directory.resolve("ca.issued");
  }

  /** Earlier releases kept no list, so it also looks at the certificates in both directories. */
  SortedSet<BigInteger> serialsOf(String name, Path into) throws IOException {
    SortedSet<BigInteger> serials = new TreeSet<>();
    for (String line :
        Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
      String[] words = line.split(" ", -1);
      if (words.length == 2 && words[0].equals(name) && words[1].matches("\\p{XDigit}{1,42}")) {
        serials.add(new BigInteger(words[1], 16));
      }
    }
    for (Path folder : List.of(directory, into.toAbsolutePath())) {
      if (Files.isDirectory(folder)) {
        try (DirectoryStream<Path> kept =
            Files.newDirectoryStream(folder, name + "{.pem,-*.old}")) {
          for (Path certificate : kept) {
            Identity holder = NodeCertificate.read(certificate).identity();
            if (holder.role() == Identity.Role.COORDINATOR && holder.name().equals(name)) {
              serials.add(holder.serial());
            }
          }
        }
      }
    }
    return serials;
  }

  void add(Identity issued) throws IOException {
    if (Files.isWritable(directory)) {
      Files.writeString(
          file,
          issued.name() + " " + issued.serial().toString(16) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.SYNC);
    }
  }
}
