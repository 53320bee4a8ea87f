package org.highwater.agent.uplink;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * How much of a switch's backlog may make it report more coarsely. Inside the envelope, only what
 * it would have had on a link that never failed: a failure may make it late, but must not widen
 * anyone's bound. Beyond the envelope all of it counts, so that the switch catches up sooner.
 */
public final class Backlog {
  /**
   * Beyond the envelope, epochs that are past their deadline get this part of the uplink. With 0.7,
   * revisions came up to 1.8 s late in the fault campaign.
   */
  private static final double LATE_PART = 0.8;

  private Plan plan = Plan.NONE;

  /** Of all bytes; null until it is needed, which is seldom. */
  private @Nullable Envelope envelope;

  private double othersPace;

  public void open(Plan next) {
    envelope = next == plan ? envelope : null;
    plan = next;
    othersPace = 0;
  }

  /** The network's bytes so far in this epoch, without its largest switch. */
  public void hearNetwork(long bytes, int elapsedMs) {
    othersPace = Math.max(othersPace, pace(bytes, elapsedMs));
  }

  /**
   * @param idealBytes what would be waiting on a link that never failed
   * @param trafficBytes this switch's, so far in the epoch
   */
  public long bytes(
      long timelyBytes, long lateBytes, long idealBytes, long trafficBytes, int elapsedMs) {
    long lateShare =
        (long) (LATE_PART * Budgets.REPORT_BYTES_PER_MS * (Epochs.LENGTH_MS - elapsedMs));
    long real = timelyBytes + Math.min(lateBytes, lateShare);

    boolean counts = real > idealBytes && isBeyondEnvelope(pace(trafficBytes, elapsedMs));
    return counts ? real : idealBytes;
  }

  private static double pace(long bytes, int elapsedMs) {
    return bytes * Epochs.forecastFactor(elapsedMs);
  }

  private boolean isBeyondEnvelope(double ownPace) {
    if (envelope == null) {
      List<PlannedQuery> overAllBytes =
          plan.queries().stream()
              .filter(each -> each.query().measure().equals(Measure.BYTES))
              .filter(each -> each.query().effectiveFilter().equals(Filter.ALL))
              .toList();
      envelope =
          new Envelope(
              median(overAllBytes, Envelope::total), median(overAllBytes, Envelope::busiestSwitch));
    }
    return ownPace > envelope.busiestSwitch() || ownPace + othersPace > envelope.total();
  }

  /** Each query has the envelope of the time when it was admitted. */
  private static double median(List<PlannedQuery> queries, ToDoubleFunction<Envelope> figure) {
    return queries.stream()
        .map(PlannedQuery::envelope)
        .mapToDouble(figure)
        .sorted()
        .skip(queries.size() / 2)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
