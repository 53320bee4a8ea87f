package org.highwater.lab.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thing that a client did or saw. All times are Unix milliseconds on the client's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Entry.Call.class),
  @JsonSubTypes.Type(Entry.Sighting.class),
  @JsonSubTypes.Type(Entry.Heartbeat.class),
  @JsonSubTypes.Type(Entry.Body.class),
  @JsonSubTypes.Type(Entry.Delivery.class),
  @JsonSubTypes.Type(Entry.Crash.class),
  @JsonSubTypes.Type(Entry.ForcedStart.class),
  @JsonSubTypes.Type(Entry.Attack.class),
  @JsonSubTypes.Type(Entry.Uplink.class),
  @JsonSubTypes.Type(Entry.Backlog.class),
  @JsonSubTypes.Type(Entry.Load.class)
})
public sealed interface Entry {
  /** What a request was for, and the statuses that the contract allows it besides 503. */
  enum Ask {
    SUBMIT(201, 422),
    REUSE_KEY(409),
    EXPLAIN_OFFER(200),
    EDIT(200, 422),
    CANCEL(200, 404),
    REVOKE(200),
    LIST(200),
    READ(200, 404, 410),
    LATEST(200, 404, 410),
    HISTORY(200),
    FOLLOW(200),
    DEVICES(200),
    READY(200),
    PUT_LIST(200, 201),
    SHOW_LIST(200),
    NAME_SWITCH(200),
    SHOW_NAME(200),
    PUT_DESTINATION(200),
    ADD_RULE(201),
    REMOVE_RULE(200),
    RULES(200),
    ISSUE_TOKEN(201),
    REVOKE_TOKEN(200),
    READ_WITH_TOKEN(200, 401),
    WRITE_WITH_TOKEN(201, 401, 422),
    AUDIT(200),
    SHOW_CLOCKS(200),
    EXPLAIN_LARGEST(200),
    MALFORMED(400),
    NO_TOKEN(401);

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<Integer> allowed;

    Ask(Integer... allowed) {
      this.allowed = List.of(allowed);
    }

    public boolean allows(int status) {
      return status == 503 || allowed.contains(status);
    }
  }

  /**
   * A request and its reply.
   *
   * @param subject a submission's name, which is its idempotency key too; another change's
   *     idempotency key; the id of the query or token that is cancelled, read or used; the {@link
   *     AnswerName} that was read; or the reader that follows a stream
   * @param request a submission's query, or a change's body
   * @param status 0 if no reply came
   * @param reply for an answer, its digest; for a list, only the fields that are checked
   */
  record Call(
      Ask ask,
      String coordinator,
      String subject,
      @Nullable JsonNode request,
      long sentMs,
      long receivedMs,
      int status,
      @Nullable JsonNode reply)
      implements Entry {
    /** Returns the reply of a call whose status says that it has one. */
    public JsonNode requiredReply() {
      return requireNonNull(reply);
    }
  }

  /**
   * An event of a stream.
   *
   * @param reader one client, through all its connections. The one that stays with a coordinator,
   *     and whose waits are measured, has that coordinator's name
   */
  record Sighting(String reader, String coordinator, long atMs, String eventId, long digest)
      implements Entry {
    /** Begins the name of a reader that follows one query, whose id comes next. */
    public static final String ONLY = "only-";
  }

  /** One alert of a request that the clients' webhook received. */
  record Delivery(long atMs, JsonNode alert) implements Entry {}

  /** A comment line, as the reader that stays with this coordinator saw it. */
  record Heartbeat(String coordinator, long atMs) implements Entry {}

  /** An answer's text, kept once however often it is read. */
  record Body(long digest, String text) implements Entry {}

  /** A process had ended, though no fault ended it. */
  record Crash(String process, long atMs) implements Entry {}

  /**
   * An operator founded a new cluster from one coordinator's disk.
   *
   * @param atMs when the old cluster had stopped, and the new one had yet to start
   * @param readyMs when the new one was ready, with the clients' token still suspended
   * @param enabledMs when that token had been enabled
   */
  record ForcedStart(
      String predecessor,
      String cluster,
      String founder,
      Disk disk,
      long atMs,
      long readyMs,
      long enabledMs)
      implements Entry {
    /**
     * The state after that disk's last entry.
     *
     * @param lastPosition the id of its last event of the stream
     * @param envelopes for each of its queries, in total and at the busiest switch
     */
    public record Disk(
        long lastPosition, long firstUnpublishedEpoch, Map<String, List<Double>> envelopes) {}
  }

  /** An attack on one coordinator, and what came of it. */
  record Attack(Kind kind, String coordinator, long fromMs, long untilMs, JsonNode outcome)
      implements Entry {
    /** What was tried. */
    public enum Kind {
      /** A request with no token, whose body never comes. */
      UNFINISHED_BODY,
      OTHER_WIRE_VERSION,
      /** A cheap query is explained while a switch claims absurd traffic and sampling. */
      FALSE_STATISTICS,
      REVOKED_KEY,
      /** Whether a hash secret that a revoked key saw is still in use. */
      STOLEN_SECRET,
      /** A query is explained that the samples of one switch are too few for. */
      QUERY_BEYOND_SAMPLES
    }
  }

  /**
   * The fullest sliding second at the interface of a process of switches, in TCP payload.
   *
   * @param whole whether the capture saw every packet
   */
  record Uplink(String process, int switches, long bytes, long untilMs, boolean whole)
      implements Entry {}

  /**
   * How far the cluster had come with its open epochs.
   *
   * @param heldBytes of reports, at the coordinator that held the most; -1 if none said
   */
  record Backlog(long atMs, long firstRevisableEpoch, long heldBytes) implements Entry {}

  /** The load average of the clients' machine. It excuses nothing, but helps to explain. */
  record Load(long atMs, double average) implements Entry {}
}
