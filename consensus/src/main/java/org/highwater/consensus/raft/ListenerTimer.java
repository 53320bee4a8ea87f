package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import org.apache.ratis.server.RaftServer;

/**
 * Works around a deadlock in Ratis 3.3.0. It gives a listener an election timer, which takes the
 * server's lock at every tick. When the listener is made a voter, Ratis waits for that thread to
 * end while holding the lock: a tick at that moment hangs the server for good. A listener never
 * stands, so its timer can be ended in advance. Ratis starts another on promotion.
 */
final class ListenerTimer {
  /** Ratis offers no handle on the timer, and its class is not public. */
  private static final String TIMER_CLASS = "org.apache.ratis.server.impl.FollowerState";

  private ListenerTimer() {}

  /** Call it before the server gets any request, since one could promote it. */
  static void stop(RaftServer.Division division) throws IOException {
    if (!division.getInfo().isListener()) {
      return;
    }
    Thread[] threads = new Thread[2 * division.getThreadGroup().activeCount() + 8];
    for (Thread thread : Arrays.copyOf(threads, division.getThreadGroup().enumerate(threads))) {
      if (thread.getClass().getName().equals(TIMER_CLASS)) {
        thread.interrupt();
        try {
          thread.join();
          return;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
    }
    throw new IOException(
        "Ratis started no " + TIMER_CLASS + ", so this workaround needs a review");
  }
}
