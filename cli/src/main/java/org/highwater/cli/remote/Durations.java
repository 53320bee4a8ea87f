package org.highwater.cli.remote;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code 30s}, {@code 5m}, {@code 2h} or {@code 90d}. */
public final class Durations implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("[1-9][0-9]{0,5}[smhd]")) {
      throw new TypeConversionException("'" + text + "' is not a duration like 30s, 5m, 2h or 90d");
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
