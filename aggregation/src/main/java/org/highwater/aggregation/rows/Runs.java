package org.highwater.aggregation.rows;

import org.highwater.aggregation.store.ChunkPool;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the runs of one partition of a measurement in a {@link RowBatch}. It owns their
 * layout. Rows are the switches' reports, decoded and hash partitioned by key, so that each
 * partition can be merged on its own.
 *
 * <p>A run is a header word and then rows of one shape from one contribution (one switch's reports
 * for the epoch), so leaving a switch out of an answer is skipping its runs. A row is a key and a
 * value: the amount of a sum, or the coupon of a distinct count.
 *
 * <pre>
 * header       24 bits contribution, 8 bits shape, 16 bits sampling level, 16 bits words that follow
 * NARROW row   one word: an IPv4 key of up to 4 bytes in its upper half, the value in its lower
 * V4, V6 row   the packed key, eight bytes to a word, and then a word for the value
 * DECLARATION  no rows, but a block's sampling level, and its declared error ({@link Summary}) if any
 * </pre>
 */
public final class Runs {
  public static final int NARROW = 0;
  public static final int V4 = 1;
  public static final int V6 = 2;
  static final int DECLARATION = 3;

  /** Fills the end of a chunk that has no room for the next run. */
  static final int PADDING = 4;

  /** Padding is shorter than the longest run, so this wastes at most an eighth of a chunk. */
  public static final int MAX_WORDS = ChunkPool.CHUNK_WORDS / 8;

  static final int SUMMARY_WORDS = 4;

  /** The run's rows are the words {@code [from, to)} of this array. */
  @SuppressWarnings("NullAway.Init")
  public long[] words;

  public int from;
  public int to;

  private long header;

  @SuppressWarnings("NullAway.Init")
  private long[][] chunks;

  private int position;
  private int end;
  private int firstContribution;
  private int endContribution = Integer.MAX_VALUE;

  private final Schema schema;
  private final int measurement;
  private final int partition;
  private final int partitions;

  /**
   * Whether the batch has fewer partitions than this cursor, so that runs hold others' rows too.
   */
  private boolean mixed;

  private long @Nullable [] selected;

  /**
   * @param measurement its index in the schema
   * @param partitions a power of two
   */
  public Runs(Schema schema, int measurement, int partition, int partitions) {
    this.schema = schema;
    this.measurement = measurement;
    this.partition = partition;
    this.partitions = partitions;
  }

  static long header(int contribution, int shape, int level, int words) {
    return (long) contribution << 40 | (long) shape << 32 | (long) level << 16 | words;
  }

  /** The hash of the key of the row that begins at {@code at}. */
  public static long hashAt(long seed, long[] words, int at, int keyWords) {
    return keyWords == 0
        ? KeyHash.of(seed, words[at] >>> 32)
        : KeyHash.of(seed, words, at, keyWords);
  }

  /** The amount or coupon of the row that begins at {@code at}. */
  public static long valueAt(long[] words, int at, int keyWords) {
    return keyWords == 0 ? words[at] & 0xffff_ffffL : words[at + keyWords];
  }

  static long withWords(long header, int words) {
    return (header & ~0xffffL) | words;
  }

  static int shapeOf(long header) {
    return (int) (header >>> 32) & 0xff;
  }

  static int wordsAfter(long header) {
    return (int) header & 0xffff;
  }

  static void write(Summary summary, long[] words, int at) {
    words[at] = summary.mass();
    words[at + 1] = summary.slack();
    words[at + 2] = Double.doubleToRawLongBits(summary.variance());
    int codes =
        summary.startLevel() << 16
            | summary.evictionThresholdCode() << 8
            | summary.recordThresholdCode();
    words[at + 3] = codes;
  }

  public void openRows(RowBatch batch) {
    int held = batch.partitions(measurement);
    int first = batch.firstSections[measurement] + 1 + partition * held / partitions;
    open(batch, first, Math.max(1, held / partitions));
    mixed = held < partitions;
  }

  /** Starts on the declarations of the whole measurement. */
  public void openDeclarations(RowBatch batch) {
    open(batch, batch.firstSections[measurement], 1);
    mixed = false;
  }

  private void open(RowBatch batch, int section, int sections) {
    chunks = batch.chunks;
    position = batch.starts[section];
    end = batch.starts[section + sections];
  }

  /** The words that are left of what was opened, with headers and any rows of other partitions. */
  public int wordsLeft() {
    return end - position;
  }

  /** Passes over the runs of all contributions but those from {@code first} to before the other. */
  public Runs ofContributions(int first, int toContribution) {
    firstContribution = first;
    endContribution = toContribution;
    return this;
  }

  /** Moves to the next run; false at the end. */
  public boolean next() {
    while (position < end) {
      words = chunks[position / ChunkPool.CHUNK_WORDS];
      from = position % ChunkPool.CHUNK_WORDS + 1;
      header = words[from - 1];
      to = from + wordsAfter(header);
      position += 1 + wordsAfter(header);
      if (shape() != PADDING
          && contribution() >= firstContribution
          && contribution() < endContribution) {
        if (mixed) {
          selectOwnRows();
        }
        return true;
      }
    }
    return false;
  }

  private void selectOwnRows() {
    selected = selected == null ? new long[MAX_WORDS] : selected;
    int keyWords = keyWords();
    int size = 0;
    for (int at = from; at < to; at += keyWords + 1) {
      selected[size] = words[at];
      for (int word = 1; word <= keyWords; word++) {
        selected[size + word] = words[at + word];
      }
      boolean own = schema.partitioner().of(words, at, keyWords, partitions) == partition;
      size += own ? keyWords + 1 : 0;
    }
    words = selected;
    from = 0;
    to = size;
  }

  /** The index of the run's contribution in its epoch. */
  public int contribution() {
    return (int) (header >>> 40);
  }

  public int shape() {
    return shapeOf(header);
  }

  /** The words of each row's key. A narrow row's has none of its own. */
  public int keyWords() {
    return schema.keyWords(measurement, shape());
  }

  /** Of a declaration; 0 for a sum. */
  public int level() {
    return (int) header >>> 16;
  }

  /** Of a declaration; null if it has none. */
  public @Nullable Summary summary() {
    if (from == to) {
      return null;
    }
    int codes = (int) words[from + 3];
    return new Summary(
        words[from],
        words[from + 1],
        Double.longBitsToDouble(words[from + 2]),
        codes & 0xff,
        codes >>> 8 & 0xff,
        codes >>> 16);
  }
}
