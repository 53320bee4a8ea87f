package org.highwater.state.machine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.KeepReply;
import org.highwater.state.message.KeptOutcome;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.SavedKeys;
import org.highwater.state.message.Snapshot;
import org.highwater.state.message.Submit;
import org.highwater.state.message.Token;
import org.highwater.state.model.RequestIds;
import org.jspecify.annotations.Nullable;

/**
 * What became of earlier requests, so that a copy of one has no effect (Ongaro's thesis, 6.3). An
 * outcome with an idempotency key is kept for the whole retention. When there is no room for
 * another, the new request is refused, and no old one is forgotten. Each takes about 250 bytes. Any
 * thread may call the public methods.
 */
public final class Outcomes {

  /**
   * Of commands that only their coordinator repeats, or that are harmless to repeat. Copies follow
   * within seconds, and this many requests take far longer. Chosen by hand.
   */
  private static final int RECENT = 20_000;

  /**
   * With the smallest heap. Chosen by hand: 25 MB of memory, and 27 changes or refusals a second
   * for an hour.
   */
  static final int MAX_KEYS = 100_000;

  private static final int KEY_BYTES = 250;

  static final int REPLIES_FROM_WIRE_VERSION = 10;

  /** Owners with a quota cannot take the room that unlimited tokens need. */
  private static final int MAX_KEYS_WITH_QUOTA = MAX_KEYS / 2;

  static final int MAX_KEYS_PER_OWNER = MAX_KEYS / 10;

  /** A detail may quote the request. The longest of our own sentences is shorter. */
  private static final int MAX_DETAIL_CHARS = 250;

  /**
   * Keys age by ticks, and by at most this with each. So neither an outage nor a wrong clock uses
   * up their time.
   */
  private static final long MAX_STEP_MS = 2 * Epochs.LENGTH_MS;

  private final Map<String, Outcome> recent = new LinkedHashMap<>();
  private final Map<String, KeptOutcome> kept = new ConcurrentHashMap<>();
  private final Queue<String> oldestFirst = new ArrayDeque<>();
  private final Map<String, Integer> keptByOwner = new HashMap<>();
  private int keptInAll;
  private int keptWithQuota;
  private long clockMs;
  private long lastTickMs;

  Outcomes(Snapshot saved) {
    saved.getOutcomesList().forEach(this::remember);
    saved.getKeys().getOutcomesList().forEach(this::add);
    clockMs = saved.getKeys().getClockMs();
    lastTickMs = saved.getKeys().getLastTickMs();
  }

