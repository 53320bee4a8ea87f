package org.highwater.agent.classify;

import static java.util.Objects.requireNonNull;

import org.highwater.core.flow.RecordBatch;

/**
 * Filters that are decided by intersecting a bit vector from each field (Lakshman and Stiliadis).
 * Each filter is a class of its own. That is slower than a {@link FilterGroup}, but takes a word a
 * field for every 64 filters, however they cross.
 */
final class BitVectorGroup {
  /** A vector is then one cache line, and the 100,000 edges of the largest plan take 6.4 MB. */
  static final int MAX_FILTERS = 512;

  private final int[] fields;
  private final int firstClass;
  private final int words;

  /** By the place of the field and its interval: where its vector begins. */
  private final int[][] offsets;

  private final long[][] vectors;

  /**
   * @param fields at least one, and all that the filters constrain
   */
  BitVectorGroup(int[] filters, int[] fields, FieldIndex[] indexes, int firstClass) {
    this.fields = fields;
    this.firstClass = firstClass;
    words = FilterSets.noneOf(filters).length;
    offsets = new int[fields.length][];
    vectors = new long[fields.length][];
    for (int at = 0; at < fields.length; at++) {
      Segments segments =
          requireNonNull(Segments.of(filters, indexes[fields[at]], Integer.MAX_VALUE));
      offsets[at] = segments.byInterval();
      for (int interval = 0; interval < offsets[at].length; interval++) {
        offsets[at][interval] *= words;
      }
      vectors[at] = new long[words * segments.sets().size()];
      for (int set = 0; set < segments.sets().size(); set++) {
        System.arraycopy(segments.sets().get(set), 0, vectors[at], words * set, words);
      }
    }
  }

  /**
   * @param holding working space for a vector
   */
  void classify(
      int[][] numbersOfField, int from, int to, long[] holding, int[] hits, Classifier.Sink sink) {
    int count = 0;
    for (int row = from; row < to; row++) {
      for (int at = 0; at < fields.length; at++) {
        long[] vector = vectors[at];
        int offset = offsets[at][numbersOfField[fields[at]][row]];
        for (int word = 0; word < words; word++) {
          holding[word] = vector[offset + word] & (at == 0 ? -1 : holding[word]);
        }
      }
      for (int word = 0; word < words; word++) {
        for (long left = holding[word]; left != 0; left &= left - 1) {
          int own = word * Long.SIZE + Long.numberOfTrailingZeros(left);
          hits[count++] = (firstClass + own) << 8 | row;
          if (count == RecordBatch.CAPACITY) {
            sink.matched(hits, count);
            count = 0;
          }
        }
      }
    }
    sink.matched(hits, count);
  }
}
