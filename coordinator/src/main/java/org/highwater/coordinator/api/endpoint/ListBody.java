package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.LargeBody;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.sheet.BadFileException;
import org.highwater.coordinator.sheet.ListSheet;
import org.highwater.coordinator.sheet.TextFile;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.ColumnValues;
import org.highwater.core.list.PrefixList;
import org.highwater.core.list.VisibleText;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Prefix;
import org.highwater.language.QueryText;

/**
 * A prefix list's entries and columns, in JSON or as a spreadsheet saves them.
 *
 * @param unknownLabels the first few that have a value in some column, but no prefix. Those values
 *     are left out
 * @param notes what the reader of a spreadsheet left out or found odd
 */
record ListBody(PrefixList content, List<String> unknownLabels, List<String> notes) {
  private static final int UNKNOWN_LABELS_SHOWN = 20;

  /** A filter's label means all that look like it, and is priced as one. Chosen by judgement. */
  private static final int MAX_LOOKALIKES = 16;

  /** Of a spreadsheet: the most prefixes, in ten columns. Reading them takes some 100 MB. */
  private static final int MAX_CELLS = 11 * PrefixList.MAX_PREFIXES;

  static ListBody parse(Call call) {
    if (!String.valueOf(call.headers().get("Content-Type")).matches("(?i)text/csv *(;.*)?")) {
      return parseJson(call);
    }
    try {
      ListSheet sheet = ListSheet.read(TextFile.decode("file", call.body()), MAX_CELLS);
      Map<Prefix, String> entries = new TreeMap<>();
      sheet
          .entries()
          .forEach((text, label) -> entries.put(Prefixes.parse(text).orElseThrow(), label));
      Map<String, Map<String, ColumnValue>> columns = new TreeMap<>();
      sheet
          .columns()
          .forEach(
              (name, texts) -> {
                Map<String, ColumnValue> values = new HashMap<>();
                texts.forEach(
                    (label, text) ->
                        values.put(label, QueryText.parseColumnValue(text).orElseThrow()));
                columns.put(name, values);
              });
      return of(entries, columns, sheet.notes());
    } catch (BadFileException e) {
      throw Problem.malformed("file", e.problem());
    }
  }

  /** Adds to a reply what was left out of the request. */
  ObjectNode withOmissions(ObjectNode reply) {
    unknownLabels.forEach(label -> reply.withArrayProperty("unknown_labels").add(label));
    notes.forEach(note -> reply.withArrayProperty("notes").add(note));
    return reply;
  }

  private static ListBody parseJson(Call call) {
    List<Map<Prefix, String>> read = new ArrayList<>();
    Map<String, Map<String, ColumnValue>> columns = new TreeMap<>();
    LargeBody.read(
        call,
        List.of("entries", "columns"),
        (field, json) -> {
          if (field.equals("entries")) {
            read.add(entries(json));
          } else if (!json.hasToken(JsonToken.VALUE_NULL)) {
            readColumns(json, columns);
          }
        });
    if (read.isEmpty()) {
      throw notAnObject();
    }
    return of(read.get(0), columns, List.of());
  }

  private static ListBody of(
      Map<Prefix, String> entries,
      Map<String, Map<String, ColumnValue>> columns,
      List<String> notes) {
    Set<String> labels = new HashSet<>(entries.values());
    Map<String, Integer> alike = new HashMap<>();
    for (String label : labels) {
      String visible = VisibleText.of(label);
      if (alike.merge(visible, 1, Integer::sum) > MAX_LOOKALIKES) {
        throw Problem.malformed(
            "entries",
            "has over %d labels that all look like \"%s\", and differ only in characters that cannot be seen"
                .formatted(MAX_LOOKALIKES, visible));
      }
    }
    return new ListBody(
        PrefixList.of(entries, columns),
        columns.values().stream()
            .flatMap(column -> column.keySet().stream())
            .filter(label -> !labels.contains(label))
            .distinct()
            .limit(UNKNOWN_LABELS_SHOWN)
            .toList(),
        notes);
  }

