package org.highwater.lab.recording;

import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every message that a fleet made for one epoch. The file is mapped, so that all processes share
 * one copy. It is a row of entries: three big-endian ints (the switch, the time, the length), and
 * then the message. Any thread may read it.
 */
public final class Tape {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final Map<Integer, List<Entry>> entriesBySwitch = new HashMap<>();

  /**
   * One message.
   *
   * @param madeMs counted from the epoch's start
   */
  public record Entry(int madeMs, MemorySegment content) {
    public byte[] message() {
      return content.toArray(ValueLayout.JAVA_BYTE);
    }
  }

  Tape(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment all =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      for (long at = 0; at < all.byteSize(); ) {
        int device = all.get(INT, at);
        int madeMs = all.get(INT, at + Integer.BYTES);
        int length = all.get(INT, at + 2 * Integer.BYTES);
        at += 3 * Integer.BYTES;
        entriesBySwitch
            .computeIfAbsent(device, _ -> new ArrayList<>())
            .add(new Entry(madeMs, all.asSlice(at, length)));
        at += length;
      }
    }
  }

  public static void append(DataOutputStream tape, int device, int madeMs, byte[] message)
      throws IOException {
    tape.writeInt(device);
    tape.writeInt(madeMs);
    tape.writeInt(message.length);
    tape.write(message);
  }

  /** In the order of their making. */
  public List<Entry> entriesOf(int device) {
    return entriesBySwitch.getOrDefault(device, List.of());
  }
}
