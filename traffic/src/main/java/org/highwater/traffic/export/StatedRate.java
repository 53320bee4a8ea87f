package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.UNSTATED_RATE;
import static org.highwater.traffic.export.ExportSink.UNUSABLE_RATE;

import java.util.List;
import java.util.Set;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;

/** Reads what one record, of options or of traffic, says about sampling (RFC 5477, RFC 7014). */
final class StatedRate {
  /** The selectorAlgorithms that pick 1 packet in n (RFC 5477): by count, n of N, and by chance. */
  private static final Set<Long> ONE_IN_N = Set.of(1L, 3L, 4L);

  /** The mode or algorithm that takes every nth packet, in every format. */
  static final int PERIODIC = 1;

  /** A rate that is no coarser may be meant as it stands, even if it looks byte-swapped. */
  private static final int COARSEST_USUAL_RATE = 65_536;

  private static final List<Element> RATES =
      List.of(
          Element.SAMPLING_INTERVAL,
          Element.SAMPLER_INTERVAL,
          Element.PACKET_SPACE,
          Element.SAMPLE_POPULATION,
          Element.SAMPLING_PROBABILITY);

  /** All the elements by which a record can say how it was sampled, its sampler's name apart. */
  static final List<Element> ELEMENTS =
      List.of(
          Element.SAMPLING_INTERVAL,
          Element.SAMPLING_ALGORITHM,
          Element.SAMPLER_MODE,
          Element.SAMPLER_INTERVAL,
          Element.SELECTOR_ALGORITHM,
          Element.PACKET_INTERVAL,
          Element.PACKET_SPACE,
          Element.TIME_SPACE,
          Element.SAMPLE_SIZE,
          Element.SAMPLE_POPULATION,
          Element.SAMPLING_PROBABILITY,
          Element.FLOW_SELECTOR_ALGORITHM,
          Element.FLOW_SPACING,
          Element.FLOW_TIME_SPACING);

  private StatedRate() {}

  static boolean hasPlaceIn(Template template) {
    return RATES.stream().anyMatch(template::has);
  }

  /** An interval and a space define such a sampler (RFC 5477), unless another kind is named. */
  static boolean saysPeriodic(DataRecord data) {
    long selector = data.value(Element.SELECTOR_ALGORITHM);
    long algorithm = data.value(Element.SAMPLING_ALGORITHM);
    long mode = data.value(Element.SAMPLER_MODE);
    if ((selector | algorithm | mode) == 0) {
      return data.value(Element.PACKET_INTERVAL) != 0 && data.value(Element.PACKET_SPACE) != 0;
    }
    return selector == PERIODIC || algorithm == PERIODIC || mode == PERIODIC;
  }

  /** Whether the record says that only some flows are exported (RFC 7014). */
  static boolean selectsFlows(DataRecord data) {
    long skipped = data.value(Element.FLOW_SPACING) | data.value(Element.FLOW_TIME_SPACING);
    boolean takesAll = data.has(Element.FLOW_SPACING) || counted(data, UNSTATED_RATE) == 1;
    return skipped != 0 || (data.value(Element.FLOW_SELECTOR_ALGORITHM) != 0 && !takesAll);
  }

  /** Selection by flow, time, hash or filter keeps or drops a key's packets together. */
  static int in(DataRecord data, int promisedRate) {
    long algorithm = data.value(Element.SELECTOR_ALGORITHM);
    int rate = counted(data, promisedRate);
    boolean dependent =
        (algorithm != 0 && !ONE_IN_N.contains(algorithm) && rate != 1)
            || data.value(Element.TIME_SPACE) != 0
            || selectsFlows(data);
    return dependent ? UNUSABLE_RATE : rate;
  }

  private static int counted(DataRecord data, int promisedRate) {
    long taken = data.value(Element.PACKET_INTERVAL);
    // Cisco sends an interval without a space beside the size and population that it means.
    if (taken != 0 && data.has(Element.PACKET_SPACE)) {
      return oneIn(taken, taken + data.value(Element.PACKET_SPACE));
    }
    taken = data.value(Element.SAMPLE_SIZE);
    if (taken != 0) {
      return oneIn(taken, data.value(Element.SAMPLE_POPULATION));
    }
    long interval = data.value(Element.SAMPLING_INTERVAL);
    if (interval == 0) {
      interval = data.value(Element.SAMPLER_INTERVAL);
    }
    if (interval != 0) {
      // RouterOS 6 writes its rate in the wrong byte order.
      boolean swapped =
          interval > COARSEST_USUAL_RATE
              && interval == Integer.toUnsignedLong(Integer.reverseBytes(promisedRate));
      return swapped ? promisedRate : oneIn(1, interval);
    }
    long bits = data.value(Element.SAMPLING_PROBABILITY);
    if (bits == 0) {
      return UNSTATED_RATE;
    }
    double rate =
        1
            / (bits >>> 32 == 0
                ? (double) Float.intBitsToFloat((int) bits)
                : Double.longBitsToDouble(bits));
    return Math.abs(rate - Math.rint(rate)) < 1e-6 * rate
        ? oneIn(1, Math.round(rate))
        : UNUSABLE_RATE;
  }

  /** Runs of several packets are not independent samples, so the bound does not cover them. */
  private static int oneIn(long taken, long population) {
    if (taken == population) {
      return 1;
    }
    return taken == 1 && population > 0 && population <= Integer.MAX_VALUE
        ? (int) population
        : UNUSABLE_RATE;
  }
}
