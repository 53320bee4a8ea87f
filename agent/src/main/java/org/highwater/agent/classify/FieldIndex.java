package org.highwater.agent.classify;

import org.highwater.core.flow.RecordBatch;

/** For any value of one field, the row of the filters that it satisfies. */
interface FieldIndex {
  FilterSets rows();

  /**
   * Writes each record's row number.
   *
   * @param rest working space
   */
  void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest);
}
