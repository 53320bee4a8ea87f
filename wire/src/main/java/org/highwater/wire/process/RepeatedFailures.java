package org.highwater.wire.process;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one record of work that fails and is tried again. Each failure is counted, each kind of work
 * is logged once a minute at most, and work that keeps failing is named to operators. Safe for any
 * thread.
 */
public final class RepeatedFailures {
  public static final RepeatedFailures OF_THIS_PROCESS = new RepeatedFailures(System::nanoTime);

  private static final Logger LOG = LoggerFactory.getLogger(RepeatedFailures.class);

  /**
   * Work has recovered once it goes so long without a failure, and keeps failing once its failures
   * span as long. The slowest work repeats every 5 s, and a failover or a reload takes less.
   */
  private static final long SPAN_NANOS = TimeUnit.SECONDS.toNanos(12);

  private static final long LOG_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Run(long firstNanos, long lastNanos, long loggedNanos, String cause) {}

  private final LongSupplier nanos;
  private final Map<String, Run> byWork = new TreeMap<>();
  private long count;

  RepeatedFailures(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * @param work begins a sentence, as "Rolling up q-3" does
   */
  public synchronized void note(String work, Throwable failure) {
    long now = nanos.getAsLong();
    count++;
    byWork.values().removeIf(run -> now - run.lastNanos() > LOG_GAP_NANOS);
    Run before = byWork.get(work);
    long first = before == null || hasEnded(before, now) ? now : before.firstNanos();
    long logged = before == null ? now : before.loggedNanos();
    if (before == null || now - logged >= LOG_GAP_NANOS) {
      logged = now;
      LOG.error("{} failed, and will be tried again", work, failure);
    }
    byWork.put(work, new Run(first, now, logged, failure.toString()));
  }

  public synchronized long count() {
    return count;
  }

  /** A sentence for each kind of work that keeps failing. */
  public synchronized List<String> lasting() {
    long now = nanos.getAsLong();
    return byWork.entrySet().stream()
        .filter(each -> !hasEnded(each.getValue(), now))
        .filter(each -> each.getValue().lastNanos() - each.getValue().firstNanos() >= SPAN_NANOS)
        .map(each -> each.getKey() + " keeps failing: " + each.getValue().cause())
        .toList();
  }

  private static boolean hasEnded(Run run, long now) {
    return now - run.lastNanos() > SPAN_NANOS;
  }
}
