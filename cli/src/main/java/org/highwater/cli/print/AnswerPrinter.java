package org.highwater.cli.print;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.client.UnavailableException;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.jspecify.annotations.Nullable;

/** Prints answers. Whatever makes one less than whole and on time is said in capitals. */
public final class AnswerPrinter {
  public static final int DEFAULT_TOP = 20;

  private static final int MISSING_CHARS = 60;
  private static final List<Column> CSV_COLUMNS =
      Stream.of(
              "query",
              "epoch",
              "closed_at_ms",
              "revision",
              "status",
              "late",
              "missing",
              "total",
              "threshold",
              "epsilon",
              "key",
              "estimate",
              "lower",
              "upper",
              "window_start_epoch",
              "partly_counted",
              "unlisted_upper",
              "best_rank",
              "worst_rank")
          .map(field -> Column.text(field, field))
          .toList();

  private final HighwaterClient client;
  private final Output output;
  private final int top;

  /** By id, the queries that were read again for their versions. */
  private final Map<String, SavedQuery> reread = new HashMap<>();

  /** Null until an answer has a device in its key. */
  private @Nullable Map<Integer, String> deviceNames;

  /**
   * @param top how many keys a table shows; scripts always get all
   */
  public AnswerPrinter(HighwaterClient client, Output output, int top) {
    this.client = client;
    this.output = output;
    this.top = top <= 0 ? Integer.MAX_VALUE : top;
  }

  public void print(@Nullable SavedQuery saved, JsonNode json) {
    if (!output.isForPeople()) {
      output.table(json, output.isJson() ? List.of() : rows(json), CSV_COLUMNS);
      return;
    }
    Answer answer = AnswerJson.parse(json);
    Optional<Query> answered = versionOf(requireNonNull(saved), answer);
    // No edit changes the key, the measure or the window.
    Query query = answered.orElseGet(() -> queryOf(saved));
    Query covered = query.withWindowEpochs(answer.coveredEpochs());
    output.say(heading(saved, finding(answered, answer), answer));
    warnings(query, answer).forEach(warning -> output.say("  ! " + warning));
    int keys = answer.keys().size();
    if (keys > 0) {
      List<ObjectNode> rows = rows(json).subList(0, Math.min(top, keys));
      for (int i = 0; i < rows.size(); i++) {
        Answer.ListedKey listed = answer.keys().get(i);
        rows.get(i).put("key", keyText(query, listed)).put("rank", String.valueOf(listed.rank()));
      }
      List<Column> columns =
          new ArrayList<>(
              List.of(
                  Column.text("KEY", "key"),
                  Column.rate("ESTIMATE", "estimate", covered),
                  Column.rate("LOWER", "lower", covered),
                  Column.rate("UPPER", "upper", covered)));
      if (json.path("keys").path(0).has("threshold")) {
        columns.add(Column.rate("THRESHOLD", "threshold", query));
      }
      if (answer.keys().getFirst().rank() != null) {
        columns.add(Column.number("RANK", "rank"));
      }
      output.aligned(rows, columns, "  ");
    }
    if (keys > top) {
      output.say("  and " + (keys - top) + " more (watch and history take --top 0 for all)");
    }
    if (answer.unlistedUpper() != null && (answered.isEmpty() || keys == query.limit())) {
      output.say(
          "  No key beyond the limit is above "
              + Rates.format(covered, answer.unlistedUpper())
              + ".");
    }
    output.say("");
  }

  /** Asks for the switches' names when it first has a key with a switch in it. */
  public String keyText(Query query, Answer.ListedKey listed) {
    if (deviceNames == null && query.key().contains(KeyPart.whole(Field.DEVICE))) {
      try {
        deviceNames = client.deviceNames();
      } catch (UnavailableException noMajority) {
        // A watch must outlast an outage, and ids are as true as names.
        deviceNames = Map.of();
      }
    }
    return QueryText.printKey(query, listed.key(), deviceNames == null ? Map.of() : deviceNames);
  }

  /** The version that an answer answers. Empty if the cluster does not tell it. */
  public Optional<Query> versionOf(SavedQuery saved, Answer answer) {
    if (answer.version() == saved.json().path("version").asInt(1)) {
      return Optional.of(queryOf(saved));
    }
    SavedQuery known = reread.getOrDefault(saved.id(), saved);
    if (!known.json().has("versions") || answer.version() > known.json().path("version").asInt(1)) {
      try {
        known = client.query(saved.id());
        reread.put(saved.id(), known);
      } catch (UnavailableException noMajority) {
        return Optional.empty();
      }
    }
    return known
        .json()
        .path("versions")
        .valueStream()
        .filter(each -> each.path("version").asInt() == answer.version())
        .findAny()
        .map(each -> QueryJson.parse(each.path("query")));
  }

  public static Query queryOf(SavedQuery saved) {
    return QueryJson.parse(saved.json().path("query"));
  }

