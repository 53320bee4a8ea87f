package org.highwater.coordinator.sheet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;

/**
 * A prefix list, as a spreadsheet gives it.
 *
 * @param entries labels by prefix
 * @param columns thresholds by column and label
 * @param notes a sentence for each column that is left out, and for labels that look alike
 */
public record ListSheet(
    Map<String, String> entries, Map<String, Map<String, String>> columns, List<String> notes) {
  private static final int LOOKALIKES_SHOWN = 5;

  /** That of prose. Marks inside a word, as in 1.10 and 11.0, do tell labels apart. */
  private static final Pattern PUNCTUATION = Pattern.compile("[.,](?= |$)");

  /**
   * @param mostCells a file with more is refused before it takes their memory
   */
  public static ListSheet read(TextFile file, int mostCells) {
    NamesCsv csv =
        new NamesCsv(
            file,
            mostCells,
            "an address or prefix",
            text -> Prefixes.parse(text).map(Prefix::toString));
    List<String> notes = new ArrayList<>();
    Map<String, String> entries = csv.names(PrefixList.MAX_PREFIXES);
    noteLookalikes(entries.values(), notes);
    return new ListSheet(entries, csv.limits(notes::add), notes);
  }

  /** A customer that is spelled in two ways is counted, and billed, as two. */
  private static void noteLookalikes(Collection<String> labels, List<String> notes) {
    Map<String, String> byLetters = new HashMap<>();
    for (String label : new LinkedHashSet<>(labels)) {
      String plain = Normalizer.normalize(label, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
      String other = byLetters.putIfAbsent(PUNCTUATION.matcher(plain).replaceAll(""), label);
      if (other != null && notes.size() < LOOKALIKES_SHOWN) {
        notes.add("\"%s\" and \"%s\" look alike, but count as two labels.".formatted(other, label));
      }
    }
  }

  /** As the API takes a list. */
  public ObjectNode json() {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    entries.forEach(body.putObject("entries")::put);
    columns.forEach(
        (name, values) -> values.forEach(body.withObjectProperty("columns").putObject(name)::put));
    return body;
  }
}
