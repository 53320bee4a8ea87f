package org.highwater.coordinator.access;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.highwater.core.time.Clock;
import org.highwater.state.message.Token;
import org.highwater.wire.link.RateLimiter;

/** What each token may ask of this one coordinator. Safe for any thread. */
public final class TokenLimits {
  /** A token bucket holds one epoch of its rate, so a client may do its work once an epoch. */
  private static final int BURST_SECONDS = 5;

  private record Allowance(RateLimiter requests, Semaphore streams) {}

  private final int requestsPerSecond;
  private final int streams;

  /** Only valid tokens get here, so this is no larger than the replicated state's list. */
  private final Map<String, Allowance> byToken = new ConcurrentHashMap<>();

  public TokenLimits(int requestsPerSecond, int streams) {
    this.requestsPerSecond = requestsPerSecond;
    this.streams = streams;
  }

  public boolean tryRequest(Token token) {
    return token.getUnlimited() || of(token).requests().tryTake(1, Clock.SYSTEM.monotonicMs());
  }

  /** If true, call {@link #closeStream} exactly once. */
  public boolean tryOpenStream(Token token) {
    return token.getUnlimited() || of(token).streams().tryAcquire();
  }

  public void closeStream(Token token) {
    if (!token.getUnlimited()) {
      of(token).streams().release();
    }
  }

  private Allowance of(Token token) {
    return byToken.computeIfAbsent(
        token.getId(),
        id ->
            new Allowance(
                new RateLimiter(requestsPerSecond, (long) BURST_SECONDS * requestsPerSecond),
                new Semaphore(streams)));
  }
}
