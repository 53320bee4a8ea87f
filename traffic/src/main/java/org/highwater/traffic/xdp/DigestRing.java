package org.highwater.traffic.xdp;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Reads what the {@link DigestProgram} writes for one receive queue. This class owns that layout: a
 * few counters, and a ring of entries. An entry's first word has its kind in the top two bits.
 *
 * <pre>
 * IPv4    bytes &lt;&lt; 48 | the low 48 bits of the {@link Header}; source &lt;&lt; 32 | destination
 * IPv6    the same first word; four words of addresses
 * frame   its length; its first bytes, in whole words
 * time    nanoseconds of the monotonic clock, for the entries up to the next such word
 * </pre>
 *
 * <p>An entry is never split. One that begins near the ring's end, with its time, runs on into
 * spare room, and as many bytes stay unused at the ring's start. One thread at a time reads.
 */
public final class DigestRing {
  /** How much of a frame the program copies, if it makes no digest of it. */
  public static final int COPIED_BYTES = 256;

  /** The longer digest. */
  public static final int V6_BYTES = 40;

  static final int V4_BYTES = 16;
  static final int MOST_BYTES_A_FRAME = 2 * Long.BYTES + COPIED_BYTES;

  static final int KIND_SHIFT = 62;
  static final long V4 = 0;
  static final long V6 = 1;
  static final long FRAME = 2;
  static final long TIME = 3;
  static final int LENGTH_SHIFT = 48;
  private static final long LENGTH_MASK = (1L << (KIND_SHIFT - LENGTH_SHIFT)) - 1;
  private static final long HEADER_MASK = (1L << LENGTH_SHIFT) - 1;

  // The program's words. The head is where its next entry begins.
  static final int HEAD = 0;
  static final int LAST_TICK = 8;
  static final int FRAMES = 16;
  static final int DISCARDABLE = 24;
  static final int DROPS = 32;

  /** The reader's word, in another cache line. */
  static final int TAIL = 128;

  static final int ENTRIES = 256;

  /** The counters and the spare room, in whole cache lines. */
  private static final int OVERHEAD_BYTES = ENTRIES + 384;

  private static final VarHandle SHARED = JAVA_LONG.varHandle();

  private final MemorySegment memory;
  private final int capacity;
  private long tail;

  /** The head as it was last read, since each reading takes its cache line from the program. */
  private long head;

  private long timeNs;

  /**
   * @param memory all zero, and of a whole number of words
   */
  public DigestRing(MemorySegment memory) {
    this.memory = memory;
    capacity = capacityOf((int) memory.byteSize());
  }

  static int capacityOf(int memoryBytes) {
    return memoryBytes - OVERHEAD_BYTES;
  }

  private long word(long at) {
    return memory.get(JAVA_LONG, ENTRIES + at);
  }

  /** Whether a digest or a frame waits. The methods that take it need this to have been true. */
  public boolean hasNext() {
    if (tail == head) {
      head = (long) SHARED.getAcquire(memory, (long) HEAD);
      if (tail == head) {
        return false;
      }
    }
    if (word(tail) >>> KIND_SHIFT == TIME) {
      timeNs = word(tail) & ~(TIME << KIND_SHIFT);
      tail += Long.BYTES;
    }
    return true;
  }

  /** When the next one came, by the monotonic clock. It is up to one tick of the kernel early. */
  public long timeNs() {
    return timeNs;
  }

  public boolean isDigest() {
    return word(tail) >>> KIND_SHIFT <= V6;
  }

  /** Appends digests while the batch has room, up to the next frame or change of the time. */
  public void takeDigests(RecordBatch batch, long timeMs) {
    long at = tail;
    while (at != head && !batch.isFull()) {
      long first = word(at);
      long kind = first >>> KIND_SHIFT;
      long header = first & HEADER_MASK;
      long bytes = first >>> LENGTH_SHIFT & LENGTH_MASK;
      if (kind == V4) {
        long both = word(at + 8);
        batch.add(timeMs, 0, both >>> Integer.SIZE, 0, both & 0xffff_ffffL, header, 1, bytes);
        at = wrap(at + V4_BYTES);
      } else if (kind == V6) {
        batch.add(
            timeMs,
            word(at + 8),
            word(at + 16),
            word(at + 24),
            word(at + 32),
            header | Header.V6,
            1,
            bytes);
        at = wrap(at + V6_BYTES);
      } else {
        break;
      }
    }
    release(at);
  }

  /** Copies the first {@link #COPIED_BYTES} of a frame without a digest, and returns its length. */
  public int takeFrame(byte[] into) {
    int wireBytes = (int) word(tail);
    int copied = Math.min(wireBytes, COPIED_BYTES);
    MemorySegment.copy(memory, JAVA_BYTE, ENTRIES + tail + Long.BYTES, into, 0, copied);
    skip();
    return wireBytes;
  }

  /** Drops the next digest or frame. */
  public void skip() {
    long first = word(tail);
    long bytes = first >>> KIND_SHIFT == V4 ? V4_BYTES : V6_BYTES;
    if (first >>> KIND_SHIFT == FRAME) {
      bytes = Long.BYTES * (1L + Math.ceilDiv(Math.min((int) first, COPIED_BYTES), Long.BYTES));
    }
    release(wrap(tail + bytes));
  }

  private long wrap(long at) {
    return at < capacity ? at : at - capacity;
  }

  private void release(long at) {
    tail = at;
    SHARED.setRelease(memory, (long) TAIL, at);
  }

  /** The frames that have found room so far. */
  public long frames() {
    return (long) SHARED.getAcquire(memory, (long) FRAMES);
  }

  /** Those that have not. */
  public long drops() {
    return (long) SHARED.getAcquire(memory, (long) DROPS);
  }

  /** Of both, those that are neither plain IP nor ARP, so that Linux may have discarded them. */
  public long discardable() {
    return (long) SHARED.getAcquire(memory, (long) DISCARDABLE);
  }
}
