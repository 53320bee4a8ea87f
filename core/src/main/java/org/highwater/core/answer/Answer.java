package org.highwater.core.answer;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One revision of one query's answer for one epoch.
 *
 * @param query the query's number
 * @param reason why the answer is degraded, or was made without the merge; otherwise null
 * @param total the exact sum that a share is taken of; null for an absolute threshold
 * @param epsilon the bound that this answer really achieved
 * @param keys sorted by falling estimate
 * @param sampled the contributors whose packet samples it rests on; if there are any, {@code total}
 *     and a share's {@code threshold} are estimates
 * @param traffic that matched the query at the contributors; null if that is not known
 * @param lists by name, the version of each prefix list that every contributor measured by
 * @param version of the query, from 1
 * @param windowStartEpoch the first epoch that it covers; {@code epoch} is the last
 * @param gaps by epoch of the window, the contributors that do not count in it; no set is empty
 * @param unlistedUpper no unlisted key's true value is above this; null unless the query has a
 *     limit
 * @param leftOut the missing switches that did report, but had sampled none of its traffic
 * @param pane of a window, on its way to the log; no reader of the answer gets it
 */
public record Answer(
    long query,
    long epoch,
    int revision,
    Status status,
    @Nullable String reason,
    long publishedAtMs,
    boolean late,
    DeviceSet contributors,
    DeviceSet missing,
    @Nullable Long total,
    double threshold,
    double epsilon,
    double delta,
    List<ListedKey> keys,
    @Nullable Traffic traffic,
    Map<String, Integer> lists,
    DeviceSet sampled,
    int version,
    long windowStartEpoch,
    Map<Long, DeviceSet> gaps,
    @Nullable Double unlistedUpper,
    DeviceSet leftOut,
    @Nullable SavedPane pane) {

  /** An answer as its readers have it. */
  public Answer(
      long query,
      long epoch,
      int revision,
      Status status,
      @Nullable String reason,
      long publishedAtMs,
      boolean late,
      DeviceSet contributors,
      DeviceSet missing,
      @Nullable Long total,
      double threshold,
      double epsilon,
      double delta,
      List<ListedKey> keys,
      @Nullable Traffic traffic,
      Map<String, Integer> lists,
      DeviceSet sampled,
      int version,
      long windowStartEpoch,
      Map<Long, DeviceSet> gaps,
      @Nullable Double unlistedUpper) {
    this(
        query,
        epoch,
        revision,
        status,
        reason,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        keys,
        traffic,
        lists,
        sampled,
        version,
        windowStartEpoch,
        gaps,
        unlistedUpper,
        DeviceSet.EMPTY,
        null);
  }

  /** An answer over one epoch, with no limit. */
  public Answer(
      long query,
      long epoch,
      int revision,
      Status status,
      @Nullable String reason,
      long publishedAtMs,
      boolean late,
      DeviceSet contributors,
      DeviceSet missing,
      @Nullable Long total,
      double threshold,
      double epsilon,
      double delta,
      List<ListedKey> keys,
      @Nullable Traffic traffic,
      Map<String, Integer> lists,
      DeviceSet sampled,
      int version) {
    this(
        query,
        epoch,
        revision,
        status,
        reason,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        keys,
        traffic,
        lists,
        sampled,
        version,
        epoch,
        Map.of(),
        null);
  }

  /** An answer that does not state its matching traffic. */
  public Answer(
      long query,
      long epoch,
      int revision,
      Status status,
      @Nullable String reason,
      long publishedAtMs,
      boolean late,
      DeviceSet contributors,
      DeviceSet missing,
      @Nullable Long total,
      double threshold,
      double epsilon,
      double delta,
      List<ListedKey> keys) {
    this(
        query,
        epoch,
        revision,
        status,
        reason,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        keys,
        null,
        Map.of(),
        DeviceSet.EMPTY,
        1);
  }

  /**
   * The switches that do not count in its own epoch, though the rest of its window may have some.
   */
  public DeviceSet missingInLastEpoch() {
    return gaps.containsKey(epoch) ? missing.plus(gaps.get(epoch)) : missing;
  }

  public Answer withWindow(long startEpoch, Map<Long, DeviceSet> lacking) {
    return new Answer(
        query,
        epoch,
        revision,
        status,
        reason,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        keys,
        traffic,
        lists,
        sampled,
        version,
        startEpoch,
        lacking,
        unlistedUpper,
        leftOut,
        pane);
  }

  public Answer withKeys(List<ListedKey> listed, @Nullable Double upperOfOthers) {
    return new Answer(
        query,
        epoch,
        revision,
        status,
        reason,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        listed,
        traffic,
        lists,
        sampled,
        version,
        windowStartEpoch,
        gaps,
        upperOfOthers,
        leftOut,
        pane);
  }

  /** With a window's pane, and the fields that come from its panes. */
  public Answer withPane(
      SavedPane saved, @Nullable String why, Traffic ofLastEpoch, DeviceSet sampledInAny) {
    return new Answer(
        query,
        epoch,
        revision,
        status,
        why,
        publishedAtMs,
        late,
        contributors,
        missing,
        total,
        threshold,
        epsilon,
        delta,
        keys,
        ofLastEpoch,
        lists,
        sampledInAny,
        version,
        windowStartEpoch,
        gaps,
        unlistedUpper,
        leftOut,
        saved);
  }

  /**
   * From its first epoch to its last: fewer than its query's window while that is still filling.
   */
  public int spannedEpochs() {
    return (int) (epoch - windowStartEpoch + 1);
  }

  /** Those of them in which any switch counts. A forced start can lose an epoch for all. */
  public int coveredEpochs() {
    long empty = gaps.values().stream().filter(gap -> gap.containsAll(contributors)).count();
    return (int) Math.max(1, spannedEpochs() - empty);
  }

  public DeviceSet contributorsOfLastEpoch() {
    DeviceSet lacking = gaps.get(epoch);
    return lacking == null ? contributors : contributors.minus(lacking);
  }

  /**
   * The matching traffic of one epoch, in the unit of the query's envelope. Bytes and packets are
   * exact. Distinct pairs are estimated from the sampled ones, and count once at each switch.
   *
   * @param pricedTotal the traffic that the reports stand for one by one, which is what costs. It
   *     is less than the total where many pairs of a huge key shared a report
   * @param pricedBusiest the same at the switch that has most of it
   */
  public record Traffic(long total, long busiestSwitch, long pricedTotal, long pricedBusiest) {
    public Traffic(long total, long busiestSwitch) {
      this(total, busiestSwitch, total, busiestSwitch);
    }

    public Traffic priced() {
      return new Traffic(pricedTotal, pricedBusiest);
    }
  }

  /** Whether the bound is within what the query asked. */
  public enum Status {
    OK,
    DEGRADED,
    NO_DATA
  }

  /**
   * A key with its interval.
   *
   * @param key a {@code String} for each address, prefix or label, and an {@code Integer} for other
   *     fields; but a {@code Long} for an interface index from 2³¹ on
   * @param threshold the key's own; null unless the query's threshold is by label
   * @param rank null unless the query has a limit
   * @param partUpper in a range, the most that any one prefix of the longest length inside the key
   *     can have; null if the key is of that length, or this is not known
   */
  public record ListedKey(
      List<Object> key,
      double estimate,
      double lower,
      double upper,
      @Nullable Double threshold,
      @Nullable Rank rank,
      @Nullable Double partUpper) {
    public ListedKey(
        List<Object> key,
        double estimate,
        double lower,
        double upper,
        @Nullable Double threshold,
        @Nullable Rank rank) {
      this(key, estimate, lower, upper, threshold, rank, null);
    }

    public ListedKey(
        List<Object> key, double estimate, double lower, double upper, @Nullable Double threshold) {
      this(key, estimate, lower, upper, threshold, null);
    }

    public ListedKey(List<Object> key, double estimate, double lower, double upper) {
      this(key, estimate, lower, upper, null);
    }

    ListedKey withRank(Rank other) {
      return new ListedKey(key, estimate, lower, upper, threshold, other, partUpper);
    }

    public ListedKey withPartUpper(double most) {
      return new ListedKey(key, estimate, lower, upper, threshold, rank, most);
    }
  }
}
