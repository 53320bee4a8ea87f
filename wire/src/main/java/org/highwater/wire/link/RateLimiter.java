package org.highwater.wire.link;

import io.github.bucket4j.Bucket;
import io.github.bucket4j.TimeMeter;
import io.github.bucket4j.local.SynchronizationStrategy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Holds a flow of tokens, such as bytes or requests, to an average rate with a bounded burst. It is
 * a token bucket, kept by Bucket4j. Callers pass the monotonic time, so that it also runs in a
 * simulation. Safe for any thread.
 *
 * <p>Every limit on a rate uses this class, except a switch's uplink. That budget is a cap on every
 * sliding second, and a bucket that can spend the cap at once can spend twice the cap in a second.
 */
public final class RateLimiter {
  /** Bucket4j refills at most one token a nanosecond, so a higher rate is lowered to this. */
  public static final long MAX_PER_SECOND = 1_000_000_000;

  private final Time time = new Time();
  private final Bucket bucket;

  /** Starts full. */
  public RateLimiter(long tokensPerSecond, long burstTokens) {
    this(tokensPerSecond, burstTokens, burstTokens);
  }

  /** Has {@code initialTokens} at its first use. */
  public RateLimiter(long tokensPerSecond, long burstTokens, long initialTokens) {
    long rate = Math.min(tokensPerSecond, MAX_PER_SECOND);
    bucket =
        Bucket.builder()
            .withCustomTimePrecision(time)
            .withSynchronizationStrategy(SynchronizationStrategy.NONE)
            .addLimit(
                limit ->
                    limit
                        .capacity(burstTokens)
                        .refillGreedy(rate, Duration.ofSeconds(1))
                        .initialTokens(initialTokens))
            .build();
  }

  /** Takes the tokens if all of them are there. */
  public synchronized boolean tryTake(long tokens, long nowMs) {
    time.advanceTo(nowMs);
    return tokens == 0 || bucket.tryConsume(tokens);
  }

  /** Takes tokens for what has already happened, going into debt if there are too few. */
  public synchronized void charge(long tokens, long nowMs) {
    time.advanceTo(nowMs);
    if (tokens > 0) {
      bucket.consumeIgnoringRateLimits(tokens);
    }
  }

  /** Returns the milliseconds until there is a token to take, or 0 if there is one now. */
  public synchronized long waitMs(long nowMs) {
    time.advanceTo(nowMs);
    long nanos = bucket.estimateAbilityToConsume(1).getNanosToWaitForRefill();
    return (nanos + 999_999) / 1_000_000;
  }

  /** The time since the first call, whatever the origin of the caller's clock. */
  private static final class Time implements TimeMeter {
    private boolean started;
    private long originMs;
    private long elapsedMs;

    void advanceTo(long nowMs) {
      originMs = started ? originMs : nowMs;
      started = true;
      elapsedMs = Math.max(elapsedMs, nowMs - originMs);
    }

    @Override
    public long currentTimeNanos() {
      return TimeUnit.MILLISECONDS.toNanos(elapsedMs);
    }

    @Override
    public boolean isWallClockBased() {
      return false;
    }
  }
}
