package org.highwater.aggregation.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.highwater.aggregation.cluster.InboundLink;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.CreditRequest;

/**
 * Divides a {@linkplain InboundLink paced link} among a home's switches, by strict priority, as the
 * receiver does in Homa (Montazeri et al., 2018). Only a whole switch is of use to an answer, so
 * even shares of a link that is too narrow would be of use to none. The epoch that is due goes
 * first, and within an epoch the switch with the most traffic.
 */
final class CreditScheduler {
  /** Less would be spent mostly on headers. It is twice a switch's shortest fragment. */
  private static final int MIN_GRANT_BYTES = 8_000;

  private static final int UPLINK_BYTES_PER_MS = Budgets.UPLINK_BYTES_PER_SECOND / 1_000;

  /** From a switch's last credit until the first of the view knows that it is whole. */
  private static final int ANNOUNCEMENT_MS = 2 * TimeBudget.HEARTBEAT_MS;

  /** What credit is wanted for, the most urgent first. */
  private enum Urgency {
    BEFORE_THE_CUTOFF,
    STATISTICS,
    OPEN_EPOCH,
    REVISION
  }

  private final InboundLink link;
  private final Consumer<SwitchSession> tell;

  CreditScheduler(InboundLink link, Consumer<SwitchSession> tell) {
    this.link = link;
    this.tell = tell;
  }

  /**
   * @param merging whether the link is needed for the merge of first answers
   */
  void grant(
      List<SwitchSession> sessions, boolean merging, int cutoffMs, long clusterMs, long now) {
    List<SwitchSession> asking = new ArrayList<>();
    long backlogBytes = 0;
    for (SwitchSession each : link.isPaced() ? sessions : List.<SwitchSession>of()) {
      if (each.isHome() && wanted(each) > 0 && now - each.heardMs < TimeBudget.EXPIRY_MS) {
        asking.add(each);
        backlogBytes += Math.max(0, Math.min(Budgets.CLOSING_BYTES, each.request.getTimelyBytes()));
      }
    }
    long granted = 0;
    boolean ranShort = false;
    for (SwitchSession each :
        inOrder(asking, link.bytesPerSecondForCredit(), cutoffMs - ANNOUNCEMENT_MS, clusterMs)) {
      long left = merging ? 0 : link.credit() - granted;
      if (left <= 0) {
        ranShort = true;
        break;
      }
      // A switch that asks for more than its uplink can carry takes no more from the others.
      each.creditUsedMs = Math.max(each.creditUsedMs, now - TimeBudget.UPLINK_WINDOW_MS);
      if (each.creditUsedMs < now) {
        long bytes = Math.min(wanted(each), Math.max(MIN_GRANT_BYTES, left));
        ranShort |= bytes < wanted(each);
        granted += bytes;
        each.credit += bytes;
        each.creditUsedMs += 1 + bytes / UPLINK_BYTES_PER_MS;
        tell.accept(each);
      }
    }
    link.onGranted(granted, ranShort, merging, backlogBytes, now);
  }

  private static long wanted(SwitchSession session) {
    long total = Math.max(0, session.request.getTotalBytes());
    return Math.min(Budgets.UNACKNOWLEDGED_BYTES, total - session.credit);
  }

  /** A switch that cannot be whole by the cutoff would only take the link from the next epoch. */
  static List<SwitchSession> inOrder(
      List<SwitchSession> asking, long bytesPerSecond, int cutoffMs, long clusterMs) {
    List<SwitchSession> busiestFirst = new ArrayList<>(asking);
    busiestFirst.sort(
        Comparator.<SwitchSession>comparingLong(each -> each.request.getTrafficBytes())
            .reversed()
            .thenComparingInt(each -> each.device));
    long open = Epochs.at(clusterMs);
    long leftMs = Epochs.startMs(open) + cutoffMs - clusterMs;
    long linkBytes = bytesPerSecond * leftMs / 1_000;
    long uplinkBytes = Budgets.CLOSING_BYTES * (1 + leftMs / TimeBudget.UPLINK_WINDOW_MS);
    Map<Urgency, List<SwitchSession>> classes = new EnumMap<>(Urgency.class);
    for (SwitchSession each : busiestFirst) {
      CreditRequest request = each.request;
      long restBytes = Math.max(0, Math.max(0, request.getWholeBytes()) - each.credit);
      Urgency urgency = Urgency.REVISION;
      if (request.getStatistics()) {
        urgency = Urgency.STATISTICS;
      } else if (request.getEpoch() >= open) {
        urgency = Urgency.OPEN_EPOCH;
      } else if (request.getEpoch() == open - 1 && restBytes <= Math.min(linkBytes, uplinkBytes)) {
        urgency = Urgency.BEFORE_THE_CUTOFF;
        linkBytes -= restBytes;
      }
      classes.computeIfAbsent(urgency, unused -> new ArrayList<>()).add(each);
    }
    return classes.values().stream().flatMap(List::stream).toList();
  }
}
