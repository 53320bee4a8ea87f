package org.highwater.coordinator.peer;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * Which forwarded frames count as held. Normally those that every reachable peer has. But one slow
 * peer would then hold up every home's acknowledgements, and send the whole fleet from one
 * coordinator to the next, so after a while a majority will do.
 */
final class Acknowledgements {
  private static final int PATIENCE_MS = 500;

  private record Mark(long frames, long atMs) {}

  private final Deque<Mark> marks = new ArrayDeque<>();
  private long waitedFor;

  /**
   * @param frames the number of the last one forwarded
   */
  long upTo(long frames, Collection<Peer> peers, long nowMs) {
    if (frames > (marks.isEmpty() ? waitedFor : marks.getLast().frames())) {
      marks.add(new Mark(frames, nowMs));
    }
    while (!marks.isEmpty() && nowMs - marks.peek().atMs() >= PATIENCE_MS) {
      waitedFor = marks.poll().frames();
    }
    long[] held =
        peers.stream()
            .filter(peer -> peer.reachable)
            .mapToLong(peer -> Math.min(frames, peer.acknowledged))
            .sorted()
            .toArray();
    // This node is one of the majority.
    return held.length == 0
        ? frames
        : Math.max(held[0], Math.min(waitedFor, held[held.length / 2]));
  }
}
