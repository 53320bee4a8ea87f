package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSource;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/** Turns a {@link PairPack} into {@link Block}s, a section for each shard. */
final class PairUnpacker {
  private static final ThreadLocal<PairUnpacker> OF_THREAD =
      ThreadLocal.withInitial(PairUnpacker::new);

  private final Huffman huffman = new Huffman();
  private final ByteSink[] sections = new ByteSink[Measurement.SHARDS];
  private final ByteSink scratch = new ByteSink();
  private final BlockBuilder[] blocks = new BlockBuilder[PairPack.MAX_REPORTS];
  private final long[] ids = new long[PairPack.MAX_REPORTS];
  private final int[] levels = new int[PairPack.MAX_REPORTS];
  private final long[] cuts = new long[PairPack.MAX_REPORTS];
  private final int[] couponBytes = new int[PairPack.MAX_REPORTS];
  private final int[] sameCoupon = new int[PairPack.MAX_REPORTS];

  /** The last key, from its highest bit on. */
  private final long[] key = new long[PairPack.LENGTH / Long.BYTES + 1];

  private int measurements;

  /** Of the last key; -1 before the first. */
  private int kind;

  private PairUnpacker() {
    Arrays.setAll(sections, shard -> new ByteSink());
  }

  /** Each shard's blocks, valid until this thread's next call. */
  static ByteSink[] unpack(ByteSource pack) {
    try {
      return OF_THREAD.get().read(pack);
    } catch (BadFrameException e) {
      // Its blocks are half built.
      OF_THREAD.remove();
      throw e;
    }
  }

  private ByteSink[] read(ByteSource pack) {
    readMeasurements(pack);
    int keyCount = pack.varintUpTo(PairPack.MAX_REPORTS);
    int end = keyCount + pack.varintUpTo(PairPack.MAX_REPORTS);
    byte[] symbols = huffman.decode(pack, end);
    BitSource bits = new BitSource(pack);
    kind = -1;
    for (int i = 0, report = keyCount; i < keyCount; i++) {
      readKey(symbols[i] & 0xff, bits);
      report = readReports(symbols, report, end, bits);
    }
    for (ByteSink section : sections) {
      section.clear();
    }
    for (int place = 0; place < measurements; place++) {
      ByteSink section = sections[(int) (ids[place] % Measurement.SHARDS)];
      blocks[place].writeTo(section, ids[place], levels[place], null, scratch);
    }
    return sections;
  }

  private void readMeasurements(ByteSource pack) {
    measurements = pack.varintUpTo(PairPack.MAX_REPORTS);
    long id = 0;
    for (int place = 0; place < measurements; place++) {
      id += pack.varint();
      if (id < 0) {
        throw new BadFrameException("a measurement's id is too large");
      }
      int code = pack.varintUpTo(2 * PairSampling.MAX_LEVEL + 1);
      PairSampling sampling = PairSampling.of(code % 2 == 1);
      ids[place] = id;
      levels[place] = code / 2;
      cuts[place] = sampling.cut(code / 2);
      couponBytes[place] = sampling.couponBytes(code / 2);
      if (blocks[place] == null) {
        blocks[place] = new BlockBuilder();
      }
    }
  }

  private void readKey(int shared, BitSource bits) {
    int bit = shared;
    if (shared == PairPack.NEW_KIND) {
      kind = (int) bits.bits(8);
      bit = 0;
    } else if (kind < 0 || shared >= 8 * (kind & PairPack.LENGTH)) {
      throw new BadFrameException("a key shares bits that the one before does not have");
    } else if (shared < PairPack.MAX_SHARED) {
      key[bit >> 6] ^= Long.MIN_VALUE >>> bit++;
    }
    for (int end = 8 * (kind & PairPack.LENGTH); bit < end; bit = (bit | 63) + 1) {
      int stop = Math.min(end, (bit | 63) + 1);
      key[bit >> 6] = (key[bit >> 6] & ~(-1L >>> bit)) | bits.bits(stop - bit) << -stop;
    }
  }

  /** Reads the reports of the last key, and returns the next one's first symbol. */
  private int readReports(byte[] symbols, int first, int end, BitSource bits) {
    boolean v6 = (kind & PairPack.V6) != 0;
    PairSampling sampling = PairSampling.of((kind & PairPack.EXACT) != 0);
    int rounds = PairPack.rounds(measurements);
    long limit = Long.MAX_VALUE;
    int waiting = 0;
    for (int at = first; at < end; at++) {
      int symbol = symbols[at] & 0xff;
      int place = symbol / PairPack.WHAT_NEXT;
      place += rounds == 1 ? 0 : PairPack.PLACES * (int) bits.below(rounds);
      if (place >= measurements) {
        throw new BadFrameException("a report of no measurement");
      }
      sameCoupon[waiting++] = place;
      limit = Math.min(limit, cuts[place]);
      if (symbol % PairPack.WHAT_NEXT == PairPack.SAME_COUPON) {
        continue;
      }
      long coupon = PairPack.readCoupon(bits, sampling, limit);
      for (; waiting > 0; waiting--) {
        place = sameCoupon[waiting - 1];
        blocks[place].startPair(v6, key, kind & PairPack.LENGTH).fixed(coupon, couponBytes[place]);
      }
      if (symbol % PairPack.WHAT_NEXT == PairPack.NEW_KEY) {
        return at + 1;
      }
      limit = coupon;
    }
    throw new BadFrameException("fewer reports than its keys need");
  }
}
