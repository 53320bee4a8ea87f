package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.plan.PairShapes;
import org.highwater.agent.plan.Program;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;

/**
 * Hashes each record's (key, item) pair for each distinct count that it matches, and picks those
 * below the cut. Like {@link Gate}, it works on lists so that no branch depends on a record.
 */
final class PairPicker {
  private static final int ROWS = RecordBatch.CAPACITY;
  private static final int STRIDE = 8;
  private static final int HEADER = 0;
  private static final int CUT = 1;
  private static final int V4 = 2;
  private static final int V6 = 3;

  /** Receives a pair whose hash is below its slot's cut. */
  interface Sink {
    void picked(int slot, long hash, RecordBatch batch, int row);
  }

  private final Sink sink;

  /** Items are {@code slot << 8 | row}; a candidate's slot is still a place in the lists. */
  private final int[] candidates = new int[2 * ROWS + 1];

  private final int[] v4Items = new int[2 * ROWS + 1];
  private final int[] v6Items = new int[2 * ROWS + 1];
  private final int[] picked = new int[4 * ROWS + 1];
  private final long[] hashes = new long[4 * ROWS + 1];

  /** By row: the hash of the shape in hand, and {@link PairShapes#top}s of all shapes. */
  private final long[] shapeHashes = new long[ROWS];

  private final long[] tops = new long[ROWS];
  private int candidateCount;
  private int pickedCount;

  private Program program;
  private RecordBatch batch;

  /** Two words for the header and for each word of the addresses, and one to add to their sum. */
  private long[] secrets;

  /** For each slot: its pair's masks, and the cut on 62 bits of the hash. */
  private long[] slots;

  PairPicker(Sink sink) {
    this.sink = sink;
  }

  /** Every switch has the same secret in an epoch. */
  void open(Program next, long epochSecret) {
    program = next;
    slots = new long[STRIDE * next.pairs.length];
    for (int slot = 0; slot < next.pairs.length; slot++) {
      KeyLayout pair = next.pairs[slot].pair();
      long[] masks = {pair.srcHighMask, pair.srcLowMask, pair.dstHighMask, pair.dstLowMask};
      slots[STRIDE * slot + HEADER] = pair.headerMask;
      slots[STRIDE * slot + V4] = pair.v4Mask;
      System.arraycopy(masks, 0, slots, STRIDE * slot + V6, masks.length);
    }
    secrets = new SplittableRandom(epochSecret).longs(11).toArray();
  }

  /** Never below the planned level. */
  void setLevel(int slot, int level) {
    slots[STRIDE * slot + CUT] = program.pairs[slot].cut(level);
  }

  /** Offers every record to the distinct counts that have no filter. */
  void begin(RecordBatch next, int from, int to) {
    batch = next;
    Arrays.fill(tops, from, to, 0);
    int[][] shapes = program.shapes.slots;
    if (shapes.length == 0) {
      return;
    }
    int v6 = 0;
    for (int row = from; row < to; row++) {
      v6Items[v6] = row;
      v6 += Header.family(batch.header[row]);
    }
    for (int shape = 0; shape < shapes.length; shape++) {
      int first = shapes[shape][0];
      hashAllAsV4(STRIDE * first, from, to);
      for (int i = 0; i < v6; i++) {
        shapeHashes[v6Items[i]] = hashOfV6(STRIDE * first, v6Items[i]);
      }
      int count = listBelow(plannedCut(first), shape, from, to);
      for (int slot : shapes[shape]) {
        count = narrow(slot, count);
      }
    }
  }

  private long plannedCut(int slot) {
    return program.pairs[slot].cut(program.pairs[slot].level());
  }

