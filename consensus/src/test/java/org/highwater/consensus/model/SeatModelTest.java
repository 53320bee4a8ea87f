package org.highwater.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * For other bounds: {@code -Dmodel.bounds="seats=5 entries=1 stands=2" -Dmodel.slotBits=26}, or
 * {@code -Dmodel.walks=1000000}. journal/recovery-with-seats.md lists those that were run.
 */
@Tag("slow")
class SeatModelTest {
  static Stream<String> bounds() {
    return Optional.ofNullable(System.getProperty("model.bounds"))
        .map(Stream::of)
        .orElseGet(
            () -> Stream.of("allow=MEMORY_BACK", "entries=1 stands=1 allow=NEW_MACHINE,CLONE"));
  }

  @ParameterizedTest
  @MethodSource("bounds")
  void noHistoryWithinTheBoundsLosesData(String bounds) {
    Explorer.Finding finding = new Explorer(Bounds.parse(bounds)).exhaust();
    assertThat(finding.loss()).isEmpty();
    assertThat(finding.worlds()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noRandomHistoryWithManyFaultsLosesData(int seats) {
    Bounds bounds =
        Bounds.parse(
            "seats="
                + seats
                + " faults=4 disks=3 terms=3 entries=4 claims=3 allow=COPIED_DISK,NEW_MACHINE,CLONE");
    assertThat(new Explorer(bounds).walk(Integer.getInteger("model.walks", 2_000)).loss())
        .isEmpty();
  }

  @Test
  void theSearchFindsALossIfARuleIsLeftOut() {
    assertThat(new Explorer(Bounds.parse("without=FULL_ROLL_CALL")).exhaust().loss()).isNotEmpty();
  }

  /** The search found these histories. X is the second machine of a seat. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SUSPICION | faults=1 | C STAND, C ASK B, C APPEND, C SEND B, C FIRST_DISK, C STAND, C ASK A, C APPEND, C SEND B
      FULL_ROLL_CALL | faults=1 | C STAND, C ASK B, C APPEND, C SEND B, C FIRST_DISK, C POLL A, C POLL A, C STAND, C ASK A, C APPEND, C SEND B
      MINIMUM_LOG | faults=1 | A APPEND, A SEND C, C FIRST_DISK, C POLL B, C POLL A, C POLL B, C POLL A, C STAND, C ASK B, C APPEND, C SEND B
      SECOND_POLL | faults=3 allow=CLONE | X CLONE, B REBOOT, X POLL B, B FIRST_DISK, B POLL C, C STAND, B POLL A, X POLL A, C ASK B, C APPEND, C SEND B, A APPEND, A SEND X
      MARK | faults=1 | C STAND, C ASK B, C APPEND, C SEND B, C RESUME, C STAND, C ASK A, C APPEND, C SEND B
      IGNORING_FINS | faults=2 | C STAND, C ASK B, C APPEND, C SEND B, C FIRST_DISK, A APPEND, A FIN, C POLL A, C POLL A, A SEND C
      RUNS | allow=NEW_MACHINE | C STAND, X NEW_MACHINE, X POLL B, X POLL A, X POLL B, X POLL A, X STAND, X ASK B, X APPEND, X SEND B, C ASK A, C APPEND, C SEND B
      DROPPING_VOTES | seats=5 | E STAND, E ASK D, D FIRST_DISK, D POLL C, D POLL B, D POLL A, D POLL C, E ASK C, E APPEND, E SEND C, D POLL B, D POLL A, A APPEND, A SEND D, E SEND D, A SEND B
      DISPLACEMENT | faults=2 allow=NEW_MACHINE | X NEW_MACHINE, X POLL B, X POLL A, X POLL B, X POLL A, B TELL C, A APPEND, A SEND X, A FIRST_DISK, C CLAIM_AGAIN, C POLL B, C POLL A, C POLL B, C POLL A, C STAND, C ASK B, C APPEND, C SEND B
      MONOTONIC_TIME | allow=MEMORY_BACK | C STAND, C COPY, C ASK B, C APPEND, C SEND B, C MEMORY_BACK, C ASK A, C APPEND, C SEND B
      SAME_ADDRESS | faults=2 allow=NEW_MACHINE | X NEW_MACHINE, X POLL B, X POLL A, X POLL B, X POLL A, B TELL C, A APPEND, A SEND X, A FIRST_DISK, C CLAIM_AGAIN, C COUNT_AS_EMPTY, C POLL B, C POLL A, C POLL B, C POLL A, C STAND, C ASK B, C APPEND, C SEND B
      LAST_COPY | faults=2 disks=2 | C STAND, C ASK B, C APPEND, C SEND B, C FIRST_DISK, B FIRST_DISK, C POLL B, C POLL A, C POLL B, C POLL A, A APPEND, A SEND C
      """)
  void eachRulePreventsALoss(String rule, String bounds, String history) {
    assertThat(new Explorer(Bounds.parse(bounds + " without=" + rule)).losesDataBy(history))
        .isTrue();
    assertThat(new Explorer(Bounds.parse(bounds)).losesDataBy(history)).isFalse();
  }
}
