package org.highwater.lab.policy;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Prints a Markdown table row by row, as a long study finds its results. */
public final class MarkdownTable {
  private final PrintWriter out;

  public MarkdownTable(PrintWriter out, String... headings) {
    this.out = out;
    out.println();
    row((Object[]) headings);
    out.println("| --- ".repeat(headings.length) + "|");
  }

  public void row(Object... cells) {
    out.println(
        Arrays.stream(cells)
            .map(MarkdownTable::text)
            .collect(Collectors.joining(" | ", "| ", " |")));
    out.flush();
  }

  private static String text(Object cell) {
    if (cell instanceof Double number) {
      return String.format(Locale.ROOT, number >= 1_000 ? "%,.0f" : "%.3g", number);
    }
    return cell instanceof Number whole
        ? String.format(Locale.ROOT, "%,d", whole.longValue())
        : cell.toString();
  }
}
