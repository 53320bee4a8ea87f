package org.highwater.cli.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.agent.config.RemovedKeys;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.cli.input.TextFiles;
import org.highwater.coordinator.sheet.BadFileException;
import org.highwater.coordinator.sheet.Spreadsheet;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.DeviceNames;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/** A spreadsheet with one row for each router. docs/how-to/fleet.md describes its columns. */
final class FleetFile {
  private static final Pattern ID = Pattern.compile("[0-9]{1,7}");

  /** With spaces, only a leading zero tells a number from a list. */
  private static final Pattern GROUPED_DIGITS =
      Pattern.compile("[1-9][0-9]{0,2}((,[0-9]{3})+|(?=.* 0)( [0-9]{3})+)");

  private static final List<String> OWN_COLUMNS =
      List.of("id", "name", "collector", "standby", "standby_from", "max_sampling_rate");

  /**
   * @param name empty for none
   * @param collector the switch process that serves it; empty if it is configured by hand
   * @param source the keys of {@code source} that its row fills in
   * @param isStandby whether this is the router as its standby collector serves it
   */
  record Router(
      Spreadsheet.Row row,
      int id,
      String name,
      String collector,
      OptionalInt maxSamplingRate,
      Map<String, String> source,
      boolean isStandby) {
    /** Its certificate's and its key's, less the ending. */
    String fileName() {
      return Identity.switchName(id, isStandby);
    }
  }

  private final Spreadsheet sheet;
  private final List<String> columns;
  private final SortedMap<Integer, Router> routers = new TreeMap<>();
  private final List<Router> standbys = new ArrayList<>();

