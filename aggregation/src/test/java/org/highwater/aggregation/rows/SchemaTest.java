package org.highwater.aggregation.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.plan.Plan;
import org.junit.jupiter.api.Test;

class SchemaTest {
  private static final long EPOCH = 20;

  @Test
  void rowsThatWerePartitionedByAnotherSecretAreDecodedAgain() {
    Schema schema = new Schema(plan(1), EPOCH);

    assertThat(schema.covers(plan(1), EPOCH)).isTrue();
    assertThat(schema.covers(plan(2), EPOCH)).isFalse();
  }

  @Test
  void eachEpochAndSecretHasItsOwnCoins() {
    assertThat(
            List.of(
                new Schema(plan(1), EPOCH),
                new Schema(plan(2), EPOCH),
                new Schema(plan(1), EPOCH + 1)))
        .extracting(Schema::couponSeed)
        .doesNotHaveDuplicates();
  }

  private static Plan plan(long secret) {
    return new Plan(1, 1, 0, secret, 1, List.of());
  }
}
