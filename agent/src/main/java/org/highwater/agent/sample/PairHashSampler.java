package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;
import static org.highwater.agent.plan.PairFieldSets.CUT;
import static org.highwater.agent.plan.PairFieldSets.HEADER;
import static org.highwater.agent.plan.PairFieldSets.STRIDE;
import static org.highwater.agent.plan.PairFieldSets.V4;
import static org.highwater.agent.plan.PairFieldSets.V6;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PairFieldSets;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Hashes each record's (key, item) pair for each distinct count that it matches, and picks those
 * below the planned cut. Like {@link ThresholdSampler}, it works on lists so that no branch depends
 * on a record.
 */
public final class PairHashSampler {
  private static final int ROWS = RecordBatch.CAPACITY;

  /**
   * Two words for the header and for each word of the addresses, one to add to their sum, and six
   * more for {@link ExtendedPairHashSampler}.
   */
  private static final int SECRETS = 17;

  /**
   * Items are {@code slot << 8 | row}; a candidate's slot is still a class, or a place in its list.
   */
  private final int[] candidates = new int[2 * ROWS + 1];

  private final int[] v4Items = new int[2 * ROWS + 1];
  private final int[] v6Items = new int[2 * ROWS + 1];

  /** By row: the hash of the shape in hand, and {@link PairFieldSets#top}s of all shapes. */
  private final long[] shapeHashes = new long[ROWS];

  private final long[] tops = new long[ROWS];
  private int candidateCount;

  @SuppressWarnings("NullAway.Init")
  private RecordBatch batch;

  @SuppressWarnings("NullAway.Init")
  private SampledBatch selection;

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  @SuppressWarnings("NullAway.Init")
  private long[] secrets;

  @SuppressWarnings("NullAway.Init")
  private long[] slots;

  public static long[] secretsOf(long epochSecret) {
    return new SplittableRandom(epochSecret).longs(SECRETS).toArray();
  }

  /** Offers every record to the distinct counts that have no filter. */
  void begin(RecordBatch next, int from, int to, SampledBatch into) {
    batch = next;
    selection = into;
    compiled = requireNonNull(into.rules).compiled;
    secrets = into.rules.secrets;
    slots = compiled.shapes.words;
    Arrays.fill(tops, from, to, 0);
    int[][] shapes = compiled.shapes.slots;
    if (shapes.length == 0) {
      return;
    }
    int v6 = 0;
    for (int row = from; row < to; row++) {
      v6Items[v6] = row;
      v6 += Header.family(batch.header[row]);
    }
    for (int shape = 0; shape < shapes.length; shape++) {
      int at = STRIDE * shapes[shape][0];
      hashAllAsV4(at, from, to);
      rehashV6(at, v6);
      if (shape < Long.BYTES) {
        noteTops(shape, from, to);
      }
      int count = listBelow(slots[at + CUT], from, to);
      for (int slot : shapes[shape]) {
        count = narrow(slot, count);
      }
    }
  }

  private void rehashV6(int at, int count) {
    for (int i = 0; i < count; i++) {
      shapeHashes[v6Items[i]] = hashOfV6(at, v6Items[i]);
    }
  }

  /** The common loops use only what the compiler has vector instructions for. */
  private void hashAllAsV4(int at, int from, int to) {
    long[] src = batch.srcLow;
    long[] dst = batch.dstLow;
    long[] sums = shapeHashes;
    long mask = slots[at + V4];
    long first = secrets[2];
    long second = secrets[3];
    long last = secrets[10];
    for (int row = from; row < to; row++) {
      sums[row] = Hashing.permute((src[row] << 32 | dst[row]) & mask, first, second) + last;
    }
    long headerMask = slots[at + HEADER];
    if (headerMask != Header.V6) {
      for (int row = from; row < to; row++) {
        sums[row] += term(batch.header[row] & headerMask, 0);
      }
    }
    for (int row = from; row < to; row++) {
      sums[row] = Hashing.scramble(sums[row]);
    }
  }

  private void noteTops(int shape, int from, int to) {
    for (int row = from; row < to; row++) {
      tops[row] |= PairFieldSets.top(shapeHashes[row], shape);
    }
  }

