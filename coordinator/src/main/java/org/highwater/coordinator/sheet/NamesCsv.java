package org.highwater.coordinator.sheet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.highwater.coordinator.sheet.Spreadsheet.Row;

/**
 * A {@link Spreadsheet} that gives things, such as prefixes, their names. The rows above the first
 * thing are titles and headings.
 */
public final class NamesCsv {
  private static final Pattern THING_HEADING = Pattern.compile("(?i)prefix|id");
  private static final Pattern NAME_HEADING = Pattern.compile("(?i)name|customer");

  /**
   * A cell that was meant as an address or a number, so that a mistake is not taken for a title.
   */
  private static final Pattern ATTEMPT =
      Pattern.compile("[0-9]\\w*|\\S*(\\.\\w+\\.[0-9]|:\\p{XDigit}*:)\\S*");

  private static final Pattern ADDRESS =
      Pattern.compile("([0-9]+\\.){3}[0-9]|\\p{XDigit}*::|\\p{XDigit}{4}:\\p{XDigit}+:");

  private final Spreadsheet sheet;
  private final String what;
  private final Function<String, Optional<String>> usualForm;
  private final int thingColumn;
  private final int nameColumn;

  /** Without cells if the file has none. */
  private final Row headings;

  private final List<Row> entries;

  /**
   * @param mostCells as {@link Spreadsheet#read} takes it
   * @param what a thing is, for messages
   * @param usualForm of a thing's text; empty if that is not valid
   */
  public NamesCsv(
      TextFile file, int mostCells, String what, Function<String, Optional<String>> usualForm) {
    this.what = what;
    this.usualForm = usualForm;
    Predicate<String> isThing = cell -> usualForm.apply(cell).isPresent();
    sheet = Spreadsheet.read(file, mostCells, isThing);
    List<Row> rows = sheet.rows();
    List<Row> above =
        rows.stream().takeWhile(row -> row.cells().stream().noneMatch(isThing)).toList();
    if (above.size() == rows.size()) {
      throw sheet.wrong("it has no entries: no cell is " + what);
    }
    entries = rows.subList(above.size(), rows.size());
    headings =
        above.reversed().stream()
            .filter(row -> row.cells().size() > 1)
            .findFirst()
            .orElse(new Row(0, List.of(), 0));
    thingColumn =
        chooseThings(columnsWhere(column -> isThing.test(entries.getFirst().cell(column))));
    above.stream().filter(row -> isMistypedEntry(row, above)).forEach(this::thingOf);
    sheet.refuseCommentsWith(isThing, thingColumn);
    nameColumn = chooseNames();
  }

  /** Whether a row above the first valid entry is neither a title nor the headings. */
  private boolean isMistypedEntry(Row row, List<Row> above) {
    String cell = row.cell(thingColumn);
    if (ATTEMPT.matcher(cell).matches() || ADDRESS.matcher(cell).lookingAt()) {
      return true;
    }
    return row.equals(headings)
        && !cell.isEmpty()
        && !THING_HEADING.matcher(cell).matches()
        && (Character.isDigit(cell.charAt(0))
            || ADDRESS.matcher(cell).find()
            || above.stream()
                .anyMatch(each -> THING_HEADING.matcher(each.cell(thingColumn)).matches()));
  }

  private List<Integer> columnsWhere(IntPredicate holds) {
    int width = Math.max(headings.cells().size(), entries.getFirst().cells().size());
    return IntStream.range(0, width).filter(holds).boxed().toList();
  }

  private List<Integer> headed(List<Integer> columns, Pattern heading) {
    return columns.stream()
        .filter(column -> heading.matcher(headings.cell(column)).matches())
        .toList();
  }

  private int chooseThings(List<Integer> candidates) {
    List<Integer> headed = headed(candidates, THING_HEADING);
    if (headed.size() != 1 && candidates.size() > 1 && candidates.getFirst() != 0) {
      throw sheet.wrong(
          entries.getFirst(), "several cells are " + what + "; put the column that counts first");
    }
    return (headed.size() == 1 ? headed : candidates).getFirst();
  }

  /**
   * The column headed "label"; or the next, if the things come first; or the only one that can be.
   */
  private int chooseNames() {
    List<Integer> others =
        columnsWhere(
            column -> column != thingColumn && !LimitColumn.isMeant(headings, entries, column));
    List<Integer> labelled = headed(others, Pattern.compile("(?i)label"));
    List<Integer> named = headed(others, NAME_HEADING);
    if (labelled.size() == 1) {
      return labelled.getFirst();
    }
    List<Integer> filled =
        others.stream()
            .filter(column -> entries.stream().anyMatch(row -> !row.cell(column).isEmpty()))
            .toList();
    if (filled.isEmpty()) {
      throw noName(entries.getFirst());
    } else if (thingColumn == 0 && others.getFirst() == 1) {
      return filled.getFirst();
    }
    if (named.size() != 1 && (filled.size() != 1 || thingColumn == 0)) {
      throw sheet.wrong(
          "several columns could hold the names; give that one the heading \"label\"");
    }
    return (named.size() == 1 ? named : filled).getFirst();
  }

  private String thingOf(Row row) {
    String cell = row.cell(thingColumn);
    return usualForm
        .apply(cell)
        .orElseThrow(() -> sheet.wrong(row, "\"" + cell + "\" is not " + what));
  }

  private BadFileException noName(Row row) {
    return sheet.wrong(row, "expected a comma and a name beside " + thingOf(row));
  }

  /** By thing, in the file's order. More than so many are refused. */
  public Map<String, String> names(int most) {
    Map<String, String> names = new LinkedHashMap<>();
    int width =
        headings.width() > 0
            ? headings.width()
            : entries.stream()
                .filter(row -> !row.cell(nameColumn).isEmpty())
                .mapToInt(Row::width)
                .min()
                .orElseThrow();
    for (Row row : entries) {
      String thing = thingOf(row);
      boolean mayGoOn = nameColumn > thingColumn && !row.cell(nameColumn + 1).isEmpty();
      if (mayGoOn && row.width() > width && sheet.separator().equals(",")) {
        throw sheet.wrong(
            row, "it has more cells than other rows; put quotes around a name with a comma");
      }
      String name = row.cell(nameColumn);
      if (name.isEmpty()) {
        throw noName(row);
      }
      String other = names.put(thing, name);
      if (other != null && !other.equals(name)) {
        throw sheet.wrong(row, thing + " is named " + other + " further up");
      }
      if (names.size() > most) {
        throw sheet.wrong(
            String.format(
                Locale.ROOT, "it has %,d entries, and may have %,d", entries.size(), most));
      }
    }
    return names;
  }

  /**
   * The other columns that hold thresholds, by their names and then by a thing's name.
   *
   * @param skipped is told of each further column, in a sentence
   */
  Map<String, Map<String, String>> limits(Consumer<String> skipped) {
    Map<String, Map<String, String>> limits = new LinkedHashMap<>();
    for (int column : columnsWhere(each -> each != thingColumn && each != nameColumn)) {
      try {
        LimitColumn read = new LimitColumn(sheet, headings, column);
        if (limits.putIfAbsent(read.name(), read.values(entries, nameColumn)) != null) {
          throw sheet.wrong(headings, "two columns are named " + read.name());
        }
      } catch (BadFileException notLimits) {
        if (LimitColumn.isMeant(headings, entries, column)) {
          throw notLimits;
        }
        skipped.accept("Column " + (column + 1) + " is left out (" + notLimits.problem() + ").");
      }
    }
    return limits;
  }
}
