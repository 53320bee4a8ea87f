package org.highwater.core.plan;

/**
 * What admission expected a query to take in an epoch, at the switch where it costs most. A switch
 * that runs short uses it to tell which measurement is the cause. It decides cost only.
 *
 * @param reserves the budgets whose reserve for cheap queries it was admitted on, as the bits that
 *     {@code Budget} gives them
 */
public record Reservation(long counters, long uplinkBytes, int reserves) {
  /** Of a query that was installed without admission. */
  public static final Reservation UNKNOWN = new Reservation(0, 0, 0);

  /** For a measurement that serves both queries. */
  public Reservation max(Reservation other) {
    return new Reservation(
        Math.max(counters, other.counters),
        Math.max(uplinkBytes, other.uplinkBytes),
        reserves & other.reserves);
  }

  Reservation times(double factor) {
    return new Reservation((long) (factor * counters), (long) (factor * uplinkBytes), reserves);
  }
}
