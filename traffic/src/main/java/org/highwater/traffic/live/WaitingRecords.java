package org.highwater.traffic.live;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Records that cannot be given an epoch yet, in the order of their arrival, each with a note. */
public final class WaitingRecords<T> {
  /** Chosen, not measured: 65,536 records, which take about 12 MB with their notes. */
  private static final int MAX_PAGES = 256;

  private record Page<T>(RecordBatch records, List<T> notes) {}

  private final Deque<Page<T>> pages = new ArrayDeque<>();

  /**
   * Keeps a copy of the batch's first record. If that displaces the oldest ones, it returns the
   * note of the last of those.
   */
  public @Nullable T add(RecordBatch one, T note) {
    if (pages.isEmpty() || pages.getLast().records().isFull()) {
      pages.add(new Page<>(new RecordBatch(), new ArrayList<>()));
    }
    pages.getLast().records().add(one, 0);
    pages.getLast().notes().add(note);
    return pages.size() > MAX_PAGES ? pages.remove().notes().getLast() : null;
  }

  public boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Gives up each record, in a batch of its own. */
  public void drain(BiConsumer<RecordBatch, T> taker) {
    for (Page<T> page = pages.poll(); page != null; page = pages.poll()) {
      RecordBatch one = new RecordBatch();
      for (int row = 0; row < page.records().size; row++) {
        one.size = 0;
        one.add(page.records(), row);
        taker.accept(one, page.notes().get(row));
      }
    }
  }

  public void clear() {
    pages.clear();
  }
}
