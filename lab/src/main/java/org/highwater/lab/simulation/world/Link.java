package org.highwater.lab.simulation.world;

/**
 * One direction of a host's link to the network: a first-in, first-out queue that drains at a fixed
 * rate. A {@link Socket} keeps one window of bytes in it at a time, so connections share the rate
 * about evenly, as TCP's do, and a heartbeat waits behind one window of every busy connection.
 */
public final class Link {
  private long bytesPerSecond;

  /** When the last byte that is queued will have left. */
  private long idleAtMicros;

  Link(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public long bytesPerSecond() {
    return bytesPerSecond;
  }

  public void setBytesPerSecond(long rate) {
    bytesPerSecond = rate;
  }

  /** Queues the bytes, and returns the millisecond in which the last of them leaves. */
  long enqueue(int bytes, long nowMs) {
    idleAtMicros = Math.max(idleAtMicros, 1_000 * nowMs) + bytes * 1_000_000L / bytesPerSecond;
    return idleAtMicros / 1_000;
  }

  /** How long a byte that is queued now would wait. */
  int queueMs(long nowMs) {
    return (int) Math.max(0, idleAtMicros / 1_000 - nowMs);
  }
}
