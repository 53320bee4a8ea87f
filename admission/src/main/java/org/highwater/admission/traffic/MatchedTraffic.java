package org.highwater.admission.traffic;

import org.highwater.core.answer.Answer;
import org.highwater.core.plan.Envelope;

/** What matched a query in one epoch. */
public record MatchedTraffic(long epoch, Answer.Traffic traffic) {
  /** As far as it costs anything. */
  public MatchedTraffic priced() {
    return new MatchedTraffic(epoch, traffic.priced());
  }

  /** How much of the envelope it uses, in total or at the busiest switch. Above 1 it is outside. */
  public double partOf(Envelope envelope) {
    return Math.max(
        traffic.total() / Math.max(1, envelope.total()),
        traffic.busiestSwitch() / Math.max(1, envelope.busiestSwitch()));
  }
}
