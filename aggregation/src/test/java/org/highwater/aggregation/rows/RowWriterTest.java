package org.highwater.aggregation.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.plan.Plan;
import org.junit.jupiter.api.Test;

class RowWriterTest {
  @Test
  void aThreadKeepsNoBuffersOfACountThatHasLeftThePlan() {
    RowWriter.SCRATCH.get().ofPairs.put(7, new RowBuffers());
    Schema without = new Schema(new Plan(1, 1, 0, 1, 1, List.of()), 20);

    new RowWriter(without, List.of(), List.of()).writeAll();

    assertThat(RowWriter.SCRATCH.get().ofPairs.containsKey(7)).isFalse();
  }
}
