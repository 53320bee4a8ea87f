package org.highwater.lab.bench.score;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run.
 *
 * @param format rises if a figure's meaning ever changes
 * @param recorded whether the reports came from a recording, and not from running switches
 * @param machine the one that the benchmark ran on
 * @param promises what every run must show
 * @param criteria what this scenario must show as well
 * @param backlogs null unless the run waited until its epochs were finished
 */
public record Scorecard(
    int format,
    String scenario,
    boolean recorded,
    String machine,
    int coordinators,
    List<Check> promises,
    List<Check> criteria,
    Figures figures,
    @Nullable Backlogs backlogs) {
  public static final int FORMAT = 1;

  public Scorecard {
    if (backlogs != null) {
      promises = Stream.concat(promises.stream(), backlogs.promises().stream()).toList();
      criteria = Stream.concat(criteria.stream(), backlogs.criteria().stream()).toList();
    }
  }

  public boolean keptPromises() {
    return promises.stream().allMatch(Check::passed);
  }

  public boolean metCriteria() {
    return criteria.stream().allMatch(Check::passed);
  }

  /** Figures that are infinite or unknown are the strings "Infinity" and "NaN". */
  public String json() {
    try {
      return new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .writerWithDefaultPrettyPrinter()
          .writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String table() {
    return ScorecardText.of(this);
  }
}
