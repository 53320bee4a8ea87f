package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.lab.accuracy.Pipeline.Row;

/** One epoch of traffic that is aimed at a weak spot of the meter. */
enum HostileTraffic {
  /** Light keys only: whatever is listed lies in a crowd of near equals. */
  DUST {
    @Override
    Row row(int index, int records, Random random) {
      return flow(index / 3, index, 1, 40 + index % 3);
    }
  },
  /** One key has nearly all bytes and pairs, in a few huge records among tiny ones. */
  GIANT {
    @Override
    Row row(int index, int records, Random random) {
      long packets = random.nextInt(2_000) == 0 ? 1L << random.nextInt(31) : 1;
      return flow(index % 4 == 0 ? index : 7, index, packets, packets * random.nextInt(1_500));
    }
  },
  /** Heavy keys trickle through a flood, so that every sweep finds them light. */
  TRICKLE {
    @Override
    Row row(int index, int records, Random random) {
      return flow(index % 8 == 0 ? index / 8 % 200 : 1_000 + index, index, 1, 100);
    }
  },
  /** The same, and their records grow as the credit does, while the flood's do not. */
  SWELL {
    @Override
    Row row(int index, int records, Random random) {
      long packets = 1L << (12L * index / records);
      return index % 8 == 0
          ? flow(random.nextInt(2_000), index, packets, 64 * packets)
          : flow(10_000 + index, index, 1, 64);
    }
  },
  /** Every switch sees the same pairs, over and over. */
  ECHO {
    @Override
    Row row(int index, int records, Random random) {
      int pair = random.nextInt(records / 20 + 1);
      return flow((int) Math.sqrt(pair), pair, 1, 1_500);
    }
  };

  abstract Row row(int index, int records, Random random);

  /** A few switches get most of it, in either the order above or the reverse. */
  List<List<Row>> deal(int switches, int records, Random random) {
    List<List<Row>> dealt = Stream.<List<Row>>generate(ArrayList::new).limit(switches).toList();
    int busiest = random.nextInt(switches);
    double skew = 1 + 12 * random.nextDouble();
    for (int index = 0; index < records; index++) {
      int rank = (int) (switches * Math.pow(random.nextDouble(), skew));
      dealt.get((busiest + rank) % switches).add(row(index, records, random));
    }
    if (random.nextBoolean()) {
      dealt.forEach(Collections::reverse);
    }
    return dealt;
  }

  /** Addresses count up, which is the hardest input for a linear hash. */
  private static Row flow(long source, long target, long packets, long bytes) {
    boolean v6 = source % 5 == 0;
    long header = Header.of(v6, (int) target, (int) source % 1_024, 6, 2);
    return new Row(v6 ? source : 0, source, v6 ? 1 : 0, target, header, packets, bytes);
  }
}
