package org.highwater.agent.count.account;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Each measurement's use of one resource, against a claim that it earned in the previous epoch.
 * Spare room goes to whoever needs it; when none is left, the measurement furthest over its claim
 * pays, so that an overload stays with its cause.
 */
public final class Entitlements {
  private static final double GROWTH = 1.25;
  private static final double FLOOR_PART = 0.1;
  private static final double CLAIMED_PART = 0.95;

  private int[] used = {};
  private int[] claim = {};
  private long committed;

  /**
   * Starts an epoch.
   *
   * @param previousIndex each measurement's index in the last epoch, or negative if it is new
   * @param overran whether the one at a previous index had to be coarsened
   */
  public void open(int[] previousIndex, IntPredicate overran, int capacity) {
    int[] claims = new int[previousIndex.length];
    double sum = 0;
    for (int i = 0; i < claims.length; i++) {
      int before = previousIndex[i];
      double earned = before < 0 ? 0 : GROWTH * used[before];
      if (before >= 0 && overran.test(before)) {
        earned = Math.min(used[before], claim[before] / GROWTH);
      }
      claims[i] = (int) (earned + FLOOR_PART * capacity / claims.length);
      sum += claims[i];
    }
    double scale = Math.min(1, CLAIMED_PART * capacity / sum);
    committed = 0;
    for (int i = 0; i < claims.length; i++) {
      claims[i] = (int) (claims[i] * scale);
      committed += claims[i];
    }
    claim = claims;
    used = new int[claims.length];
  }

  public void add(int index, int amount) {
    committed += Math.max(used[index] + amount, claim[index]) - Math.max(used[index], claim[index]);
    used[index] += amount;
  }

  public void raiseTo(int index, int amount) {
    add(index, Math.max(0, amount - used[index]));
  }

  public int used(int index) {
    return used[index];
  }

  public int claim(int index) {
    return claim[index];
  }

  /** What has been used, plus what is still claimed. */
  long committed() {
    return committed;
  }

  public long total() {
    return Arrays.stream(used).asLongStream().sum();
  }

  /** The slot with some amount that is furthest above its claim; -1 if there is none. */
  public static int furthestOver(int[] amounts, IntUnaryOperator claim) {
    int largest = -1;
    long most = Long.MIN_VALUE;
    for (int slot = 0; slot < amounts.length; slot++) {
      long over = (long) amounts[slot] - claim.applyAsInt(slot);
      if (amounts[slot] > 0 && over > most) {
        most = over;
        largest = slot;
      }
    }
    return largest;
  }
}
