package org.highwater.agent.warmup;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;

/** A plan with every kind of key, filter, measure and threshold, for {@link SyntheticTraffic}. */
final class SyntheticPlan {
  static final int SWITCHES = 4_000;

  private static final int QUERIES = 150;

  private static final List<List<KeyPart>> KEYS =
      List.of(
          List.of(KeyPart.whole(Field.DST_IP)),
          List.of(KeyPart.whole(Field.SRC_IP)),
          List.of(KeyPart.prefix(Field.DST_IP, 24, 48)),
          List.of(KeyPart.whole(Field.SRC_IP), KeyPart.whole(Field.DST_IP)),
          List.of(KeyPart.prefix(Field.SRC_IP, 16, 32)),
          List.of(KeyPart.whole(Field.SRC_PORT)),
          List.of(KeyPart.whole(Field.PROTO), KeyPart.whole(Field.DST_PORT)));

  private SyntheticPlan() {}

  /** Version {@code n} has replaced one query of the version before it. */
  static Plan of(int version) {
    List<PlannedQuery> queries = new ArrayList<>();
    for (int number = version; number < version + QUERIES; number++) {
      Query query = query(number);
      double total = query.measure().isDistinct() ? 1e7 : 1e12;
      double busiest = total / (number % 4 == 0 ? 4 : 1_000);
      long added = Math.max(1, number - QUERIES + 1);
      queries.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, Plan.NONE),
              new Envelope(total, busiest),
              0,
              PlannedQuery.STANDING,
              added,
              added));
    }
    return new Plan(version, 1, 0, 1, SWITCHES, queries);
  }

  private static Query query(int n) {
    Filter filter = filter(n);
    List<KeyPart> key = KEYS.get(n % KEYS.size());
    Measure measure = n / 5 % 2 == 0 ? Measure.BYTES : Measure.PACKETS;
    Threshold threshold;
    if (n % 6 == 0) {
      key = KEYS.get(n / 6 % 3);
      measure = Measure.distinct(KEYS.get(n / 6 % 4 == 0 ? 5 : n / 6 % 3 == 1 ? 0 : 1));
      threshold = Threshold.absolute(n % 24 == 6 && !filter.equals(Filter.ALL) ? 8 : 100 * n);
    } else if (n % 3 == 0) {
      threshold = Threshold.absolute(measure.equals(Measure.BYTES) ? 1e8 : 1e5);
    } else {
      boolean ofMatched = n % 3 == 1 && !filter.equals(Filter.ALL);
      threshold =
          ofMatched
              ? Threshold.shareOfMatched(0.002 * (1 + n % 11))
              : Threshold.shareOfTotal(0.002 * (1 + n % 11));
    }
    return new Query("", key, measure, filter, threshold, 0.2, Query.DEFAULT_DELTA);
  }

  private static Filter filter(int n) {
    int length = n % 4 == 0 ? 27 : 12 + n % 4;
    long network = n * 0x3c6ef3L & 0xff_ffff;
    List<Prefix> prefixes =
        List.of(
            new Prefix(false, 0, SyntheticTraffic.V4_BASE | network, length),
            new Prefix(true, SyntheticTraffic.V6_BASE | network << 8, 0, 24 + length));
    int port = SyntheticTraffic.PORTS[n / 5 % SyntheticTraffic.PORTS.length];
    List<Range> ports = List.of(new Range(port, port + n % 3));
    List<Range> protocol = List.of(n % 2 == 0 ? new Range(6, 6) : new Range(17, 17));
    int flags = n % 4 == 0 ? 0x12 : 0;
    return switch (n % 5) {
      case 0 -> Filter.ALL;
      case 1 -> new Filter(prefixes, List.of(), List.of(), List.of(), List.of(), 0, 0);
      case 2 -> new Filter(List.of(), prefixes, List.of(), List.of(), List.of(), 0, 0);
      case 3 -> new Filter(List.of(), List.of(), ports, List.of(), protocol, flags, flags & 2);
      default ->
          new Filter(
              List.of(),
              List.of(),
              n % 3 == 1 ? List.of(new Range(1_024, 65_535)) : List.of(),
              ports,
              protocol,
              flags,
              flags & 2);
    };
  }
}
