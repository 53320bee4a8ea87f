package org.highwater.lab.mix;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.traffic.AddressPlan;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;

/**
 * An endless series of queries of each of the mix's four kinds. Thresholds and epsilons come from
 * low-discrepancy sequences, so that any stretch of a series covers their ranges evenly.
 */
final class Catalogue {
  private static final List<String> UNFILTERED_KEYS =
      List.of(
          "dst_ip/24",
          "src_ip",
          "dst_port",
          "src_ip/16",
          "dst_ip",
          "src_ip/24",
          "proto",
          "src_ip/16 dst_ip/16",
          "dst_ip/16",
          "src_port",
          "src_ip dst_ip",
          "dst_ip/20",
          "proto dst_port",
          "src_ip/8",
          "dst_ip proto src_port");
  private static final List<String> SENT_KEYS =
      List.of("dst_ip/24", "src_ip", "dst_ip", "src_port", "src_ip/24", "dst_ip/16", "dst_port");
  private static final List<String> RECEIVED_KEYS =
      List.of(
          "dst_ip", "src_ip/24", "dst_ip/24", "src_port", "src_ip", "src_ip/16", "dst_ip proto");
  private static final List<String> SERVICE_KEYS =
      List.of("dst_ip", "dst_ip/24", "src_ip", "dst_ip/24", "src_ip/24", "dst_ip", "src_ip/16");

  /** Scanners, victims, botnets and port scans. */
  private static final List<Shape> SHAPES =
      List.of(
          new Shape("src_ip", "dst_ip"),
          new Shape("dst_ip", "src_ip"),
          new Shape("dst_ip/24", "src_ip"),
          new Shape("src_ip", "dst_port"),
          new Shape("src_ip/24", "dst_ip"),
          new Shape("dst_ip", "src_ip/24"),
          new Shape("src_ip", "dst_ip/24"));

  private static final List<String> PROBE_KEYS = List.of("src_ip dst_ip", "dst_ip", "src_ip");

  /** Of the service queries on {@code backbone}. */
  private static final int PROBES_ONE_IN = 6;

  private static final int UNFILTERED_ONE_IN = 8;
  private static final int CUSTOMER_STRIDE = 101;

  private record Shape(String key, String items) {}

  private final Expectation expected;

  Catalogue(Workload workload) {
    this.expected = new Expectation(workload);
  }

  Query unfiltered(long n) {
    if (n == 0) {
      return Examples.HEAVY_PREFIXES;
    }
    double share = spread(n, 0.001, 0.05);
    double tightest = share < 0.002 ? 0.2 : share < 0.005 ? 0.1 : 0.05;
    return query(
        "volume-" + n,
        pick(UNFILTERED_KEYS, n),
        n % 2 == 0 ? Measure.BYTES : Measure.PACKETS,
        Filter.ALL,
        Threshold.shareOfTotal(rounded(share)),
        epsilon(n, tightest, 0.2));
  }

  /** What a customer sends enters at 8 switches or fewer. What it receives enters everywhere. */
  Query customer(long n) {
    boolean sent = n % 2 == 0;
    int customer = customerAt(n / 2 + (sent ? 0 : AddressPlan.CUSTOMERS / 2));
    return query(
        "customer-" + customer + (sent ? "-sent-" : "-received-") + n,
        pick(sent ? SENT_KEYS : RECEIVED_KEYS, n / 2),
        n / 2 % 3 == 2 ? Measure.PACKETS : Measure.BYTES,
        customerFilter(customer, sent),
        Threshold.shareOfMatched(rounded(spread(n, 0.01, 0.1))),
        epsilon(n, 0.1, 0.3));
  }