  private void hashAllAsV4(int at, int from, int to) {
    long[] src = batch.srcLow;
    long[] dst = batch.dstLow;
    long[] headers = batch.header;
    long mask = slots[at + V4];
    long headerMask = slots[at + HEADER];
    long high = secrets[2];
    long low = secrets[3];
    long last = secrets[10];
    if (headerMask == Header.V6) {
      for (int row = from; row < to; row++) {
        long addresses = (src[row] << 32 | dst[row]) & mask;
        shapeHashes[row] = Hashing.scramble(Hashing.term(addresses, high, low) + last);
      }
      return;
    }
    long headerHigh = secrets[0];
    long headerLow = secrets[1];
    for (int row = from; row < to; row++) {
      long addresses = (src[row] << 32 | dst[row]) & mask;
      long header = Hashing.term(headers[row] & headerMask, headerHigh, headerLow);
      shapeHashes[row] = Hashing.scramble(header + Hashing.term(addresses, high, low) + last);
    }
  }

  /** Lists the rows whose hash is below the cut, and notes every row's top. */
  private int listBelow(long cut, int shape, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      long hash = shapeHashes[row];
      tops[row] |= PairShapes.top(hash, shape);
      v4Items[count] = row;
      count += below(hash, cut);
    }
    return count;
  }

  /** Picks from the listed rows, and keeps those that a slot further down could want. */
  private int narrow(int slot, int count) {
    long cut = plannedCut(slot);
    int start = roomFor(count);
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = v4Items[i];
      long hash = shapeHashes[row];
      picked[start + left] = slot << 8 | row;
      hashes[start + left] = hash;
      v4Items[left] = row;
      left += below(hash, cut);
    }
    pickedCount = start + left;
    return left;
  }

  /** Offers records to the distinct counts of their classes. */
  void offer(int[] hits, int count) {
    if (candidateCount + count >= candidates.length) {
      walkCandidates();
    }
    int[] starts = program.pairLists.starts();
    PairShapes shapes = program.shapes;
    int end = candidateCount;
    for (int i = 0; i < count; i++) {
      int row = hits[i] & 0xff;
      candidates[end] = starts[hits[i] >>> 8] << 8 | row;
      end += shapes.mayPick(hits[i] >>> 8, tops[row]);
    }
    candidateCount = end;
  }

  private void walkCandidates() {
    int[] entries = program.pairLists.entries();
    while (candidateCount > 0) {
      int left = 0;
      int v4 = 0;
      int v6 = 0;
      for (int i = 0; i < candidateCount; i++) {
        int candidate = candidates[i];
        int entry = entries[candidate >>> 8];
        int item = entry >>> 1 << 8 | candidate & 0xff;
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
    int end = roomFor(count);
    for (int i = 0; i < count; i++) {
      int item = v4Items[i];
      int row = item & 0xff;
      int at = STRIDE * (item >>> 8);
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & slots[at + V4];
      long hash = hash(batch.header[row] & slots[at + HEADER], term(addresses, 1));
      picked[end] = item;
      hashes[end] = hash;
      end += below(hash, slots[at + CUT]);
    }
    pickedCount = end;
  }

  private void hashV6(int count) {
    int end = roomFor(count);
    for (int i = 0; i < count; i++) {
      int item = v6Items[i];
      int at = STRIDE * (item >>> 8);
      long hash = hashOfV6(at, item & 0xff);
      picked[end] = item;
      hashes[end] = hash;
      end += below(hash, slots[at + CUT]);
    }
    pickedCount = end;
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
    return (int) ((hash >>> 2) - cut >>> 63);
  }

  private long hash(long header, long addressTerms) {
    return Hashing.scramble(term(header, 0) + addressTerms + secrets[10]);
  }

  private long term(long word, int place) {
    return Hashing.term(word, secrets[2 * place], secrets[2 * place + 1]);
  }

  private int roomFor(int count) {
    if (pickedCount + count >= picked.length) {
      drain();
    }
    return pickedCount;
  }

  /** Ends the batch. */
  void finish() {
    walkCandidates();
    drain();
  }

  private void drain() {
    for (int i = 0; i < pickedCount; i++) {
      int slot = picked[i] >>> 8;
      // The sink may have lowered the cut since this pair was picked.
      if (hashes[i] >>> 2 < slots[STRIDE * slot + CUT]) {
        sink.picked(slot, hashes[i], batch, picked[i] & 0xff);
      }
    }
    pickedCount = 0;
  }
}
