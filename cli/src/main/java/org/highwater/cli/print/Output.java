package org.highwater.cli.print;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.csv.CSVFormat;

/** Prints a command's results in the format that was asked for. */
public final class Output {
  /** Tables are for people, and may change. */
  public enum Format {
    TABLE,
    JSON,
    CSV
  }

  private final Format format;
  private final PrintWriter out;
  private final PrintWriter err;
  private boolean hasCsvHeader;

  public Output(Format format, PrintWriter out, PrintWriter err) {
    this.format = format;
    this.out = out;
    this.err = err;
  }

  public boolean isJson() {
    return format == Format.JSON;
  }

  public boolean isForPeople() {
    return format == Format.TABLE;
  }

  /**
   * Whether the reader has gone, as after {@code | head}. The JVM's stream hides that from ours.
   */
  public boolean isClosed() {
    return out.checkError() || System.out.checkError();
  }

  /** Prints {@code whole} as JSON, or the rows as CSV or a table. */
  public void table(JsonNode whole, Iterable<? extends JsonNode> rows, List<Column> columns) {
    switch (format) {
      case JSON -> json(whole);
      case CSV -> csv(rows, columns);
      case TABLE -> aligned(rows, columns, "");
    }
  }

  /** Prints one object: for people, a field a line. */
  public void fields(JsonNode object, List<Column> columns) {
    if (!isForPeople()) {
      table(object, List.of(object), columns);
      return;
    }
    int width = columns.stream().mapToInt(column -> column.heading().length()).max().orElse(0);
    for (Column column : columns) {
      if (!column.cell(object).equals("-")) {
        say(pad(column.heading(), width, false) + "  " + column.cell(object));
      }
    }
  }

  /** Reports a change: one sentence for people, and the reply for scripts. */
  public void done(String sentence, JsonNode reply, Column... columns) {
    if (isForPeople()) {
      say(sentence);
    } else {
      table(reply, List.of(reply), List.of(columns));
    }
  }

  public void json(JsonNode document) {
    out.println(document);
    out.flush();
  }

  /** A line that scripts do not get. */
  public void say(String line) {
    if (isForPeople()) {
      out.println(printable(line));
      out.flush();
    }
  }

  /** Progress or a warning, on standard error. */
  public void note(String line) {
    err.println(printable(line));
    err.flush();
  }

  public void aligned(Iterable<? extends JsonNode> rows, List<Column> columns, String indent) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(columns.stream().map(Column::heading).toList());
    rows.forEach(row -> lines.add(columns.stream().map(column -> column.cell(row)).toList()));
    int[] widths = new int[columns.size()];
    for (List<String> cells : lines) {
      Arrays.setAll(widths, i -> Math.max(widths[i], cells.get(i).length()));
    }
    for (List<String> cells : lines) {
      StringBuilder line = new StringBuilder(indent);
      for (int i = 0; i < widths.length; i++) {
        line.append(pad(cells.get(i), widths[i], columns.get(i).alignsRight())).append("  ");
      }
      say(line.toString().stripTrailing());
    }
  }

  /** Prints these cells as they are. */
  public void csv(List<List<Object>> rows) {
    rows.forEach(row -> out.println(CSVFormat.RFC4180.format(row.toArray())));
    out.flush();
  }

  private void csv(Iterable<? extends JsonNode> rows, List<Column> columns) {
    if (!hasCsvHeader) {
      out.println(CSVFormat.RFC4180.format(columns.stream().map(Column::csvName).toArray()));
      hasCsvHeader = true;
    }
    for (JsonNode row : rows) {
      out.println(CSVFormat.RFC4180.format(columns.stream().map(c -> c.csvCell(row)).toArray()));
    }
    out.flush();
  }

  private static String pad(String text, int width, boolean alignsRight) {
    String padding = " ".repeat(width - text.length());
    return alignsRight ? padding + text : text + padding;
  }

  /** Others wrote some of this text, and must not be able to drive the reader's terminal. */
  private static String printable(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n]]", "?");
  }
}