  FleetFile(Path file) throws IOException {
    sheet = Spreadsheet.read(TextFiles.open(file), Integer.MAX_VALUE, ID.asMatchPredicate());
    List<Spreadsheet.Row> rows =
        sheet.rows().stream().dropWhile(row -> !headings(row).contains("id")).toList();
    if (rows.size() < 2) {
      throw sheet.wrong(
          rows.isEmpty() ? "it needs a row of headings, such as id,name" : "it has no routers");
    }
    columns = headings(rows.getFirst());
    for (String column : columns) {
      if (isKnown(column) && Collections.frequency(columns, column) > 1) {
        throw sheet.wrong(rows.getFirst(), "two columns are headed " + column);
      }
    }
    sheet.refuseCommentsWith(ID.asMatchPredicate(), columns.indexOf("id"));
    Map<String, Integer> idsByName = new HashMap<>();
    Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Spreadsheet.Row row : rows.subList(1, rows.size())) {
      Router router = router(row);
      if (routers.put(router.id(), router) != null) {
        throw sheet.wrong(row, "router " + router.id() + " is further up too");
      }
      Integer other = idsByName.put(router.name(), router.id());
      if (other != null && !router.name().isEmpty()) {
        throw sheet.wrong(row, "router " + other + " is named " + router.name() + " too");
      }
      checkSpelling(router, spellings);
      standbyOf(router)
          .ifPresent(
              standby -> {
                checkSpelling(standby, spellings);
                standbys.add(standby);
              });
    }
  }

  private void checkSpelling(Router router, Map<String, String> spellings) {
    String earlier = spellings.putIfAbsent(router.collector(), router.collector());
    if (earlier != null && !earlier.equals(router.collector())) {
      throw wrong(router, "collector " + router.collector() + " is " + earlier + " further up");
    }
  }

  private Optional<Router> standbyOf(Router router) {
    String collector = collectorName(router.row(), cell(router.row(), "standby"));
    String from = cell(router.row(), "standby_from");
    if (collector.isEmpty() && from == null) {
      return Optional.empty();
    } else if (collector.isEmpty() || router.collector().isEmpty()) {
      throw wrong(router, "standby_from needs a standby, and a standby needs a collector");
    } else if (collector.equalsIgnoreCase(router.collector())) {
      throw wrong(router, "its standby must be another collector than " + router.collector());
    }
    Map<String, String> source = new LinkedHashMap<>(router.source());
    if (from != null) {
      source.put("from", from);
    }
    return Optional.of(
        new Router(
            router.row(),
            router.id(),
            router.name(),
            collector,
            router.maxSamplingRate(),
            source,
            true));
  }

  private @Nullable String cell(Spreadsheet.Row row, String column) {
    int at = columns.indexOf(column);
    return at < 0 || row.cell(at).isEmpty() ? null : row.cell(at);
  }

  private String collectorName(Spreadsheet.Row row, @Nullable String cell) {
    return checked(row, cell, "\\w[\\w.-]*", "a collector's name: letters, digits and ._-");
  }

  /** Each router, and once more if it has a standby collector. */
  List<Router> withStandbys() {
    return Stream.concat(routers.values().stream(), standbys.stream()).toList();
  }

  Collection<Router> routers() {
    return routers.values();
  }

  DeviceSet ids() {
    BitSet ids = new BitSet();
    routers.keySet().forEach(ids::set);
    return DeviceSet.copyOf(ids);
  }

  /** Without that column, names stay as they are. */
  boolean hasNames() {
    return columns.contains("name");
  }

  /** Without that column, collectors' folders stay as they are. */
  boolean hasCollectors() {
    return columns.contains("collector");
  }

  List<String> ignoredColumns() {
    return columns.stream().filter(column -> !isKnown(column) && !column.isEmpty()).toList();
  }

  BadFileException wrong(Router router, String problem) {
    return sheet.wrong(router.row(), problem);
  }

  private static boolean isKnown(String column) {
    return OWN_COLUMNS.contains(column) || isOfSource(column);
  }

  /** A removed key is kept, so that the check of the source refuses it with advice. */
  private static boolean isOfSource(String column) {
    return SwitchConfig.SOURCE_KEYS.contains(column) || RemovedKeys.names().contains(column);
  }

  private static List<String> headings(Spreadsheet.Row row) {
    return row.cells().stream()
        .map(cell -> cell.toLowerCase(Locale.ROOT).replace(' ', '_'))
        .toList();
  }

  private Router router(Spreadsheet.Row row) {
    if (row.cells().size() > columns.size()) {
      throw sheet.wrong(
          row, "it has more cells than there are headings: put spaces between the items of a list");
    }
    Map<String, String> cells = new LinkedHashMap<>();
    for (int at = 0; at < columns.size(); at++) {
      if (!row.cell(at).isEmpty()) {
        cells.put(columns.get(at), row.cell(at));
      }
    }
    String id = cells.getOrDefault("id", "");
    if (!ID.matcher(id).matches() || Integer.parseInt(id) >= DeviceSet.ID_LIMIT) {
      throw sheet.wrong(
          row, "\"" + id + "\" is not a switch's id, from 0 to " + (DeviceSet.ID_LIMIT - 1));
    }
    String name =
        checked(
            row,
            cells.get("name"),
            DeviceNames.NAME,
            "a name: up to 64 letters, digits and .:/_- with a letter among them");
    String collector = collectorName(row, cells.get("collector"));
    String rate =
        checked(
            row,
            cells.getOrDefault("max_sampling_rate", cells.get("sampling_rate")),
            "[1-9][0-9]{0,6}",
            "a sampling rate, such as 4096");
    cells.keySet().removeIf(column -> !isOfSource(column));
    cells.forEach(
        (column, cell) -> {
          if (column.endsWith("_interfaces") && GROUPED_DIGITS.matcher(cell).matches()) {
            throw sheet.wrong(
                row,
                "\"%s\" may be one number or several: write no thousands separator, and put spaces between the items of a list"
                    .formatted(cell));
          }
        });
    if (collector.isEmpty() == cells.containsKey("from")) {
      throw sheet.wrong(row, "collector and from go together");
    }
    return new Router(
        row,
        Integer.parseInt(id),
        name,
        collector,
        rate.isEmpty() ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(rate)),
        cells,
        false);
  }

  private String checked(
      Spreadsheet.Row row, @Nullable String cell, String pattern, String expected) {
    if (cell != null && !cell.matches(pattern)) {
      throw sheet.wrong(row, "\"" + cell + "\" is not " + expected);
    }
    return cell == null ? "" : cell;
  }
}
