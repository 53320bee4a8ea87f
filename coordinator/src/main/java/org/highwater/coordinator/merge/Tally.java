package org.highwater.coordinator.merge;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;

/** One measurement's reports, merged by key; or those of one part of its keys. */
final class Tally {
  private static final int CHUNK = 64;

  /**
   * Scratch space of one thread. Reports are decoded a chunk ahead of the tables that they go to.
   */
  static final class Chunk {
    final long[] codes = new long[CHUNK];
    final int[] positions = new int[CHUNK];

    /** For distinct counts, whose keys must be put together again. */
    static final int KEY_BYTES = 40;

    final byte[] keyBytes = new byte[(CHUNK + 1) * KEY_BYTES];
    final long[] pairs = new long[CHUNK * (Block.NIBBLE + 1) + 1];
    int lastKeyAt;

    /** Keeps the reads that warm the cache from being optimised away. */
    long touched;

    long reports;
  }

  final Declared declared = new Declared();
  final KeyTable keys;
  private final KeyLayout layout;
  private final PairSampling sampling;
  private final PairSet pairs;
  private final long seed;
  private final int part;
  private final int parts;
  private boolean stale;

  Tally(Measurement measurement, ShardMerge.Size expected, long seed, int part, int parts) {
    layout = new KeyLayout(measurement.key());
    keys = new KeyTable(layout, expected.keys() / parts, seed);
    sampling = PairSampling.of(measurement.exactPairs());
    pairs = measurement.measure().isDistinct() ? new PairSet(expected.pairs() / parts) : null;
    this.seed = seed;
    this.part = part;
    this.parts = parts;
  }

  void add(Block block, int device, Chunk chunk) {
    if (pairs != null && block.scale() > declared.level()) {
      if (block.scale() > PairSampling.MAX_LEVEL) {
        throw new BadFrameException("no such sampling level: " + block.scale());
      }
      stale |= pairs.size() > 0;
      declared.raiseLevel((int) block.scale(), device);
    }
    if (block.summary() != null) {
      declared.add(block.summary(), device);
    }
    ByteSource source = block.reports();
    chunk.lastKeyAt = -1;
    for (int left = block.v4Reports(); left > 0; left -= CHUNK) {
      if (merge(source, Math.min(left, CHUNK), false, block.scale(), chunk)
          < Math.min(left, CHUNK)) {
        throw new BadFrameException("fewer reports than stated");
      }
    }
    if (source.remaining() > 0 && (layout.headerMask & Header.V6) == 0) {
      throw new BadFrameException("IPv6 reports for a key without addresses");
    }
    chunk.lastKeyAt = -1;
    while (source.remaining() > 0) {
      merge(source, CHUNK, true, block.scale(), chunk);
    }
  }

  /** Returns how many reports it read. */
  private int merge(ByteSource source, int most, boolean v6, long scale, Chunk chunk) {
    int read =
        pairs == null
            ? mergeSums(source, most, v6, scale, chunk)
            : mergePairs(source, most, v6, (int) scale, chunk);
    chunk.reports += read;
    return read;
  }

  private int mergeSums(ByteSource source, int most, boolean v6, long quantum, Chunk chunk) {
    byte[] bytes = source.array();
    int length = layout.bytes(v6);
    int read = 0;
    for (; read < most && source.remaining() > 0; read++) {
      int at = source.skip(length);
      long code = keys.code(bytes, at, length, v6);
      long amount = amount(source.varint(), quantum);
      if (parts == 1 || isOwn(Hashing.mix(code ^ seed, ~seed))) {
        keys.add(code, bytes, at, length, amount);
      }
    }
    return read;
  }

  /** One that wrapped around would take from what other switches reported for the key. */
  private static long amount(long count, long quantum) {
    long amount = count * quantum;
    if ((Math.multiplyHigh(count, quantum) | amount >>> 62) != 0) {
      throw new BadFrameException("a report of 2^62 or more");
    }
    return amount;
  }

  /** A report is a key with up to 16 coupons. */
  private int mergePairs(ByteSource source, int most, boolean v6, int level, Chunk chunk) {
    byte[] keyBytes = chunk.keyBytes;
    int length = layout.bytes(v6);
    int couponBytes = sampling.couponBytes(level);
    long cut = sampling.cut(declared.level());
    int read = 0;
    int kept = 0;
    for (; read < most && source.remaining() > 0; read++) {
      int head = source.oneByte();
      int shared = head >>> 4;
      int coupons = (head & Block.NIBBLE) + 1;
      if (shared > (chunk.lastKeyAt < 0 ? 0 : length)) {
        throw new BadFrameException("a key shares bytes that the one before does not have");
      }
      int at = read * Chunk.KEY_BYTES;
      System.arraycopy(keyBytes, Math.max(0, chunk.lastKeyAt), keyBytes, at, Block.NIBBLE + 1);
      System.arraycopy(
          source.array(), source.skip(length - shared), keyBytes, at + shared, length - shared);
      chunk.lastKeyAt = at;
      chunk.codes[read] = keys.code(keyBytes, at, length, v6);
      long keyHash = Hashing.mix(chunk.codes[read] ^ seed, ~seed);
      int first = source.skip(coupons * couponBytes);
      for (int i = isOwn(keyHash) ? 0 : coupons; i < coupons; i++) {
        long coupon = ByteSource.fixedAt(source.array(), first + i * couponBytes, couponBytes);
        chunk.pairs[kept] = Hashing.mix(coupon ^ seed, keyHash);
        kept += (int) (coupon - cut >>> 63 & ~coupon >>> 63);
      }
      chunk.positions[read] = kept;
      chunk.reports += coupons - 1;
    }
    addPairs(chunk, read, kept, length);
    return read;
  }

  private void addPairs(Chunk chunk, int keyCount, int pairCount, int keyLength) {
    long touched = 0;
    for (int i = 0; i < pairCount; i++) {
      touched += pairs.touch(chunk.pairs[i]);
    }
    chunk.touched += touched;
    for (int key = 0, i = 0; key < keyCount; key++) {
      int added = 0;
      for (; i < chunk.positions[key]; i++) {
        added += pairs.add(chunk.pairs[i]) ? 1 : 0;
      }
      if (added > 0) {
        keys.add(chunk.codes[key], chunk.keyBytes, key * Chunk.KEY_BYTES, keyLength, added);
      }
    }
  }

  private boolean isOwn(long keyHash) {
    return Hashing.index(keyHash, parts) == part;
  }

  /** Whether it holds pairs that a later, higher level has ruled out. */
  boolean isStale() {
    return stale;
  }

  int pairs() {
    return pairs == null ? 0 : pairs.size();
  }
}
