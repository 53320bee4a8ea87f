package org.highwater.core.json;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;

/**
 * A series or a percentile as the rows of a spreadsheet, headings first. Beside each sum is its
 * rate, in bits or packets a second, so that a plot needs no arithmetic.
 */
public final class SeriesTable {
  private SeriesTable() {}

  /** A row for each key of each point. A point that lists no key has one row without a key. */
  public static List<List<Object>> of(List<Point> points, Measure.Kind measure) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(
        headings(
            "time,start_ms,epochs,gaps,unlisted_upper,key,estimate,lower,upper,rate,rate_lower,rate_upper"));
    for (Point point : points) {
      List<Object> head =
          List.of(
              Instant.ofEpochMilli(point.startMs()),
              point.startMs(),
              point.epochs(),
              point.gaps(),
              plain(point.unlistedUpper()));
      double seconds = point.epochs() * (Epochs.LENGTH_MS / 1000.0);
      for (ListedKey key : point.keys()) {
        rows.add(
            row(
                head,
                cell(key.key()),
                plain(key.estimate()),
                plain(key.lower()),
                plain(key.upper()),
                rate(key.estimate(), measure, seconds, RoundingMode.HALF_EVEN),
                rate(key.lower(), measure, seconds, RoundingMode.FLOOR),
                rate(key.upper(), measure, seconds, RoundingMode.CEILING)));
      }
      if (point.keys().isEmpty()) {
        rows.add(row(head, "", "", "", "", "", "", ""));
      }
    }
    return rows;
  }

  /** A row for each key. */
  public static List<List<Object>> of(Percentile percentile, Measure.Kind measure) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(
        headings("key,lower,upper,rate_lower,rate_upper,points,gaps,partial_points,step_seconds"));
    for (Percentile.Key key : percentile.keys()) {
      rows.add(
          List.of(
              cell(key.key()),
              plain(key.lower()),
              plain(key.upper()),
              rounded(SeriesJson.rate(key.lowerPerSecond(), measure), RoundingMode.FLOOR),
              rounded(SeriesJson.rate(key.upperPerSecond(), measure), RoundingMode.CEILING),
              percentile.points(),
              percentile.gaps(),
              percentile.partialPoints(),
              percentile.stepSeconds()));
    }
    return rows;
  }

  /** Adds a last column if the filter was edited, so that a file which is passed on says so. */
  public static List<List<Object>> withEdits(List<List<Object>> table, List<FilterEdit> edits) {
    if (edits.stream().noneMatch(FilterEdit::isCertain)) {
      return table;
    }
    String times =
        edits.stream()
            .filter(FilterEdit::isCertain)
            .map(edit -> Instant.ofEpochMilli(edit.byMs()).toString())
            .collect(Collectors.joining(" "));
    List<List<Object>> rows = new ArrayList<>();
    table.forEach(cells -> rows.add(row(cells, rows.isEmpty() ? "filter_edited" : times)));
    return rows;
  }

  /** Text that a spreadsheet would run as a formula gets an apostrophe before it. */
  public static String asText(String cell) {
    return cell.matches("(?s)'*[=+@-].*") ? "'" + cell : cell;
  }

  /** A key's fields joined by commas, as a request names it. */
  public static String keyText(List<Object> key) {
    return key.isEmpty()
        ? "total"
        : key.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static String cell(List<Object> key) {
    return asText(keyText(key));
  }

  private static List<Object> headings(String names) {
    return List.copyOf(List.of(names.split(",")));
  }

  private static List<Object> row(List<Object> head, Object... rest) {
    List<Object> row = new ArrayList<>(head);
    row.addAll(List.of(rest));
    return row;
  }

  private static String plain(double whole) {
    return new BigDecimal(whole).toPlainString();
  }

  private static String rounded(double rate, RoundingMode mode) {
    return BigDecimal.valueOf(rate).setScale(2, mode).stripTrailingZeros().toPlainString();
  }

  private static String rate(double sum, Measure.Kind measure, double seconds, RoundingMode mode) {
    return new BigDecimal(measure == Measure.Kind.BYTES ? sum * Byte.SIZE : sum)
        .divide(new BigDecimal(seconds), 2, mode)
        .stripTrailingZeros()
        .toPlainString();
  }
}
