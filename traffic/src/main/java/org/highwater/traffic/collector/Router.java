package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.live.OpenEpochs;
import org.jspecify.annotations.Nullable;

/** What all the streams of one router share. Its {@link Collector} guards it. */
final class Router {
  final CollectorSettings settings;
  final Counters counters;
  final LossLog log = new LossLog();
  final ExportDelay delay;
  final OpenEpochs epochs;
  final @Nullable RepeatedStarts repeatedStarts;

  /** Whether any record from an edge interface has been counted. */
  boolean countedAny;

  Router(CollectorSettings settings, Counters counters, long startMs) {
    this.settings = settings;
    this.counters = counters;
    delay = new ExportDelay(settings);
    epochs =
        new OpenEpochs(Epochs.at(startMs - delay.ms()), Epochs.at(startMs), settings.bufferBytes());
    repeatedStarts =
        settings.longestRecordMs() > 0
            ? new RepeatedStarts(settings.longestRecordMs(), startMs)
            : null;
  }

  /** When all records of the first open epoch should have come. */
  long dueMs() {
    return Epochs.closeMs(epochs.first()) + delay.ms();
  }

  /** Counts and logs a problem. */
  void note(Counter why, Object about, long nowMs) {
    counters.add(why);
    log.note(why, about, nowMs);
  }

  /** An unknown amount was lost, which could have belonged to any epoch that is still open. */
  void lose(Counter why, Object about, long nowMs) {
    note(why, about, nowMs);
    if (repeatedStarts != null && why != Counter.RECORDS_WITHOUT_START) {
      repeatedStarts.missed(nowMs);
    }
    epochs.markIncompleteUntil(
        nowMs + (settings.stampByArrival() ? 0 : Collector.MAX_SKEW_MS), why);
  }
}
