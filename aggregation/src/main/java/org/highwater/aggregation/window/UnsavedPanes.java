package org.highwater.aggregation.window;

import java.util.HashMap;
import java.util.Map;

/**
 * The panes of one window's answers that are proposed together, so that each counts those before.
 */
public final class UnsavedPanes {
  /** By epoch, each with the revision that it will have. */
  final Map<Long, SlidingWindow.Held> byEpoch = new HashMap<>();
}