  private static void readColumns(JsonParser json, Map<String, Map<String, ColumnValue>> columns)
      throws IOException {
    if (!json.isExpectedStartObjectToken()) {
      throw Problem.malformed(
          "columns", "must be an object such as {\"limit\": {\"acme\": \"2 Gbps\"}}");
    }
    int room = PrefixList.MAX_VALUES;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      if (!name.matches(ListColumn.NAME)) {
        throw malformed(
            "columns",
            name,
            "a column's name is up to 64 letters, digits, dashes and underscores, beginning with a letter or digit");
      }
      if (columns.size() == PrefixList.MAX_COLUMNS) {
        throw Problem.malformed(
            "columns", "has too many columns, and may have " + PrefixList.MAX_COLUMNS);
      }
      Map<String, ColumnValue> column = column(json, "columns." + name, room);
      columns.put(name, column);
      room -= column.size();
    }
  }

  private static Map<String, ColumnValue> column(JsonParser json, String path, int room)
      throws IOException {
    if (json.nextToken() != JsonToken.START_OBJECT) {
      throw Problem.malformed(path, "must be an object such as {\"acme\": \"2 Gbps\"}");
    }
    Map<String, ColumnValue> values = new LinkedHashMap<>();
    while (json.nextFieldName() != null) {
      String label = json.currentName();
      if (!PrefixList.isLabel(label)) {
        throw malformed(path, label, "cannot be a label");
      }
      if (values.size() == room) {
        throw Problem.malformed(
            "columns", "have too many values, and may have " + PrefixList.MAX_VALUES);
      }
      if (json.nextToken() != JsonToken.VALUE_NULL) {
        values.put(
            label,
            QueryText.parseColumnValue(json.getText())
                .orElseThrow(
                    () ->
                        malformed(
                            path,
                            label,
                            "must be a positive number, or a rate such as \"2 Gbps\" or \"100 kpps\"")));
      }
    }
    return values;
  }

  private static Map<Prefix, String> entries(JsonParser json) throws IOException {
    if (!json.isExpectedStartObjectToken()) {
      throw notAnObject();
    }
    Map<Prefix, String> entries = new TreeMap<>(Prefix.WIDEST_FIRST_BY_ADDRESS);
    for (int count = 1; json.nextFieldName() != null; count++) {
      if (count > PrefixList.MAX_PREFIXES) {
        throw Problem.malformed(
            "entries", "has too many prefixes, and may have " + PrefixList.MAX_PREFIXES);
      }
      String text = json.currentName();
      Prefix prefix =
          Prefixes.parse(text)
              .orElseThrow(
                  () ->
                      malformed(
                          "entries",
                          text,
                          "is not an address or prefix such as 192.0.2.0/24 or 2001:db8::/32"));
      String label = json.nextTextValue();
      if (label == null || !PrefixList.isLabel(label)) {
        throw malformed(
            "entries",
            text,
            "must have a label: a string of 1 to "
                + PrefixList.MAX_LABEL_BYTES
                + " bytes without control characters");
      }
      String other = entries.put(prefix, label);
      if (other != null && !other.equals(label)) {
        throw malformed(
            "entries", text, "is " + prefix + ", which has the label " + other + " already");
      }
    }
    return entries;
  }

  private static Problem notAnObject() {
    return Problem.malformed("entries", "must be an object such as {\"203.0.113.0/24\": \"acme\"}");
  }

  private static Problem malformed(String path, String name, String problem) {
    return Problem.malformed(path + "." + name.substring(0, Math.min(name.length(), 60)), problem);
  }

  /** Writes the fields that {@link #parse} reads back to the same content. */
  static void write(PrefixList content, JsonGenerator json) throws IOException {
    List<String> labels = content.labels();
    json.writeObjectFieldStart("entries");
    for (var entry : content.entries().entrySet()) {
      json.writeStringField(entry.getKey().toString(), entry.getValue());
    }
    json.writeEndObject();
    json.writeObjectFieldStart("columns");
    for (String name : content.columnNames()) {
      ColumnValues column = content.column(name).orElseThrow();
      json.writeObjectFieldStart(name);
      for (int row = 0; row < labels.size(); row++) {
        Optional<ColumnValue> value = column.of(row + 1);
        if (value.isPresent()) {
          json.writeFieldName(labels.get(row));
          write(value.get(), json);
        }
      }
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private static void write(ColumnValue value, JsonGenerator json) throws IOException {
    String text = QueryText.printColumnValue(value);
    if (value.unit() == ColumnValue.Unit.AMOUNT) {
      json.writeNumber(text);
    } else {
      json.writeString(text);
    }
  }
}
