package org.highwater.coordinator.api.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a reply that is an object with one array, of any length. The next piece is made only
 * when the socket has taken this one, so the whole is never in memory.
 */
public final class ArrayReply implements Reply {
  /** A thirty-second of the least that the API holds for all its replies. */
  private static final int PIECE_BYTES = 1 << 20;

  private final Iterator<? extends JsonNode> elements;
  private final long heldBytes;
  private final Buffer piece;
  private final boolean last;

  private ArrayReply(String opening, Iterator<? extends JsonNode> elements, long heldBytes) {
    this.heldBytes = heldBytes;
    this.elements = elements;
    piece = Buffer.buffer(opening.getBytes(UTF_8));
    for (String comma = ""; piece.length() < PIECE_BYTES && elements.hasNext(); comma = ",") {
      piece.appendString(comma).appendBytes(Json.bytes(elements.next()));
    }
    last = !elements.hasNext();
    piece.appendString(last ? "]}" : ",");
  }

  /** The elements are made as they are needed, by one worker thread at a time. */
  public static Reply of(String field, Iterator<? extends JsonNode> elements) {
    return Reply.inItsTurn(() -> of(field, elements, 0));
  }

  /**
   * @param heldBytes the memory that only the iterator keeps
   */
  public static Reply of(String field, Iterator<? extends JsonNode> elements, long heldBytes) {
    return new ArrayReply("{\"" + field + "\":[", elements, heldBytes);
  }

  /** As {@link #of(String, Iterator, long)}, after the fields of an object that has some. */
  public static Reply after(
      ObjectNode head, String field, Iterator<? extends JsonNode> elements, long heldBytes) {
    String closed = head.toString();
    return new ArrayReply(
        closed.substring(0, closed.length() - 1) + ",\"" + field + "\":[", elements, heldBytes);
  }

  @Override
  public Future<Void> sendTo(HttpServerResponse response) {
    if (!response.headWritten()) {
      response.putHeader("Content-Type", "application/json").setChunked(!last);
    }
    return last ? response.end(piece) : response.write(piece);
  }

  @Override
  public @Nullable Supplier<Reply> rest() {
    Iterator<? extends JsonNode> others = elements;
    long held = heldBytes;
    return last ? null : () -> new ArrayReply("", others, held);
  }

  @Override
  public long restBytes() {
    return last ? 0 : heldBytes;
  }
}
