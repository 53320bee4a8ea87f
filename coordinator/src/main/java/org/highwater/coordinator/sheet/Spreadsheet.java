package org.highwater.coordinator.sheet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.highwater.core.list.VisibleText;

/**
 * A table as spreadsheets save it in UTF-8: CSV (RFC 4180) with commas, semicolons or tabs, or the
 * separator that a first line such as {@code sep=|} names. Rows without text are left out. Titles
 * and headings are rows like any other.
 *
 * @param comments the lines that begin with {@code #}, which are not among the rows
 */
public record Spreadsheet(String file, String separator, List<Row> rows, List<Row> comments) {
  private static final Pattern NAMED_SEPARATOR = Pattern.compile("\"?sep=(.)\"?(?=\\R)");

  /** What {@code --csv} puts before text that a spreadsheet would take for a formula. */
  private static final Pattern FORMULA_GUARD = Pattern.compile("^'(?='*[=+@-])");

  /** The separator is chosen by the first rows, as telling a key can be slow. */
  private static final int ROWS_JUDGED = 1_000;

  /** These two bound the time of reading. They are chosen by judgement. */
  private static final int MAX_COLUMNS = 256;

  private static final int MAX_CELL_CHARS = 8_192;

  /** Each is read by a parser of its own. */
  private static final int MAX_COMMENTS = 100_000;

  /**
   * Twice the longest name. A longer cell is not normalized, which can take the square of its
   * length, and {@link #withShortCells} keeps patterns from it for the same reason.
   */
  private static final int SHORT_CHARS = 256;

  /**
   * Cells have no spaces around them, and the last is not empty.
   *
   * @param width how many cells the file gives it, with the empty ones at its end
   */
  public record Row(long line, List<String> cells, int width) {
    /** Empty if the row is shorter. */
    public String cell(int column) {
      return column < cells.size() ? cells.get(column) : "";
    }
  }

  /**
   * Takes the separator that sets a key apart in the most rows.
   *
   * @param mostCells a file with more is refused before it takes their memory
   * @param isKey tells a cell of the column that identifies a row
   */
  public static Spreadsheet read(TextFile source, int mostCells, Predicate<String> isKey) {
    String file = source.name();
    String text = source.text();
    Matcher named = NAMED_SEPARATOR.matcher(text);
    boolean isNamed = named.lookingAt();
    String table = text.substring(isNamed ? named.end() : 0);
    List<Spreadsheet> readings = new ArrayList<>();
    String mistake = null;
    List<String> separators = isNamed ? List.of(named.group(1)) : List.of(",", ";", "\t");
    String marks = String.join("", separators);
    if (marks.equals("#") || marks.equals("\"") || Character.isSurrogate(marks.charAt(0))) {
      throw malformed(
          file, "line 1: " + marks + " cannot separate cells; use a comma or a semicolon");
    }
    if (table.lines().count() + table.chars().filter(each -> marks.indexOf(each) >= 0).count()
        > mostCells) {
      throw malformed(
          file,
          String.format(
              Locale.ROOT,
              "it has over %,d cells: delete the columns and rows that are not needed",
              mostCells));
    }
    for (String separator : separators) {
      try {
        readings.add(
            new Spreadsheet(file, separator, parse(table, separator, ROWS_JUDGED), List.of()));
      } catch (UncheckedIOException e) {
        // Quotes are out of place with any separator but the right one.
        mistake = mistake == null ? requireNonNull(e.getCause()).getMessage() : mistake;
      }
    }
    Optional<Spreadsheet> best =
        readings.stream()
            .max(
                Comparator.<Spreadsheet>comparingLong(one -> one.splitRowsWith(isKey))
                    .thenComparingLong(one -> one.splitRowsWith(any -> true)));
    if (mistake != null && best.filter(one -> one.splitRowsWith(isKey) > 0).isEmpty()) {
      throw malformed(file, mistake);
    }
    String separator = best.orElseThrow().separator();
    if (table.lines().filter(line -> line.startsWith("#")).count() > MAX_COMMENTS) {
      throw malformed(file, "over " + MAX_COMMENTS + " of its lines begin with #");
    }
    try {
      Spreadsheet whole =
          new Spreadsheet(
              file,
              separator,
              parse(table, separator, Integer.MAX_VALUE),
              commentsIn(table, separator));
      whole.rows().forEach(whole::refuseIfTooLarge);
      return whole;
    } catch (UncheckedIOException e) {
      throw malformed(file, String.valueOf(requireNonNull(e.getCause()).getMessage()));
    }
  }

