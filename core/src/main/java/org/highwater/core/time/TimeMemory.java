package org.highwater.core.time;

import java.util.OptionalLong;

/**
 * The time that most switches have vouched for, as Unix time less the machine's monotonic time. Its
 * owner keeps it where it outlasts the process, but not the machine. Safe for any thread.
 */
public final class TimeMemory {
  private volatile OptionalLong offsetMs = OptionalLong.empty();

  public OptionalLong recall() {
    return offsetMs;
  }

  public void forget() {
    offsetMs = OptionalLong.empty();
  }

  public void keep(long ms) {
    offsetMs = OptionalLong.of(ms);
  }
}
