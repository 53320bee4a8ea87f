package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.wire.frame.KeyLayout;

/**
 * What the duplicate filters know a pair by, under one switch's secrets for one epoch. The lossy
 * filter must go by the pair's <em>cell</em> alone, which is its measurement, key and coupon.
 */
final class FilterHash {
  /** Above every coupon of a lossy filter. */
  private static final long NO_COUPON = 1L << 31;

  private final CompiledPlan compiled;
  private final KeyLayout[] keys;
  private final long[] keySecrets;
  private final long[] cellSecrets;
  private final long[] routingSecrets;
  private final long salt;
  private final long slotSalt;

  FilterHash(CompiledPlan compiled, SplittableRandom random) {
    this.compiled = compiled;
    keys = new KeyLayout[compiled.pairs.length];
    Arrays.setAll(keys, slot -> compiled.pairs[slot].key());
    slotSalt = random.nextLong();
    salt = random.nextLong();
    keySecrets = random.longs(KeyLayout.HASH_SECRETS).toArray();
    cellSecrets = random.longs(7).toArray();
    routingSecrets = random.longs(compiled.routingRead == UnknownFields.NONE ? 0 : 4).toArray();
  }

  /** For the filters that are not lossy. */
  long ofPair(int slot, long pairHash) {
    return Hashing.mix(pairHash ^ salt, slotSalt + slot);
  }

  long ofKey(int slot, RecordBatch batch, int row) {
    return finish(slot, NO_COUPON, keyTerms(slot, batch, row));
  }

  long ofCell(int slot, RecordBatch batch, int row, long pairHash) {
    return finish(slot, PairSampling.shortCoupon(pairHash), keyTerms(slot, batch, row));
  }

  /** The same without a branch, unless the key {@link #isLong}. */
  long ofShortCell(int slot, RecordBatch batch, int row, long pairHash) {
    return finish(
        slot, PairSampling.shortCoupon(pairHash), keys[slot].hashAsV4(batch, row, keySecrets));
  }

  /** 1 if the row's key is IPv6 or wide, or else 0. */
  int isLong(int slot, RecordBatch batch, int row) {
    return Header.family(batch.header[row] & keys[slot].headerMask) | (keys[slot].isWide() ? 1 : 0);
  }

  private long finish(int slot, long coupon, long keyTerms) {
    long cell = Hashing.term((long) slot << 32 | coupon, cellSecrets[0], cellSecrets[1]);
    return Hashing.scramble(keyTerms + cell + cellSecrets[2]);
  }

  private long keyTerms(int slot, RecordBatch batch, int row) {
    long terms = keys[slot].hash(batch, row, keySecrets);
    if (!keys[slot].isWide()) {
      return terms;
    }
    // The device is left out, as it is the same for every pair here.
    ExtendedKeyFields wide = compiled.pairKeyParts[slot];
    return terms
        + keys[slot].routingHash(batch, row, routingSecrets, 0)
        + Hashing.term(wide.ingress(0, batch, row), cellSecrets[3], cellSecrets[4])
        + Hashing.term(wide.labels(batch, row), cellSecrets[5], cellSecrets[6]);
  }
}
