package org.highwater.core.history;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a kept query that begin in {@code [from, to)}, and which of their keys are wanted.
 *
 * @param step whole minutes for the last two days, five minutes for 40, and hours before that
 * @param top how many of the largest keys; 0 for all
 * @param key one key, as its fields' text joined by commas; null for any
 */
public record SeriesRange(Instant from, Instant to, Duration step, int top, @Nullable String key) {
  /** With all keys. */
  public SeriesRange(Instant from, Instant to, Duration step) {
    this(from, to, step, 0, null);
  }
}
