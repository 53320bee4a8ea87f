package org.highwater.core.time;

import java.util.function.LongSupplier;

/** Time, passed in so that the real logic also runs in a simulation. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        /** The lab sets this, to give one process of a machine a wrong clock. */
        private final long offsetMs = Long.getLong("highwater.clock.offsetMs", 0);

        @Override
        public long unixMs() {
          return System.currentTimeMillis() + offsetMs;
        }

        @Override
        public long monotonicMs() {
          return System.nanoTime() / 1_000_000;
        }

        @Override
        public long monotonicNanos() {
          return System.nanoTime();
        }
      };

  /** A clock that never steps, and shows whatever time its owner has reached. */
  static Clock of(LongSupplier nowMs) {
    return new Clock() {
      @Override
      public long unixMs() {
        return nowMs.getAsLong();
      }

      @Override
      public long monotonicMs() {
        return nowMs.getAsLong();
      }
    };
  }

  /** May be wrong, and may step. */
  long unixMs();

  /** Only differences mean anything. */
  long monotonicMs();

  /** The same clock as {@link #monotonicMs}, as finely as it can be read. */
  default long monotonicNanos() {
    return monotonicMs() * 1_000_000;
  }
}