  /** A row a key. An answer without keys still gets one, so that no epoch seems to be missing. */
  public static List<ObjectNode> rows(JsonNode answer) {
    ObjectNode head = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) answer);
    head.remove(List.of("keys", "gaps"));
    head.put(
        "partly_counted",
        answer
            .path("gaps")
            .valueStream()
            .map(gap -> DeviceSet.parse(gap.asText()))
            .reduce(DeviceSet.EMPTY, DeviceSet::plus)
            .toString());
    head.put("closed_at_ms", Epochs.closeMs(answer.path("epoch").asLong()));
    List<ObjectNode> rows = new ArrayList<>();
    for (JsonNode listed : answer.path("keys")) {
      ObjectNode row = head.deepCopy().setAll((ObjectNode) listed);
      row.set("best_rank", listed.path("rank").get(0));
      row.set("worst_rank", listed.path("rank").get(1));
      rows.add(
          row.put(
              "key",
              listed
                  .path("key")
                  .valueStream()
                  .map(JsonNode::asText)
                  .collect(Collectors.joining(" "))));
    }
    return rows.isEmpty() ? List.of(head) : rows;
  }

  private static String finding(Optional<Query> answered, Answer answer) {
    if (answer.status() == Answer.Status.NO_DATA) {
      return "nothing is known";
    }
    String keys = Figures.count(answer.keys().size(), "key", "keys");
    String accuracy =
        answer.epsilon() == 0 ? "exact" : "within " + Figures.percent(answer.epsilon());
    if (answered.isEmpty()) {
      return "%s listed by version %d (%s)".formatted(keys, answer.version(), accuracy);
    }
    Query query = answered.get();
    return "%s%s over %s%s%s (%s)"
        .formatted(
            query.hasLimit() && answer.keys().size() == query.limit() ? "the top " : "",
            keys,
            query.threshold().byLabel() == null
                ? Rates.format(
                    answer.total() == null ? query : query.withWindowEpochs(answer.coveredEpochs()),
                    answer.threshold())
                : columnOf(query),
            query.measure().isDistinct() ? " distinct" : "",
            query.hasWindow() ? " in " + query.windowSeconds() + " s" : "",
            accuracy);
  }

  private static String columnOf(Query query) {
    double floor = query.threshold().atLeast();
    return query.threshold().byLabel()
        + (floor == 0 ? "" : ", at least " + Rates.format(query, floor));
  }

  private static String heading(SavedQuery saved, String finding, Answer answer) {
    return "%s  %s  epoch %d: %s, from %d of %d switches%s"
        .formatted(
            Figures.time(Epochs.closeMs(answer.epoch())),
            (saved.id() + " " + saved.json().path("name").asText()).strip(),
            answer.epoch(),
            finding,
            answer.contributors().size(),
            answer.contributors().size() + answer.missing().size(),
            answer.sampled().isEmpty()
                ? ""
                : " (" + answer.sampled().size() + " by samples or with lost packets)");
  }

  private static List<String> warnings(Query query, Answer answer) {
    List<String> warnings = new ArrayList<>();
    if (answer.status() == Answer.Status.NO_DATA) {
      warnings.add("NO DATA: no switch contributed");
    } else if (answer.status() == Answer.Status.DEGRADED) {
      warnings.add("DEGRADED: " + answer.reason());
    }
    if (answer.late()) {
      long waitMs = answer.publishedAtMs() - Epochs.closeMs(answer.epoch());
      warnings.add("LATE: proposed " + Figures.amount(waitMs / 1000.0) + " s after the close");
    }
    if (answer.revision() > 0) {
      warnings.add("REVISION " + answer.revision() + ": more switches have reported since");
    }
    if (!answer.missing().isEmpty()) {
      warnings.add(
          "MISSING "
              + switches(answer.missing())
              + ": not counted here; `highwater devices --problems` says why, and whether revisions will have them");
    }
    if (!answer.gaps().isEmpty()) {
      warnings.add(
          "GAPS: %s not counted in up to %s of the window"
              .formatted(
                  switches(
                      answer.gaps().values().stream().reduce(DeviceSet.EMPTY, DeviceSet::plus)),
                  Figures.count(answer.gaps().size(), "epoch", "epochs")));
    }
    long seconds = (answer.epoch() - answer.windowStartEpoch() + 1) * Epochs.LENGTH_MS / 1000;
    if (seconds < query.windowSeconds()) {
      warnings.add(
          "FILLING: it covers %d s so far, of %d s. An absolute threshold is for all of that"
              .formatted(seconds, query.windowSeconds()));
    }
    return warnings;
  }

  private static String switches(DeviceSet set) {
    String ids = set.toString();
    int cut = ids.indexOf(',', MISSING_CHARS);
    return (set.size() == 1 ? "switch " : "switches ")
        + (cut < 0 ? ids : ids.substring(0, cut) + ",...");
  }
}
