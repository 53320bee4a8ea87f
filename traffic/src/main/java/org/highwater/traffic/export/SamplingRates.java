package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.UNSTATED_RATE;
import static org.highwater.traffic.export.ExportSink.UNUSABLE_RATE;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;
import org.jspecify.annotations.Nullable;

/** The packet sampling rates that an exporter has stated in options records. */
final class SamplingRates {
  /** Chosen, not measured: more samplers or interfaces than one line card has. */
  private static final int MAX_SCOPES = 1024;

  private final Map<Long, Integer> bySampler = new HashMap<>();
  private final Map<Long, Integer> byInterface = new HashMap<>();
  private int ofDomain = UNSTATED_RATE;

  /** The rate that every scope has, for records that name none of them. */
  private int unanimous = UNSTATED_RATE;

  void learn(Template options, byte[] bytes, int at) {
    int rate = stated(options, bytes, at);
    if (rate == UNSTATED_RATE) {
      return;
    }
    Element sampler = samplerElement(options);
    if (sampler != null) {
      put(bySampler, options.value(sampler, bytes, at), rate);
    } else if (options.has(Element.INGRESS_INTERFACE)) {
      put(byInterface, options.value(Element.INGRESS_INTERFACE, bytes, at), rate);
    } else {
      ofDomain = rate;
    }
  }

  /** The narrowest statement wins: the record's own, its sampler's, interface's, then domain's. */
  int of(Template template, byte[] bytes, int at) {
    int rate = stated(template, bytes, at);
    Element sampler = samplerElement(template);
    if (rate == UNSTATED_RATE && sampler != null) {
      rate = bySampler.getOrDefault(template.value(sampler, bytes, at), UNSTATED_RATE);
    }
    if (rate == UNSTATED_RATE && template.has(Element.INGRESS_INTERFACE)) {
      long ingress = template.value(Element.INGRESS_INTERFACE, bytes, at);
      rate = byInterface.getOrDefault(ingress, UNSTATED_RATE);
    }
    if (rate == UNSTATED_RATE) {
      rate = ofDomain;
    }
    if (rate == UNSTATED_RATE && sampler == null) {
      rate = unanimous;
    }
    return rate;
  }

  private void put(Map<Long, Integer> rates, long scope, int rate) {
    if (rates.size() < MAX_SCOPES || rates.containsKey(scope)) {
      rates.put(scope, rate);
    }
    boolean alone = bySampler.size() + byInterface.size() == 1;
    unanimous = alone || unanimous == rate ? rate : UNUSABLE_RATE;
  }

  private static @Nullable Element samplerElement(Template template) {
    return template.has(Element.SELECTOR_ID)
        ? Element.SELECTOR_ID
        : template.has(Element.SAMPLER_ID) ? Element.SAMPLER_ID : null;
  }

  private static int stated(Template template, byte[] bytes, int at) {
    long taken = template.value(Element.PACKET_INTERVAL, bytes, at);
    // Cisco sends an interval without a space beside the size and population that it means.
    if (taken != 0 && template.has(Element.PACKET_SPACE)) {
      return oneIn(taken, taken + template.value(Element.PACKET_SPACE, bytes, at));
    }
    taken = template.value(Element.SAMPLE_SIZE, bytes, at);
    if (taken != 0) {
      return oneIn(taken, template.value(Element.SAMPLE_POPULATION, bytes, at));
    }
    long interval = template.value(Element.SAMPLING_INTERVAL, bytes, at);
    if (interval == 0) {
      interval = template.value(Element.SAMPLER_INTERVAL, bytes, at);
    }
    if (interval != 0) {
      return oneIn(1, interval);
    }
    long bits = template.value(Element.SAMPLING_PROBABILITY, bytes, at);
    if (bits == 0) {
      return UNSTATED_RATE;
    }
    double rate = 1 / Double.longBitsToDouble(bits);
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
