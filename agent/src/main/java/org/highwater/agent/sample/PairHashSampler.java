package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.lanes.ItemList;
import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.plan.PairShapes;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;

/**
 * Picks, for each distinct count, the matching records whose (key, item) pair hashes below the
 * rules' cut.
 *
 * <p>A pair's hash is a scrambled sum of {@link Hashing#term}s, one for each of its words. The
 * short methods at the end define those terms, and both ways of hashing add the same ones up: a
 * whole column for each of the {@link PairShapes}, in loops short enough for the compiler to
 * vectorize, and a record at a time for other counts.
 */
public final class PairHashSampler {
  private static final int ROWS = RecordBatch.CAPACITY;

  // The places of the secrets. Each word has two, and the sum has one added.
  private static final int HEADER = 0;
  private static final int ADDRESSES = 2;
  private static final int ADDEND = 10;
  private static final int INGRESS = 11;
  private static final int KEY_LABELS = 13;
  private static final int ITEM_LABELS = 15;
  private static final int ROUTING = 17;
  private static final int SECRETS = 21;

  private final long[][] hashesOfShape = new long[PairShapes.MOST][ROWS];
  private final int[] levels = new int[ROWS];
  private final int[] v6Rows = new int[ROWS + Lanes.PADDING];
  private final ItemList spare = new ItemList();
  private final ItemList candidates = new ItemList();

  public static long[] secretsOf(long epochSecret) {
    return new SplittableRandom(epochSecret).longs(SECRETS).toArray();
  }

  /** After the records have been classified. */
  void select(RecordBatch batch, int from, int to, SampledBatch into) {
    SamplingRules rules = requireNonNull(into.rules);
    PairShapes shapes = rules.shapes;
    levels(batch, from, to, rules);
    candidates.size = 0;
    shapes.sieve.siftAll(levels, from, to, spare, candidates);
    shapes.sieve.siftHits(levels, into.hits, into.hitCount, spare, candidates);
    into.makeRoomForPairs(candidates.size);
    into.pairCount = pick(batch, rules, into.pairs, into.hashes);
  }

  /** Hashes the most used shapes, and returns the records' levels by row, until the next call. */
  int[] levels(RecordBatch batch, int from, int to, SamplingRules rules) {
    PairShapes shapes = rules.shapes;
    Arrays.fill(levels, 0);
    int v6 = shapes.hashed.length == 0 ? 0 : Lanes.listV6(batch.header, from, to, v6Rows);
    for (int shape = 0; shape < shapes.hashed.length; shape++) {
      long[] secrets = shapes.hashedForWindows[shape] ? rules.windowSecrets : rules.secrets;
      putHashes(shapes.hashed[shape], batch, from, to, v6, secrets, hashesOfShape[shape]);
      addLevels(hashesOfShape[shape], Byte.SIZE * shape, from, to, levels);
    }
    return levels;
  }

  /** Writes one count's hash for each record of one family, and anything for the others. */
  void hashFamily(int slot, boolean v6, RecordBatch batch, SamplingRules rules, long[] hashes) {
    KeyLayout pair = rules.compiled.pairs[slot].pair();
    if (pair.isWide()) {
      for (int row = 0; row < batch.size; row++) {
        hashes[row] = hash(slot, batch, row, rules);
      }
      return;
    }
    int listed = v6 ? Lanes.listV6(batch.header, 0, batch.size, v6Rows) : 0;
    long[] secrets = rules.compiled.pairsOfWindows[slot] ? rules.windowSecrets : rules.secrets;
    putHashes(pair, batch, 0, batch.size, listed, secrets, hashes);
  }

  /**
   * @param v6 how many rows {@link #v6Rows} lists
   */
  private void putHashes(
      KeyLayout pair, RecordBatch batch, int from, int to, int v6, long[] secrets, long[] hashes) {
    putV4Terms(pair.v4Mask, batch, from, to, secrets, hashes);
    putV6Terms(pair, batch, v6Rows, v6, secrets, hashes);
    if (pair.headerMask != Header.V6) {
      addHeaderTerms(pair.headerMask, batch.header, from, to, secrets, hashes);
    }
    scrambleAll(secrets[ADDEND], from, to, hashes);
  }

  private static void putV4Terms(
      long mask, RecordBatch batch, int from, int to, long[] secrets, long[] sums) {
    long[] src = batch.srcLow;
    long[] dst = batch.dstLow;
    long first = secrets[ADDRESSES];
    long second = secrets[ADDRESSES + 1];
    for (int row = from; row < to; row++) {
      sums[row] = v4Term(src[row], dst[row], mask, first, second);
    }
  }

