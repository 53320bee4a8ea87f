package org.highwater.agent.early;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CreditTableTest {

  @Test
  void noKeyGainsAndNoneLosesMoreThanTwiceTheTotalOverTheCapacity() {
    int capacity = 100;
    CreditTable table = new CreditTable(capacity, Integer.BYTES, 1);
    SplittableRandom random = new SplittableRandom(1);
    double[] truth = new double[20_000];
    double total = 0;
    for (int i = 0; i < 200_000; i++) {
      // The heaviest keys come only once the table has long been full.
      int key = (int) Math.pow(truth.length - 10, random.nextDouble()) + (i < 50_000 ? 9 : 0);
      int credit = random.nextInt(1, 1_500);
      table.add(packed(key), credit);
      truth[key] += credit;
      total += credit;
    }

    assertThat(truth[1]).isGreaterThan(4 * total / capacity);
    for (int key = 0; key < truth.length; key++) {
      int entry = table.find(packed(key));
      assertThat(entry == CreditTable.ABSENT ? 0 : table.credit(entry))
          .isBetween(truth[key] - 2 * total / capacity, truth[key]);
    }
  }

  private static byte[] packed(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
