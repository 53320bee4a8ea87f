package org.highwater.traffic.pipe;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * A pipe that can tell another thread whether all that was written has been passed on. Its reader
 * must pass on all it has before each read.
 */
public final class PipeInput extends FilterInputStream {
  private boolean ended;

  /** Whether the reader waits on an empty pipe. */
  private boolean waiting;

  public PipeInput(InputStream pipe) {
    super(pipe);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int read = in.available() > 0 ? in.read(bytes, offset, length) : await(bytes, offset);
    ended = read < 0;
    return read;
  }

  /** Takes one byte, so that the rest shows in the pipe until this thread has said that it woke. */
  private int await(byte[] bytes, int offset) throws IOException {
    setWaiting(true);
    try {
      return in.read(bytes, offset, 1);
    } finally {
      setWaiting(false);
    }
  }

  private synchronized void setWaiting(boolean now) {
    waiting = now;
  }

  /** For the reader: whether every writer has closed the pipe. */
  public boolean hasEnded() {
    return ended;
  }

  /** Whether nothing is left to pass on. */
  public synchronized boolean isDrained() {
    return waiting && isEmpty();
  }

  private boolean isEmpty() {
    try {
      return in.available() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
