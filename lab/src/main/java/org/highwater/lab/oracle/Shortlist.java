package org.highwater.lab.oracle;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;

/**
 * Finds the few filters that a record could pass, so that 500 need not be tried. Each filter is
 * filed under one of its fields, or under none. It only saves time: {@link Matcher} decides.
 */
final class Shortlist {
  /** How many lists {@link #list} has for a record. No filter is in two of them. */
  static final int LISTS = 5;

  private static final int[] NONE = {};
  private static final int MAX_VALUES = 2_048;

  private final Long2ObjectOpenHashMap<int[]> filed = new Long2ObjectOpenHashMap<>();

  Shortlist(List<Filter> filters) {
    filed.defaultReturnValue(NONE);
    for (int i = 0; i < filters.size(); i++) {
      Filter filter = filters.get(i);
      long[][] choices = {
        blocks(filter.srcIp()),
        blocks(filter.dstIp()),
        values(filter.srcPort()),
        values(filter.dstPort()),
        values(filter.proto()),
        {0}
      };
      int list = 0;
      while (choices[list].length == 0) {
        list++;
      }
      for (long value : choices[list]) {
        int[] others = filed.get(slot(list, value));
        int[] more = Arrays.copyOf(others, others.length + 1);
        more[others.length] = i;
        filed.put(slot(list, value), more);
      }
    }
  }

  int[] list(int list, Flow flow) {
    long value =
        switch (list) {
          case 0 -> block(flow.v6, flow.srcHigh);
          case 1 -> block(flow.v6, flow.dstHigh);
          case 2 -> flow.srcPort;
          case 3 -> flow.dstPort;
          default -> flow.proto;
        };
    return filed.get(slot(list, value));
  }

  /** The filters that any record could pass. */
  int[] unfiled() {
    return filed.get(slot(LISTS, 0));
  }

  private static long slot(int list, long value) {
    return value * (LISTS + 1) + list;
  }

  private static long block(boolean v6, long high) {
    return high >>> (v6 ? 32 : 48);
  }

  private static long[] blocks(List<Prefix> prefixes) {
    if (prefixes.stream().anyMatch(prefix -> prefix.length() < (prefix.v6() ? 32 : 16))) {
      return new long[0];
    }
    return prefixes.stream().mapToLong(p -> block(p.v6(), Matcher.highOf(p))).distinct().toArray();
  }

  private static long[] values(List<Range> ranges) {
    if (ranges.stream().mapToLong(range -> range.high() - range.low() + 1).sum() > MAX_VALUES) {
      return new long[0];
    }
    return ranges.stream()
        .flatMapToLong(range -> LongStream.rangeClosed(range.low(), range.high()))
        .distinct()
        .toArray();
  }
}
