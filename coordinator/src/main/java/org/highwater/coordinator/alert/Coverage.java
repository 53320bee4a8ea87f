package org.highwater.coordinator.alert;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * Which reports an answer counts, and their total. It is small enough to keep for minutes.
 *
 * @param query the version that it answers
 * @param ofLastEpoch the contributors that count in its own epoch
 * @param gaps the contributors that each epoch lacks, for the epochs that lack any
 * @param epochs how many it spans
 * @param totalPerEpoch 0 unless the threshold is a share
 * @param unlistedPerEpoch at least so much of that total belongs to no listed key
 */
record Coverage(
    Query query,
    long epoch,
    DeviceSet contributors,
    DeviceSet ofLastEpoch,
    List<DeviceSet> gaps,
    int epochs,
    double totalPerEpoch,
    double unlistedPerEpoch) {

  static Coverage of(Answer answer, Query query) {
    int epochs = answer.spannedEpochs();
    double total = answer.total() == null ? 0 : answer.total();
    double listed = answer.keys().stream().mapToDouble(Answer.ListedKey::upper).sum();
    return new Coverage(
        query,
        answer.epoch(),
        answer.contributors(),
        answer.contributorsOfLastEpoch(),
        List.copyOf(answer.gaps().values()),
        epochs,
        total / epochs,
        Math.max(0, total - listed) / epochs);
  }

  /** The contributors that count in every epoch that it spans. */
  DeviceSet whole() {
    return gaps.stream().reduce(contributors, DeviceSet::minus);
  }

  /** An edit can change what the total is a total of. */
  boolean sumsSameTrafficAs(Coverage other) {
    return query.threshold().isSameKindAs(other.query.threshold())
        && (sumsAllTraffic() || query.filter().equals(other.query.filter()));
  }

  boolean sumsAllTraffic() {
    return query.threshold() instanceof Threshold.ShareOfTotal;
  }
}
