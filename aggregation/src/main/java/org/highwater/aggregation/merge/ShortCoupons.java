package org.highwater.aggregation.merge;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Writes and reads {@linkplain CouponSets sets} of the coupons that have 20 bits. They are in no
 * order: sorting them would save a quarter of the bytes, and cost more than all the rest. Used by
 * one thread.
 *
 * <pre>
 * 3 bytes        the key's highest coupon
 * 2 bytes each   the distance from that, for those that one switch sent and that lie near enough
 * 4 bytes each   the others, each above a byte with the number of its switches
 * </pre>
 */
final class ShortCoupons {
  /** It keeps a set small beside a message. */
  private static final int MAX_SET = 1 << 12;

  private static final int HIGHEST_BYTES = 3;
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final CouponCount count = new CouponCount();
  private final byte[] near = new byte[MAX_SET * Character.BYTES];
  private final byte[] others = new byte[MAX_SET * Integer.BYTES];
  private final ByteSink set = new ByteSink();

  /** Writes the sets of one key's reports, and overwrites those. */
  void write(PairSampling sampling, long[] reports, int size, long seed, CouponSets.SetSink sink) {
    count.setReports(sampling, reports, size, seed);
    int highest = 0;
    for (int i = 0; i < count.size(); i++) {
      highest = Math.max(highest, count.coupon(i));
    }
    for (int from = 0; from < count.size(); from += MAX_SET) {
      int to = Math.min(count.size(), from + MAX_SET);
      writeSet(highest, from, to);
      sink.add(to - from, set);
    }
  }

  /** Each coupon is written both ways, and kept in one, since a branch could not be predicted. */
  private void writeSet(int highest, int from, int to) {
    int nearBytes = 0;
    int otherBytes = 0;
    for (int i = from; i < to; i++) {
      int coupon = count.coupon(i);
      int switches = count.switchesOf(coupon);
      CHARS.set(near, nearBytes, (char) (highest - coupon));
      INTS.set(others, otherBytes, coupon << Byte.SIZE | switches);
      int isOther = ((Character.MAX_VALUE - (highest - coupon)) | (1 - switches)) >> 31;
      nearBytes += Character.BYTES & ~isOther;
      otherBytes += Integer.BYTES & isOther;
    }
    set.clear();
    set.fixed(highest, HIGHEST_BYTES).append(near, 0, nearBytes).append(others, 0, otherBytes);
  }

  /**
   * Adds up a key's sets, which have so many coupons together. The result is valid until the next
   * call.
   */
  CouponCount read(List<CouponSets.Written> sets, long size) {
    count.reset(size);
    for (CouponSets.Written written : sets) {
      int from = written.from() + HIGHEST_BYTES;
      // Each that is near saves as many bytes as it takes.
      int endOfNear = from + Integer.BYTES * written.size() - (written.to() - from);
      readNear(
          written.part(),
          from,
          endOfNear,
          (int) ByteSource.fixedAt(written.part(), written.from(), HIGHEST_BYTES));
      readOthers(written.part(), endOfNear, written.to());
    }
    return count;
  }

  private void readNear(byte[] part, int from, int to, int highest) {
    for (int at = from; at < to; at += Character.BYTES) {
      count.add(highest - (char) CHARS.get(part, at), 1);
    }
  }

  private void readOthers(byte[] part, int from, int to) {
    for (int at = from; at < to; at += Integer.BYTES) {
      int entry = (int) INTS.get(part, at);
      count.add(entry >>> Byte.SIZE, entry & 0xff);
    }
  }
}