  private int listBelow(long cut, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      v4Items[count] = row;
      count += below(shapeHashes[row], cut);
    }
    return count;
  }

  /** Picks from the listed rows, and keeps those that a slot further down could want. */
  private int narrow(int slot, int count) {
    long cut = slots[STRIDE * slot + CUT];
    selection.makeRoomForPairs(count);
    int start = selection.pairCount;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = v4Items[i];
      long hash = shapeHashes[row];
      selection.pairs[start + left] = slot << 8 | row;
      selection.hashes[start + left] = hash;
      v4Items[left] = row;
      left += below(hash, cut);
    }
    selection.pairCount = start + left;
    return left;
  }

  /** Offers records to the distinct counts of their classes. */
  void offer(int[] hits, int count) {
    if (candidateCount + count >= candidates.length) {
      finish();
    }
    PairFieldSets shapes = compiled.shapes;
    int end = candidateCount;
    for (int i = 0; i < count; i++) {
      int hit = hits[i];
      candidates[end] = hit;
      end += shapes.mayPick(hit >>> 8, tops[hit & 0xff]);
    }
    candidateCount = end;
  }

  /** Walks the candidates' lists, all in step. */
  void finish() {
    int[] entries = compiled.pairLists.entries();
    for (int i = 0; i < candidateCount; i++) {
      candidates[i] =
          compiled.pairLists.starts()[candidates[i] >>> 8] << 8 | (candidates[i] & 0xff);
    }
    while (candidateCount > 0) {
      int left = 0;
      int v4 = 0;
      int v6 = 0;
      for (int i = 0; i < candidateCount; i++) {
        int candidate = candidates[i];
        int entry = entries[candidate >>> 8];
        int item = entry >>> 1 << 8 | (candidate & 0xff);
        int isV6 = Header.family(batch.header[candidate & 0xff]);
        v4Items[v4] = item;
        v6Items[v6] = item;
        v4 += 1 - isV6;
        v6 += isV6;
        candidates[left] = candidate + (1 << 8);
        left += entry & 1;
      }
      candidateCount = left;
      hashV4(v4);
      hashV6(v6);
    }
  }

  private void hashV4(int count) {
    selection.makeRoomForPairs(count);
    int end = selection.pairCount;
    for (int i = 0; i < count; i++) {
      int item = v4Items[i];
      int row = item & 0xff;
      int at = STRIDE * (item >>> 8);
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & slots[at + V4];
      long hash =
          hash(
              batch.header[row] & slots[at + HEADER],
              Hashing.permute(addresses, secrets[2], secrets[3]));
      selection.pairs[end] = item;
      selection.hashes[end] = hash;
      end += below(hash, slots[at + CUT]);
    }
    selection.pairCount = end;
  }

  private void hashV6(int count) {
    selection.makeRoomForPairs(count);
    int end = selection.pairCount;
    for (int i = 0; i < count; i++) {
      int item = v6Items[i];
      int at = STRIDE * (item >>> 8);
      long hash = hashOfV6(at, item & 0xff);
      selection.pairs[end] = item;
      selection.hashes[end] = hash;
      end += below(hash, slots[at + CUT]);
    }
    selection.pairCount = end;
  }

  /** A pair without addresses hashes as it does in an IPv4 record, as these are then all 0. */
  private long hashOfV6(int at, int row) {
    long addresses =
        term(batch.srcHigh[row] & slots[at + V6], 1)
            + term(batch.srcLow[row] & slots[at + V6 + 1], 2)
            + term(batch.dstHigh[row] & slots[at + V6 + 2], 3)
            + term(batch.dstLow[row] & slots[at + V6 + 3], 4);
    return hash(batch.header[row] & slots[at + HEADER], addresses);
  }

  private static int below(long hash, long cut) {
    return (int) (((hash >>> 2) - cut) >>> 63);
  }

  private long hash(long header, long addressTerms) {
    return Hashing.scramble(term(header, 0) + addressTerms + secrets[10]);
  }

  private long term(long word, int place) {
    return Hashing.term(word, secrets[2 * place], secrets[2 * place + 1]);
  }
}
