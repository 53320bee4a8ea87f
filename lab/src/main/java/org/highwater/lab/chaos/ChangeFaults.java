package org.highwater.lab.chaos;

import static org.highwater.lab.chaos.ProcessFaults.names;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Fault.Forgetful;
import org.highwater.lab.history.SavedLists;

/** Faults that are aimed at a change of a prefix list, or of a switch's name. */
final class ChangeFaults {
  private static final List<String> QUERIES =
      List.of(
          """
          {"name": "by-label", "key": ["dst_ip@%s"], "measure": "bytes",
           "threshold": {"share": 0.02}, "epsilon": 0.2}""",
          """
          {"name": "by-label", "key": ["src_ip@%s", "proto"], "measure": "packets",
           "threshold": {"share": 0.02}, "epsilon": 0.2}""");

  /** It is more than the checker allows for a recovery, so that the checker decides. */
  private static final long GIVE_UP_MS = 90_000;

  private final FaultContext stage;
  private final Api api;

  ChangeFaults(FaultContext stage) {
    this.stage = stage;
    api = stage.clients.api();
  }

  /** The list changes while one is paused. That one wakes at a close, just as it is needed. */
  void listInAFailover() throws IOException, InterruptedException {
    useTheList();
    List<String> all = stage.leaderFirst();
    Collections.shuffle(all, stage.random);
    List<String> away = all.subList(0, 1);
    List<String> lost = all.subList(1, 1 + all.size() / 2);
    stage.impair(
        away,
        Forgetful.NO,
        () -> {
          stage.cluster.pause(names(away));
          Thread.sleep(1_500);
          sleepUntil(Epochs.closeMs(replaceList(stage.others(all, away)) + 1) - 500);
        });
    stage.impair(
        Stream.concat(away.stream(), lost.stream()).toList(),
        Forgetful.KILLED,
        () -> {
          stage.cluster.kill(names(lost));
          Thread.sleep(600);
          stage.cluster.resume(names(away));
        });
    stage.impair(
        lost,
        Forgetful.KILLED,
        () -> {
          Thread.sleep(2 * Epochs.LENGTH_MS);
          stage.cluster.restart(names(lost));
        });
  }

  /** All pause as soon as the list's reply has come, until its first epoch is well under way. */
  void listBeforeAnOutage() throws IOException, InterruptedException {
    useTheList();
    stage.aim();
    List<String> all = stage.coordinators();
    long firstEpoch = replaceList(all);
    stage.impair(
        all,
        Forgetful.NO,
        () -> {
          stage.cluster.pause(names(all));
          sleepUntil(Epochs.startMs(firstEpoch) + stage.between(3_000, 8_000));
          stage.cluster.resume(names(all));
        });
  }

  /** Changes are given up at a paused coordinator and made elsewhere. Later ones must stand. */
  void changesThroughAPause() throws IOException, InterruptedException {
    useTheList();
    List<String> paused = stage.anyCoordinator();
    List<String> others = stage.others(stage.coordinators(), paused);
    List<String> pausedFirst = Stream.concat(paused.stream(), others.stream()).toList();
    stage.aim();
    stage.impair(
        paused,
        Forgetful.NO,
        () -> {
          stage.cluster.pause(names(paused));
          for (List<String> order : List.of(pausedFirst, others)) {
            replaceList(order);
            rename(order);
          }
          stage.cluster.resume(names(paused));
        });
    stage.awaitRecovery();
    // Time for what waited in its sockets.
    Thread.sleep(2_500);
    for (String coordinator : stage.coordinators()) {
      untilDefinite(List.of(coordinator), api::showList);
      untilDefinite(List.of(coordinator), api::showName);
    }
  }

  /** Adds the {@link WindowQueries}, which stand until the end. */
  void useWindows() throws InterruptedException {
    replaceList(stage.coordinators());
    for (ObjectNode query : WindowQueries.all()) {
      stage.clients.operators().submitExtra(query);
    }
    Thread.sleep(3 * Epochs.LENGTH_MS);
  }

  /** Only these faults add the list and its queries, so the others' runs stay as they are. */
  private void useTheList() throws InterruptedException {
    Operators operators = stage.clients.operators();
    if (!operators.hasExtraQueries()) {
      long firstEpoch = replaceList(stage.coordinators());
      for (String query : QUERIES) {
        operators.submitExtra((ObjectNode) Api.parse(query.formatted(SavedLists.NAME)));
      }
      sleepUntil(Epochs.closeMs(firstEpoch + 1));
    }
  }

  /** Returns the new version's first epoch. */
  private long replaceList(List<String> order) throws InterruptedException {
    ObjectNode body = WindowQueries.nextList(stage.random);
    String key = UUID.randomUUID().toString();
    Call saved = untilDefinite(order, coordinator -> api.putList(coordinator, key, body));
    return saved.requiredReply().required("first_epoch").asLong();
  }

  private void rename(List<String> order) throws InterruptedException {
    JsonNode body =
        Api.parse("{\"names\": {\"0\": \"edge-" + stage.random.nextInt(1_000_000) + "\"}}");
    String key = UUID.randomUUID().toString();
    untilDefinite(order, coordinator -> api.nameSwitch(coordinator, key, body));
  }

  private static Call untilDefinite(List<String> order, Operators.Request request)
      throws InterruptedException {
    long endMs = System.currentTimeMillis() + GIVE_UP_MS;
    for (int next = 0; System.currentTimeMillis() < endMs; next++) {
      Call call = request.send(order.get(next % order.size()));
      if (call.status() != 0 && call.status() < 500) {
        return call;
      }
      Thread.sleep(100);
    }
    throw new IllegalStateException("none of " + order + " gave a definite reply");
  }

  private static void sleepUntil(long unixMs) throws InterruptedException {
    Thread.sleep(Math.max(0, unixMs - System.currentTimeMillis()));
  }
}
