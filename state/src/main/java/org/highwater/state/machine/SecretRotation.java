package org.highwater.state.machine;

import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.message.SavedSecret;

/**
 * Decides when the secret changes by which all switches sample pairs for distinct counts. Whoever
 * knows it can choose traffic that is never sampled (docs/security.md). The next secret is
 * announced a day ahead, as soon as the last has taken effect, so a switch that is cut off still
 * agrees with the others. Each minute has its own secret, which is derived from the day's. When a
 * node that knows the schedule is revoked or removed, or its certificate expires, which is an
 * <em>exposure</em>, a new secret takes effect at the first epoch that every switch can hear of, as
 * a new query does.
 *
 * <p>That secret comes in a command of its own, after the revocation: a revoked coordinator still
 * receives the entry that revokes it. Any thread may call the public methods.
 */
public final class SecretRotation {

  /** A day. Chosen by hand: longer than nearly any cut or outage. */
  private static final int EPOCHS_PER_SECRET = 86_400_000 / Epochs.LENGTH_MS;

  /** The present and the announced secrets are all spent within this time. */
  public static final long KNOWN_AHEAD_MS = 2L * EPOCHS_PER_SECRET * Epochs.LENGTH_MS;

  private final NavigableSet<Long> expiriesMs = new ConcurrentSkipListSet<>();
  private volatile HashSecrets secrets;
  private volatile long exposures;
  private volatile long exposuresAnswered;

  SecretRotation(SavedQueries saved) {
    List<HashSecrets.Secret> schedule =
        saved.getSecretsList().stream()
            .map(
                one ->
                    new HashSecrets.Secret(
                        one.getVersion(), one.getFirstEpoch(), one.getValue(), one.getInherited()))
            .toList();
    secrets = schedule.isEmpty() ? HashSecrets.of(saved.getSecret()) : new HashSecrets(schedule);
    expiriesMs.addAll(saved.getExpiriesMsList());
    exposures = saved.getExposures();
    exposuresAnswered = saved.getExposuresAnswered();
  }

  HashSecrets secrets() {
    return secrets;
  }

  public long exposures() {
    return exposures;
  }

  /** Notes that someone who is no longer trusted may know every secret so far. */
  void expose() {
    exposures++;
  }

  /** Notes exposures to come. */
  void expectExpiries(List<Long> timesMs) {
    expiriesMs.addAll(timesMs);
  }

  public boolean expectsExpiry(long timeMs) {
    return expiriesMs.contains(timeMs);
  }

  void passExpiries(long nowMs) {
    if (expiriesMs.removeIf(timeMs -> timeMs <= nowMs)) {
      expose();
    }
  }

  /** Whether an exposure has yet to be followed by a new secret. */
  public boolean isExposed() {
    return exposures > exposuresAnswered;
  }

  /** The version of the plan that first had the newest secret. */
  public long newestVersion() {
    return secrets.newest().version();
  }

  public boolean isDue(long presentEpoch) {
    return isExposed() || !secrets.changesAfter(presentEpoch);
  }

  /** Whether the command is wanted: a second copy is not, nor one from before an exposure. */
  boolean accepts(RotateSecret command, long presentEpoch) {
    return command.getExposures() == exposures && isDue(presentEpoch);
  }

  /**
   * @param version of the plan that will carry the new secret
   * @param earliestEpoch the first that every switch can hear of in time
   * @param oldestEpoch the first whose answers can still change
   */
  void rotate(RotateSecret command, long version, long earliestEpoch, long oldestEpoch) {
    // Nothing is derived from a cluster's first secret, so it holds for only a minute.
    int epochs =
        command.getDayAhead() && secrets.newest().version() != 0
            ? EPOCHS_PER_SECRET
            : HashSecrets.EPOCHS_PER_MINUTE;
    long firstEpoch = earliestEpoch + (exposures > exposuresAnswered ? 0 : epochs - 1);
    long inherited =
        command.getKeepsSecretOfWindows() && !isExposed() ? secrets.newest().valueForWindows() : 0;
    secrets =
        secrets.with(
            new HashSecrets.Secret(version, firstEpoch, command.getSecret(), inherited),
            oldestEpoch);
    exposuresAnswered = exposures;
  }

  SavedQueries.Builder addTo(SavedQueries.Builder saved) {
    saved
        .setExposures(exposures)
        .setExposuresAnswered(exposuresAnswered)
        .addAllExpiriesMs(expiriesMs);
    for (HashSecrets.Secret secret : secrets.schedule()) {
      saved.addSecrets(
          SavedSecret.newBuilder()
              .setVersion(secret.version())
              .setFirstEpoch(secret.firstEpoch())
              .setValue(secret.value())
              .setInherited(secret.inherited()));
    }
    return saved;
  }
}