  /** With every cell that is too long for a name or a number cut off. It is then still too long. */
  Spreadsheet withShortCells() {
    return new Spreadsheet(
        file, separator, rows.stream().map(Spreadsheet::shortened).toList(), comments);
  }

  private static Row shortened(Row row) {
    if (row.cells().stream().allMatch(cell -> cell.length() <= SHORT_CHARS)) {
      return row;
    }
    return new Row(
        row.line(),
        row.cells().stream()
            .map(cell -> cell.length() <= SHORT_CHARS ? cell : cell.substring(0, SHORT_CHARS) + "…")
            .toList(),
        row.width());
  }

  private void refuseIfTooLarge(Row row) {
    if (row.cells().size() > MAX_COLUMNS) {
      throw wrong(row, "it has over " + MAX_COLUMNS + " columns");
    } else if (row.cells().stream().anyMatch(cell -> cell.length() > MAX_CELL_CHARS)) {
      throw wrong(row, "a cell has over " + MAX_CELL_CHARS + " characters");
    }
  }

  public BadFileException wrong(Row row, String problem) {
    return wrong("line " + row.line() + ": " + problem);
  }

  public BadFileException wrong(String problem) {
    return malformed(file, problem);
  }

  /** Refuses a line that begins with #, and has such a value in that column. */
  public void refuseCommentsWith(Predicate<String> isEntry, int column) {
    for (Row comment : comments) {
      if (isEntry.test(comment.cell(column))) {
        throw wrong(
            comment,
            "it begins with #, so it may be an entry or a comment; put quotes around its first cell, or delete the line");
      }
    }
  }

  private long splitRowsWith(Predicate<String> cell) {
    return rows.stream()
        .map(Row::cells)
        .filter(cells -> cells.size() > 1 && cells.stream().anyMatch(cell))
        .count();
  }

  private static List<Row> parse(String text, String separator, int mostRows) {
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separator)
            .setCommentMarker('#')
            .setIgnoreEmptyLines(true)
            .setIgnoreSurroundingSpaces(true)
            .get();
    List<Row> rows = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        List<String> cells =
            record.toList().reversed().stream()
                .map(Spreadsheet::visibleText)
                .dropWhile(String::isEmpty)
                .toList()
                .reversed();
        if (!cells.isEmpty()) {
          rows.add(new Row(parser.getCurrentLineNumber(), List.copyOf(cells), record.size()));
        }
        if (rows.size() == mostRows) {
          break;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  private static List<Row> commentsIn(String text, String separator) {
    List<Row> comments = new ArrayList<>();
    List<String> lines = text.lines().toList();
    for (int at = 0; at < lines.size(); at++) {
      if (lines.get(at).startsWith("#")) {
        try {
          for (Row row : parse(" " + lines.get(at), separator, 1)) {
            comments.add(new Row(at + 1L, row.cells(), row.width()));
          }
        } catch (UncheckedIOException prose) {
          // With its quotes out of place, it was not meant as a row.
        }
      }
    }
    return comments;
  }

  /** Two cells that look alike must be equal, or a customer would be split in two. */
  private static String visibleText(String cell) {
    if (cell.isEmpty() || cell.strip().length() > SHORT_CHARS) {
      return cell.strip();
    }
    return FORMULA_GUARD.matcher(VisibleText.of(cell)).replaceFirst("");
  }

  private static BadFileException malformed(String file, String problem) {
    return new BadFileException(file, problem);
  }
}
