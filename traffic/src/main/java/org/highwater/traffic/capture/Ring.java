package org.highwater.traffic.capture;

/** Some of the frames that enter one card, in the order in which the kernel has shared them. */
abstract sealed class Ring permits PacketRing, XdpTap.Queue {
  /** Its reader has taken every frame that is stamped before this. */
  long passedMs;

  /** Whether the kernel has handed over a frame that is not yet taken. */
  abstract boolean hasFrame();

  /** After {@link #hasFrame} gave false: whether the kernel holds no frame either. */
  abstract boolean isEmpty();

  /** The time of the next frame, which must be there. */
  abstract long timeMs();

  /** Takes the next frame, which must not be a digest. */
  abstract void take(Frame frame);

  /** Drops the next frame or digest. */
  abstract void skip();
}
