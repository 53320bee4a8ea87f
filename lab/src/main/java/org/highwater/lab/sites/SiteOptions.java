package org.highwater.lab.sites;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that spread a lab over sites. */
public final class SiteOptions {
  private static final int USUAL_ROUND_TRIP_MS = 90;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Deal coordinators and switch processes over so many sites. Needs root.")
  int count = 1;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      split = ",",
      description =
          "Between any two sites (default: "
              + USUAL_ROUND_TRIP_MS
              + "), or one for each pair, as 60,90,200 for 0-1, 0-2 and 1-2.")
  @Nullable List<Integer> roundTripsMs;

  @Option(
      names = "--loss-percent",
      paramLabel = "P",
      description = "Of the packets between sites, such as 0.01.")
  double lossPercent;

  public Sites sites() {
    return new Sites(
        count,
        Objects.requireNonNullElse(roundTripsMs, List.of(USUAL_ROUND_TRIP_MS)),
        lossPercent,
        false);
  }
}
