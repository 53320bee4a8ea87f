package org.highwater.core.plan;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Hashing;
import org.highwater.core.time.Epochs;

/**
 * The secrets that seed the hashes which all switches must agree on, and the epochs that each is
 * for. Whoever knows an epoch's secret can choose traffic that its distinct counts miss, so the
 * secret is replaced regularly, and whenever a node that knew it is revoked.
 *
 * @param schedule not empty, and by rising first epoch; each holds until the next begins
 */
public record HashSecrets(List<Secret> schedule) {
  public static final int EPOCHS_PER_MINUTE = 60_000 / Epochs.LENGTH_MS;

  /**
   * One secret.
   *
   * @param version of the plan that first had it, which names it without giving it away
   * @param inherited the {@link #valueForWindows} that it has taken over; 0 if it has its own
   */
  public record Secret(long version, long firstEpoch, long value, long inherited) {
    public Secret(long version, long firstEpoch, long value) {
      this(version, firstEpoch, value, 0);
    }

    /**
     * What the pairs of windows are sampled by. A pair counts once in a window only if its hash
     * stays the same, so this changes only when a node that knew it is dismissed.
     */
    public long valueForWindows() {
      return inherited != 0 ? inherited : derived(-1);
    }

    /**
     * What pairs are sampled by in an epoch. It changes every minute, and whoever works one out
     * from the answers learns nothing of the next. A cluster's first secret is used as it is.
     */
    public long valueIn(long epoch) {
      return version == 0 ? value : derived(epoch / EPOCHS_PER_MINUTE);
    }

    private long derived(long purpose) {
      return Hashing.digest(ByteBuffer.allocate(16).putLong(value).putLong(purpose).array());
    }

    @Override
    public String toString() {
      return "secret " + version + " from epoch " + firstEpoch;
    }
  }

  public HashSecrets {
    schedule = List.copyOf(schedule);
    if (schedule.isEmpty()) {
      throw new IllegalArgumentException("a plan needs a hash secret");
    }
  }

  /** A cluster's first secret, which holds for every epoch. */
  public static HashSecrets of(long value) {
    return new HashSecrets(List.of(new Secret(0, 0, value)));
  }

  /** The oldest secret also stands for the epochs before it, whose answers are final. */
  public Secret inForce(long epoch) {
    Secret found = schedule.get(0);
    for (Secret secret : schedule) {
      found = secret.firstEpoch() <= epoch ? secret : found;
    }
    return found;
  }

  /** Whether some secret has yet to take effect in this epoch. */
  public boolean changesAfter(long epoch) {
    return newest().firstEpoch() > epoch;
  }

  public Secret newest() {
    return schedule.get(schedule.size() - 1);
  }

  /**
   * Adds a secret, which displaces any that were to begin with or after it.
   *
   * @param oldestEpoch secrets that ended before this epoch are left out
   */
  public HashSecrets with(Secret next, long oldestEpoch) {
    List<Secret> kept = new ArrayList<>(schedule);
    kept.subList(0, kept.indexOf(inForce(oldestEpoch))).clear();
    kept.removeIf(secret -> secret.firstEpoch() >= next.firstEpoch());
    kept.add(next);
    return new HashSecrets(kept);
  }
}
