package org.highwater.aggregation.ingest;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.wire.link.RateLimiter;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.ListChunk;

/**
 * Sends switches the prefix lists that they ask for, a chunk in each message. One token bucket
 * paces all of them, since a large list for a large fleet is gigabytes.
 */
final class PrefixListSender {
  private static final int BURST_BYTES = 50 * ListLimits.COORDINATOR_BYTES_PER_MS;

  /** The most that is sent beyond what a switch has said that it holds. */
  private static final int WINDOW_BYTES = 4 * ListLimits.CHUNK_BYTES;

  /** If a switch still asks this long after the last chunk, its own word counts again. */
  private static final int RESEND_MS = 2_000;

  /** What has been sent on one connection. A switch's requests trail that by a round trip. */
  static final class Sent {
    private final Map<Long, Integer> ends = new HashMap<>();
    private long lastMs;

    /** The very message that was last answered. A switch that is paused sends no other. */
    @SuppressWarnings("NullAway.Init")
    private List<ListChunk> answered;
  }

  private Map<Long, PrefixList> contents = Map.of();
  private final RateLimiter limiter =
      new RateLimiter(1_000L * ListLimits.COORDINATOR_BYTES_PER_MS, BURST_BYTES, 1);

  void set(Plan plan) {
    contents =
        plan.lists().stream().collect(Collectors.toMap(ListVersion::id, ListVersion::content));
  }

  /**
   * It needs no majority: a version that this coordinator has applied is committed, and its epoch
   * will come.
   */
  @SuppressWarnings("ReferenceEquality")
  void addTo(List<ListChunk> wanted, Sent sent, long now, Downstream.Builder news) {
    if (wanted.isEmpty() || (wanted != sent.answered && now - sent.lastMs > RESEND_MS)) {
      sent.ends.clear();
    }
    int room = limiter.waitMs(now) == 0 ? ListLimits.CHUNK_BYTES : 0;
    for (ListChunk request : wanted) {
      PrefixList list = contents.get(request.getId());
      if (list == null || request.getOffset() < 0) {
        continue;
      }
      ByteBuffer bytes = list.encoded();
      int from = Math.max(request.getOffset(), sent.ends.getOrDefault(request.getId(), 0));
      int length =
          Math.min(
              Math.min(room, bytes.limit() - from), WINDOW_BYTES - (from - request.getOffset()));
      if (length > 0) {
        news.addLists(
            ListChunk.newBuilder()
                .setId(request.getId())
                .setOffset(from)
                .setData(UnsafeByteOperations.unsafeWrap(bytes.slice(from, length))));
        sent.ends.put(request.getId(), from + length);
        if (from + length == bytes.limit()) {
          news.setWantsStatus(true);
        }
        sent.lastMs = now;
        sent.answered = wanted;
        room -= length;
        limiter.charge(length, now);
      }
    }
  }
}
