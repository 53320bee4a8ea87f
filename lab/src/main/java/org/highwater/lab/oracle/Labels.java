package org.highwater.lab.oracle;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.highwater.core.query.Field;
import org.highwater.core.query.Prefix;
import org.jspecify.annotations.Nullable;

/** A prefix list, searched in the plainest way: each length is tried, from the longest down. */
final class Labels {
  private record Network(boolean v6, long high, long low, int length) {
    /** With the usual one, the leading bits of IPv4 networks collide by the thousand. */
    @Override
    public int hashCode() {
      return Long.hashCode(HashCommon.mix(HashCommon.mix(high + length) + low));
    }
  }

  private final Map<Network, String> entries = new HashMap<>();
  private final BitSet[] lengths = {new BitSet(), new BitSet()};

  Labels(Map<Prefix, String> list) {
    list.forEach(
        (prefix, label) -> {
          entries.put(
              new Network(
                  prefix.v6(),
                  Matcher.highOf(prefix),
                  prefix.v6() ? prefix.low() : 0,
                  prefix.length()),
              label);
          lengths[prefix.v6() ? 1 : 0].set(prefix.length());
        });
  }

  /** Looks lists up by name, each once. */
  static Function<String, Labels> inEpoch(ListHistory history, long epoch) {
    Map<String, Labels> known = new HashMap<>();
    return name -> known.computeIfAbsent(name, unused -> new Labels(history.entries(name, epoch)));
  }

  /** Null if no prefix contains that address of the record. */
  @Nullable String of(Field address, Flow flow) {
    long high = address == Field.SRC_IP ? flow.srcHigh : flow.dstHigh;
    long low = address == Field.SRC_IP ? flow.srcLow : flow.dstLow;
    BitSet used = lengths[flow.v6 ? 1 : 0];
    for (int length = used.length() - 1; length >= 0; length = used.previousSetBit(length - 1)) {
      String label =
          entries.get(
              new Network(
                  flow.v6, Flow.leading(high, length), Flow.leading(low, length - 64), length));
      if (label != null) {
        return label;
      }
    }
    return null;
  }
}
