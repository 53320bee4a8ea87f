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
    boolean areExtents =
        !OTHER_HEADING.matcher(heading).matches()
            && filled.stream()
                .allMatch(
                    row ->
                        MASK.matcher(row.cell(column)).matches()
                            || beginsANetwork(row.cell(addresses), row.cell(column)));
    return areExtents ? filled.stream().findFirst() : Optional.empty();
  }

  private static boolean beginsANetwork(String address, String length) {
    Prefix host = Prefixes.parse(address).orElseThrow();
    return LENGTH.matcher(length).matches()
        && Prefixes.parse(address + "/" + length)
            .filter(network -> network.high() == host.high() && network.low() == host.low())
            .isPresent();
  }
}
