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
}
