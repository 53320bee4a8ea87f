package org.highwater.agent.gate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.highwater.agent.sample.Draws;
import org.highwater.core.flow.RecordBatch;

/**
 * The packets that wait between the {@link Gate} and the meter, as {@link Digests} in a ring of a
 * fixed size outside the heap. One thread writes, and one at a time reads.
 *
 * <p>An entry is a batch that was let through unseen, or is part of a <em>parcel</em>. A parcel is
 * one entry with the totals of all the records that the gate saw in a stretch, and then the batches
 * of those that passed, with their tickets. The reader sees a parcel only when it is whole.
 */
public final class PacketQueue {
  // An entry begins with a word that has its kind above its length in words.
  private static final long UNSEEN = 1L << 32;
  private static final long PARCEL = 2L << 32;
  private static final long PASSED = 3L << 32;

  /** Fills the end of the ring, where the next entry did not fit. */
  private static final long PADDING = 4L << 32;

  private static final long KIND = -1L << 32;

  // The words of a parcel's first entry.
  private static final int SERIAL = 1;
  private static final int SEED = 2;
  private static final int TIME = 3;
  private static final int ROWS = 4;
  private static final int TOTALS = 5;

  private static final int TICKETS_A_WORD = Long.BYTES / Character.BYTES;
  private static final int MOST_BATCH_WORDS =
      1 + Digests.MOST_WORDS + RecordBatch.CAPACITY / TICKETS_A_WORD;

  /** The gate may write so many batches for one that it takes, and the ring's end may waste one. */
  private static final int MOST_BATCHES_A_TURN = 8;

  private final LongBuffer ring;
  private final CharBuffer ringAsChars;

  // These count words from the first that was ever written.
  private volatile long published;
  private volatile long released;

  // The writer's.
  private final Digests digests = new Digests();
  private final long[] packed = new long[Digests.MOST_WORDS];
  private long written;
  private int parcelAt;

  // The reader's.
  private final long[] unpacked = new long[MOST_BATCH_WORDS];
  private final char[] tickets = new char[RecordBatch.CAPACITY];
  private long parcelSerial;
  private long parcelSeed;
  private long parcelTimeMs;

  /**
   * @param bytes enough for several batches, and for the totals of any plan
   */
  public PacketQueue(int bytes) {
    ByteBuffer memory = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
    ring = memory.asLongBuffer();
    ringAsChars = memory.asCharBuffer();
  }

  /** Whether the gate can take another batch, even if that begins a parcel with such totals. */
  boolean hasRoom(int totalsWords) {
    long needed = 2L * (TOTALS + totalsWords) + MOST_BATCHES_A_TURN * MOST_BATCH_WORDS;
    return written - released + needed <= ring.capacity();
  }

  /** The part of the ring that is in use. Any thread may ask. */
  public double usedPart() {
    long done = released;
    return (double) (published - done) / ring.capacity();
  }

  /** Adds a batch that the gate has not looked at. No parcel is open. */
  void addUnseen(RecordBatch batch) {
    int words = digests.pack(batch, true, packed, 0);
    ring.put(claim(UNSEEN, 1 + words) + 1, packed, 0, words);
    published = written;
  }

  void openParcel(long serial, long seed, int totalsWords) {
    parcelAt = claim(PARCEL, TOTALS + totalsWords);
    ring.put(parcelAt + SERIAL, serial).put(parcelAt + SEED, seed).put(parcelAt + ROWS, 0);
  }

  /** Adds records to the open parcel. */
  void addPassed(RecordBatch batch, char[] ownTickets) {
    int words = digests.pack(batch, false, packed, 0);
    int at = claim(PASSED, 1 + words + Math.ceilDiv(batch.size, TICKETS_A_WORD));
    ring.put(at + 1, packed, 0, words);
    ringAsChars.put(TICKETS_A_WORD * (at + 1 + words), ownTickets, 0, batch.size);
    ring.put(parcelAt + ROWS, ring.get(parcelAt + ROWS) + batch.size);
  }

  /**
   * Shows the parcel to the reader. It has at least one record.
   *
   * @param timeMs given to all its records
   */
  void closeParcel(long timeMs, long[] totals) {
    ring.put(parcelAt + TIME, timeMs).put(parcelAt + TOTALS, totals);
    published = written;
  }

  /** Begins an entry of so many words, and returns its place. */
  private int claim(long kind, int words) {
    int at = (int) (written % ring.capacity());
    if (at + words > ring.capacity()) {
      ring.put(at, PADDING | (ring.capacity() - at));
      written += ring.capacity() - at;
      at = 0;
    }
    ring.put(at, kind | words);
    written += words;
    return at;
  }

  /** Replaces the batch's records with the next ones, and leaves it empty if there are none. */
  public void read(RecordBatch batch, GatedRows gated) {
    batch.size = 0;
    gated.serial = GatedRows.UNSEEN;
    gated.parcelRows = 0;
    long next = released;
    while (batch.size == 0 && next < published) {
      int at = (int) (next % ring.capacity());
      long kind = ring.get(at) & KIND;
      int words = (int) ring.get(at);
      if (kind == UNSEEN) {
        ring.get(at + 1, unpacked, 0, words - 1);
        Digests.unpack(unpacked, 0, batch);
      } else if (kind == PARCEL) {
        readParcel(at, words, gated);
      } else if (kind == PASSED) {
        readPassed(at + 1, words - 1, batch, gated);
      }
      next += words;
    }
    released = next;
  }

  private void readParcel(int at, int words, GatedRows gated) {
    parcelSerial = ring.get(at + SERIAL);
    parcelSeed = ring.get(at + SEED);
    parcelTimeMs = ring.get(at + TIME);
    if (gated.totals.length != words - TOTALS) {
      gated.totals = new long[words - TOTALS];
    }
    ring.get(at + TOTALS, gated.totals);
    gated.parcelRows = (int) ring.get(at + ROWS);
  }

  private void readPassed(int at, int words, RecordBatch batch, GatedRows gated) {
    ring.get(at, unpacked, 0, words);
    int end = at + Digests.unpack(unpacked, 0, batch);
    Arrays.fill(batch.timeMs, parcelTimeMs);
    ringAsChars.get(TICKETS_A_WORD * end, tickets, 0, batch.size);
    Draws.drawAll(parcelSeed, tickets, batch.size, gated.draws);
    gated.serial = parcelSerial;
    gated.size = batch.size;
  }

  /** Drops all that waits. Nobody writes or reads meanwhile. */
  void clear() {
    published = written;
    released = written;
  }
}
