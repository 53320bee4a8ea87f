package org.highwater.admission.cost;

import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * Makes an envelope cover what its query is looking for. An alarm's absolute threshold is often far
 * above today's traffic, and every attack that it could list would then be outside the promise. The
 * wider envelope costs little, since it holds only a few thresholds' worth of traffic.
 */
public final class ThresholdEnvelope {
  /** In the smallest packets that carry an IPv4 header. */
  private static final double LINK_PACKETS = TrafficSnapshot.LINK_BYTES / 20;

  private ThresholdEnvelope() {}

  /** No traffic of so many switches reaches a higher absolute threshold, whatever its shape. */
  public static double mostOfAllLinks(Query query, int switches) {
    return LINK_PACKETS * Envelope.smallestPacket(query) * switches * query.windowEpochs();
  }

  /**
   * The envelope, raised to the threshold with its headroom. It keeps the shape of today's traffic,
   * at which it is priced. It stays as it is if the busiest switch's link could not carry its part.
   */
  public static Envelope cover(Query query, Envelope envelope, double headroom) {
    if (!(query.threshold() instanceof Threshold.Absolute) || envelope.total() <= 0) {
      return envelope;
    }
    double threshold = query.threshold().value() / query.windowEpochs();
    double link = LINK_PACKETS * Envelope.smallestPacket(query);
    double total =
        Math.min(
            Math.max(headroom, 1 + query.epsilon()) * threshold,
            link * envelope.total() / envelope.busiestSwitch());
    if (total <= envelope.total() || total < threshold) {
      return envelope;
    }
    double busiest = total * envelope.busiestSwitch() / envelope.total();
    return new Envelope(Math.ceil(total), Math.ceil(busiest)).withSpread(envelope.spread());
  }
}
