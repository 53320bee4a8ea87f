package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request that can be sent more than once.
 *
 * @param path from {@code /}, with its query string
 * @param body null for none
 * @param idempotencyKey all attempts share it. A change that is given none gets a fresh one
 */
public record Request(
    String method, String path, @Nullable JsonNode body, @Nullable String idempotencyKey) {
  public Request {
    if (idempotencyKey == null && !method.equals("GET")) {
      idempotencyKey = UUID.randomUUID().toString();
    }
  }

  public static Request get(String path) {
    return new Request("GET", path, null, null);
  }

  public static Request post(String path, JsonNode body) {
    return new Request("POST", path, body, null);
  }

  public static Request put(String path, @Nullable JsonNode body) {
    return new Request("PUT", path, body, null);
  }

  public static Request delete(String path) {
    return new Request("DELETE", path, null, null);
  }

  /** Whether it submits or edits one query. */
  boolean isAdmission() {
    return method.equals("POST")
        ? path.equals("/v1/queries")
        : method.equals("PATCH") && path.startsWith("/v1/queries/");
  }

  /** Escapes text for use as one segment of a path or as the value of a parameter. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
