package org.highwater.aggregation.answer;

/** What the reducers found for one scan, from which answers without a window are made. */
public interface Totals extends KeyListing.Observations {
  /** Adds what one reducer wrote. */
  void addSums(byte[] written);

  /** How many keys an answer with this cutoff would list, if it had room for all. */
  int listedFrom(long cutoff);
}
