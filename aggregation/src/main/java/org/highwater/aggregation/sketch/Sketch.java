package org.highwater.aggregation.sketch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.highwater.wire.message.Scan;

/**
 * Adds up the reports of one partition by a hash of their key: one row of a count-min sketch
 * (Cormode and Muthukrishnan, 2005). A bucket is never less than any key in it, so only the keys of
 * buckets that reach the cutoff need to be counted. This is the pruning round of TPUT (Cao and
 * Wang, 2004), with buckets in place of keys.
 *
 * <p>The <em>cutoff</em> here is an amount, not a time: the least reported count that gets a key
 * listed. A <em>partition</em> is the part of a measurement's keys that one task merges.
 *
 * <p>Buckets are kept as fractions of the cutoff, always rounded up and saturating at it: 16 bits
 * here, and 8 between coordinators. The sketch's size and its rounding decide how many light keys
 * are counted along with the heavy ones, and never an answer.
 */
public final class Sketch {
  /** At two bytes each, so many fit in a core's second-level cache. */
  private static final int MAX_BUCKETS = 1 << 18;

  /** The mean bucket holds at most this part of the cutoff, so that few reach it by chance. */
  private static final double FILL = 0.2;

  /** The cutoff, in a bucket's units. */
  private static final int FULL = 255 * 256;

  /** A bucket that is full may hold any amount. It counts for this, which no others add up to. */
  private static final int UNBOUNDED = 1 << 20;

  private final char[] buckets;

  private final long cutoff;

  /** Amounts are shifted right by this, which brings the cutoff below 2^24. */
  private final int amountShift;

  /** From a shifted amount to a bucket's units, with 32 fractional bits. */
  private final long scale;

  /**
   * @param size a power of two
   */
  public Sketch(int size, long cutoff) {
    buckets = new char[size];

    this.cutoff = Math.max(1, cutoff);
    amountShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(this.cutoff) - 24);
    scale = ((long) FULL << 32) / (this.cutoff >>> amountShift) + 1;
  }

  /**
   * @param mass what all buckets will add up to
   * @param rows at least the number of reports, which limits the size since a mass may be a lie
   */
  public static int sizeFor(double mass, long cutoff, long rows) {
    double wanted = Math.min(rows / 2.0, (mass / cutoff + (double) rows / FULL) / FILL);
    // Below some hundreds of buckets, too many light keys would share one with a heavy key.
    wanted = Math.max(wanted, Math.min(rows / 2.0, Long.SIZE * 16));
    int bounded = (int) Math.max(Long.SIZE, Math.min(MAX_BUCKETS, wanted));
    return Integer.highestOneBit(2 * bounded - 1);
  }

  /** An amount as a fraction of the cutoff, rounded up, for {@link #add}. */
  public int fractionOf(long amount) {
    long shifted = (Math.min(amount, cutoff) + (1L << amountShift) - 1) >>> amountShift;
    return (int) ((shifted * scale + 0xffff_ffffL) >>> 32);
  }

  public void add(int bucket, int fraction) {
    buckets[bucket] = (char) Math.min(FULL, buckets[bucket] + fraction);
  }

  /** A byte for each bucket, in which 255 is the cutoff. */
  public ByteString toBytes() {
    byte[] bytes = new byte[buckets.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) ((buckets[i] + 255) >>> 8);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** One sketch of what two of the same size and cutoff have. */
  public static ByteString sum(ByteString first, ByteString second) {
    byte[] sums = first.toByteArray();
    byte[] more = second.toByteArray();
    for (int i = 0; i < sums.length; i++) {
      sums[i] = (byte) Math.min(255, (sums[i] & 0xff) + (more[i] & 0xff));
    }
    return UnsafeByteOperations.unsafeWrap(sums);
  }

  /** The buckets in which these sketches together reach the cutoff, as a bit set. */
  public static ByteString candidates(List<byte[]> sketches, int size) {
    return candidates(sketches, size, 255);
  }

  /** The same for a scan, whose sketches may have been made by a guess at its cutoff. */
  public static ByteString candidates(List<byte[]> sketches, Scan scan) {
    double ratio =
        scan.getGuessedCutoff() == 0 ? 1 : (double) scan.getCutoff() / scan.getGuessedCutoff();
    return candidates(sketches, scan.getBuckets(), Math.clamp((long) (255 * ratio), 1, UNBOUNDED));
  }

  private static ByteString candidates(List<byte[]> sketches, int size, int least) {
    int[] sums = new int[size];
    for (byte[] sketch : sketches) {
      for (int i = 0; i < size; i++) {
        int amount = sketch[i] & 0xff;
        sums[i] += amount + ((amount + 1) >>> 8) * UNBOUNDED;
      }
    }
    ByteBuffer bits = ByteBuffer.allocate(size / 8).order(ByteOrder.LITTLE_ENDIAN);
    for (int first = 0; first < size; first += Long.SIZE) {
      long word = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        word |= (long) ((least - 1 - sums[first + i]) >>> 31) << i;
      }
      bits.putLong(word);
    }
    return UnsafeByteOperations.unsafeWrap(bits.array());
  }

  /** Reads what {@link #candidates} wrote. */
  public static long[] bitsOf(ByteString candidates) {
    long[] bits = new long[candidates.size() / Long.BYTES];
    candidates.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(bits);
    return bits;
  }
}
