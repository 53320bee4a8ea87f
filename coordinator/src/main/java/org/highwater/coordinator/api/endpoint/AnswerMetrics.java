package org.highwater.coordinator.api.endpoint;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.endpoint.CurrentAnswers.Current;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.model.PublicNames;

/**
 * The {@link CurrentAnswers} as Prometheus text, so that Prometheus can keep their history.
 *
 * <p>Keys come from the traffic, and so from attackers too. A scrape therefore has a limit on the
 * keys of one query and another on all of them, and says for each query how many it left out.
 */
final class AnswerMetrics {
  private static final int DEFAULT_TOP = 20;

  /** Ten keys for each of 500 queries. */
  private static final int DEFAULT_MAX_KEYS = 5_000;

  /** Chosen, not measured: ten times the default, which is 150,000 series with their bounds. */
  private static final int MAX_KEYS = 50_000;

  /** Names and labels can make a key take 5 kB. The API holds at least 32 MB for its replies. */
  private static final int MAX_BYTES = 24 << 20;

  /** The text format wants all lines of one metric together. */
  private static final class Exposition {
    private final Map<String, StringBuilder> families = new LinkedHashMap<>();

    /** Of the lines with values. */
    long size;

    void add(String name, String help, String labels, double value) {
      String metric = "highwater_" + name;
      // An answer writes the largest double for a bound that does not exist.
      String line =
          metric + "{" + labels + "} " + (value > 1e300 ? "+Inf" : Double.toString(value)) + "\n";
      size += line.getBytes(StandardCharsets.UTF_8).length;
      families
          .computeIfAbsent(
              name,
              first ->
                  new StringBuilder(
                      "# HELP " + metric + " " + help + "\n# TYPE " + metric + " gauge\n"))
          .append(line);
    }

    byte[] bytes() {
      return String.join("", families.values()).getBytes(StandardCharsets.UTF_8);
    }
  }

  private final Backend backend;
  private final CurrentAnswers current;

  AnswerMetrics(Backend backend, CurrentAnswers current) {
    this.backend = backend;
    this.current = current;
  }

  /** A coordinator that may be behind says 503, so that Prometheus records no stale answer. */
  Reply scrape(Call call) {
    long top = call.number("top").orElse(DEFAULT_TOP);
    long room = call.number("max_keys").orElse(DEFAULT_MAX_KEYS);
    if (room > MAX_KEYS) {
      throw Problem.malformed("max_keys", "may be " + MAX_KEYS + " at most");
    }
    return new Continued(Work.SCRAPING, () -> write(call, top, room));
  }

  private Reply write(Call call, long top, long room) {
    if (!backend.isReady()) {
      throw backend.notReady();
    }
    // A name may have a comma in it, so a value counts both whole and as a list.
    List<String> named =
        call.parameters().getAll("query").stream()
            .flatMap(value -> Stream.concat(Stream.of(value), Stream.of(value.split(",", -1))))
            .toList();
    PublicNames names = backend.state().queries().publicNames();
    List<Current> wanted =
        current.all().stream()
            .filter(
                one ->
                    named.isEmpty()
                        || named.contains(QueryIds.of(one.query().number()))
                        || named.contains(nameOf(one, names)))
            .toList();
    Exposition text = new Exposition();
    int queriesLeft = wanted.size();
    long share = Math.min(top, room / Math.max(1, queriesLeft));
    for (Current one : wanted) {
      Answer head = one.head();
      // Each query gets an equal part of the room, and leaves what it does not use to later ones.
      long most = Math.min(top, room / queriesLeft);
      long fullSize = text.size + (MAX_BYTES - text.size) / queriesLeft--;
      Query query = one.query().query().withName(nameOf(one, names));
      room -= current.whole(head).map(answer -> add(text, query, answer, most, fullSize)).orElse(0);
      if (one.newest().epoch() > head.epoch()) {
        current
            .whole(one.newest())
            .ifPresent(newest -> addNewest(text, query, newest, share, fullSize));
      }
    }
    return Reply.of(Health.PROMETHEUS_TEXT, text.bytes());
  }

  /**
   * The current answer passes over epochs when its lag shrinks, and while a late router is awaited
   * in vain. These series have every epoch of the switches that are on time.
   */
  private void addNewest(
      Exposition text, Query query, Answer newest, long mostKeys, long fullSize) {
    Query covered = query.withWindowEpochs(newest.coveredEpochs());
    for (int i = 0; i < Math.min(mostKeys, newest.keys().size()) && text.size < fullSize; i++) {
      ListedKey key = newest.keys().get(i);
      text.add(
          "newest_key_lower_" + unit(query.measure().kind()),
          "The least that a key has by the newest answer, which lacks the late switches",
          labelsOf(query, newest) + keyLabels(query, key),
          Rates.perSecond(covered, key.lower()));
    }
  }

