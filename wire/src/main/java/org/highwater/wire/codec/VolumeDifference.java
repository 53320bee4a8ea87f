package org.highwater.wire.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;

/**
 * Writes a {@link VolumeList} as its difference from an earlier one, its <em>base</em>. Between two
 * tunings most measurements grow by about the same factor, which on a {@link LogScale} is the same
 * step. So an entry takes about five bits in place of 24, and a new one no more than in a list.
 *
 * <p>A difference is one string of bits, whose numbers are in a gamma code:
 *
 * <pre>
 * the number of entries; in 8 bits each, the commonest step of their first and second codes
 * for each entry, one of
 *   0, or 1 plus how many entries of the base are passed over. It is the base's next entry, and
 *      for each code follows its step less the commonest, in zigzag order
 *   1, for an entry that the base lacks; its id less the last one's; 8 bits for each code
 * </pre>
 */
public final class VolumeDifference {
  private static final int CODES = 1 << Byte.SIZE;
  private static final int NEXT = 0;
  private static final int NEW = 1;

  private static final ThreadLocal<BitSource> BITS = ThreadLocal.withInitial(BitSource::new);

  /** Steps through a list. It begins before the first entry. */
  private static final class Cursor {
    private final ByteSource source;
    private int sinceFound;
    long id;
    int first;
    int second;

    Cursor(ByteString list) {
      source = new ByteSource(list.toByteArray());
    }

    boolean hasNext() {
      return source.remaining() > 0;
    }

    void next() {
      id += source.varint();
      first = source.oneByte();
      second = source.oneByte();
    }

    /**
     * Moves on to the entry with this id, and returns how many further that is than the last one
     * that it found. Returns 0 if there is none.
     */
    int moveTo(long wanted) {
      while ((sinceFound == 0 || id < wanted) && hasNext()) {
        next();
        sinceFound++;
      }
      int moved = id == wanted ? sinceFound : 0;
      sinceFound -= moved;
      return moved;
    }
  }

  private VolumeDifference() {}

  /** Returns an empty string, which no difference is, if it would be too long to be read. */
  public static ByteString between(ByteString base, ByteString list) {
    int[] firstSteps = new int[CODES];
    int[] secondSteps = new int[CODES];
    int entries = 0;
    for (Cursor old = new Cursor(base), now = new Cursor(list); now.hasNext(); entries++) {
      now.next();
      if (old.moveTo(now.id) > 0) {
        firstSteps[Math.floorMod(now.first - old.first, CODES)]++;
        secondSteps[Math.floorMod(now.second - old.second, CODES)]++;
      }
    }
    int firstStep = commonest(firstSteps);
    int secondStep = commonest(secondSteps);
    BitSink bits = new BitSink();
    bits.gamma(entries);
    bits.bits(firstStep, Byte.SIZE);
    bits.bits(secondStep, Byte.SIZE);
    for (Cursor old = new Cursor(base), now = new Cursor(list); now.hasNext(); ) {
      long lastId = now.id;
      now.next();
      int moved = old.moveTo(now.id);
      if (moved > 0) {
        bits.gamma(moved == 1 ? NEXT : moved);
        writeSigned(bits, (byte) (now.first - old.first - firstStep));
        writeSigned(bits, (byte) (now.second - old.second - secondStep));
      } else {
        bits.gamma(NEW);
        bits.gamma(now.id - lastId);
        bits.bits(now.first, Byte.SIZE);
        bits.bits(now.second, Byte.SIZE);
      }
    }
    ByteSink bytes = new ByteSink();
    bits.moveTo(bytes);
    return bytes.size() > BitSource.CAPACITY ? ByteString.EMPTY : bytes.toByteString();
  }

  private static int commonest(int[] counts) {
    int best = 0;
    for (int step = 1; step < counts.length; step++) {
      best = counts[step] > counts[best] ? step : best;
    }
    return best;
  }

  private static void writeSigned(BitSink bits, int value) {
    bits.gamma(CodedOutputStream.encodeZigZag32(value));
  }

  /**
   * Returns the list. Throws {@link BadFrameException} if the difference cannot be of this base.
   */
  public static ByteString apply(ByteString base, ByteString difference) {
    BitSource bits = BITS.get().reset(new ByteSource(difference.toByteArray()), difference.size());
    int entries = bits.gammaUpTo(Byte.SIZE * difference.size());
    int firstStep = (int) bits.bits(Byte.SIZE);
    int secondStep = (int) bits.bits(Byte.SIZE);
    Cursor old = new Cursor(base);
    VolumeList list = new VolumeList();
    for (long id = 0; entries > 0; entries--) {
      long lastId = id;
      int kind = bits.gammaUpTo(Math.max(NEW, base.size()));
      if (kind == NEW) {
        id += bits.gamma();
        list.add(id, (int) bits.bits(Byte.SIZE), (int) bits.bits(Byte.SIZE));
      } else {
        for (int moved = 0; moved < Math.max(1, kind); moved++) {
          old.next();
        }
        id = old.id;
        list.add(
            id,
            old.first + firstStep + readSigned(bits),
            old.second + secondStep + readSigned(bits));
      }
      if (id < lastId) {
        throw new BadFrameException("a difference whose ids do not rise");
      }
    }
    bits.checkEnd();
    return list.build();
  }

  private static int readSigned(BitSource bits) {
    return CodedInputStream.decodeZigZag32(bits.gammaUpTo(CODES - 1));
  }
}
