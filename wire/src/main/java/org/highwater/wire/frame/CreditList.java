package org.highwater.wire.frame;

import com.google.protobuf.ByteString;
import java.util.List;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * The keys of an early report. Each has a byte that is 1 for IPv6, the key as {@link KeyLayout}
 * packs it, its credit as a float that was rounded down, and a varint that counts the local
 * thresholds which it has crossed.
 */
public final class CreditList {

  /** Takes one key, which begins with the byte of its family. */
  public interface Reader {
    void take(ByteString key, float credit, int steps);
  }

  private static final int MAX_STEPS = (1 << 14) - 1;

  /** A switch skips an epoch whose totals reach this. */
  private static final float MAX_CREDIT = 0x1p50f;

  private CreditList() {}

  /** Ends a key that has been appended to the list. */
  public static void writeCredit(ByteSink list, double credit, double steps) {
    float rounded = (float) Math.min(credit, MAX_CREDIT);
    list.fixed(
        Float.floatToIntBits(rounded > credit ? Math.nextDown(rounded) : rounded), Float.BYTES);
    list.varint((long) Math.min(steps, MAX_STEPS));
  }

  /**
   * @throws BadFrameException if the list is damaged, after the keys before the damage
   */
  public static void read(ByteString list, KeyLayout layout, Reader reader) {
    ByteSource source = new ByteSource(list.toByteArray());
    while (source.remaining() > 0) {
      int from = source.position();
      int family = source.oneByte();
      source.skip(layout.bytes(family == 1));
      ByteString key = ByteString.copyFrom(source.array(), from, source.position() - from);
      float credit = Float.intBitsToFloat((int) source.fixed(Float.BYTES));
      if (family > 1 || !(credit > 0 && credit <= MAX_CREDIT)) {
        throw new BadFrameException("an early report has an impossible key or credit");
      }
      reader.take(key, credit, source.varintUpTo(MAX_STEPS));
    }
  }

  /** As {@link KeyLayout#read}. */
  public static List<Object> partsOf(ByteString key, KeyLayout layout) {
    return layout.read(key.byteAt(0) == 1, key.substring(1).toByteArray());
  }
}
