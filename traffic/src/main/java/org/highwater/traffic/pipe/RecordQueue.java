package org.highwater.traffic.pipe;

import java.util.ArrayDeque;
import org.highwater.core.flow.RecordBatch;

/**
 * A bounded queue of records. Its owner guards it. Memory is taken a batch at a time as needed, and
 * then kept.
 */
public final class RecordQueue {
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();
  private final ArrayDeque<RecordBatch> spare = new ArrayDeque<>();
  private final int mostBatches;

  public RecordQueue(int records) {
    mostBatches = Math.max(2, records / RecordBatch.CAPACITY);
  }

  public boolean isFull() {
    return batches.size() == mostBatches && batches.getLast().isFull();
  }

  /** Copies one row in. It must not be full. */
  public void add(RecordBatch from, int row) {
    if (batches.isEmpty() || batches.getLast().isFull()) {
      batches.addLast(spare.isEmpty() ? new RecordBatch() : spare.pop());
    }
    batches.getLast().add(from, row);
  }

  public void clear() {
    batches.clear();
  }

  /** Replaces the batch's contents with the next records, if any. */
  public void poll(RecordBatch into) {
    into.size = 0;
    RecordBatch head = batches.pollFirst();
    if (head != null) {
      for (int row = 0; row < head.size; row++) {
        into.add(head, row);
      }
      head.size = 0;
      spare.push(head);
    }
  }

  public boolean isEmpty() {
    return batches.isEmpty();
  }
}
