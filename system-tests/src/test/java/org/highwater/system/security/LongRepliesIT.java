package org.highwater.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.list.PrefixList;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a coordinator with a small heap has agreed to save, it can also show. */
class LongRepliesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void theLargestListAndManyLargeQueriesCanBeRead() throws Exception {
    try (Cluster cluster = AttackedCluster.up(directory, 1);
        HighwaterClient client =
            HighwaterClient.connect(
                ClientSettings.of(cluster.apis(), cluster.token())
                    .withAttemptTimeout(Duration.ofSeconds(60)))) {
      ObjectNode list = JsonNodeFactory.instance.objectNode();
      ObjectNode entries = list.putObject("entries");
      for (int i = 0; i < PrefixList.MAX_PREFIXES; i++) {
        entries.put("10.%d.%d.%d/32".formatted(i >> 16, i >> 8 & 255, i & 255), label(i % 10));
      }
      send(cluster, "PUT", "/v1/lists/l", list);
      int queries = 30;
      for (int i = 0; i < queries; i++) {
        send(cluster, "POST", "/v1/queries", query());
        client.cancel("q-" + (i + 1));
      }

      assertThat(client.list()).hasSize(queries);
      assertThat(client.call(Request.get("/v1/lists/l")).path("entries").equals(entries)).isTrue();
    }
  }

  private static ObjectNode query() {
    ObjectNode query = JsonNodeFactory.instance.objectNode().put("measure", "bytes");
    query.put("epsilon", 0.2).putObject("threshold").put("share", 0.05);
    query.putArray("key").add("proto");
    ArrayNode labels = query.putObject("filter").putArray("dst_ip@l");
    for (int i = 0; i < 1_900; i++) {
      labels.add(label(i));
    }
    return query;
  }

  /** Of 128 bytes at most, which JSON's escapes would triple. */
  private static String label(int number) {
    return "😀".repeat(31) + number;
  }

  /** Without those escapes. */
  private static void send(Cluster cluster, String method, String path, JsonNode body)
      throws Exception {
    URI uri = cluster.apis().get(0).resolve(path);
    HttpResponse<String> reply =
        HttpClient.newHttpClient()
            .send(
                HttpRequest.newBuilder(uri)
                    .header("Authorization", "Bearer " + cluster.token())
                    .method(method, HttpRequest.BodyPublishers.ofString(body.toString()))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
    assertThat(reply.statusCode()).as("%.300s", reply.body()).isEqualTo(201);
  }
}
