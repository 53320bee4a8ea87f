package org.highwater.aggregation.rows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.highwater.aggregation.pages.Lane;
import org.highwater.aggregation.pages.Pages;

/**
 * A partition's rows of one shape: sorted runs, each with a directory of its buckets, and then
 * those that have come since the last sort. Its user locks it.
 */
final class SortedLane {
  /** About so many words of a run, two cache lines, have an entry in its directory. */
  private static final int WORDS_PER_ENTRY = 16;

  /**
   * @param sort the number of the sort that made it
   * @param starts where each bucket begins, in words from {@code first}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Run(int sort, int first, Buckets buckets, int[] starts) {}

  private final RowFormat format;
  private final Lane lane;
  private final List<Run> runs = new ArrayList<>();
  private int sortedWords;

  SortedLane(RowFormat format, Pages pages) {
    this.format = format;
    lane = new Lane(pages);
  }

  /** Returns false if the pool has no room. */
  boolean append(long[] rows, int from, int length) {
    return lane.append(rows, from, length);
  }

  /**
   * Sorts the new rows where they lie, and adds them to the totals.
   *
   * @param cut rows from this value up are set aside, and are not read until after {@link #unsort}
   */
  void sort(int number, long seed, long cut, BucketTotals totals) {
    HashSort sorter = HashSort.ofThread();
    while (sortedWords < lane.words()) {
      int length =
          Math.min(
              lane.words() - sortedWords, HashSort.MAX_WORDS - HashSort.MAX_WORDS % format.stride);
      lane.read(sortedWords, sorter.input, 0, length);
      int kept = format.moveToFront(sorter.input, length, cut);
      // No entry may span two partitions of any merge.
      int fewest = Partitioner.MAX_PARTITIONS / totals.buckets.partitions();
      Buckets buckets =
          totals.buckets.withCount(
              Math.max(fewest, Integer.highestOneBit(2 * kept / WORDS_PER_ENTRY)));

      runs.add(
          new Run(
              number,
              sortedWords,
              buckets,
              sorter.sort(format, seed, sorter.input, kept, buckets, totals)));
      lane.write(sortedWords, sorter.output, 0, kept);
      lane.write(sortedWords + kept, sorter.input, kept, length - kept);
      sortedWords += length;
    }
  }

  void unsort() {
    runs.clear();
    sortedWords = 0;
  }

  void readUnsorted(RowReader reader) {
    reader.gather(format, lane, sortedWords, lane.words());
    reader.flush(format);
  }

  /** Reads the sorted rows of exactly that partition. */
  void readSorted(Buckets partition, RowReader reader) {
    readSorted(partition.withCount(1), _ -> BitSet.valueOf(new long[] {1}), reader);
  }

  /**
   * Reads the sorted rows of the chosen buckets and of some neighbours in their partition, each
   * once.
   */
  void readSorted(Buckets wanted, IntFunction<BitSet> chosenBySort, RowReader reader) {
    for (Run run : runs) {
      BitSet chosen = chosenBySort.apply(run.sort());
      Buckets own = run.buckets();
      int last = wanted.ceiling(own.start(own.count()));
      int done = 0;
      for (int bucket = chosen.nextSetBit(wanted.floor(own.start(0)));
          bucket >= 0 && bucket < last; ) {
        int after = chosen.nextClearBit(bucket);
        int from = Math.max(done, own.floor(wanted.start(bucket)));
        done = own.ceiling(wanted.start(after));
        reader.gather(
            format, lane, run.first() + run.starts()[from], run.first() + run.starts()[done]);
        bucket = chosen.nextSetBit(after);
      }
    }
    reader.flush(format);
  }
}
