package org.highwater.core.time;

/** Time, passed in so that the real logic also runs in a simulation. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long unixMs() {
          return System.currentTimeMillis();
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
