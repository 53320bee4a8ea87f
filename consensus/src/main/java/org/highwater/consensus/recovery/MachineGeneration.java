package org.highwater.consensus.recovery;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Tells whether this virtual machine has been loaded from a snapshot, with its memory. The
 * hypervisor changes the generation counter of its VMClock device before the machine runs again (<a
 * href="https://uapi-group.org/specifications/specs/vmclock/">the specification</a>). Without such
 * a counter at the start, this never tells of anything. Safe for any thread.
 */
public final class MachineGeneration {
  public static final Path DEVICE = Path.of("/dev/vmclock0");

  private static final int MAGIC = 0x4b4c4356;
  private static final int FLAGS_OFFSET = 24;
  private static final long HAS_COUNTER = 1 << 8;
  private static final int COUNTER_OFFSET = 104;
  private static final int BYTES = COUNTER_OFFSET + Long.BYTES;

  private final Path device;
  private volatile OptionalLong accepted;

  public MachineGeneration(Path device) {
    this.device = device;
    this.accepted = read();
  }

  /** The generation that this process goes by. */
  public OptionalLong accepted() {
    return accepted;
  }

  public boolean isWatched() {
    return accepted.isPresent();
  }

  /** Asks the device each time. A read that fails is no sign of a change. */
  public boolean hasChanged() {
    OptionalLong before = accepted;
    return before.isPresent() && read().orElse(before.getAsLong()) != before.getAsLong();
  }

  /** Call it once nothing that this process remembers is relied on any longer. */
  public void accept() {
    read().ifPresent(now -> accepted = OptionalLong.of(now));
  }

  private OptionalLong read() {
    // Not a channel, which would fail on a thread that has been interrupted.
    try (InputStream in = new FileInputStream(device.toFile())) {
      ByteBuffer page = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
      return in.read(page.array()) == BYTES
              && page.getInt(0) == MAGIC
              && (page.getLong(FLAGS_OFFSET) & HAS_COUNTER) != 0
          ? OptionalLong.of(page.getLong(COUNTER_OFFSET))
          : OptionalLong.empty();
    } catch (IOException absent) {
      return OptionalLong.empty();
    }
  }
}
