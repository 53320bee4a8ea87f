package org.highwater.core.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.highwater.core.flow.Hashing;
import org.highwater.core.list.ListChange;

/**
 * How to read one switch's reports of a measurement, given the versions of prefix lists that it
 * measured the epoch by.
 *
 * <p>A switch that holds a pending version, and has not heard when it begins, measures by that one
 * too. Such a second set of versions is an <em>alternative</em>. Its id is in the seal beside those
 * of the lists, and its reports are under measurement ids of their own.
 *
 * @param reportedId the measurement id that the reports are under
 * @param older by name, the versions that they are by in place of the epoch's
 */
public record ListReading(long reportedId, Map<String, Older> older) {

  /** Above the id of any measurement of a plan. */
  private static final long ALTERNATIVE_STEP = 1L << 48;

  /** A version that a switch used, and the one that holds. */
  public record Older(ListVersion used, ListVersion inForce) {
    /** It can take tens of milliseconds at the first call. */
    public ListChange change() {
      return requireNonNull(inForce.content()).changeFrom(requireNonNull(used.content()));
    }
  }

  /**
   * Empty if the switch lacked one of the lists, or used a version that the plan cannot read.
   *
   * @param listIds the ids in its seal
   */
  public static Optional<ListReading> of(
      Measurement measurement, Plan plan, long epoch, List<Long> listIds) {
    List<ListVersion> inForce = new ArrayList<>();
    Map<String, Older> older = new TreeMap<>();
    boolean isReadable = true;
    for (String name : measurement.filter().listNames()) {
      ListVersion due = plan.list(name, epoch).orElse(null);
      if (due == null) {
        return Optional.empty();
      }
      inForce.add(due);
      ListVersion used = plan.listAmong(name, listIds).orElse(null);
      if (used == null || used.id() > due.id()) {
        isReadable = false;
      } else if (used.id() < due.id()) {
        older.put(name, new Older(used, due));
      }
    }
    int place = listIds.indexOf(idOfAlternative(inForce));
    if (place >= 0) {
      return Optional.of(new ListReading(idInAlternative(measurement, place), Map.of()));
    }
    return isReadable ? Optional.of(new ListReading(measurement.id(), older)) : Optional.empty();
  }

  /** A digest of 60 bits. It is negative, and so no version's id. */
  public static long idOfAlternative(List<ListVersion> versions) {
    return ~(versions.stream().mapToLong(list -> Hashing.scramble(list.id())).sum() >>> 4);
  }

  /**
   * @param place of the alternative among the ids in the seal
   */
  public static long idInAlternative(Measurement measurement, int place) {
    return measurement.id() + (place + 1) * ALTERNATIVE_STEP;
  }
}
