package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.RecordBatch;

/**
 * Recognizes records that every filter is sure to treat as it does one example, in less time than
 * it takes to classify them. It may miss some. One thread at a time uses it.
 */
public sealed interface Likeness {
  /** Makes the mark of each other record negative. */
  void markOthers(RecordBatch batch, long[] marks);

  /** The column of headers. */
  Function<RecordBatch, long[]> HEADERS = batch -> batch.header;

  /** The records whose header has the example's bits under a mask. */
  static SameBits ofHeader(long mask, long example) {
    return new SameBits(HEADERS, mask, example);
  }

  /** Whether all of these together recognize seven eighths of a batch. */
  static boolean fitMostOf(List<Likeness> all, RecordBatch batch) {
    long[] marks = new long[batch.size];
    all.forEach(each -> each.markOthers(batch, marks));
    return 8 * LongStream.of(marks).filter(mark -> mark < 0).count() <= batch.size;
  }

  /** The records whose column has the example's bits under a mask. */
  record SameBits(Function<RecordBatch, long[]> column, long mask, long example)
      implements Likeness {
    @Override
    public void markOthers(RecordBatch batch, long[] marks) {
      long[] values = column.apply(batch);
      for (int row = 0, size = batch.size; row < size; row++) {
        long differing = (values[row] ^ example) & mask;
        marks[row] |= differing | -differing;
      }
    }
  }

  /** The records for which 16 bits of a column are outside a set. The set takes 8 kB. */
  final class OutsideSet implements Likeness {
    static final int VALUES = 1 << Character.SIZE;

    private final Function<RecordBatch, long[]> column;
    private final int shift;
    private final long[] others;

    OutsideSet(Function<RecordBatch, long[]> column, int shift, BitSet others) {
      this.column = column;
      this.shift = shift;
      this.others = Arrays.copyOf(others.toLongArray(), VALUES / Long.SIZE);
    }

    @Override
    public void markOthers(RecordBatch batch, long[] marks) {
      long[] values = column.apply(batch);
      long[] words = others;
      for (int row = 0, size = batch.size; row < size; row++) {
        int value = (int) (values[row] >>> shift);
        marks[row] |= words[value >>> 6 & (words.length - 1)] << ~value;
      }
    }
  }

  /** The records in the example's own interval of a field. */
  final class SameInterval implements Likeness {
    private final FieldIndex index;
    private final int example;
    private final int[] numbers = new int[RecordBatch.CAPACITY];
    private final int[] rest = new int[RecordBatch.CAPACITY + Lanes.PADDING];

    SameInterval(FieldIndex index, int example) {
      this.index = index;
      this.example = example;
    }

    @Override
    public void markOthers(RecordBatch batch, long[] marks) {
      index.lookUp(batch, 0, batch.size, numbers, rest);
      for (int row = 0, size = batch.size; row < size; row++) {
        marks[row] |= -(numbers[row] ^ example);
      }
    }
  }
}
