package org.highwater.aggregation.tune;

/**
 * One quantity added up over switches, with the largest switch's part kept apart. The others' sum
 * is then a lower bound whichever one switch fails, and whatever one switch claims.
 */
final class Volume {
  /** Sums stop here, so that none can overflow. */
  static final long MAX_AMOUNT = 1L << 61;

  /** An epoch's volumes are numbered from 0, so that a switch's own parts fit a small array. */
  final int place;

  final long key;

  /** The switch that has most; -1 if none has any. */
  int device = -1;

  long largest;
  long others;

  Volume(long key, int place) {
    this.key = key;
    this.place = place;
  }

  /**
   * @param before what this switch has added so far
   */
  void add(int from, long before, long more) {
    if (from == device) {
      largest = plus(largest, more);
    } else if (plus(before, more) > largest) {
      others = plus(Math.max(0, others - before), largest);
      largest = plus(before, more);
      device = from;
    } else {
      others = plus(others, more);
    }
  }

  Volume cleared() {
    device = -1;
    largest = 0;
    others = 0;
    return this;
  }

  /** Takes out all that a switch has added. The next largest is not known, and stays in the sum. */
  void remove(int from, long part) {
    if (from == device) {
      device = -1;
      largest = 0;
    } else {
      others = Math.max(0, others - part);
    }
  }

  /** The sum, in which the largest switch counts for no more than the others, or than trusted. */
  double limitedSum(double trusted) {
    return others + Math.min(largest, Math.max(others, trusted));
  }

  static long plus(long amount, long more) {
    return amount + Math.min(Math.max(0, more), MAX_AMOUNT - amount);
  }
}
