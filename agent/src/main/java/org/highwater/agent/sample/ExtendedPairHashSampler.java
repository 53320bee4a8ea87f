package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.plan.PairFieldSets;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;

/**
 * Does what {@link PairHashSampler} does, for the distinct counts whose key or item has a device,
 * an interface or a label. It goes a pair at a time, so that the others pay nothing for those
 * parts.
 */
final class ExtendedPairHashSampler {
  private ExtendedPairHashSampler() {}

  /** After the records have been classified. */
  static void pick(RecordBatch batch, int from, int to, SampledBatch selection) {
    int[][] slotsOfClass = requireNonNull(selection.rules).compiled.widePairsOfClass;
    for (int slot : requireNonNull(slotsOfClass)[slotsOfClass.length - 1]) {
      for (int row = from; row < to; row++) {
        offer(slot, batch, row, selection);
      }
    }
    for (int i = 0; i < selection.hitCount; i++) {
      for (int slot : slotsOfClass[selection.hits[i] >>> 8]) {
        offer(slot, batch, selection.hits[i] & 0xff, selection);
      }
    }
  }

  private static void offer(int slot, RecordBatch batch, int row, SampledBatch selection) {
    long hash = hash(slot, batch, row, requireNonNull(selection.rules));
    if (hash >>> 2
        < selection.rules.compiled.shapes.words[PairFieldSets.STRIDE * slot + PairFieldSets.CUT]) {
      selection.makeRoomForPairs(1);
      selection.pairs[selection.pairCount] = slot << 8 | row;
      selection.hashes[selection.pairCount++] = hash;
    }
  }

  /** A sum of {@link Hashing#term}s, each word with secrets of its own. */
  private static long hash(int slot, RecordBatch batch, int row, SamplingRules rules) {
    KeyLayout pair = rules.compiled.pairs[slot].pair();
    ExtendedKeyFields key = rules.compiled.pairKeyParts[slot];
    ExtendedKeyFields item = rules.compiled.pairItemParts[slot];
    long[] secrets = rules.secrets;
    long sum = pair.hash(batch, row, secrets) + secrets[10];
    long ingress = key.ingress(rules.device, batch, row) | item.ingress(rules.device, batch, row);
    sum +=
        term(ingress, 11, secrets)
            + term(key.labels(batch, row), 13, secrets)
            + term(item.labels(batch, row), 15, secrets);
    return Hashing.scramble(sum);
  }

  private static long term(long word, int firstSecret, long[] secrets) {
    return Hashing.term(word, secrets[firstSecret], secrets[firstSecret + 1]);
  }
}
