package org.highwater.coordinator.sheet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;

/**
 * A prefix list, as a spreadsheet gives it.
 *
 * @param entries labels by prefix
 * @param columns thresholds by column and label
 * @param notes a sentence for each column that is left out
 */
public record ListSheet(
    Map<String, String> entries, Map<String, Map<String, String>> columns, List<String> notes) {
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
    return new ListSheet(csv.names(PrefixList.MAX_PREFIXES), csv.limits(notes::add), notes);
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
