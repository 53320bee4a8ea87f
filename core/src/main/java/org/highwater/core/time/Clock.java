package org.highwater.core.time;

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
      };

  /** May be wrong, and may step. */
  long unixMs();

  /** Only differences mean anything. */
  long monotonicMs();
}
