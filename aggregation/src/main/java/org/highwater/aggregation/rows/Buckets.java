package org.highwater.aggregation.rows;

/**
 * One partition of a measurement's keys, divided into buckets. Both are named by the top bits of a
 * key's hash, so they nest: one partition of 8 is four of 32. Each store of rows and each merge can
 * therefore choose its own numbers. A <em>position</em> is the upper half of a hash.
 */
public final class Buckets {
  /** All keys, as one bucket. */
  static final Buckets ALL = new Buckets(0, 1, 1);

  private final int partition;
  private final int partitions;
  private final int count;
  private final int widthBits;

  /**
   * @param partitions a power of two
   * @param count of buckets in the partition, a power of two
   */
  public Buckets(int partition, int partitions, int count) {
    this.partition = partition;
    this.partitions = partitions;
    this.count = count;
    widthBits = Integer.SIZE - Integer.numberOfTrailingZeros(partitions * count);
  }

  int partition() {
    return partition;
  }

  int partitions() {
    return partitions;
  }

  int count() {
    return count;
  }

  /** Of a key of this partition. */
  public int of(int position) {
    return (position >>> widthBits) & (count - 1);
  }

  /** A bucket spans 2 to the power of so many positions. */
  int widthBits() {
    return widthBits;
  }

  /** The first position of a bucket; for {@link #count}, where the partition ends. */
  long start(int bucket) {
    return ((long) partition * count + bucket) << widthBits;
  }

  /** The bucket that has this position; 0 or {@link #count} for one outside the partition. */
  int floor(long position) {
    return Math.clamp((position >> widthBits) - (long) partition * count, 0, count);
  }

  /** The first bucket that begins at this position or later, within the same limits. */
  int ceiling(long position) {
    return floor(position + (1L << widthBits) - 1);
  }

  Buckets withCount(int other) {
    return new Buckets(partition, partitions, other);
  }
}