  /** The outcome of the request that has this digest of an idempotency key. */
  public Optional<Outcome> kept(String request) {
    KeptOutcome found = kept.get(request);
    try {
      return found == null ? Optional.empty() : Optional.of(Outcome.parseFrom(found.getOutcome()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What {@link #keepReply} or {@link #keepIfFinal} saved for that request. */
  public Optional<ByteString> replyTo(String request) {
    return Optional.ofNullable(kept.get(request))
        .map(KeptOutcome::getReply)
        .filter(reply -> !reply.isEmpty());
  }

  /**
   * Returns the request's first reply, which takes the room of as many keys as its size is worth.
   */
  ByteString keepReply(KeepReply offered) {
    KeptOutcome before = kept.get(offered.getRequest());
    if (before != null && before.getReply().isEmpty()) {
      KeptOutcome after = before.toBuilder().setReply(offered.getReply()).build();
      kept.put(offered.getRequest(), after);
      count(after, weightOf(after) - weightOf(before));
    }
    return replyTo(offered.getRequest()).orElse(ByteString.EMPTY);
  }

  /** Null if this request is new. */
  @Nullable Outcome of(String request) {
    return kept(request).orElse(recent.get(request));
  }

  /** Holds on to it for a while. */
  void remember(Outcome outcome) {
    recent.put(outcome.getRequest(), shortened(outcome));
    if (recent.size() > RECENT) {
      recent.remove(recent.keySet().iterator().next());
    }
  }

  void requireRoomFor(Token token, Caller caller) {
    Optional<String> holder = fullHolder(token, caller);
    if (holder.isPresent()) {
      throw full(holder.get());
    }
  }

  /** Who has no room for another key: the token's owner, the cluster, or neither. */
  Optional<String> fullHolder(Token token, Caller caller) {
    if (!token.getUnlimited()
        && keptByOwner.getOrDefault(token.getOwner(), 0) >= MAX_KEYS_PER_OWNER) {
      return Optional.of(token.getOwner());
    }
    long most = Math.max(MAX_KEYS, caller.getRoomBytes() / KEY_BYTES);
    int counted = countsApart(token, caller) ? keptWithQuota : keptInAll;
    return counted >= (token.getUnlimited() ? most : MAX_KEYS_WITH_QUOTA)
        ? Optional.of("the cluster")
        : Optional.empty();
  }

  private static boolean countsApart(Token token, Caller caller) {
    return !token.getUnlimited() && caller.getRules() >= 6;
  }

  /** Throws what became of an earlier submission with this one's key, if that was refused. */
  void requireNotRefused(Submit submit, Token token) {
    Outcome earlier = of(refusalId(submit, token));
    if (earlier == null) {
      return;
    }
    if (earlier.getBodyDigest() != 0
        && earlier.getBodyDigest() != submit.getReceipt().getBodyDigest()
        && earlier.getQueryDigest() != queryDigest(submit)) {
      throw new CommandRejectedException(
          Code.CONFLICT, "this Idempotency-Key was used for a different query");
    }
    throw new CommandRejectedException(repeatedRefusal(earlier));
  }

  /** Keeps a submission's refusal for a budget or a quota, with its reply. */
  void keepIfFinal(Outcome refusal, Command command, Token token) {
    boolean holdsRequest = command.getCaller().getRules() >= 6;
    Submit submit = command.getSubmit();
    Outcome.Builder toKeep = refusal.toBuilder().setRequest(refusalId(submit, token));
    if (refusal.getCode() == Code.REFUSED) {
      toKeep.clearDetail();
    } else if (refusal.getCode() != Code.OVER_QUOTA || !holdsRequest) {
      return;
    }
    if (holdsRequest) {
      toKeep.setBodyDigest(submit.getReceipt().getBodyDigest()).setQueryDigest(queryDigest(submit));
    }
    requireRoomFor(token, command.getCaller());
    keep(toKeep.build(), token, command.getCaller());
    keepReply(
        KeepReply.newBuilder()
            .setRequest(toKeep.getRequest())
            .setReply(submit.getRefusalReply())
            .build());
  }

  private static String refusalId(Submit submit, Token token) {
    return RequestIds.ofRefusal(token.getOwner(), submit.getReceipt().getIdempotencyKey());
  }

  private static long queryDigest(Submit submit) {
    return RequestIds.digestOf(submit.getQueryJson().toByteArray());
  }

  /** What a retry is told of a submission's kept refusal. */
  public static Outcome repeatedRefusal(Outcome kept) {
    return kept.getCode() == Code.OVER_QUOTA
        ? kept
        : QueryState.repeatedRefusal(kept.getExceededBudget());
  }

  /** Holds on to it for the retention. Call {@link #requireRoomFor} first. */
  void keep(Outcome outcome, Token token, Caller caller) {
    add(
        KeptOutcome.newBuilder()
            .setRequest(outcome.getRequest())
            .setOwner(token.getOwner())
            .setWithQuota(countsApart(token, caller))
            .setKeptAtMs(clockMs)
            .setOutcome(shortened(outcome).toBuilder().clearRequest().build().toByteString())
            .build());
  }

  void tick(long nowMs, long retentionMs) {
    clockMs += Math.max(0, Math.min(MAX_STEP_MS, nowMs - lastTickMs));
    lastTickMs = nowMs;
    // An outcome bears the time of the tick before it, which is up to a step too early.
    long beforeMs = clockMs - retentionMs - MAX_STEP_MS;
    while (!oldestFirst.isEmpty() && queued(oldestFirst.element()).getKeptAtMs() < beforeMs) {
      KeptOutcome expired = queued(oldestFirst.remove());
      kept.remove(expired.getRequest());
      count(expired, -weightOf(expired));
    }
  }

  private KeptOutcome queued(String request) {
    return requireNonNull(kept.get(request));
  }

  Snapshot.Builder addTo(Snapshot.Builder snapshot) {
    return snapshot
        .addAllOutcomes(recent.values())
        .setKeys(
            SavedKeys.newBuilder()
                .setClockMs(clockMs)
                .setLastTickMs(lastTickMs)
                .addAllOutcomes(oldestFirst.stream().map(this::queued).toList()));
  }

  private void add(KeptOutcome outcome) {
    kept.put(outcome.getRequest(), outcome);
    oldestFirst.add(outcome.getRequest());
    count(outcome, weightOf(outcome));
  }

  private static int weightOf(KeptOutcome outcome) {
    return 1 + outcome.getReply().size() / KEY_BYTES;
  }

  private void count(KeptOutcome outcome, int keys) {
    keptInAll += keys;
    keptWithQuota += outcome.getWithQuota() ? keys : 0;
    keptByOwner.merge(outcome.getOwner(), keys, (a, b) -> a + b == 0 ? null : a + b);
  }

  private static Outcome shortened(Outcome outcome) {
    String detail = outcome.getDetail();
    return detail.codePointCount(0, detail.length()) <= MAX_DETAIL_CHARS
        ? outcome
        : outcome.toBuilder()
            .setDetail(detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_CHARS)))
            .build();
  }

  private static CommandRejectedException full(String holder) {
    return new CommandRejectedException(
        Code.TOO_MANY_KEYS,
        holder + " has too many idempotency keys on record: try again when some have expired");
  }
}
