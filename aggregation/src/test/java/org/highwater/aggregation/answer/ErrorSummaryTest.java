package org.highwater.aggregation.answer;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.Answer;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.api.Test;

class ErrorSummaryTest {
  @Test
  void pairsThatSharedReportsCrossBetweenCoordinatorsBesideTheirPrice() {
    ErrorSummary all = new ErrorSummary();

    all.add(fromAnotherCoordinator(1, 3_000, 4));
    all.add(fromAnotherCoordinator(2, 6_000, 1));

    assertThat(all.trafficInPairs()).isEqualTo(new Answer.Traffic(24_000, 16_000, 12_000, 8_000));
  }

  private static ErrorSummary fromAnotherCoordinator(int device, long reports, double pairsACell) {
    ErrorSummary declared = new ErrorSummary();
    declared.addPairs(
        Summary.ofPairs(reports, 0, 0, true).withPairsACell(pairsACell),
        device,
        PairSampling.LOSSY);
    return ErrorSummary.parse(declared.toBytes());
  }
}
