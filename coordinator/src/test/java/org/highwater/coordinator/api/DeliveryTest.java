package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.catalog.Fleet.Delivery;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

/** A query or a list is acknowledged only once the switches have it. */
class DeliveryTest extends TwoNodes {
  private static final Delivery EVERYTHING = new Delivery(Long.MAX_VALUE, Long.MAX_VALUE);

  @Test
  void aQueryIsNeitherAcknowledgedNorListedUntilThen() throws InterruptedException {
    CompletableFuture<Response> reply = savedButNotDelivered(a::submit);
    assertThat(b.get("/v1/queries").json().get("queries")).isEmpty();
    assertThat(reply).isNotDone();

    fleet.nowMs += 20_000;
    fleet.delivered = EVERYTHING;
    assertThat(reply.join().number("first_epoch")).isEqualTo(Epochs.at(fleet.nowMs) + 1);
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(1);
  }

  @Test
  void aListThatAwaitsPendingChangesOmitsNoSavedQueryOrEdit() throws InterruptedException {
    String path = "/v1/queries?pending=await";
    Supplier<Response> edit =
        () -> a.send(Node.ADMIN, "PATCH", "/v1/queries/q-1", "{\"epsilon\": 0.3}");
    int version = 0;
    for (Supplier<Response> change : List.of(a::submit, edit)) {
      CompletableFuture<Response> saved = savedButNotDelivered(change);
      assertThat(b.get(path + "&owner=another").json().get("queries")).isEmpty();
      CompletableFuture<Response> list =
          CompletableFuture.supplyAsync(() -> b.get(path), task -> new Thread(task).start());
      Thread.sleep(200);
      fleet.delivered = EVERYTHING;
      assertThat(list.join().json().at("/queries/0/version").asInt()).isEqualTo(++version);
      saved.join();
    }
  }

  @Test
  void aListsReplyNamesTheEpochFromWhichItReallyHolds() throws InterruptedException {
    put("zenith");
    CompletableFuture<Response> reply = savedButNotDelivered(() -> put("acme"));
    assertThat(b.get("/v1/lists/customers").json().get("pending").asBoolean()).isTrue();
    assertThat(reply).isNotDone();

    fleet.nowMs += 20_000;
    fleet.delivered = EVERYTHING;
    assertThat(reply.join().number("first_epoch")).isEqualTo(Epochs.at(fleet.nowMs) + 1);
    assertThat(b.get("/v1/lists/customers").json().get("pending").asBoolean()).isFalse();
    assertThat(put("acme").json()).isEqualTo(reply.join().json());
  }

  @Test
  void theReplyForAListThatTakesSecondsToSendNamesTheEpochFromWhichItReallyHolds()
      throws InterruptedException {
    put("zenith");
    Random random = new Random(1);
    StringJoiner entries = new StringJoiner(",", "{\"entries\": {", "}}");
    for (int i = 0; i < 20_000; i++) {
      byte[] label = new byte[90];
      random.nextBytes(label);
      entries.add(
          "\"10.%d.%d.0/24\": \"%s\""
              .formatted(i / 256, i % 256, Base64.getUrlEncoder().encodeToString(label)));
    }
    CompletableFuture<Response> reply =
        savedButNotDelivered(() -> a.send(ADMIN, "PUT", "/v1/lists/customers", entries.toString()));
    while (!reply.isDone() && !b.get("/v1/lists").json().at("/lists/0/pending").asBoolean()) {
      Thread.sleep(5);
    }

    fleet.nowMs += 60_000;
    fleet.delivered = EVERYTHING;
    assertThat(reply.join().number("first_epoch")).isGreaterThan(Epochs.at(fleet.nowMs));
  }

  @Test
  void aVersionIsNotShownUntilItsFirstEpochIsFixed() throws InterruptedException {
    long firstEpoch = put("zenith").number("first_epoch");
    CompletableFuture<Response> reply = savedButNotDelivered(() -> put("acme"));
    Response meanwhile = b.get("/v1/lists/customers");
    assertThat(meanwhile.number("version")).isEqualTo(1);
    assertThat(meanwhile.number("first_epoch")).isEqualTo(firstEpoch);
    assertThat(meanwhile.number("sending_ms")).isPositive();
    assertThat(meanwhile.json().at("/entries/10.0.0.0~18").asText()).isEqualTo("zenith");
    assertThat(b.get("/v1/lists").json().at("/lists/0/version").asInt()).isEqualTo(1);

    fleet.nowMs += 20_000;
    fleet.delivered = EVERYTHING;
    JsonNode acknowledged = reply.join().json();
    assertThat(b.get("/v1/lists").json().at("/lists/0")).isEqualTo(acknowledged);
  }

  /** They are as many as the threads that one token may have. */
  @Test
  void requestsThatWaitForTheSwitchesKeepNoOtherWaiting() throws InterruptedException {
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (int query = 0; query < 4; query++) {
      replies.add(savedButNotDelivered(() -> a.send(ana, "POST", "/v1/queries", Node.QUERY)));
    }
    assertThat(a.send(ana, "GET", "/v1/queries", null).status()).isEqualTo(200);

    fleet.delivered = EVERYTHING;
    assertThat(replies).allMatch(reply -> reply.join().status() == 201);
  }

  private CompletableFuture<Response> savedButNotDelivered(Supplier<Response> request)
      throws InterruptedException {
    fleet.delivered = Delivery.NONE;
    long version = a.backend.state().catalog().plan().version();
    CompletableFuture<Response> reply =
        CompletableFuture.supplyAsync(request, task -> new Thread(task).start());
    while (a.backend.state().catalog().plan().version() == version && !reply.isDone()) {
      Thread.sleep(5);
    }
    return reply;
  }

  private Response put(String label) {
    String body = "{\"entries\": {\"10.0.0.0/8\": \"" + label + "\"}}";
    return a.send(ADMIN, "PUT", "/v1/lists/customers", body);
  }
}
