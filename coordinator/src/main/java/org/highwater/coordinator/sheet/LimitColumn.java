package org.highwater.coordinator.sheet;

import java.text.Normalizer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.highwater.coordinator.sheet.Spreadsheet.Row;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.query.ListColumn;
import org.highwater.language.QueryText;

/** A spreadsheet's column of thresholds, with numbers as any locale writes them. */
final class LimitColumn {
  private static final String UNIT = "(?:[kmgt]?(?:bps|bit/s|pps|pkt/s))";
  private static final Pattern RATE = Pattern.compile("(?i)[0-9][0-9.,'\\h]*" + UNIT);
  private static final Pattern USUAL_HEADING = Pattern.compile("(?i)limit|threshold");

  /** As in {@code Limit (Gbps)}. It is no part of the column's name. */
  private static final Pattern BRACKETED = Pattern.compile("\\h*[(\\[](.*)[)\\]]$");

  /** Also splits {@code LimitGbps}. */
  private static final Pattern WORD_BREAK = Pattern.compile("[^A-Za-z/]+|(?<=[a-z]{2})(?=[A-Z])");

  /** Any word that may be a unit. With one that is not known, bare numbers are refused. */
  private static final Pattern UNIT_LIKE =
      Pattern.compile("(?i).*(bps|pps|bits?|/s|/sec)|[kmgt](i?b|bytes?)?|(kilo|mega|giga|tera).*");

  /** Words of a heading that change its unit, and are not read. */
  private static final Pattern UNREAD_SCALE =
      Pattern.compile("(?i)000|thousand|[mb]illion|per.?(sec|min)");

  private static final Pattern BITS_A_SECOND =
      Pattern.compile("^(?i:([kmgt]))(?:b/s|(?i:bits?(?:/s)?))$");

  /** As in {@code 10G}. */
  private static final Pattern SCALED = Pattern.compile("(?i)(.*[0-9])\\h*([kmgt])");

  /** Words of a heading which say that such a number is no rate. */
  private static final Pattern COUNTED =
      Pattern.compile(
          "(?i)bytes|packets|sources|destinations|hosts|addresses|ports|pairs|peers|counts?|distinct|scans");

  private static final Pattern LEADING_DIGITS = Pattern.compile("[0-9]([0-9.,'’\\h]*[0-9])?");
  private static final Pattern ONE_MARK = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");
  private static final Pattern GROUPED =
      Pattern.compile("[1-9][0-9]{0,2}([.,'’\\h])[0-9]{3}(\\1[0-9]{3})*((?!\\1)[.,][0-9]+)?");

  private final Spreadsheet sheet;
  private final Row headings;
  private final int column;

  /** What the heading says of bare numbers; empty if nothing. */
  private final String unit;

  private final String name;

