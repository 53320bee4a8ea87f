package org.highwater.traffic;

import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/**
 * Brings export messages to collectors, on a thread of its own. It has {@link Collector#accept}
 * called for each message, and {@link Collector#drained} whenever it has caught up, also while
 * idle.
 */
interface ExportFeed {
  /** It runs from the first inbox's arrival until the last one's removal. */
  void add(Inbox inbox);

  /** Says that every router of the process has its inbox, so any other sender is a stranger. */
  default void allAdded() {}

  void remove(Inbox inbox);

  /** Null unless the thread has ended by itself. */
  @Nullable TraceException failure();
}
