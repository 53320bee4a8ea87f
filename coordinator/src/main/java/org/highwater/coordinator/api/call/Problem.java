package org.highwater.coordinator.api.call;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.Locale;
import org.highwater.state.message.Outcome;
import org.jspecify.annotations.Nullable;

/** An error reply: an RFC 9457 problem document. Thrown from anywhere in an endpoint. */
public final class Problem extends RuntimeException implements Reply {
  /** The names are stable: clients see them as {@code code}. */
  public enum Kind {
    MALFORMED(400, "The request is malformed"),
    UNAUTHENTICATED(401, "A valid token is needed"),
    FORBIDDEN(403, "This token may not do that"),
    OVER_QUOTA(403, "The owner's quota is used up"),
    NOT_FOUND(404, "Not found"),
    METHOD_NOT_ALLOWED(405, "Method not allowed"),
    CONFLICT(409, "The request conflicts with the saved state"),
    GONE(410, "Past retention"),
    SUPERSEDED(412, "Another change came first"),
    TOO_LARGE(413, "The request is too large"),
    OTHER_CLUSTER(421, "This coordinator belongs to another cluster"),
    DOES_NOT_FIT(422, "The request does not fit the budgets"),
    RATE_LIMITED(429, "Too many requests"),
    TOO_MANY_STREAMS(429, "Too many open streams"),
    INTERNAL(500, "Internal error"),
    UNAVAILABLE(503, "This coordinator cannot answer now"),
    OVERLOADED(503, "This coordinator is overloaded");

    final int status;
    final String title;

    Kind(int status, String title) {
      this.status = status;
      this.title = title;
    }

    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public final Kind kind;
  private final ObjectNode document;

  public Problem(Kind kind, @Nullable String detail) {
    super(detail, null, false, false);
    this.kind = kind;
    document =
        Json.object()
            .put("type", "urn:highwater:problem:" + kind.code())
            .put("title", kind.title)
            .put("status", kind.status)
            .put("code", kind.code())
            .put("detail", detail);
  }

  public static Problem malformed(String field, String problem) {
    return new Problem(Kind.MALFORMED, field + ": " + problem)
        .with(Json.object().put("field", field));
  }

  public static Outcome unlessDone(Outcome outcome) {
    Kind kind =
        switch (outcome.getCode()) {
          case DONE -> null;
          case UNAUTHENTICATED -> Kind.UNAUTHENTICATED;
          case FORBIDDEN -> Kind.FORBIDDEN;
          case NOT_FOUND -> Kind.NOT_FOUND;
          case GONE -> Kind.GONE;
          case CONFLICT -> Kind.CONFLICT;
          case OVER_QUOTA -> Kind.OVER_QUOTA;
          case REFUSED -> Kind.DOES_NOT_FIT;
          case SUPERSEDED ->
              throw new Problem(Kind.SUPERSEDED, outcome.getDetail())
                  .with(Json.object().put("last_change", outcome.getLastChange()));
          case TOO_MANY_KEYS -> Kind.RATE_LIMITED;
          case CAPACITY_CHANGED, NOT_IN_SERVICE, UNRECOGNIZED -> Kind.UNAVAILABLE;
        };
    if (kind != null) {
      throw new Problem(kind, outcome.getDetail());
    }
    return outcome;
  }

  public Problem with(ObjectNode members) {
    document.setAll(members);
    return this;
  }

  public ObjectNode document() {
    return document;
  }

  @Override
  public Future<Void> sendTo(HttpServerResponse response) {
    if (kind == Kind.UNAUTHENTICATED) {
      response.putHeader("WWW-Authenticate", "Bearer");
    } else if (kind.status == 429 || kind.status == 503) {
      response.putHeader("Retry-After", "1");
    }
    return response
        .setStatusCode(kind.status)
        .putHeader("Content-Type", "application/problem+json")
        .end(Buffer.buffer(Json.bytes(document)));
  }
}