  LimitColumn(Spreadsheet sheet, Row headings, int column) {
    this.sheet = sheet;
    this.headings = headings;
    this.column = column;
    String heading = Normalizer.normalize(headings.cell(column), Normalizer.Form.NFKC);
    Matcher stated = BRACKETED.matcher(heading);
    boolean inBrackets = stated.find();
    String outside = inBrackets ? heading.substring(0, stated.start()) : heading;
    String written =
        inBrackets && (unitsIn(outside).isEmpty() || !unitsIn(stated.group(1)).isEmpty())
            ? stated.group(1)
            : unitsIn(outside);
    unit = BITS_A_SECOND.matcher(written).replaceFirst("$1bps");
    name = outside.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_-]+", "_");
    if (!name.matches(ListColumn.NAME)) {
      throw sheet.wrong(
          "column "
              + (column + 1)
              + " needs a heading such as \"limit\", in a row above the entries");
    }
  }

  static boolean hasWord(String heading, Pattern word) {
    return WORD_BREAK.splitAsStream(heading.replace('/', ' ')).anyMatch(word.asMatchPredicate());
  }

  private static String unitsIn(String words) {
    return WORD_BREAK
        .splitAsStream(words)
        .filter(UNIT_LIKE.asMatchPredicate())
        .collect(Collectors.joining(" "));
  }

  /** Whether a column is surely one of thresholds, so that a mistake in it must stop the import. */
  static boolean isMeant(Row headings, List<Row> entries, int column) {
    String heading = headings.cell(column);
    // With nothing else to be the names, rates are the names of tiers.
    boolean hasOthers = Math.max(headings.cells().size(), entries.getFirst().cells().size()) > 2;
    return hasOthers
        && !heading.equalsIgnoreCase("label")
        && (USUAL_HEADING.matcher(heading).find()
            || entries.stream()
                .map(row -> row.cell(column))
                .anyMatch(cell -> !cell.isEmpty() && RATE.matcher(cell).matches()));
  }

  /** What queries call it. */
  String name() {
    return name;
  }

  /** By label, as the API takes them. A label needs its value in only one of its rows. */
  Map<String, String> values(List<Row> entries, int labelColumn) {
    Map<String, String> values = new LinkedHashMap<>();
    String clearMarks = clearMarks(entries);
    for (Row row : entries) {
      if (row.cells().size() > headings.cells().size()) {
        throw sheet.wrong(
            row,
            "it has more cells than there are headings; put quotes around a value with a comma");
      }
      if (!row.cell(column).isEmpty()) {
        String value = QueryText.printColumnValue(valueOf(row, clearMarks));
        String other = values.put(row.cell(labelColumn), value);
        if (other != null && !other.equals(value)) {
          throw sheet.wrong(
              row, "%s has the %s %s further up".formatted(row.cell(labelColumn), name, other));
        }
      }
    }
    return values;
  }

  private ColumnValue valueOf(Row row, String clearMarks) {
    String text = row.cell(column);
    Matcher digits = LEADING_DIGITS.matcher(text);
    if (digits.lookingAt()) {
      text = plain(digits.group(), row, clearMarks) + text.substring(digits.end());
    }
    String withUnit = withUnit(text, row);
    Optional<ColumnValue> value = QueryText.parseColumnValue(withUnit);
    if (value.isEmpty() && withUnit.matches(".*B(PS|ps)")) {
      throw sheet.wrong(
          row, "\"" + withUnit + "\" may be bits or bytes; give bits, with a small b as in Mbps");
    }
    return value.orElseThrow(
        () ->
            sheet.wrong(
                row,
                "\""
                    + withUnit
                    + "\" is not a positive number, or a rate such as 2 Gbps or 100 kpps"));
  }

  /** A cell that states no unit has the heading's, and {@code 10G} has it at its own scale. */
  private String withUnit(String text, Row row) {
    boolean isBare = Character.isDigit(text.charAt(text.length() - 1));
    Matcher scaled = SCALED.matcher(text);
    if (!isBare && !scaled.matches()) {
      return text;
    } else if (UNREAD_SCALE.matcher(headings.cell(column)).find()) {
      throw sheet.wrong(
          row,
          "its heading leaves the unit of "
              + text
              + " unclear; write one such as \"Limit (kpps)\"");
    } else if (isBare) {
      return (text + " " + unit).strip();
    } else if (!unit.matches("(?i)" + UNIT)) {
      if (unit.contains("sec") || !unitsIn(unit).isEmpty()) {
        return text + " " + unit;
      } else if (!hasWord(headings.cell(column), COUNTED)) {
        throw sheet.wrong(
            row,
            ("%s may be a rate, or an amount for a query's whole window. Write its unit, as in %s %sbps,"
                    + " or head the column as in \"limit (bytes)\"")
                .formatted(text, scaled.group(1), scaled.group(2)));
      }
      return text;
    }
    String unscaled = unit.replaceFirst("(?i)^[kmgt]", "");
    if (scaled.group(2).equalsIgnoreCase("k") && !unscaled.equals(unit)) {
      throw sheet.wrong(
          row, "%s may be k%s or thousands of %s; write its unit".formatted(text, unscaled, unit));
    }
    return scaled.group(1) + " " + scaled.group(2) + unscaled;
  }

  /**
   * The marks that can be trusted before three digits: a point for decimals, and a comma for
   * thousands. A file with commas between its cells mostly has those, but need not.
   */
  private String clearMarks(List<Row> entries) {
    List<String> numbers =
        entries.stream()
            .map(row -> row.cell(column))
            .filter(cell -> !cell.isEmpty())
            .map(LEADING_DIGITS::matcher)
            .filter(Matcher::lookingAt)
            .map(Matcher::group)
            .toList();
    List<String> clear = numbers.stream().filter(ONE_MARK.asMatchPredicate().negate()).toList();
    if (!sheet.separator().equals(",")
        || clear.stream().anyMatch(one -> showsDecimalMark(one, ",", "."))) {
      return "";
    }
    if (clear.stream().anyMatch(one -> showsDecimalMark(one, ".", ","))) {
      return ".,";
    }
    // Decimals end in a zero only where every number is given as many.
    if (numbers.stream().anyMatch(one -> one.matches(".*\\...0"))) {
      return "";
    }
    return !clear.isEmpty() && numbers.stream().anyMatch(one -> one.matches(".*,..0")) ? ".," : ".";
  }

  private static boolean showsDecimalMark(String number, String mark, String other) {
    String ungrouped = ungrouped(number);
    return ungrouped.contains(mark) || (number.contains(other) && !ungrouped.contains(other));
  }

  private static String ungrouped(String number) {
    Matcher grouped = GROUPED.matcher(number);
    return grouped.matches() ? number.replace(grouped.group(1), "") : number;
  }

  /** Without marks for thousands, and with a decimal point. */
  private String plain(String number, Row row, String clearMarks) {
    if (ONE_MARK.matcher(number).matches()) {
      if (clearMarks.indexOf(number.charAt(number.length() - 4)) < 0) {
        throw sheet.wrong(
            row,
            "the mark in "
                + number
                + " may be for thousands or for decimals; leave it out, or use another number of decimals");
      }
      return number.replace(",", "");
    }
    return ungrouped(number).replace(',', '.');
  }
}
