package org.highwater.coordinator.sheet;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.highwater.coordinator.sheet.Spreadsheet.Row;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;

/**
 * Finds a column that gives bare addresses their extent: a mask, a length or a last address. Read
 * without it, each network would be a single host.
 */
final class MaskColumn {
  private static final Pattern HEADING =
      Pattern.compile(
          "(?i).*(mask|wildcard).*|cidr|bits|size|(prefix.?)?len(gth)?|(to|end|last|broadcast)(.?(ip|address))?");

  /** Words of a longer heading, which count only if the cells bear them out. */
  private static final Pattern LAST_WORD = Pattern.compile("(?i)to|end(ing)?|last|stop|broadcast");

  private static final Pattern LENGTH_WORD = Pattern.compile("(?i)prefix|cidr|bits|len(gth)?");

  /** Under these, small numbers are what the heading says. */
  private static final Pattern OTHER_HEADING =
      Pattern.compile("(?i)label|name|customer|.*(limit|threshold).*");

  private static final Pattern MASK = Pattern.compile("255(\\.[0-9]{1,3}){3}|/[0-9]{1,3}");
  private static final Pattern LENGTH = Pattern.compile("[1-9][0-9]{0,2}");
  private static final Pattern EXTENT =
      Pattern.compile("/?[0-9]{1,10}|[0-9a-fA-F.:]*[.:][0-9a-fA-F]*");

  /** Telling an address is slow, and so many rows show what a column is. */
  private static final int ROWS_JUDGED = 200;

  private MaskColumn() {}

  static void refuseAnyIn(Spreadsheet sheet, Row headings, List<Row> entries, int addressColumn) {
    List<Row> bare =
        entries.stream()
            .filter(row -> !row.cell(addressColumn).contains("/"))
            .limit(ROWS_JUDGED)
            .filter(row -> Prefixes.parse(row.cell(addressColumn)).isPresent())
            .toList();
    int width = bare.stream().mapToInt(row -> row.cells().size()).max().orElse(0);
    for (int column = 0; column < width; column++) {
      Optional<Row> network =
          column == addressColumn
              ? Optional.empty()
              : firstNetwork(bare, headings.cell(column), addressColumn, column);
      if (network.isPresent()) {
        throw sheet.wrong(
            network.get(),
            ("%s may be one address, or a network whose extent is the %s in column %d."
                    + " Write each prefix in one cell with its length, as in 203.0.112.0/22, or 203.0.112.7/32 for one address")
                .formatted(
                    network.get().cell(addressColumn), network.get().cell(column), column + 1));
      }
    }
  }

  private static Optional<Row> firstNetwork(
      List<Row> bare, String heading, int addresses, int column) {
    List<Row> filled = bare.stream().filter(row -> !row.cell(column).isEmpty()).toList();
    if (HEADING.matcher(heading).matches()) {
      return filled.stream().filter(row -> EXTENT.matcher(row.cell(column)).matches()).findFirst();
    }
    boolean mayBeLast = column == addresses + 1 || LimitColumn.hasWord(heading, LAST_WORD);
    boolean isOfLengths = LimitColumn.hasWord(heading, LENGTH_WORD);
    boolean areExtents =
        !OTHER_HEADING.matcher(heading).matches()
            && filled.stream()
                .allMatch(
                    row ->
                        MASK.matcher(row.cell(column)).matches()
                            || isALength(row.cell(addresses), row.cell(column), isOfLengths)
                            || (mayBeLast && endsARange(row.cell(addresses), row.cell(column))));
    return areExtents ? filled.stream().findFirst() : Optional.empty();
  }

  /** Unless its heading says so, a number is a length only if the address begins that network. */
  private static boolean isALength(String address, String length, boolean isHeadedSo) {
    Prefix host = Prefixes.parse(address).orElseThrow();
    return LENGTH.matcher(length).matches()
        && Prefixes.parse(address + "/" + length)
            .filter(network -> isHeadedSo || network.withLength(host.length()).equals(host))
            .isPresent();
  }

  private static boolean endsARange(String address, String last) {
    Prefix first = Prefixes.parse(address).orElseThrow();
    return !last.contains("/")
        && Prefixes.parse(last)
            .filter(end -> end.v6() == first.v6() && end.compareTo(first) >= 0)
            .isPresent();
  }
}
