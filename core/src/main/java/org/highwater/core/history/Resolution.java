package org.highwater.core.history;

import java.util.Optional;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;

/**
 * A length of step that is stored, finest first. Series count time in whole minutes of Unix time,
 * and a step begins at a multiple of its length. The ordinal is stored.
 */
public enum Resolution {
  MINUTE(1, 2),
  FIVE_MINUTES(5, 40),
  HOUR(60, Query.MAX_KEEP_DAYS);

  public static final int MS_A_MINUTE = 60_000;
  public static final int EPOCHS_A_MINUTE = MS_A_MINUTE / Epochs.LENGTH_MS;
  public static final int MINUTES_A_DAY = 24 * 60;

  private final int minutes;
  private final int days;

  Resolution(int minutes, int days) {
    this.minutes = minutes;
    this.days = days;
  }

  public int minutes() {
    return minutes;
  }

  /** For how many days its steps are kept, of a series that is kept for so many. */
  public int daysKept(int keepDays) {
    return Math.min(days, keepDays);
  }

  /** The first minute of the step that holds this one. */
  public long startOf(long minute) {
    return minute - Math.floorMod(minute, minutes);
  }

  public Optional<Resolution> finer() {
    return this == MINUTE ? Optional.empty() : Optional.of(values()[ordinal() - 1]);
  }

  public Optional<Resolution> coarser() {
    return this == HOUR ? Optional.empty() : Optional.of(values()[ordinal() + 1]);
  }

  /** The coarsest whose steps add up to a step of so many minutes. */
  public static Resolution dividing(long stepMinutes) {
    return stepMinutes % HOUR.minutes == 0
        ? HOUR
        : stepMinutes % FIVE_MINUTES.minutes == 0 ? FIVE_MINUTES : MINUTE;
  }
}
