package org.highwater.lab.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/**
 * An acknowledged query.
 *
 * @param versions those that are known, from the first, in the order of their numbers
 * @param lastEpoch as its cancel said, or else the end of time
 * @param requestedMs when its first attempt was sent
 * @param acknowledgedMs when its first 201 arrived
 * @param cancelledMs when its cancel was first acknowledged, or else the end of time
 */
public record AcknowledgedQuery(
    String id,
    String name,
    List<Version> versions,
    long lastEpoch,
    long requestedMs,
    long acknowledgedMs,
    long cancelledMs) {
  /** What the query asks from an epoch on, with the envelope that this version was first given. */
  public record Version(int number, long fromEpoch, Query query, Envelope envelope) {}

  public Version first() {
    return versions.getFirst();
  }

  public long firstEpoch() {
    return first().fromEpoch();
  }

  public Version versionIn(long epoch) {
    Version found = first();
    for (Version version : versions) {
      found = version.fromEpoch() <= epoch ? version : found;
    }
    return found;
  }

  /** The first epochs of those edits with which the query's window may start again. */
  public Set<Long> restartEpochs() {
    Set<Long> epochs = new HashSet<>();
    for (int i = 1; i < versions.size(); i++) {
      Query before = versions.get(i - 1).query();
      Query after = versions.get(i).query();
      if (!after.filter().equals(before.filter())
          || !after.threshold().isSameKindAs(before.threshold())
          || after.threshold().value() < before.threshold().value()
          || after.threshold().atLeast() < before.threshold().atLeast()
          || after.epsilon() < before.epsilon()
          || after.delta() < before.delta()) {
        epochs.add(versions.get(i).fromEpoch());
      }
    }
    return epochs;
  }
}
