package org.highwater.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EpochTimesTest {
  private static final Instant NOW = Instant.parse("2027-01-05T09:00:00Z");

  @ParameterizedTest
  @CsvSource({
    "3:00, 2027-01-05T03:00:00Z",
    "23:30:07, 2027-01-04T23:30:05Z",
    "10:30+02:00, 2027-01-05T08:30:00Z",
    "2027-01-04 03:00:00Z, 2027-01-04T03:00:00Z",
    "2027-01-04T03:00-05:00, 2027-01-04T08:00:00Z",
    "90m, 2027-01-05T07:30:00Z",
    "359822815, 2027-01-05T01:54:35Z"
  })
  void readsWhatOperatorsWrite(String text, Instant start) {
    assertThat(Epochs.startMs(EpochTimes.epochOf(text, NOW))).isEqualTo(start.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({
    "8:57, 9:02, 2027-01-05 09:02",
    "23:00, 1:00, 2027-01-05 01:00",
    "10:00, 11:00, 2027-01-04 11:00",
    "8:57, 2027-01-04 09:02, 2027-01-04 09:02"
  })
  void aRangeEndsAfterItBegins(String from, String to, String end) {
    assertThat(EpochTimes.endOf(to, NOW).after(EpochTimes.epochOf(from, NOW)))
        .isEqualTo(EpochTimes.epochOf(end, NOW));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0300", "25:00", "1799114075", "yesterday"})
  void refusesWhatCouldBeMisread(String text) {
    assertThatThrownBy(() -> EpochTimes.epochOf(text, NOW)).hasMessageContaining("not a time");
  }
}
