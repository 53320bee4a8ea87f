package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedCellsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "1000, 1, 0.02",
    "5000, 1, 0.06",
    "10000, 1, 0.08",
    "20000, 1, 0.05",
    "200000, 1, 0.03",
    "200000, 8, 0.05",
    "200000, 100, 0.03"
  })
  void pairsAreEstimatedHoweverManyShareACell(int pairs, int keys, double usualError) {
    DoubleSummaryStatistics parts =
        DoubleStream.generate(() -> estimate(pairs, keys) / pairs).limit(30).summaryStatistics();
    assertThat(parts.getAverage()).isCloseTo(1, within(usualError));
    assertThat(parts.getMin()).isGreaterThan(0.85);
    assertThat(parts.getMax()).isLessThan(1.1);
  }

  private double estimate(int pairs, int keys) {
    SharedCells cells = new SharedCells(1);
    BitSet seen = new BitSet();
    int reports = 0;
    for (int pair = 0; pair < pairs; pair++) {
      long hash = random.nextLong();
      int cell = (int) PairSampling.shortCoupon(hash) * keys + pair % keys;
      if (!seen.get(cell)) {
        seen.set(cell);
        if (random.nextDouble() < PairSampling.LOSSY_PASS) {
          cells.note(0, hash, PairSampling.LOSSY.hashCut(0), 1);
          reports++;
        }
      }
    }
    Summary summary =
        Summary.ofPairs(reports, 0, 0, true).withPairsACell(cells.pairsACell(0, reports));
    return reports * summary.pairsACell() / PairSampling.LOSSY_PASS;
  }
}
