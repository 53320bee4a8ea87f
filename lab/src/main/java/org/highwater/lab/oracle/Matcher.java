package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;

/** Decides in the plainest way whether a query counts a record. */
final class Matcher {
  private final Prefix[] srcIp;
  private final Prefix[] dstIp;
  private final int[] srcPort;
  private final int[] dstPort;
  private final int[] proto;
  private final int[] device;
  private final int flagMask;
  private final int flagValue;

  private final List<Predicate<Flow>> others = new ArrayList<>();

  Matcher(Query query, Function<String, Labels> lists) {
    Filter filter = query.filter();
    filter
        .columns()
        .forEach(
            (field, ranges) ->
                others.add(
                    flow ->
                        ranges.stream()
                            .anyMatch(
                                r ->
                                    r.low() <= flow.number(field)
                                        && flow.number(field) <= r.high())));
    filter.lists().forEach(condition -> others.add(holds(condition, lists)));
    Negations not = filter.not();
    not.lists().forEach(condition -> others.add(holds(condition, lists).negate()));
    if (!not.equals(Negations.NONE)) {
      Prefix[] sources = not.srcIp().toArray(Prefix[]::new);
      Prefix[] destinations = not.dstIp().toArray(Prefix[]::new);
      others.add(
          flow -> sources.length == 0 || !within(sources, flow.v6, flow.srcHigh, flow.srcLow));
      others.add(
          flow ->
              destinations.length == 0
                  || !within(destinations, flow.v6, flow.dstHigh, flow.dstLow));
      others.add(flow -> not.flagMask() == 0 || (flow.flags & not.flagMask()) != not.flagValue());
    }
    for (KeyPart part :
        Stream.concat(query.key().stream(), query.measure().items().stream()).toList()) {
      if (part.isLabel()) {
        Labels list = lists.apply(part.list());
        others.add(flow -> list.of(part.field(), flow) != null);
      }
    }
    srcIp = filter.srcIp().toArray(Prefix[]::new);
    dstIp = filter.dstIp().toArray(Prefix[]::new);
    srcPort = ends(filter.srcPort());
    dstPort = ends(filter.dstPort());
    proto = ends(filter.proto());
    device = ends(filter.device());
    flagMask = filter.flagMask();
    flagValue = filter.flagValue();
  }

  private static Predicate<Flow> holds(ListCondition condition, Function<String, Labels> lists) {
    Labels list = lists.apply(condition.list());
    return flow -> {
      String label = list.of(condition.field(), flow);
      return label != null && (condition.labels().isEmpty() || condition.labels().contains(label));
    };
  }

  boolean matches(Flow flow) {
    return (flow.flags & flagMask) == flagValue
        && within(device, flow.device)
        && within(proto, flow.proto)
        && within(srcPort, flow.srcPort)
        && within(dstPort, flow.dstPort)
        && within(srcIp, flow.v6, flow.srcHigh, flow.srcLow)
        && within(dstIp, flow.v6, flow.dstHigh, flow.dstLow)
        && (others.isEmpty() || others.stream().allMatch(test -> test.test(flow)));
  }

  /** The prefix's first 64 bits, laid out as in {@link Flow}. */
  static long highOf(Prefix prefix) {
    return prefix.v6() ? prefix.high() : prefix.low() << 32;
  }

  private static boolean within(int[] ends, int value) {
    for (int i = 0; i < ends.length; i += 2) {
      if (ends[i] <= value && value <= ends[i + 1]) {
        return true;
      }
    }
    return ends.length == 0;
  }

  private static boolean within(Prefix[] prefixes, boolean v6, long high, long low) {
    for (Prefix prefix : prefixes) {
      int commonBits =
          high != highOf(prefix)
              ? Long.numberOfLeadingZeros(high ^ highOf(prefix))
              : 64 + Long.numberOfLeadingZeros(low ^ prefix.low());
      if (prefix.v6() == v6 && commonBits >= prefix.length()) {
        return true;
      }
    }
    return prefixes.length == 0;
  }

  private static int[] ends(List<Range> ranges) {
    int[] ends = new int[2 * ranges.size()];
    for (int i = 0; i < ranges.size(); i++) {
      ends[2 * i] = ranges.get(i).low();
      ends[2 * i + 1] = ranges.get(i).high();
    }
    return ends;
  }
}
