package org.highwater.traffic;

import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/**
 * Brings export messages to collectors, on a thread of its own. It calls {@link Collector#accept}
 * for each message, and {@link Collector#drained} whenever it has caught up, also while idle.
 */
interface ExportFeed {
  /** It runs from the first collector's arrival until the last one's removal. */
  void add(Collector collector);

  /** Says that every router of the process has its collector, so any other sender is a stranger. */
  default void allAdded() {}

  void remove(Collector collector);

  /** Null unless the thread has ended by itself. */
  @Nullable TraceException failure();
}