  /** Where the header's term is only the family's, it is added here, and is 0 for IPv4. */
  private static void putV6Terms(
      KeyLayout pair, RecordBatch batch, int[] rows, int count, long[] secrets, long[] sums) {
    long ofFamily = pair.headerMask == Header.V6 ? term(Header.V6, HEADER, secrets) : 0;
    for (int i = 0; i < count; i++) {
      sums[rows[i]] = v6Terms(pair, batch, rows[i], secrets) + ofFamily;
    }
  }

  private static void addHeaderTerms(
      long mask, long[] headers, int from, int to, long[] secrets, long[] sums) {
    long high = secrets[HEADER];
    long low = secrets[HEADER + 1];
    for (int row = from; row < to; row++) {
      sums[row] += Hashing.term(headers[row] & mask, high, low);
    }
  }

  private static void scrambleAll(long addend, int from, int to, long[] sums) {
    for (int row = from; row < to; row++) {
      sums[row] = Hashing.scramble(sums[row] + addend);
    }
  }

  private static void addLevels(long[] hashes, int shift, int from, int to, int[] levels) {
    for (int row = from; row < to; row++) {
      levels[row] |= PairShapes.level(hashes[row]) >>> shift;
    }
  }

  private int pick(RecordBatch batch, SamplingRules rules, int[] pairs, long[] hashes) {
    int[] shapeOf = rules.shapes.ofSlot;
    long[] cuts = rules.shapes.cuts;
    int[] items = candidates.items;
    int end = 0;
    for (int i = 0, count = candidates.size; i < count; i++) {
      int item = items[i];
      int slot = item >>> 8;
      long hash =
          shapeOf[slot] == PairShapes.NONE
              ? hash(slot, batch, item & 0xff, rules)
              : hashesOfShape[shapeOf[slot]][item & 0xff];
      pairs[end] = item;
      hashes[end] = hash;
      end += (int) (((hash >>> 2) - cuts[slot]) >>> 63);
    }
    return end;
  }

  /** The hash of one record's pair. */
  static long hash(int slot, RecordBatch batch, int row, SamplingRules rules) {
    KeyLayout pair = rules.compiled.pairs[slot].pair();
    long[] secrets = rules.compiled.pairsOfWindows[slot] ? rules.windowSecrets : rules.secrets;
    long sum =
        term(batch.header[row] & pair.headerMask, HEADER, secrets)
            + (Header.isV6(batch.header[row])
                ? v6Terms(pair, batch, row, secrets)
                : v4Term(
                    batch.srcLow[row],
                    batch.dstLow[row],
                    pair.v4Mask,
                    secrets[ADDRESSES],
                    secrets[ADDRESSES + 1]))
            + (pair.isWide() ? wideTerms(slot, batch, row, rules, secrets) : 0);
    return Hashing.scramble(sum + secrets[ADDEND]);
  }

  private static long v4Term(long src, long dst, long mask, long first, long second) {
    return Hashing.permute((src << 32 | dst) & mask, first, second);
  }

  /** A pair without addresses hashes as it does in an IPv4 record, as these are then all 0. */
  private static long v6Terms(KeyLayout pair, RecordBatch batch, int row, long[] secrets) {
    return term(batch.srcHigh[row] & pair.srcHighMask, ADDRESSES, secrets)
        + term(batch.srcLow[row] & pair.srcLowMask, ADDRESSES + 2, secrets)
        + term(batch.dstHigh[row] & pair.dstHighMask, ADDRESSES + 4, secrets)
        + term(batch.dstLow[row] & pair.dstLowMask, ADDRESSES + 6, secrets);
  }

  private static long wideTerms(
      int slot, RecordBatch batch, int row, SamplingRules rules, long[] secrets) {
    ExtendedKeyFields key = rules.compiled.pairKeyParts[slot];
    ExtendedKeyFields item = rules.compiled.pairItemParts[slot];
    long ingress = key.ingress(rules.device, batch, row) | item.ingress(rules.device, batch, row);
    // A window can span versions of a list, which number their labels differently.
    boolean byText = rules.compiled.pairsOfWindows[slot];
    return term(ingress, INGRESS, secrets)
        + rules.compiled.pairs[slot].pair().routingHash(batch, row, secrets, ROUTING)
        + term(byText ? key.labelDigests(batch, row) : key.labels(batch, row), KEY_LABELS, secrets)
        + term(
            byText ? item.labelDigests(batch, row) : item.labels(batch, row), ITEM_LABELS, secrets);
  }

  private static long term(long word, int place, long[] secrets) {
    return Hashing.term(word, secrets[place], secrets[place + 1]);
  }
}
