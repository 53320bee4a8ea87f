package org.highwater.lab.bench.score;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.bench.drive.Outage;
import org.highwater.lab.bench.drive.ResourceUsage;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.history.SealTimes;
import org.highwater.lab.traffic.Workload;

/**
 * All that a run saw.
 *
 * @param trafficEpoch from an epoch of the run to the workload's, which differ if it is recorded
 * @param healthy the switches that are expected to contribute, unless the outage cut them off
 * @param firstEpoch the first that is measured. Earlier answers must be there and right too
 * @param admitMs how long the mix took to submit
 * @param failures requests that were neither granted nor refused, and streams that ended
 */
public record Outcome(
    Workload workload,
    LongUnaryOperator trafficEpoch,
    DeviceSet healthy,
    Outage outage,
    SealTimes seals,
    long firstEpoch,
    long lastEpoch,
    List<Submission> submissions,
    double admitMs,
    List<ExpectedAnswer> dues,
    Audit audit,
    List<ResourceUsage> readings,
    int clients,
    int streamMoves,
    List<String> failures) {

  public DeviceSet expectedIn(long epoch) {
    return outage.isDownIn(epoch) ? DeviceSet.EMPTY : healthy.minus(outage.unreachableIn(epoch));
  }

  /** Those that are expected in the epoch, less the slow ones that it need not wait for. */
  public DeviceSet owedIn(long epoch) {
    DeviceSet expected = expectedIn(epoch);
    return expected.minus(
        seals.mayBeLeftOut(
            epoch,
            expected,
            DeviceSet.parse("0-" + (workload.switches() - 1)),
            id -> workload.records(id, trafficEpoch.applyAsLong(epoch))));
  }

  /** Without the epochs in which all coordinators were down. Those must be there and right too. */
  public List<ExpectedAnswer> measured() {
    return between(firstEpoch, lastEpoch).stream()
        .filter(due -> !outage.isDownIn(due.epoch()))
        .toList();
  }

  public List<ExpectedAnswer> between(long first, long last) {
    return dues.stream().filter(due -> due.epoch() >= first && due.epoch() <= last).toList();
  }

  public List<Submission> submitted(Submission.Purpose purpose) {
    return submissions.stream().filter(submission -> submission.purpose() == purpose).toList();
  }

  /** An answer that is missing, wrong or not {@code ok} is infinitely late. */
  public double waitMs(ExpectedAnswer due) {
    return due.isOk() && !audit.isWrong(due.answer())
        ? due.readAfterMs()
        : Double.POSITIVE_INFINITY;
  }

  /** NaN if there are none. */
  public static double shareOk(List<ExpectedAnswer> dues) {
    return (double) dues.stream().filter(ExpectedAnswer::isOk).count() / dues.size();
  }
}
