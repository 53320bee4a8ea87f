package org.highwater.wire.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.disk.DurableFiles;

/**
 * A file of revocations, as coordinators, switches and the authority keep one. Each line has a
 * serial number in hexadecimal, and then a space and its signature, or else a comma and its
 * checksum.
 */
public final class RevocationFile {
  /** Earlier releases wrote the number alone, or the number and the name of who had told it. */
  private static final Pattern UNSIGNED =
      Pattern.compile("(\\p{XDigit}+)(?:,(\\p{XDigit}+)| \\p{XDigit}+ [\\w.-]+)?");

  private RevocationFile() {}

  /**
   * There are none if the file does not exist. No signature is checked.
   *
   * @param onDamage is given each line that is no revocation
   */
  public static List<Revocation> read(Path file, Consumer<String> onDamage) throws IOException {
    List<Revocation> found = new ArrayList<>();
    if (Files.exists(file)) {
      Files.readAllLines(file, ISO_8859_1).stream()
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .forEach(line -> parse(line).ifPresentOrElse(found::add, () -> onDamage.accept(line)));
    }
    return found;
  }

  private static Optional<Revocation> parse(String line) {
    Matcher parts = UNSIGNED.matcher(line);
    return parts.matches() && (parts.group(2) == null || line.equals(checked(parts.group(1))))
        ? Optional.of(Revocation.unsigned(Serials.parse(parts.group(1))))
        : Revocation.parseSigned(line);
  }

  /** Replaces the file durably. */
  public static void write(Path file, Collection<Revocation> all) throws IOException {
    String lines =
        all.stream()
            .sorted(Comparator.comparing(Revocation::serial))
            .map(one -> (one.isSigned() ? one.line() : checked(one.hex())) + "\n")
            .collect(Collectors.joining());
    DurableFiles.write(file, lines.getBytes(ISO_8859_1));
  }

  /** No flipped bit turns the comma into a digit. */
  private static String checked(String hex) {
    CRC32C crc = new CRC32C();
    crc.update(hex.getBytes(ISO_8859_1));
    return hex + "," + Long.toHexString(crc.getValue());
  }
}
