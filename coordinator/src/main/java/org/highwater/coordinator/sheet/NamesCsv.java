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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.coordinator.sheet.Spreadsheet.Row;
import org.highwater.core.list.PrefixList;

/**
 * A {@link Spreadsheet} that gives things, such as prefixes, their names. The rows above the first
 * thing are titles and headings.
 */
public final class NamesCsv {
  private static final Pattern THING_HEADING = Pattern.compile("(?i)prefix|id");
  private static final Pattern NAME_HEADING = Pattern.compile("(?i)name|customer([ _-]?name)?");
  private static final Pattern NOTE_HEADING =
      Pattern.compile("(?i)(note|comment|remark|description)s?");
  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.,'’ ]*+(?i:[kmgt]?)");

  /**
   * A cell that was meant as an address or a number, so that a mistake is not taken for a title.
   */
  private static final Pattern ATTEMPT =
      Pattern.compile("[0-9]\\w*+|(?=\\S*+$)\\S*?(\\.\\w++\\.[0-9]|:\\p{XDigit}*+:)\\S*+");

  private static final Pattern ADDRESS =
      Pattern.compile("([0-9]+\\.){3}[0-9]|\\p{XDigit}*::|\\p{XDigit}{4}:\\p{XDigit}+:");

  private static final int COLUMNS_NAMED = 8;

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
    sheet = Spreadsheet.read(file, mostCells, isThing).withShortCells();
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
    MaskColumn.refuseAnyIn(sheet, headings, entries, thingColumn);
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
   * The column headed "label" or "customer"; or the one headed as names are, unless another follows
   * things that come first; or the only one that can be. Without headings, it is that next one.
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
    }
    boolean follows = thingColumn == 0 && others.getFirst() == 1;
    if (named.size() == 1 && labelled.isEmpty()) {
      int column = named.getFirst();
      // Beside a tenant, "Name" may as well be the network's own.
      boolean isContested =
          follows
              && filled.getFirst() < column
              && !headings.cell(column).equalsIgnoreCase("customer");
      if (!isContested) {
        return column;
      }
    }
    List<Integer> rivals =
        filled.stream()
            .skip(1)
            .filter(column -> !follows || named.contains(column) || couldHoldNames(column))
            .toList();
    if (!rivals.isEmpty() || (thingColumn == 0 && !follows)) {
      throw sheet.wrong(
          "several columns could hold the names (%s); give the right one the heading \"label\""
              .formatted(
                  Stream.concat(Stream.of(filled.getFirst()), rivals.stream())
                      .limit(COLUMNS_NAMED)
                      .map(
                          column ->
                              headings.cell(column).isEmpty()
                                  ? "column " + (column + 1)
                                  : headings.cell(column))
                      .collect(Collectors.joining(", "))));
    }
    return filled.getFirst();
  }

  /** Whether a later column has a heading, and is neither of notes nor of numbers. */
  private boolean couldHoldNames(int column) {
    String heading = headings.cell(column);
    return !heading.isEmpty()
        && !NOTE_HEADING.matcher(heading).matches()
        && entries.stream()
            .map(row -> row.cell(column))
            .anyMatch(cell -> !cell.isEmpty() && !NUMBER.matcher(cell).matches());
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
      } else if (!PrefixList.isLabel(name)) {
        throw sheet.wrong(
            row,
            "the name of %s must have 1 to %d bytes, and no control characters"
                .formatted(thing, PrefixList.MAX_LABEL_BYTES));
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
      if (limits.size() > PrefixList.MAX_COLUMNS
          || limits.values().stream().mapToInt(Map::size).sum() > PrefixList.MAX_VALUES) {
        throw sheet.wrong(
            String.format(
                Locale.ROOT,
                "a list may have %d columns of thresholds, with %,d values in all: delete those that are not needed",
                PrefixList.MAX_COLUMNS,
                PrefixList.MAX_VALUES));
      }
    }
    return limits;
  }
}
