package org.highwater.cli.names;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;

/**
 * Reads a CSV file (RFC 4180) whose first column is a thing and whose second is its name. Further
 * columns, blank lines, lines that begin with {@code #} and a heading line are skipped.
 */
final class NamesCsv {
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180
          .builder()
          .setCommentMarker('#')
          .setIgnoreEmptyLines(true)
          .setIgnoreSurroundingSpaces(true)
          .get();

  private NamesCsv() {}

  /**
   * @param file {@code -} is standard input
   * @param what the first column holds, for messages
   * @param usualForm of a first column's text; empty if that is not valid
   */
  static Map<String, String> read(
      Path file, String what, Function<String, Optional<String>> usualForm) throws IOException {
    byte[] bytes =
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    Map<String, String> names = new LinkedHashMap<>();
    try (CSVParser parser = CSVParser.parse(decode(bytes, file), FORMAT)) {
      for (CSVRecord row : parser) {
        String where = file + ": line " + parser.getCurrentLineNumber() + ": ";
        // A heading has no digit, so that a mistake in the first entry is not taken for one.
        if (row.getRecordNumber() == 1 && row.get(0).matches("[^0-9:]+")) {
          continue;
        }
        String thing =
            usualForm
                .apply(row.get(0))
                .orElseThrow(() -> malformed(where + "\"" + row.get(0) + "\" is not " + what));
        if (row.size() < 2 || row.get(1).isBlank()) {
          throw malformed(where + "expected a comma and a name after " + thing);
        }
        String other = names.put(thing, row.get(1));
        if (other != null && !other.equals(row.get(1))) {
          throw malformed(where + thing + " is named " + other + " further up");
        }
      }
    } catch (UncheckedIOException e) {
      throw malformed(file + ": " + requireNonNull(e.getCause()).getMessage());
    }
    if (names.isEmpty()) {
      throw malformed(file + ": it has no entries");
    }
    return names;
  }

  /** Spreadsheets begin a file with a byte order mark. */
  private static String decode(byte[] bytes, Path file) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw malformed(file + ": it is not UTF-8");
    }
  }

  private static CommandException malformed(String message) {
    return new CommandException(ExitCodes.MALFORMED, message);
  }
}
