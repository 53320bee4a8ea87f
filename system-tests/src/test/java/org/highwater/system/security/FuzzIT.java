package org.highwater.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.highwater.client.AnswerEvent;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Reply;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.client.StreamStart;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator on the default quota sends {@link ExtremeRequests} while the switches see {@link
 * FloodedTraffic}, and harms nobody else. The seed decides both. For another or a longer run, give
 * {@code -Dhighwater.fuzz.seed=N} and {@code -Dhighwater.fuzz.epochs=N}.
 */
@Tag("timed")
class FuzzIT {
  private static final long SEED = Long.getLong("highwater.fuzz.seed", 1);
  private static final int EPOCHS = Integer.getInteger("highwater.fuzz.epochs", 8);
  private static final int REQUESTS_PER_EPOCH = 50;
  private static final int SWITCHES = 3;

  /** The floods begin with the traces, which is this long before the requests at most. */
  private static final int STARTING_EPOCHS = 6;

  private static final List<String> OTHER_OWNERS_QUERIES =
      List.of(
          "SELECT dst_ip WHERE dst_ip = %s HAVING SUM(bytes) > 100000 WITHIN 10%%",
          "SELECT dst_ip WHERE dst_ip = %s HAVING COUNT(DISTINCT src_ip) > 100 WITHIN 25%%");

