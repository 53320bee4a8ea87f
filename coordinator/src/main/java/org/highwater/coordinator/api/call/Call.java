package org.highwater.coordinator.api.call;

import static java.util.Objects.requireNonNull;

import io.vertx.core.MultiMap;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Token;

/**
 * One request, read whole.
 *
 * @param token null on an endpoint that needs none
 * @param address the client's, for the audit log
 * @param clientWaits whether the connection is still open; it blocks for a moment to be sure
 */
public record Call(
    Token token,
    String address,
    Map<String, String> path,
    MultiMap parameters,
    MultiMap headers,
    byte[] body,
    BooleanSupplier clientWaits) {

  /** The limit that other APIs with idempotency keys commonly have. */
  private static final int MAX_KEY_CHARS = 255;

  /** Empty for none. */
  public String idempotencyKey() {
    String key = Optional.ofNullable(headers.get("Idempotency-Key")).orElse("");
    if (key.length() > MAX_KEY_CHARS) {
      throw Problem.malformed("Idempotency-Key", "at most " + MAX_KEY_CHARS + " characters");
    }
    return key;
  }

  public void requireClient() {
    if (!clientWaits.getAsBoolean()) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "the client has given up");
    }
  }

  public Call withToken(Token other) {
    return new Call(other, address, path, parameters, headers, body, clientWaits);
  }

  public Call withBody(byte[] other) {
    return new Call(token, address, path, parameters, headers, other, clientWaits);
  }

  /** Returns a part of the path that the endpoint names, as in {@code /v1/queries/:id}. */
  public String pathParameter(String name) {
    return requireNonNull(path.get(name), name);
  }

  /** A parameter that is ignored would make the reply pass for an answer to another question. */
  public void allowOnly(String... known) {
    for (String name : parameters.names()) {
      if (!List.of(known).contains(name)) {
        throw Problem.malformed(
            name,
            "unknown parameter; known: " + (known.length == 0 ? "none" : String.join(", ", known)));
      }
    }
  }

  public OptionalLong number(String parameter) {
    String text = parameters.get(parameter);
    return text == null ? OptionalLong.empty() : OptionalLong.of(wholeNumber(parameter, text));
  }

  /** The epoch that {@code NAME_epoch} gives by number, or {@code NAME} by a time within it. */
  public OptionalLong epoch(String name) {
    String time = parameters.get(name);
    if (time == null) {
      return number(name + "_epoch");
    }
    if (parameters.contains(name + "_epoch")) {
      throw Problem.malformed(name, "cannot be given together with " + name + "_epoch");
    }
    return OptionalLong.of(epochAt(name, time));
  }

  public static long epochAt(String name, String time) {
    try {
      // A plus sign that was not escaped in the URL arrives as a space.
      return Math.max(
          0, Epochs.at(OffsetDateTime.parse(time.replace(' ', '+')).toInstant().toEpochMilli()));
    } catch (DateTimeParseException | ArithmeticException e) {
      throw Problem.malformed(name, "must be a time with its zone, such as 2027-01-05T03:00:00Z");
    }
  }

  public static long wholeNumber(String name, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw Problem.malformed(name, "must be a whole number, not negative");
    }
    return Long.parseLong(text);
  }
}
