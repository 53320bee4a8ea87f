package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.Answer.Status;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.Rank;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;

/** What the contract asks of an answer that can be checked without knowing the traffic. */
public final class AnswerForm {
  private static final double ROUNDING = 1e-9;

  private final List<String> faults = new ArrayList<>();

  private AnswerForm() {}

  public static List<String> faults(Query query, Answer answer, DeviceSet enrolled) {
    AnswerForm form = new AnswerForm();
    form.checkStatus(query, answer);
    form.checkDevices(answer, enrolled);
    form.checkThreshold(query, answer);
    form.checkKeys(query, answer);
    form.checkWindow(query, answer);
    form.checkLimit(query, answer);
    form.checkTime(answer);
    return form.faults;
  }

  private void checkStatus(Query query, Answer answer) {
    boolean nobody = answer.contributors().isEmpty();
    require(nobody == (answer.status() == Status.NO_DATA), "no_data is for no contributors");
    require(answer.epsilon() >= 0, "epsilon is negative");
    boolean asAsked = answer.epsilon() <= query.epsilon() && answer.delta() <= query.delta();
    if (answer.status() == Status.OK) {
      require(asAsked, "ok with a wider bound than was asked");
    } else if (answer.status() == Status.DEGRADED) {
      require(answer.reason() != null && !answer.reason().isBlank(), "degraded with no reason");
    }
  }

  private void checkDevices(Answer answer, DeviceSet enrolled) {
    require(enrolled.containsAll(answer.contributors()), "a contributor is not enrolled");
    require(
        answer.contributors().containsAll(answer.sampled()), "a sampled switch is no contributor");
    require(
        answer.missing().equals(enrolled.minus(answer.contributors())),
        "missing is not every other enrolled device");
  }

  private void checkThreshold(Query query, Answer answer) {
    boolean share = query.threshold() instanceof Threshold.Share;
    require(share == (answer.total() != null), "total is for shares, and only for them");
    double due =
        query.threshold().stated() * (share && answer.total() != null ? answer.total() : 1);
    require(Math.abs(answer.threshold() - due) <= due * ROUNDING, "the threshold is not as asked");
  }

  private void checkKeys(Query query, Answer answer) {
    Set<List<Object>> seen = new HashSet<>();
    double previous = Double.POSITIVE_INFINITY;
    for (ListedKey key : answer.keys()) {
      require(seen.add(key.key()), "a key is listed twice");
      require(key.estimate() <= previous, "keys are not sorted by falling estimate");
      require(
          key.lower() <= key.estimate() && key.estimate() <= key.upper(),
          "an estimate is outside its interval");
      require(
          (key.threshold() == null) == (query.threshold().byLabel() == null),
          "a key's own threshold is for by_label, and only for that");
      double threshold = Objects.requireNonNullElse(key.threshold(), answer.threshold());
      double widest = 3 * query.epsilon() * Math.max(threshold, key.estimate());
      require(
          answer.status() != Status.OK || key.upper() - key.lower() <= widest * (1 + ROUNDING),
          "an interval is too wide for an ok answer");
      previous = key.estimate();
    }
  }

  private void checkWindow(Query query, Answer answer) {
    long start = answer.windowStartEpoch();
    require(
        start <= answer.epoch() && start > answer.epoch() - query.windowEpochs(),
        "the window is empty, or longer than was asked");
    answer
        .gaps()
        .forEach(
            (epoch, lacking) ->
                require(
                    epoch >= start
                        && epoch <= answer.epoch()
                        && !lacking.isEmpty()
                        && answer.contributors().containsAll(lacking),
                    "a gap is empty, outside the window, or of no contributor"));
    require(
        CountedReports.of(answer).byEpoch().values().stream()
            .reduce(DeviceSet.EMPTY, DeviceSet::plus)
            .equals(answer.contributors()),
        "a contributor counts in no epoch");
  }

  private void checkLimit(Query query, Answer answer) {
    Double upper = answer.unlistedUpper();
    require(query.hasLimit() == (upper != null), "unlisted_upper is for limits, and only for them");
    answer
        .keys()
        .forEach(
            key ->
                require(
                    query.hasLimit() == (key.rank() != null),
                    "a rank is for limits, and only for them"));
    if (upper == null || !query.hasLimit()) {
      return;
    }
    require(answer.keys().size() <= query.limit(), "more keys are listed than the limit");
    answer.keys().forEach(key -> checkRank(key, answer.keys(), upper));
    if (answer.keys().size() < query.limit()) {
      require(
          upper <= (1 + answer.epsilon()) * answer.threshold(),
          "unlisted_upper is too high for a list with room");
    } else if (answer.status() == Status.OK) {
      double leastLower = answer.keys().stream().mapToDouble(ListedKey::lower).min().orElseThrow();
      require(
          upper <= (1 + 3 * query.epsilon()) * Math.max(answer.threshold(), leastLower),
          "unlisted_upper is too high for an ok answer");
    }
  }

  private void checkRank(ListedKey key, List<ListedKey> all, double unlistedUpper) {
    Rank rank = key.rank();
    if (rank == null) {
      return;
    }
    int best = 1;
    int worst = 1;
    for (ListedKey other : all) {
      best += other.lower() > key.upper() ? 1 : 0;
      worst += other.upper() > key.lower() && !other.equals(key) ? 1 : 0;
    }
    require(
        rank.best() >= best
            && (rank.worst() == null ? unlistedUpper >= key.lower() : rank.worst() <= worst),
        "a rank is wider than the bounds show");
  }

  private void checkTime(Answer answer) {
    long afterCloseMs = answer.publishedAtMs() - Epochs.closeMs(answer.epoch());
    require(afterCloseMs >= 0, "published before the close");
    require(
        answer.late() == (answer.revision() == 0 && afterCloseMs > Epochs.DEADLINE_MS),
        "late disagrees with published_at_ms");
  }

  private void require(boolean holds, String otherwise) {
    if (!holds && !faults.contains(otherwise)) {
      faults.add(otherwise);
    }
  }
}
