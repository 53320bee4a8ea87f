package org.highwater.consensus.raft;

import java.io.InterruptedIOException;
import org.apache.ratis.server.RaftServer;

/**
 * Ratis 3.3.0 gives a listener an election timer, which takes the server's lock at every tick. When
 * the listener is made a voter, Ratis waits for that thread to end while holding the lock: a tick
 * at that moment hangs the server for good. A listener never stands, so its timer can be ended in
 * advance. Ratis starts another on promotion.
 */
final class ListenerTimer {
  private ListenerTimer() {}

  /** Call it before the server gets any request, since one could promote it. */
  static void end(RaftServer.Division division) throws InterruptedIOException {
    if (!division.getInfo().isListener()) {
      return;
    }
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getThreadGroup() == division.getThreadGroup()
          && thread.getName().endsWith("-FollowerState")) {
        thread.interrupt();
        try {
          thread.join();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
    }
  }
}
