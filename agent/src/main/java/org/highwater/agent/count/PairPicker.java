package org.highwater.agent.count;

import java.util.SplittableRandom;
import org.highwater.agent.plan.Program;
import org.highwater.core.bound.PairSampling;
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

  void setLevel(int slot, int level) {
    PairSampling sampling = program.pairs[slot].sampling();
    slots[STRIDE * slot + CUT] = sampling.cut(level) << 62 - sampling.couponBits();
  }

  /** Offers every record to the distinct counts that have no filter. */
  void begin(RecordBatch next, int from, int to) {
    batch = next;
    int[] unfiltered = program.pairsOfFilter[program.unfiltered];
    if (unfiltered.length == 0) {
      return;
    }
    int v4 = 0;
    int v6 = 0;
    for (int row = from; row < to; row++) {
      int isV6 = Header.family(batch.header[row]);
      v4Items[v4] = row;
      v6Items[v6] = row;
      v4 += 1 - isV6;
      v6 += isV6;
    }
    for (int slot : unfiltered) {
      hashV4(slot << 8, v4);
      hashV6(slot << 8, v6);
    }
  }

  /** Offers records to the distinct counts of the filters that they matched. */
  void offer(int[] hits, int count) {
    if (candidateCount + count >= candidates.length) {
      walkCandidates();
    }
    int[] starts = program.pairLists.starts();
    int end = candidateCount;
    for (int i = 0; i < count; i++) {
      int start = starts[hits[i] >>> 8];
      candidates[end] = start << 8 | hits[i] & 0xff;
      end += ~start >>> 31;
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
      hashV4(0, v4);
      hashV6(0, v6);
    }
  }

  /** {@code shared} is ORed into each item. */
  private void hashV4(int shared, int count) {
    int end = roomFor(count);
    for (int i = 0; i < count; i++) {
      int item = v4Items[i] | shared;
      int row = item & 0xff;
      int at = STRIDE * (item >>> 8);
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & slots[at + V4];
      long hash = hash(batch.header[row] & slots[at + HEADER], term(addresses, 1));
      picked[end] = item;
      hashes[end] = hash;
      end += (int) ((hash >>> 2) - slots[at + CUT] >>> 63);
    }
    pickedCount = end;
  }

  private void hashV6(int shared, int count) {
    int end = roomFor(count);
    for (int i = 0; i < count; i++) {
      int item = v6Items[i] | shared;
      int row = item & 0xff;
      int at = STRIDE * (item >>> 8);
      // A pair without addresses hashes as it does in an IPv4 record, as these are then all 0.
      long addresses =
          term(batch.srcHigh[row] & slots[at + V6], 1)
              + term(batch.srcLow[row] & slots[at + V6 + 1], 2)
              + term(batch.dstHigh[row] & slots[at + V6 + 2], 3)
              + term(batch.dstLow[row] & slots[at + V6 + 3], 4);
      long hash = hash(batch.header[row] & slots[at + HEADER], addresses);
      picked[end] = item;
      hashes[end] = hash;
      end += (int) ((hash >>> 2) - slots[at + CUT] >>> 63);
    }
    pickedCount = end;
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
