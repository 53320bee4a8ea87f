package org.highwater.coordinator.sheet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.highwater.coordinator.sheet.Spreadsheet.Row;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;

/**
 * Finds a column that gives bare addresses their extent: a mask, a length, a count or a last
 * address. Read without it, each network would be a single host.
 */
final class MaskColumn {
  private static final Pattern HEADING =
      Pattern.compile(
          "(?i).*(mask|wildcard).*|cidr|bits|size|(prefix.?)?len(gth)?|(to|end|last|broadcast)(.?(ip|address))?");

  /** Words of a longer heading, which count only if the cells bear them out. */
  private static final Pattern LAST_WORD = Pattern.compile("(?i)to|end(ing)?|last|stop|broadcast");

  private static final Pattern LENGTH_WORD = Pattern.compile("(?i)prefix|cidr|bits|len(gth)?");

  private static final Pattern COUNT_WORD = Pattern.compile("(?i)addresses|hosts|ips|count|size");

  /** Under these, small numbers are what the heading says. */
  private static final Pattern OTHER_HEADING =
      Pattern.compile("(?i)label|name|customer|.*(limit|threshold).*");

  private static final Pattern MASK =
      Pattern.compile("(255|0)(\\.[0-9]{1,3}){3}(?<!^0\\.0\\.0\\.0)|(?i:ffff):.*|/[0-9]{1,3}");
  private static final Pattern COUNT =
      Pattern.compile("[1-9][0-9]{0,9}|[1-9][0-9]{0,2}([.,' ][0-9]{3}){1,3}");
  private static final Pattern LENGTH = Pattern.compile("[1-9][0-9]{0,2}");
  private static final Pattern EXTENT =
      Pattern.compile(COUNT + "|/?[0-9]{1,10}|[0-9a-fA-F.:]*[.:][0-9a-fA-F]*");

  /** Telling an address is slow, and so many of its cells show what a column is. */
  private static final int ROWS_JUDGED = 200;

  private MaskColumn() {}

  static void refuseAnyIn(Spreadsheet sheet, Row headings, List<Row> entries, int addressColumn) {
    // A cell such as "-" or "host" says nothing about the rest of its column.
    SortedMap<Integer, List<Row>> byColumn = new TreeMap<>();
    for (Row row : entries) {
      if (!row.cell(addressColumn).contains("/")) {
        for (int column = 0; column < row.cells().size(); column++) {
          if (column != addressColumn && EXTENT.matcher(row.cell(column)).matches()) {
            byColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(row);
          }
        }
      }
    }
    for (Map.Entry<Integer, List<Row>> cells : byColumn.entrySet()) {
      int column = cells.getKey();
      List<Row> judged =
          cells.getValue().stream()
              .filter(row -> !row.cell(column).equals("1"))
              .limit(ROWS_JUDGED)
              .filter(row -> Prefixes.parse(row.cell(addressColumn)).isPresent())
              .toList();
      Optional<Row> network = firstNetwork(judged, headings.cell(column), addressColumn, column);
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
      List<Row> rows, String heading, int addresses, int column) {
    if (HEADING.matcher(heading).matches()) {
      return rows.stream().findFirst();
    } else if (OTHER_HEADING.matcher(heading).matches()) {
      return Optional.empty();
    }
    boolean mayBeLast = column == addresses + 1 || LimitColumn.hasWord(heading, LAST_WORD);
    boolean isOfLengths = LimitColumn.hasWord(heading, LENGTH_WORD);
    boolean isOfCounts = LimitColumn.hasWord(heading, COUNT_WORD);
    List<Row> byNumber = new ArrayList<>();
    for (Row row : rows) {
      String address = row.cell(addresses);
      String cell = row.cell(column);
      if (MASK.matcher(cell).matches() || endsARange(address, cell, mayBeLast)) {
        return Optional.of(row);
      } else if (isALength(address, cell, isOfLengths) || isACount(address, cell, isOfCounts)) {
        byNumber.add(row);
      }
    }
    // Among other numbers, such as those of VLANs, a few fit their addresses by chance.
    return byNumber.stream().findFirst().filter(_ -> 2 * byNumber.size() >= rows.size());
  }

  /** Unless its heading says so, a number is a length only if the address begins that network. */
  private static boolean isALength(String address, String length, boolean isHeadedSo) {
    Prefix host = Prefixes.parse(address).orElseThrow();
    return LENGTH.matcher(length).matches()
        && Prefixes.parse(address + "/" + length)
            .filter(network -> isHeadedSo || network.withLength(host.length()).equals(host))
            .isPresent();
  }

  /** Unless its heading says so, a count is that of a block, or of its usable hosts. */
  private static boolean isACount(String address, String cell, boolean isHeadedSo) {
    if (!COUNT.matcher(cell).matches()) {
      return false;
    }
    long count = Long.parseLong(cell.replaceAll("[^0-9]", ""));
    long block = Long.highestOneBit(count + 2);
    int length = Prefixes.parse(address).orElseThrow().length() - Long.numberOfTrailingZeros(block);
    return isHeadedSo
        || ((count == block || count + 2 == block)
            && isALength(address, String.valueOf(length), false));
  }

  /** Unless it stands where a last address would, it must end a block that the first one begins. */
  private static boolean endsARange(String address, String last, boolean isExpected) {
    Prefix first = Prefixes.parse(address).orElseThrow();
    return !last.contains("/")
        && Prefixes.parse(last)
            .filter(end -> end.v6() == first.v6() && end.compareTo(first) >= 0)
            .filter(end -> isExpected || isABlock(first, end))
            .isPresent();
  }

  private static boolean isABlock(Prefix first, Prefix last) {
    Prefix block = first.coverWith(last);
    return block.length() <= first.length() - 2
        && block.withLength(first.length()).equals(first)
        && (last.low() | Prefix.lowMask(last.v6(), block.length()))
            == Prefix.lowMask(last.v6(), last.length());
  }
}
