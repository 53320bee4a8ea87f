package org.highwater.cli.remote;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time, or an epoch's number, and gives the epoch. */
public final class EpochTimes implements ITypeConverter<Long> {
  public static final String HELP =
      "03:00, '2027-01-05 03:00' (UTC, or add an offset such as +02:00), 10m (ago), or an epoch.";

  private static final Pattern TIME =
      Pattern.compile(
          "(?:(?<date>\\d{4}-\\d\\d-\\d\\d)[T ])?(?<time>\\d\\d?:[\\d:.]+) ?(?<zone>Z|[+-][\\d:]+)?");

  /**
   * The end of a range.
   *
   * @param recursDaily whether it was written as a time without a date
   */
  public record End(long epoch, boolean recursDaily) {
    /** A range that has begun may end at a time that the clock has yet to show. */
    public long after(@Nullable Long fromEpoch) {
      return recursDaily && fromEpoch != null && epoch < fromEpoch
          ? epoch + Duration.ofDays(1).toMillis() / Epochs.LENGTH_MS
          : epoch;
    }
  }

  /** Reads the end of a range. */
  public static final class Ends implements ITypeConverter<End> {
    @Override
    public End convert(String text) {
      return endOf(text, Instant.now());
    }
  }

  static End endOf(String text, Instant now) {
    Matcher parts = TIME.matcher(text);
    return new End(epochOf(text, now), parts.matches() && parts.group("date") == null);
  }

  @Override
  public Long convert(String text) {
    return epochOf(text, Instant.now());
  }

  /** A time without a date is the last time that the clock showed it. */
  static long epochOf(String text, Instant now) {
    // A smaller number is more likely a year, or 0300, than an epoch before 1985.
    if (text.matches("0|[0-9]{9}")) {
      return Long.parseLong(text);
    }
    if (text.matches("[0-9]+[smhd]")) {
      return Epochs.at(now.minus(new Durations().convert(text)).toEpochMilli());
    }
    Matcher parts = TIME.matcher(text);
    try {
      if (parts.matches()) {
        ZoneOffset zone = ZoneOffset.of(parts.group("zone") == null ? "Z" : parts.group("zone"));
        LocalTime time = LocalTime.parse(parts.group("time").replaceFirst("^\\d:", "0$0"));
        LocalDate date = LocalDate.ofInstant(now, zone);
        if (parts.group("date") != null) {
          date = LocalDate.parse(parts.group("date"));
        } else if (date.atTime(time).toInstant(zone).isAfter(now)) {
          date = date.minusDays(1);
        }
        return Epochs.at(date.atTime(time).toInstant(zone).toEpochMilli());
      }
    } catch (DateTimeException e) {
      // The message below says more than the parser's.
    }
    throw new TypeConversionException("'" + text + "' is not a time. Write " + HELP);
  }
}
