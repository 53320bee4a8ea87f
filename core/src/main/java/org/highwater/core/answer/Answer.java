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
    int version) {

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
   * The matching traffic of one epoch, in the unit of the query's envelope. Bytes and packets are
   * exact. Distinct pairs are estimated from the sampled ones, and count once at each switch.
   */
  public record Traffic(long total, long busiestSwitch) {}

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
   */
  public record ListedKey(List<Object> key, double estimate, double lower, double upper) {}
}