  private static String labelsOf(Query query, Answer answer) {
    return label("query", QueryIds.of(answer.query())) + "," + label("name", query.name());
  }

  private String nameOf(Current one, PublicNames names) {
    long number = one.query().number();
    return backend.state().queries().find(number).map(names::of).orElse(QueryIds.of(number));
  }

  /** Returns how many keys it added, which it stops doing when the text has its full size. */
  private int add(Exposition text, Query query, Answer answer, long mostKeys, long fullSize) {
    String labels = labelsOf(query, answer);
    for (Answer.Status status : Answer.Status.values()) {
      text.add(
          "answer_status",
          "1 for the status of the query's current answer",
          labels + "," + label("status", Tokens.label(status)),
          status == answer.status() ? 1 : 0);
    }
    text.add(
        "answer_close_timestamp_seconds",
        "When its epoch closed",
        labels,
        Epochs.closeMs(answer.epoch()) / 1000.0);
    text.add("answer_revision", "Its revision", labels, answer.revision());
    text.add(
        "answer_contributing_switches",
        "Switches that it counts",
        labels,
        answer.contributors().size());
    text.add("answer_missing_switches", "Switches that it lacks", labels, answer.missing().size());
    if (query.hasWindow()) {
      text.add(
          "answer_window_seconds",
          "How much of its window it covers so far",
          labels,
          (answer.epoch() - answer.windowStartEpoch() + 1) * Epochs.LENGTH_MS / 1000.0);
      text.add(
          "answer_gaps",
          "Its contributors' epochs that it lacks",
          labels,
          answer.gaps().values().stream().mapToInt(DeviceSet::size).sum());
    }
    text.add("answer_keys", "Keys that it lists", labels, answer.keys().size());
    int keys =
        answer.status() == Answer.Status.NO_DATA
            ? 0
            : addFigures(text, labels, query, answer, mostKeys, fullSize);
    text.add(
        "answer_keys_omitted",
        "Keys left out of this scrape by top, max_keys or its size",
        labels,
        answer.keys().size() - keys);
    return keys;
  }

  private int addFigures(
      Exposition text, String labels, Query query, Answer answer, long mostKeys, long fullSize) {
    String unit = unit(query.measure().kind());
    Query covered = query.withWindowEpochs(answer.coveredEpochs());
    text.add("answer_epsilon_ratio", "The error bound that it achieved", labels, answer.epsilon());
    text.add(
        "answer_threshold_" + unit,
        "Its threshold",
        labels,
        Rates.perSecond(answer.total() == null ? query : covered, answer.threshold()));
    if (answer.total() != null) {
      text.add(
          "answer_traffic_" + unit,
          "The traffic that its share is taken of",
          labels,
          Rates.perSecond(covered, answer.total()));
    }
    if (answer.unlistedUpper() != null) {
      text.add(
          "answer_unlisted_upper_" + unit,
          "The most that a key beyond its limit can have",
          labels,
          Rates.perSecond(covered, answer.unlistedUpper()));
    }
    int keys = 0;
    while (keys < Math.min(mostKeys, answer.keys().size()) && text.size < fullSize) {
      ListedKey key = answer.keys().get(keys++);
      String all = labels + keyLabels(query, key);
      text.add(
          "key_" + unit, "A listed key's estimate", all, Rates.perSecond(covered, key.estimate()));
      text.add(
          "key_lower_" + unit,
          "The least that its true value can be",
          all,
          Rates.perSecond(covered, key.lower()));
      text.add(
          "key_upper_" + unit,
          "The most that its true value can be",
          all,
          Rates.perSecond(covered, key.upper()));
      if (key.threshold() != null) {
        text.add(
            "key_threshold_" + unit,
            "Its own threshold, by its label",
            all,
            Rates.perSecond(query, key.threshold()));
      }
    }
    return keys;
  }

  private static String unit(Measure.Kind measure) {
    return switch (measure) {
      case BYTES -> "bps";
      case PACKETS -> "pps";
      case DISTINCT -> "distinct";
    };
  }

  private String keyLabels(Query query, ListedKey listed) {
    StringBuilder labels = new StringBuilder(",");
    labels.append(
        label("key", QueryText.printKey(query, listed.key(), backend.state().deviceNames())));
    List<KeyPart> parts = query.key();
    for (int i = 0; i < parts.size(); i++) {
      labels.append(',').append(label(parts.get(i).columnName(), listed.key().get(i).toString()));
    }
    return labels.toString();
  }

  private static String label(String name, String value) {
    return name
        + "=\""
        + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
        + '"';
  }
}
