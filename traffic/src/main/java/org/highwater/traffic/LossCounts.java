package org.highwater.traffic;

import java.util.HashMap;
import java.util.Map;

/**
 * How far the streams in a pipe have accounted for their own losses. An observation domain of IPFIX
 * does that with each message, by its sequence number. An interface of pcapng does it with each
 * statistics block, and is waited for if it writes them often enough. Its owner guards it, and the
 * decoders bound the number of streams.
 */
final class LossCounts {
  private static final class Stream {
    long passedMs;
    long heardMs;
    boolean domain;
    boolean awaited;
  }

  private final Map<Long, Stream> streams = new HashMap<>();

  /**
   * @param passedMs the stream has told of all that it lost before this time of the traffic
   * @param nowMs on the monotonic clock
   */
  void heard(long id, long passedMs, long nowMs, boolean domain, boolean live) {
    boolean known = streams.containsKey(id);
    Stream stream = streams.computeIfAbsent(id, unused -> new Stream());
    boolean often = known && nowMs - stream.heardMs <= SourceOptions.MAX_EXPORT_DELAY_MS;
    stream.awaited = live && (domain || often);
    stream.domain = domain;
    stream.passedMs = passedMs;
    stream.heardMs = nowMs;
  }

  /** 0 if the stream has not been heard. */
  long passedMs(long id) {
    Stream stream = streams.get(id);
    return stream == null ? 0 : stream.passedMs;
  }

  boolean havePassed(long timeMs) {
    return streams.values().stream().noneMatch(each -> each.awaited && each.passedMs < timeMs);
  }

  /** An interface may stop writing statistics and be sound. A silent domain may have died. */
  void giveUp(long timeMs) {
    streams.values().forEach(each -> each.awaited &= each.domain || each.passedMs >= timeMs);
  }

  void rewind() {
    streams.values().forEach(each -> each.passedMs = 0);
  }
}
