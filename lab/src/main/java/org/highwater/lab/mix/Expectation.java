package org.highwater.lab.mix;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Range;
import org.highwater.lab.traffic.AddressPlan;
import org.highwater.lab.traffic.Service;
import org.highwater.lab.traffic.Services;
import org.highwater.lab.traffic.Workload;

/**
 * What an operator who knows the network expects of a query's largest key, and so where they would
 * put its threshold. The constants are fitted to the oracle's counts of the generated traffic.
 */
record Expectation(Workload workload) {
  private static final double TOP_NETWORK = 0.075;
  private static final double TOP_HOST_OF_NETWORK = 0.19;
  private static final double TOP_SOURCE = 0.02;
  private static final double FIRST_HIGH_PORT = 0x8000;

  /** The bytes or packets that pass a filter without addresses, in an epoch. */
  double sum(Filter filter, Measure measure) {
    return workload.nominalRecords()
        * perRecord(
            filter,
            service ->
                workload.meanOverRecords(
                    profile ->
                        measure.equals(Measure.BYTES)
                            ? Services.bytesPerRecord(profile, service)
                            : Services.packetsPerRecord(profile, service)));
  }

  /** The address pairs of an epoch that pass a filter without addresses. */
  double pairs(Filter filter) {
    return workload.nominalRecords()
        * workload.meanOverRecords(profile -> 1.0 / profile.recordsPerPair())
        * perRecord(filter, service -> 1);
  }

  /** The largest key's share of the traffic. */
  static double topShare(String key) {
    return switch (key) {
      case "dst_ip/24" -> TOP_NETWORK;
      case "dst_ip" -> TOP_NETWORK * TOP_HOST_OF_NETWORK;
      case "src_ip", "src_ip/24" -> TOP_SOURCE;
      case "src_ip/16" -> 1.5 * TOP_SOURCE;
      default -> throw new IllegalArgumentException(key);
    };
  }

  /** How the customer's busiest network compares with the busiest of all. */
  static double standingOf(int customer) {
    return Math.pow(1.45 / (AddressPlan.bestRankOf(customer) + 1.45), 1.05);
  }

  /** How many different items there are among this many flows. */
  static double distinct(String items, double flows) {
    return switch (items) {
      case "dst_ip" -> Math.min(flows, 1.45 * Math.pow(flows, 0.925));
      case "src_ip" -> Math.min(flows, 1.3 * Math.pow(flows, 0.93));
      case "src_ip/24" -> Math.min(flows, 1.6 * Math.pow(flows, 0.87));
      case "dst_ip/24" -> Math.min(flows, 1.9 * Math.pow(flows, 0.79));
      case "dst_port" -> FIRST_HIGH_PORT * -Math.expm1(-0.6 * flows / FIRST_HIGH_PORT);
      default -> throw new IllegalArgumentException(items);
    };
  }

  private static double perRecord(Filter filter, ToDoubleFunction<Service> amount) {
    double sum = 0;
    for (Service service : Services.ALL) {
      sum +=
          Services.shareOfFlows(service)
              * passing(filter.proto(), service.proto())
              * passing(filter.srcPort(), service.srcPort())
              * passing(filter.dstPort(), service.dstPort())
              * Services.shareWithFlags(service, filter.flagMask(), filter.flagValue())
              * amount.applyAsDouble(service);
    }
    return sum;
  }

  private static double passing(List<Range> ranges, int value) {
    double share = ranges.isEmpty() ? 1 : 0;
    for (Range range : ranges) {
      if (value == Service.ANY) {
        share += Math.max(0, range.high() + 1 - Math.max(range.low(), FIRST_HIGH_PORT)) / 0x8000;
      } else if (range.contains(value)) {
        share = 1;
      }
    }
    return share;
  }
}
