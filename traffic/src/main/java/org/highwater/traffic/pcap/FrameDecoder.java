package org.highwater.traffic.pcap;

import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.packet.CapturedFrame;
import org.jspecify.annotations.Nullable;

/** Decodes a capture, at most one frame at a step. */
public interface FrameDecoder extends StreamDecoder {
  long NO_FRAME = -1;

  /** The time of the frame that the last step read, whether or not it entered at the edge. */
  long frameMs();

  /** The frame that the last step parsed, or null. */
  @Nullable CapturedFrame frame();
}
