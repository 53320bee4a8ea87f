package org.highwater.coordinator.api.stream;

import io.vertx.core.Context;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the streams of one event loop in round robin. It gives the loop back every few milliseconds,
 * so that a burst for thousands of readers holds up no comment, request or socket.
 */
final class Turns {
  /** Ten times the pause that follows, which is the shortest timer. */
  private static final long SPELL_NANOS = 10_000_000;

  private final Context loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean isScheduled;

  Turns(Context loop) {
    this.loop = loop;
  }

  void add(Runnable turn) {
    waiting.add(turn);
    if (!isScheduled) {
      isScheduled = true;
      loop.runOnContext(nothing -> run());
    }
  }

  private void run() {
    long startNanos = System.nanoTime();
    try {
      while (!waiting.isEmpty() && System.nanoTime() - startNanos < SPELL_NANOS) {
        waiting.remove().run();
      }
    } finally {
      isScheduled = !waiting.isEmpty();
      if (isScheduled) {
        // A task would run before the loop looks at its sockets and timers.
        loop.owner().setTimer(1, timer -> run());
      }
    }
  }
}
