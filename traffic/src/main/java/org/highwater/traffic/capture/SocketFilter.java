package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A program in classic BPF, by which Linux chooses the frames that a socket takes. It has an
 * accumulator and an index register, and returns how many bytes of the frame to keep.
 */
final class SocketFilter {
  // Into the accumulator. A byte's or a short's offset is added to the index.
  static final int LOAD = 0x20;
  static final int LOAD_SHORT = 0x48;
  static final int LOAD_BYTE = 0x50;
  static final int LOAD_LENGTH = 0x80;

  static final int SET_INDEX = 0x01;
  static final int COPY_TO_INDEX = 0x07;
  static final int ADD = 0x04;
  static final int SUBTRACT_INDEX = 0x1c;
  static final int SHIFT_RIGHT = 0x74;
  static final int RETURN = 0x06;

  // Conditions, on unsigned numbers.
  static final int IF_EQUAL = 0x15;
  static final int IF_GREATER = 0x25;
  static final int IF_ANY_BIT = 0x45;
  private static final int IF_AT_LEAST = 0x35;

  // Offsets at which LOAD finds what Linux knows of the frame.
  static final int ETHER_TYPE = -0x1000;
  static final int PACKET_TYPE = -0x1000 + 4;
  static final int HAD_TAG = -0x1000 + 48;
  static final int TAG_TYPE = -0x1000 + 60;

  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;

  private record Step(int operation, int operand, @Nullable String target) {}

  private final List<Step> steps = new ArrayList<>();
  private final Map<String, Integer> labels = new HashMap<>();

  void add(int operation, int operand) {
    steps.add(new Step(operation, operand, null));
  }

  /** Goes on at a later label if the condition holds for any of the operands. */
  void jump(String label, int condition, int... operands) {
    for (int operand : operands) {
      steps.add(new Step(condition, operand, label));
    }
  }

  void alwaysJump(String label) {
    jump(label, IF_AT_LEAST, 0);
  }

  void label(String name) {
    labels.put(name, steps.size());
  }

  void attachTo(NativeSocket socket) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment code = arena.allocate(8L * steps.size(), 8);
      ByteBuffer out = code.asByteBuffer().order(ByteOrder.nativeOrder());
      for (int at = 0; at < steps.size(); at++) {
        Step step = steps.get(at);
        int skipped =
            step.target() == null ? 0 : requireNonNull(labels.get(step.target())) - at - 1;
        out.putShort((short) step.operation())
            .put((byte) skipped)
            .put((byte) 0)
            .putInt(step.operand());
      }
      MemorySegment header = arena.allocate(ADDRESS, 2);
      header.set(JAVA_SHORT, 0, (short) steps.size());
      header.setAtIndex(ADDRESS, 1, code);
      socket.setOption(SOL_SOCKET, SO_ATTACH_FILTER, header);
    }
  }
}
