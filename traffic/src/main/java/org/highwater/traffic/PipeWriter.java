package org.highwater.traffic;

/** What can be seen of the program that writes a pipe. */
interface PipeWriter {
  PipeWriter UNSEEN = () -> false;

  /** Whether it is waiting for packets, with nothing left to write. */
  boolean isIdle();

  /** The frames that its capture's buffer holds. If that cannot be seen, it is as documented. */
  default long bufferFrames() {
    return CaptureBacklog.DOCUMENTED_FRAMES;
  }

  /** The frames that its network card has had no room for, so far; 0 if that cannot be seen. */
  default long cardDrops() {
    return 0;
  }
}
