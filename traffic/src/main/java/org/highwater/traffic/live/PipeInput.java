package org.highwater.traffic.live;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.highwater.core.time.Clock;

/**
 * A pipe that knows until when it has been read dry, so that a reader that was paused is not
 * mistaken for a link that was quiet. Its reader must pass on all it has before each read.
 */
public final class PipeInput extends FilterInputStream {
  /** Long enough for a reader whose read has just returned to say so. */
  private static final int CONFIRM_MS = 20;

  private final Clock clock;
  private long drainedMs;
  private boolean waiting;

  /** When the present wait was first seen with the pipe empty, or 0. */
  private long seenEmptyMs;

  public PipeInput(InputStream pipe, Clock clock) {
    super(pipe);
    this.clock = clock;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    long nowMs = clock.unixMs();
    boolean empty = in.available() == 0;
    synchronized (this) {
      drainedMs = empty ? nowMs : drainedMs;
      waiting = true;
      seenEmptyMs = 0;
    }
    try {
      return in.read(bytes, offset, length);
    } finally {
      synchronized (this) {
        waiting = false;
      }
    }
  }

  /** For another thread: all that was written before this time has been passed on. */
  public synchronized long drainedMs(long nowMs) {
    if (waiting && nowMs - seenEmptyMs >= CONFIRM_MS && isEmpty()) {
      drainedMs = Math.max(drainedMs, seenEmptyMs);
      seenEmptyMs = nowMs;
    }
    return drainedMs;
  }

  private boolean isEmpty() {
    try {
      return in.available() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
