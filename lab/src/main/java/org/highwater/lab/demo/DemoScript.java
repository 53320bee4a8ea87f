package org.highwater.lab.demo;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.highwater.client.AnswerEvent;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.client.StreamStart;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.Measure;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.EventRecords;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;

/** Submits the two example queries, prints their answers, and sets off a flood every minute. */
final class DemoScript {
  private record Example(String title, Measure.Kind measure, String text) {}

  private static final List<Example> EXAMPLES =
      List.of(
          new Example(
              "Sources with over 2,000 destinations",
              Measure.Kind.DISTINCT,
              "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25% NAMED 'superspreaders'"),
          new Example(
              "/24s above 1% of bytes",
              Measure.Kind.BYTES,
              "SELECT dst_ip/24 HAVING SUM(bytes) > 1% WITHIN 10% NAMED 'heavy-prefixes'"));
  private static final List<String> PLANTED =
      List.of(EventRecords.FLOOD_VICTIM, EventRecords.FLOOD_SCANNER);
  private static final int QUIET_EPOCHS = 2;
  private static final int FLOOD_EPOCHS = 4;
  private static final int FLOOD_EVERY = 12;
  private static final int KEYS_SHOWN = 5;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneId.systemDefault());

  private final Cluster cluster;
  private final Workload workload;
  private final SwitchTraffic.Scripted traffic;
  private final PrintStream out;
  private final BlockingQueue<AnswerEvent> arrivals = new LinkedBlockingQueue<>();
  private final Map<String, AnswerEvent> unshown = new HashMap<>();

  DemoScript(Cluster cluster, Workload workload, SwitchTraffic.Scripted traffic, PrintStream out) {
    this.cluster = cluster;
    this.workload = workload;
    this.traffic = traffic;
    this.out = out;
  }

  void run(int epochs) throws IOException, InterruptedException {
    out.printf("%nConsole: %s/#token=%s%n", cluster.apis().get(0), cluster.token());
    out.printf(
        "Command line, in another terminal: export HIGHWATER_CLUSTER=%s; ./highwater status%n%n",
        cluster.directory());
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      List<SavedQuery> queries = new ArrayList<>();
      for (Example example : EXAMPLES) {
        SavedQuery query = client.submit(QueryText.parse(example.text()));
        queries.add(query);
        out.printf("Saved %s: %s%n", query.id(), example.text());
      }
      client.call(Request.put("/v1/overview", null));
      out.println("The overview is on: it is the console's first page.");
      long first = queries.stream().mapToLong(SavedQuery::firstEpoch).max().orElseThrow();
      Event flood = planFlood(first + Math.min(QUIET_EPOCHS, epochs - 1));
      out.printf("The first answers come at %s.%n", closeTime(first));
      try (AnswerStream stream = client.follow(StreamStart.fromEpoch(first), arrivals::add)) {
        for (long epoch = first; epoch - first < epochs; epoch++) {
          if (epoch == flood.epoch()) {
            out.printf(
                "%n>>> A flood at %s and a scan from %s begin, spread over 3 switches in 4.%n",
                EventRecords.FLOOD_VICTIM, EventRecords.FLOOD_SCANNER);
          } else if (epoch == flood.epoch() + FLOOD_EPOCHS) {
            out.printf("%n>>> The flood has ended. Another comes within a minute.%n");
            flood = planFlood(flood.epoch() + FLOOD_EVERY);
          }
          for (int i = 0; i < queries.size(); i++) {
            AnswerEvent event = await(queries.get(i).id(), epoch);
            if (i == 0) {
              out.printf("%nEpoch %d, closed at %s%n", epoch, closeTime(epoch));
            }
            print(EXAMPLES.get(i), event);
          }
        }
      }
    }
  }

  private Event planFlood(long epoch) throws IOException {
    long soonest = Epochs.at(System.currentTimeMillis()) + SwitchTraffic.Scripted.NOTICE_EPOCHS;
    Event flood = new Event(Event.Kind.FLOOD, Math.max(epoch, soonest), FLOOD_EPOCHS);
    traffic.change(workload.with(flood));
    return flood;
  }

  private AnswerEvent await(String query, long epoch) throws IOException, InterruptedException {
    while (!unshown.containsKey(query + "@" + epoch)) {
      AnswerEvent event = arrivals.poll(2, TimeUnit.MINUTES);
      if (event == null) {
        throw new IOException("no answer has come for two minutes");
      }
      Answer answer = event.answer();
      String id = QueryIds.of(answer.query());
      // Queries from the console come down the same stream.
      if (answer.revision() == 0 && answer.epoch() >= epoch) {
        unshown.put(id + "@" + answer.epoch(), event);
      }
    }
    unshown.values().removeIf(event -> event.answer().epoch() < epoch);
    return requireNonNull(unshown.remove(query + "@" + epoch));
  }

  private void print(Example example, AnswerEvent event) {
    Answer answer = event.answer();
    out.printf(
        "  %s: %s, from %d of %d switches, read after %d ms%s%n",
        example.title(),
        answer.status().name().toLowerCase(Locale.ROOT),
        answer.contributors().size(),
        workload.switches(),
        event.arrivedAtMs() - Epochs.closeMs(answer.epoch()),
        answer.reason() == null ? "" : " (" + answer.reason() + ")");
    int hidden = 0;
    for (int rank = 0; rank < answer.keys().size(); rank++) {
      ListedKey key = answer.keys().get(rank);
      String name = key.key().get(0).toString();
      if (rank >= KEYS_SHOWN && !PLANTED.contains(name)) {
        hidden++;
        continue;
      }
      out.printf(
          "    %-28s %10s   between %s and %s%s%n",
          name,
          Rates.format(example.measure(), key.estimate()),
          Rates.format(example.measure(), key.lower()),
          Rates.format(example.measure(), key.upper()),
          PLANTED.contains(name) ? "   <<< the flood" : "");
    }
    if (hidden > 0 || answer.keys().isEmpty()) {
      out.println(hidden > 0 ? "    and " + hidden + " more" : "    none");
    }
  }

  private static String closeTime(long epoch) {
    return TIME.format(Instant.ofEpochMilli(Epochs.closeMs(epoch)));
  }
}