  Query service(long n) {
    if (expected.workload().profile() == Profile.BACKBONE && n % PROBES_ONE_IN == 1) {
      return probes(n / PROBES_ONE_IN);
    }
    Filter filter = pick(ServiceFilters.ALL, n * 31);
    String key = pick(SERVICE_KEYS, n);
    Measure measure = n / 2 % 2 == 0 ? Measure.BYTES : Measure.PACKETS;
    double value = expected.sum(filter, measure) * Expectation.topShare(key) * spread(n, 0.25, 0.9);
    Threshold threshold =
        n % 2 == 0
            ? Threshold.absolute(rounded(Math.max(1, value)))
            : Threshold.shareOfTotal(rounded(value / expected.sum(Filter.ALL, measure)));
    return query("service-" + n, key, measure, filter, threshold, epsilon(n, 0.1, 0.3));
  }

  /**
   * A low absolute threshold over keys that mostly have one packet. It comes to a few packets for
   * each switch, so a local threshold is about one packet.
   */
  private Query probes(long n) {
    double packets = expected.workload().switches() * spread(n, 5, 50);
    return query(
        "probes-" + n,
        pick(PROBE_KEYS, n),
        Measure.PACKETS,
        pick(ServiceFilters.PROBES, n),
        Threshold.absolute(rounded(packets)),
        epsilon(n, 0.1, 0.3));
  }

  Query distinct(long n) {
    if (n == 0) {
      return Examples.superspreadersFor(expected.workload());
    }
    Shape shape = pick(SHAPES, n);
    Filter filter;
    double pairs;
    if (n % UNFILTERED_ONE_IN == 0) {
      filter = Filter.ALL;
      pairs = expected.pairs(filter);
    } else if (shape.key().startsWith("dst_ip") && n % 2 == 1) {
      int customer = customerAt(n);
      filter = customerFilter(customer, false);
      pairs = expected.pairs(Filter.ALL) * Expectation.standingOf(customer);
    } else {
      boolean ports = shape.items().equals("dst_port");
      filter = ports ? pick(ServiceFilters.MANY_PORTS, n) : pick(ServiceFilters.ALL, n * 29 + 5);
      pairs = expected.pairs(filter);
    }
    double largest = Expectation.distinct(shape.items(), pairs * Expectation.topShare(shape.key()));
    return query(
        "spread-" + n,
        shape.key(),
        Measure.distinct(Keys.of(shape.items())),
        filter,
        Threshold.absolute(rounded(Math.max(2, Math.rint(largest * spread(n, 0.25, 0.8))))),
        epsilon(n, 0.2, 0.5));
  }

  private static Query query(
      String name, String key, Measure measure, Filter filter, Threshold at, double epsilon) {
    return new Query(name, Keys.of(key), measure, filter, at, epsilon, Query.DEFAULT_DELTA);
  }

  private static int customerAt(long n) {
    return (int) (n * CUSTOMER_STRIDE % AddressPlan.CUSTOMERS);
  }

  private static Filter customerFilter(int customer, boolean sent) {
    List<Prefix> own = AddressPlan.prefixesOf(customer);
    List<Prefix> any = List.of();
    return new Filter(sent ? own : any, sent ? any : own, List.of(), List.of(), List.of(), 0, 0);
  }

  private static <T> T pick(List<T> choices, long n) {
    return choices.get((int) (n % choices.size()));
  }

  /** Even on a logarithmic scale, and now and then at the very ends. */
  private static double spread(long n, double low, double high) {
    double quantile = Math.min(1, Math.max(0, n * 0.6180339887498949 % 1 * 1.06 - 0.03));
    return low * Math.pow(high / low, quantile);
  }

  /** Each multiple of 0.05 in the range equally often, whatever the threshold. */
  private static double epsilon(long n, double low, double high) {
    long steps = Math.round((high - low) * 20) + 1;
    return (Math.round(low * 20) + (long) (n * 0.4142135623730951 % 1 * steps)) / 20.0;
  }

  private static double rounded(double value) {
    return new BigDecimal(value).round(new MathContext(2)).doubleValue();
  }
}
