package org.highwater.coordinator.api.endpoint;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.endpoint.CurrentAnswers.Current;
import org.highwater.coordinator.api.endpoint.RecentKeys.Listing;
import org.highwater.coordinator.api.endpoint.RecentKeys.Peak;
import org.highwater.coordinator.api.endpoint.RecentKeys.Peaks;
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
 * keys of one query and another on all of them, and says for each query how many it left out. The
 * room is shared by max-min fairness: no query loses a key while another has more. The peaks of the
 * {@link RecentKeys} have as many keys again, in the bytes that are left.
 */
final class AnswerMetrics {
  private static final int DEFAULT_TOP = 20;

  /** Ten keys for each of 500 queries. */
  private static final int DEFAULT_MAX_KEYS = 5_000;

  /** Chosen, not measured: ten times the default, which is 250,000 series with bounds and peaks. */
  private static final int MAX_KEYS = 50_000;

  /** Names and labels can make a key take 5 kB. The API holds at least 32 MB for its replies. */
  private static final int MAX_BYTES = 24 << 20;

  /**
   * One query's part of a scrape.
   *
   * @param query under its public name
   * @param largest the first keys of its current answer
   * @param peaks as many as an even part of the room holds
   */
  private record Claim(Query query, Answer head, Listing largest, Peaks peaks) {
    int keyCount() {
      return largest.keyCount();
    }

    int leastPeakCount() {
      return peaks.leastKeyCount();
    }
  }

  private interface KeyWriter {
    /** Returns how many keys it added, which it stops doing when the text has its full size. */
    int add(Claim claim, int mostKeys, long fullSize);
  }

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
  private final RecentKeys recent;

  AnswerMetrics(Backend backend, CurrentAnswers current, RecentKeys recent) {
    this.recent = recent;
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
    return new Continued(
        Work.SCRAPING, () -> write(call, (int) Math.min(top, MAX_KEYS), (int) room));
  }

  private Reply write(Call call, int top, int room) {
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
    RecentKeys.Minute minute = recent.lastMinute();
    int evenPart = Math.min(top, room / Math.max(1, wanted.size()));
    List<Claim> claims = new ArrayList<>();
    for (Current one : wanted) {
      Answer head = one.head();
      Query query = one.query().query().withName(nameOf(one, names));
      Listing listing = recent.read(head.query(), head.epoch(), head.revision(), evenPart);
      if (listing != null) {
        claims.add(
            new Claim(query, head, listing, recent.peaks(head.query(), query, minute, evenPart)));
      }
    }
    Exposition text = new Exposition();
    claims.sort(Comparator.comparingInt(Claim::keyCount));
    share(
        claims, top, room, text, (claim, most, fullSize) -> add(text, claim, top, most, fullSize));
    claims.sort(Comparator.comparingInt(Claim::leastPeakCount));
    share(
        claims,
        top,
        room,
        text,
        (claim, most, fullSize) -> addPeaks(text, claim, minute, top, most, fullSize));
    return Reply.of(Health.PROMETHEUS_TEXT, text.bytes());
  }

  /**
   * Each claim leaves what it does not use of an even part to the rest.
   *
   * @param claims smallest first
   */
  private static void share(
      List<Claim> claims, int top, int room, Exposition text, KeyWriter writer) {
    int left = claims.size();
    for (Claim claim : claims) {
      room -=
          writer.add(claim, Math.min(top, room / left), text.size + (MAX_BYTES - text.size) / left);
      left--;
    }
  }

  /** More peaks cost reading a minute of answers again, so they are sought only if they fit. */
  private int addPeaks(
      Exposition text,
      Claim claim,
      RecentKeys.Minute minute,
      int top,
      int mostKeys,
      long fullSize) {
    String labels = labelsOf(claim.query(), claim.head());
    Set<List<Object>> added = new HashSet<>();
    Consumer<Peak> addIfItFits =
        peak -> {
          if (added.size() < mostKeys && text.size < fullSize && added.add(peak.listed().key())) {
            addPeak(text, claim.query(), labels, peak);
          }
        };
    Peaks peaks = claim.peaks();
    peaks.largest().forEach(addIfItFits);
    if (added.size() < Math.min(mostKeys, peaks.leastKeyCount()) && text.size < fullSize) {
      peaks = recent.peaks(claim.head().query(), claim.query(), minute, mostKeys);
      peaks.largest().forEach(addIfItFits);
    }
    text.add(
        "answer_peaks_crowded_out",
        "At least this many peaks within top were left out by max_keys or the scrape's size",
        labels,
        Math.min(top, peaks.leastKeyCount()) - added.size());
    return added.size();
  }

  private void addPeak(Exposition text, Query query, String labels, Peak peak) {
    String all = labels + keyLabels(query, peak.listed());
    text.add(
        "key_peak_" + unit(query.measure().kind()),
        "A key's highest estimate in the answers and revisions that were published in the last minute",
        all,
        peak.shown());
    text.add(
        "key_peak_close_timestamp_seconds",
        "When the epoch of that estimate closed",
        all,
        Epochs.closeMs(peak.source().epoch()) / 1000.0);
  }

  private static String labelsOf(Query query, Answer answer) {
    return label("query", QueryIds.of(answer.query())) + "," + label("name", query.name());
  }

  private String nameOf(Current one, PublicNames names) {
    long number = one.query().number();
    return backend.state().queries().find(number).map(names::of).orElse(QueryIds.of(number));
  }

  private int add(Exposition text, Claim claim, int top, int mostKeys, long fullSize) {
    Query query = claim.query();
    Answer answer = claim.head();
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
    text.add("answer_keys", "Keys that it lists", labels, claim.keyCount());
    int keys =
        answer.status() == Answer.Status.NO_DATA
            ? 0
            : addFigures(text, labels, claim, mostKeys, fullSize);
    text.add(
        "answer_keys_omitted",
        "Keys left out of this scrape by top, max_keys or its size",
        labels,
        claim.keyCount() - keys);
    text.add(
        "answer_keys_crowded_out",
        "Those of them that were within top",
        labels,
        Math.min(top, claim.keyCount()) - keys);
    return keys;
  }

  private int addFigures(Exposition text, String labels, Claim claim, int mostKeys, long fullSize) {
    Query query = claim.query();
    Answer answer = claim.head();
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
    Listing listing =
        claim.largest().hasRead(mostKeys)
            ? claim.largest()
            : recent.read(answer.query(), answer.epoch(), answer.revision(), mostKeys);
    List<ListedKey> listed = listing == null ? List.of() : listing.keys();
    while (keys < Math.min(mostKeys, listed.size()) && text.size < fullSize) {
      ListedKey key = listed.get(keys++);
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
