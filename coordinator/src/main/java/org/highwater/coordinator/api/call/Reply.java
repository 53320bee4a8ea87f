package org.highwater.coordinator.api.call;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an endpoint has prepared on its worker thread, for the event loop to send. */
public interface Reply {
  /** The result completes when the socket has taken all that this call wrote. */
  Future<Void> sendTo(HttpServerResponse response);

  /** What makes the reply's next piece, on a worker thread; null if this is its end. */
  default @Nullable Supplier<Reply> rest() {
    return null;
  }

  /** What {@link #rest} keeps in memory for this client alone. */
  default long restBytes() {
    return 0;
  }

  /**
   * For a reply that may be long. Only a few are made at once, and the others delay no short one.
   *
   * @param reply must not wait for the log
   */
  static Reply inItsTurn(Supplier<Reply> reply) {
    return new Continued(Work.WRITING, reply);
  }

  static Reply json(JsonNode body) {
    return json(Json.bytes(body));
  }

  static Reply json(byte[] body) {
    return of("application/json", body);
  }

  static Reply of(String contentType, byte[] body) {
    return response -> response.putHeader("Content-Type", contentType).end(Buffer.buffer(body));
  }

  default Reply withStatus(int status) {
    return response -> sendTo(response.setStatusCode(status));
  }

  default Reply withHeader(String name, String value) {
    return response -> sendTo(response.putHeader(name, value));
  }
}
