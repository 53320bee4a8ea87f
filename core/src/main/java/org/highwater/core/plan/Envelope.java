package org.highwater.core.plan;

import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * The traffic up to which a query's accuracy is promised: matching bytes, packets or distinct pairs
 * an epoch, by the query's measure.
 *
 * @param spread how many times the busiest switch's traffic the total usually is. The two limits do
 *     not show that, since they allow for the worst case. It decides cost only.
 * @param epsilonPart the fraction of a sum's epsilon that switches may spend on counting; the rest
 *     is left to routers' packet sampling
 * @param samplesCoarsely whether a sum spends more of its error on sampling records, which saves a
 *     fast link's processor and costs counters. Admission decides it once, for all switches.
 * @param reserved what that traffic was expected to cost a switch
 * @param earlyForAlerts whether that includes early notices, which admission has turned on for an
 *     alert rule
 * @param needsFullWindow whether a share has enough of routers' samples only once its window is
 *     full, so that earlier answers may be degraded
 * @param floorPart of what counting may spend of a sum's epsilon, the fraction for the floors of
 *     its panes, if it has any
 */
public record Envelope(
    double total,
    double busiestSwitch,
    double spread,
    double epsilonPart,
    boolean samplesCoarsely,
    Reservation reserved,
    boolean earlyForAlerts,
    boolean needsFullWindow,
    double floorPart) {
  public static final double USUAL_FLOOR_PART = 0.2;

  /** Holds no traffic. */
  public static final Envelope NOTHING = new Envelope(0, 0);

  /** For traffic whose usual shape is that of the two limits. Switches see every packet. */
  public Envelope(double total, double busiestSwitch) {
    this(
        total,
        busiestSwitch,
        busiestSwitch > 0 ? total / busiestSwitch : 1,
        1,
        false,
        Reservation.UNKNOWN,
        false,
        false,
        USUAL_FLOOR_PART);
  }

  /** 0 leaves it as it is, as in a message that does not have the field. */
  public Envelope withSpread(double other) {
    return new Envelope(
        total,
        busiestSwitch,
        other == 0 ? spread : other,
        epsilonPart,
        samplesCoarsely,
        reserved,
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  /** 0 stands for 1, as in a message that does not have the field. */
  public Envelope withEpsilonPart(double part) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        part == 0 ? 1 : part,
        samplesCoarsely,
        reserved,
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  public Envelope withCoarseSampling(boolean coarse) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        epsilonPart,
        coarse,
        reserved,
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  public Envelope withEarlyForAlerts(boolean early) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        epsilonPart,
        samplesCoarsely,
        reserved,
        early,
        needsFullWindow,
        floorPart);
  }

  public Envelope withFullWindowNeeded(boolean needed) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        epsilonPart,
        samplesCoarsely,
        reserved,
        earlyForAlerts,
        needed,
        floorPart);
  }

  /** 0 stands for the usual part, as in a message that does not have the field. */
  public Envelope withFloorPart(double part) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        epsilonPart,
        samplesCoarsely,
        reserved,
        earlyForAlerts,
        needsFullWindow,
        part == 0 ? USUAL_FLOOR_PART : part);
  }

  /** The floor's part as messages have it. */
  public double floorPartUnlessUsual() {
    return floorPart == USUAL_FLOOR_PART ? 0 : floorPart;
  }

  public Envelope withReservation(long counters, long uplinkBytes, int reserves) {
    return new Envelope(
        total,
        busiestSwitch,
        spread,
        epsilonPart,
        samplesCoarsely,
        new Reservation(counters, uplinkBytes, reserves),
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  /**
   * With the higher of each limit, and the other's spread and reservation. If the other has no
   * reservation, this one grows with the total.
   */
  public Envelope raisedTo(Envelope other) {
    return new Envelope(
        Math.max(total, other.total),
        Math.max(busiestSwitch, other.busiestSwitch),
        other.spread,
        epsilonPart,
        samplesCoarsely,
        other.reserved.equals(Reservation.UNKNOWN)
            ? reserved.times(Math.max(1, other.total / Math.max(1, total)))
            : new Reservation(
                other.reserved.counters(), other.reserved.uplinkBytes(), reserved.reserves()),
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  /** With the lower of each limit. */
  public Envelope loweredTo(double otherTotal, double otherBusiestSwitch) {
    return new Envelope(
        Math.min(total, otherTotal),
        Math.min(busiestSwitch, otherBusiestSwitch),
        spread,
        epsilonPart,
        samplesCoarsely,
        reserved,
        earlyForAlerts,
        needsFullWindow,
        floorPart);
  }

  public boolean leavesRoomForSampling() {
    return epsilonPart < 1;
  }

  /** What the busiest switch would usually have at the envelope's total. */
  public double usualBusiestSwitch() {
    return Math.min(busiestSwitch, total / Math.max(1, spread));
  }

  /**
   * Whether a key would have to take the traffic outside it to reach the query's threshold. A
   * share's threshold follows the traffic, so this holds only for an absolute one.
   */
  public boolean isBelowThreshold(Query query) {
    return query.threshold() instanceof Threshold.Absolute
        && total * query.windowEpochs() < query.threshold().value();
  }

  /** What the smallest packet adds to a query's measure. */
  public static double smallestPacket(Query query) {
    return query.measure().kind() == Measure.Kind.BYTES ? 20 : 1;
  }

  /** The most keys that traffic inside it can have an {@code ok} answer of that query list. */
  public double mostKeys(Query query) {
    double leastListed = (1 - query.epsilon()) * query.threshold().value();
    double inWindow = total * query.windowEpochs();
    double packets = inWindow / smallestPacket(query);
    return query.listedOf(
        Math.min(
            packets,
            switch (query.threshold()) {
              case Threshold.Absolute _ -> inWindow / leastListed;
              case Threshold.Share _ -> 1 / leastListed;
            }));
  }
}
