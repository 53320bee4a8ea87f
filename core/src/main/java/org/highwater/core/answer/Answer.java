package org.highwater.core.answer;

import java.util.List;

/**
 * One revision of one query's answer for one epoch.
 *
 * @param query the query's number
 * @param reason why the answer is degraded; otherwise null
 * @param total the exact sum that a share is taken of; null for an absolute threshold
 * @param epsilon the bound that this answer really achieved
 * @param keys sorted by falling estimate
 */
public record Answer(
    long query,
    long epoch,
    int revision,
    Status status,
    String reason,
    long publishedAtMs,
    boolean late,
    DeviceSet contributors,
    DeviceSet missing,
    Long total,
    double threshold,
    double epsilon,
    double delta,
    List<ListedKey> keys) {

  /** Whether the bound is within what the query asked. */
  public enum Status {
    OK,
    DEGRADED,
    NO_DATA
  }

  /**
   * A key with its interval.
   *
   * @param key a {@code String} for each address or prefix, an {@code Integer} for other fields
   */
  public record ListedKey(List<Object> key, double estimate, double lower, double upper) {}
}