  private static final Pattern BUG =
      Pattern.compile(
          "(NullPointer|OutOfBounds|Arithmetic|IllegalArgument|NegativeArraySize|BadFrame)Exception"
              + "|(ClassCast|NumberFormat|ConcurrentModification|NoSuchElement|ArrayStore)Exception"
              + "|(UnsupportedOperation|Buffer(Under|Over)flow|DateTime)Exception"
              + "|(OutOfMemory|StackOverflow|Assertion)Error"
              + "| ERROR \\w+ - (.* failed(, and will be tried again)?$|No \\w+ could|Could not|.* could not be merged)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random random = new Random(SEED);
  private final ExtremeRequests extreme = new ExtremeRequests(new Random(SEED + 1));
  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final List<String> admitted = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();

  @Test
  void extremeRequestsAndFloodsHarmNobodyElse() throws Exception {
    Path traces = directory.resolve("traces");
    FloodedTraffic.write(traces, SWITCHES, STARTING_EPOCHS + EPOCHS, new Random(SEED + 2));
    long shiftMs = Epochs.at(System.currentTimeMillis()) * Epochs.LENGTH_MS;
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Replayed(traces, shiftMs))
            .lightLoad()
            .coordinatorJvmOptions(List.of("-Xmx1g"));
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient admin = HighwaterClient.connect(cluster.apis(), cluster.token());
        HighwaterClient other = operator(admin, "other");
        HighwaterClient attacker = operator(admin, "attacker")) {
      List<Reader> readers = new ArrayList<>();
      Map<String, AnswerEvent> heard = new ConcurrentHashMap<>();
      for (String text : OTHER_OWNERS_QUERIES) {
        SavedQuery saved = other.submit(QueryText.parse(text.formatted(FloodedTraffic.VICTIM)));
        readers.add(new Reader(other, saved));
        other.follow(
            StreamStart.fromEpoch(saved.firstEpoch()).onlyQuery(saved.id()),
            event -> heard.putIfAbsent(saved.id() + "/" + event.answer().epoch(), event));
      }

      attack(attacker, readers.get(0).query().id());
      long lastEpoch = readers.get(0).nextEpoch();
      for (Reader reader : readers) {
        for (long epoch = reader.query().firstEpoch(); epoch <= lastEpoch; epoch++) {
          String key = reader.query().id() + "/" + epoch;
          Shell.await("the answer " + key, () -> heard.containsKey(key));
          AnswerEvent event = heard.getOrDefault(key, null);
          checkWhole(event.answer());
          long waitMs = event.arrivedAtMs() - (epoch + 1) * Epochs.LENGTH_MS;
          check(waitMs <= Epochs.DEADLINE_MS, key, "came after", waitMs + " ms");
        }
      }
      checkEveryEpochIsAnswered(admin, lastEpoch);
      checkProcesses(cluster, admin);
      assertThat(faults).as("seed %d", SEED).isEmpty();

      // The attacker's queries and lists still stand.
      cluster.restart(cluster.processes().stream().map(LabProcess::name).toArray(String[]::new));
      cluster.awaitHealthy();
      lastEpoch = readers.get(0).nextEpoch() + 1;
      for (Reader reader : readers) {
        checkWhole(reader.answer(lastEpoch));
      }
      checkEveryEpochIsAnswered(admin, lastEpoch);
      checkProcesses(cluster, admin);
      assertThat(faults).as("seed %d, after a restart", SEED).isEmpty();
    } finally {
      System.out.println("seed " + SEED + ": " + outcomes);
    }
    assertThat(outcomes)
        .as("the requests reach the switches")
        .containsKeys(
            "submit 201", "submit an offer 201", "cancel 200", "put list 200", "answer OK");
  }

  private static HighwaterClient operator(HighwaterClient admin, String owner) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    JsonNode issued =
        admin.call(Request.post("/v1/tokens", body.put("owner", owner).put("role", "operator")));
    return HighwaterClient.connect(
        ClientSettings.of(admin.settings().coordinators(), issued.get("token").asText())
            .withAttemptTimeout(Duration.ofSeconds(30)));
  }

  private void attack(HighwaterClient attacker, String othersQuery) throws Exception {
    List<String> standing = new ArrayList<>(List.of(othersQuery));
    long startMs = System.currentTimeMillis();
    for (int step = 0; step < EPOCHS * REQUESTS_PER_EPOCH; step++) {
      long dueMs = startMs + step * Epochs.LENGTH_MS / REQUESTS_PER_EPOCH;
      Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
      int kind = step < 6 ? 0 : random.nextInt(100);
      int which = (int) (random.nextDouble() * standing.size());
      String list = "/v1/lists/" + extreme.listName();
      if (kind < 6) {
        send(attacker, "put list", Request.put(list, extreme.list()));
      } else if (kind < 8) {
        send(attacker, "remove list", Request.delete(list));
      } else if (kind < 20) {
        Request cancel = Request.delete("/v1/queries/" + standing.get(which));
        if (send(attacker, "cancel", cancel).isSuccess()) {
          standing.remove(which);
        }
      } else if (kind < 25) {
        send(attacker, "explain", Request.post("/v1/queries/explain", extreme.query()));
      } else {
        Reply reply = send(attacker, "submit", Request.post("/v1/queries", extreme.query()));
        // An offer is at the edge of what fits.
        JsonNode offer = reply.json().findPath(kind % 2 == 0 ? "with_epsilon" : "with_threshold");
        if (offer instanceof ObjectNode forms) {
          JsonNode body = kind % 4 < 2 ? forms.path("query") : forms.retain("text");
          reply = send(attacker, "submit an offer", Request.post("/v1/queries", body));
        }
        if (reply.status() == 403 && standing.size() > 1) {
          send(attacker, "cancel", Request.delete("/v1/queries/" + standing.remove(1)));
        }
        if (reply.isSuccess()) {
          standing.add(reply.json().get("id").asText());
          admitted.add(reply.json().get("id").asText());
        }
      }
    }
  }

  private Reply send(HighwaterClient client, String what, Request request) {
    List<URI> coordinators = client.settings().coordinators();
    Reply reply = client.sendTo(coordinators.get(admitted.size() % coordinators.size()), request);
    if (reply.status() == 503) {
      // As during an election. It must then be served or refused when it is asked again.
      outcomes.merge(what + " 503", 1, Integer::sum);
      reply = client.send(request);
    }
    String why = reply.json().path("budget").asText(reply.json().path("field").asText());
    outcomes.merge((what + " " + reply.status() + " " + why).strip(), 1, Integer::sum);
    check(
        reply.isSuccess() || (reply.status() / 100 == 4 && reply.json().hasNonNull("detail")),
        what,
        reply.status(),
        reply.json(),
        String.valueOf(request.body()));
    return reply;
  }

  private void checkWhole(Answer answer) {
    long bytes =
        (long) SWITCHES * FloodedTraffic.VICTIM_RECORDS * FloodedTraffic.VICTIM_RECORD_BYTES;
    long truth =
        answer.threshold() > FloodedTraffic.VICTIM_RECORDS ? bytes : FloodedTraffic.VICTIM_RECORDS;
    check(
        answer.status() == Answer.Status.OK
            && answer.missing().equals(DeviceSet.EMPTY)
            && answer.keys().size() == 1
            && answer.keys().get(0).lower() <= truth
            && truth <= answer.keys().get(0).upper(),
        "the other owner got",
        answer);
  }

  /** The attacker's answers may be degraded, but none may lack. */
  private void checkEveryEpochIsAnswered(HighwaterClient admin, long throughEpoch)
      throws Exception {
    for (String id : admitted) {
      SavedQuery query = admin.query(id);
      long last = Math.min(throughEpoch, query.json().path("last_epoch").asLong(throughEpoch));
      for (long epoch = query.firstEpoch(); epoch <= last; epoch++) {
        Request request = Request.get("/v1/queries/" + id + "/answers/" + epoch);
        Shell.await(request.path(), () -> admin.send(request).isSuccess());
        outcomes.merge("answer " + admin.answer(id, epoch).orElseThrow().status(), 1, Integer::sum);
      }
    }
    send(admin, "metrics", Request.get("/v1/answers/metrics"));
    send(admin, "backup", Request.get("/v1/backup"));
  }

  private void checkProcesses(Cluster cluster, HighwaterClient admin) throws IOException {
    for (LabProcess process : cluster.processes()) {
      check(cluster.handle(process.name()).isPresent(), process.name(), "has ended");
      for (String line : Files.readAllLines(Path.of(process.log()))) {
        check(!BUG.matcher(line).find(), process.name(), "logged", line);
      }
    }
    for (URI api : cluster.apis()) {
      assertThat(new String(admin.sendTo(api, Request.get("/metrics")).body(), UTF_8).lines())
          .contains(
              "highwater_answers_unbounded_total 0.0", "highwater_contributions_damaged_total 0.0");
    }
  }

  private void check(boolean holds, Object... words) {
    if (!holds) {
      faults.add("%.3000s".formatted(Arrays.toString(words)));
    }
  }
}
