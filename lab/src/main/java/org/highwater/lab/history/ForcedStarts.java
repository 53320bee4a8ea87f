package org.highwater.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.highwater.core.plan.Envelope;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.ForcedStart;

/**
 * What a record's forced starts gave up. A new cluster may lack what the disk that it was founded
 * from lacked, and nothing else. The old cluster is excused nothing.
 */
public final class ForcedStarts {
  /** A new cluster answers no epoch that starts sooner than this after it began. */
  private static final long NOTICE_MS = 2_500;

  /** How far a follower's disk may trail what clients have read. Chosen by judgement. */
  private static final long FOLLOWER_LAG_MS = 1_000;

  final List<ForcedStart> all = new ArrayList<>();
  private final List<Fault> faults;

  ForcedStarts(List<Fault> faults) {
    this.faults = faults.stream().filter(fault -> fault.kind().equals("forced-start")).toList();
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** The cluster that was running then; empty if there has only been one. */
  public Optional<String> clusterAt(long atMs) {
    return all.stream()
        .filter(start -> start.atMs() <= atMs)
        .map(ForcedStart::cluster)
        .reduce((earlier, later) -> later)
        .or(() -> all.stream().map(ForcedStart::predecessor).findFirst());
  }

  /** Whether the cluster that is running at that time may lack the answer. */
  public boolean mayBeLost(PublishedAnswer answer, long atMs) {
    return all.stream()
        .anyMatch(
            start ->
                start.atMs() <= atMs
                    && start.predecessor().equals(answer.cluster)
                    && founderMayHaveMissed(start, answer.firstReadMs)
                    && answer.position > start.disk().lastPosition());
  }

  /** Whether the cluster that is running at that time may lack the query. */
  public boolean mayBeLost(AcknowledgedQuery query, long atMs) {
    return all.stream()
        .anyMatch(
            start ->
                query.acknowledgedMs() <= start.atMs()
                    && start.atMs() <= atMs
                    && founderMayHaveMissed(start, query.acknowledgedMs())
                    && !start.disk().envelopes().containsKey(query.id()));
  }

  /** What must be left at the second time of an envelope that was shown at the first. */
  public Envelope leftOf(String query, Envelope shown, long shownMs, long atMs) {
    Envelope left = shown;
    for (ForcedStart start : all) {
      List<Double> saved = start.disk().envelopes().get(query);
      if (shownMs <= start.atMs()
          && start.atMs() <= atMs
          && founderMayHaveMissed(start, shownMs)
          && saved != null) {
        left =
            new Envelope(
                Math.min(left.total(), saved.get(0)), Math.min(left.busiestSwitch(), saved.get(1)));
      }
    }
    return left;
  }

  /** Whether a disk lacked an answer that its own coordinator had given to a client. */
  public boolean wasForgotten(PublishedAnswer answer) {
    return all.stream()
        .anyMatch(
            start ->
                start.predecessor().equals(answer.cluster)
                    && answer.position > start.disk().lastPosition()
                    && answer.readAtMs.containsKey(start.founder()));
  }

  /** Whether the clients' token was suspended for some of the call. */
  public boolean mayBeSuspended(Call call) {
    return all.stream()
        .anyMatch(start -> start.atMs() <= call.receivedMs() && call.sentMs() <= start.enabledMs());
  }

  /** Whether the clients' token was suspended for all of the call. */
  public boolean wasSuspended(Call call) {
    return all.stream()
        .anyMatch(start -> start.atMs() <= call.sentMs() && call.receivedMs() <= start.readyMs());
  }

  /** Whether the epoch lies between a disk's last whole one and the next cluster's first. */
  boolean mayBeClosed(long epoch) {
    return all.stream()
        .anyMatch(
            start ->
                epoch >= start.disk().firstUnpublishedEpoch()
                    && Epochs.startMs(epoch) <= start.readyMs() + NOTICE_MS
                    && founderMayHaveMissed(start, Epochs.closeMs(epoch) + Epochs.DEADLINE_MS));
  }

  /**
   * The disk is read by the code under test, so its word alone excuses nothing from before the
   * fault.
   */
  private boolean founderMayHaveMissed(ForcedStart start, long savedMs) {
    // The founder's absence and the others' later one are two faults.
    long awayFromMs =
        faults.stream()
            .filter(fault -> fault.startMs() <= start.atMs() && start.atMs() <= fault.endMs())
            .mapToLong(Fault::startMs)
            .min()
            .orElse(0);
    return savedMs >= awayFromMs - FOLLOWER_LAG_MS;
  }
}
