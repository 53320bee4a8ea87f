package org.highwater.traffic.pcap;

import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.packet.CapturedFrame;
import org.jspecify.annotations.Nullable;

/** Decodes a capture, at most one frame at a step. */
public interface FrameDecoder extends StreamDecoder {
  long NO_FRAME = -1;

  /** Frames that the capture says were dropped between two times, by its card and by its kernel. */
  record Drops(long fromMs, long untilMs, long atCard, long inKernel) {}

  /** The time of the frame that the last step read, whether or not it entered at the edge. */
  long frameMs();

  /** The frame that the last step parsed, or null. */
  @Nullable CapturedFrame frame();

  /** What the last step declared, or null. */
  default @Nullable Drops drops() {
    return null;
  }
}
