package org.highwater.traffic.capture;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;

/** Random Ethernet frames, about half of which are near some limit of a parser, or are damaged. */
final class OddFrames {
  private static final int[] TAGS = {0x8100, 0x88a8, 0x9100, 0x9200, 0x9300};
  private static final int[] TYPES = {
    0x0800, 0x86dd, 0x0806, 0x8847, 0x8848, 0x8100, 0x8863, 0x8864
  };
  private static final int[] PROTOCOLS = {
    6, 6, 6, 6, 17, 17, 17, 132, 1, 47, 59, 0, 43, 44, 51, 60
  };

  private OddFrames() {}

  static byte[] next(Random random) {
    byte[] bytes = new byte[rarely(random, 200) ? 9_000 : 500];
    random.nextBytes(bytes);
    ByteBuffer out = ByteBuffer.wrap(bytes).position(12);
    for (int tags = rarely(random, 3) ? random.nextInt(4) : 0; tags > 0; tags--) {
      out.putShort((short) any(random, TAGS)).putShort((short) random.nextInt());
    }
    boolean v6 = rarely(random, 3);
    if (rarely(random, 3)) {
      out.putShort((short) 0x8847);
      for (int labels = random.nextInt(rarely(random, 5) ? 11 : 3); labels >= 0; labels--) {
        int label = rarely(random, 4) ? random.nextInt(4) : random.nextInt(1 << 20);
        out.putInt(label << 12 | (labels == 0 ? 0x140 : 0x40));
      }
    } else {
      out.putShort((short) (rarely(random, 20) ? any(random, TYPES) : v6 ? 0x86dd : 0x0800));
    }
    int at = out.position();
    int headerBytes = v6 ? 40 : 20;
    int payloadBytes =
        bytes.length > 500 ? random.nextInt(8_000) : random.nextInt(rarely(random, 3) ? 20 : 280);
    int stated = rarely(random, 10) ? random.nextInt(rarely(random, 2) ? 3 : 1 << 16) : -1;
    if (v6) {
      out.put(at, (byte) 0x60).put(at + 6, (byte) any(random, PROTOCOLS));
      out.putShort(at + 4, (short) (stated < 0 ? payloadBytes : stated));
    } else {
      out.put(at, (byte) (rarely(random, 10) ? 0x40 + random.nextInt(16) : 0x45));
      out.putShort(at + 2, (short) (stated < 0 ? 20 + payloadBytes : stated));
      out.putShort(at + 6, (short) (rarely(random, 5) ? 1 << random.nextInt(16) : 0));
      out.put(at + 9, (byte) any(random, PROTOCOLS));
    }
    if (!rarely(random, 10)) {
      out.put(at + headerBytes + 12, (byte) 0x50);
    }
    int end = at + headerBytes + payloadBytes;
    if (rarely(random, 10)) {
      // An address that makes the packet look like a pseudowire's frame, with IPv4 to its end.
      out.putShort(at + 12, (short) any(random, TYPES));
      out.putInt(at + 14, rarely(random, 2) ? 0x0001_0800 : 0x4500_0000 | (end - at - 14));
    }
    if (rarely(random, 8)) {
      bytes[12 + random.nextInt(at + headerBytes + 2)] ^= (byte) (1 << random.nextInt(8));
    }
    end += rarely(random, 4) ? random.nextInt(-30, 70) : 0;
    // Linux sends no frame that ends within its first tags.
    return Arrays.copyOf(bytes, Math.max(end, 30));
  }

  private static boolean rarely(Random random, int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private static int any(Random random, int[] values) {
    return values[random.nextInt(values.length)];
  }
}
