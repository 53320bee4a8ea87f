package org.highwater.core.plan;

import java.util.List;

/**
 * Versions that hold in no open epoch, but that a switch which has been cut off may still measure
 * by. Coordinators need them to read its reports. Switches are not sent them.
 *
 * @param queries for each query, an unbroken run of the versions just before the plan's oldest
 */
public record Superseded(List<PlannedQuery> queries, List<ListVersion> lists) {
  public static final Superseded NONE = new Superseded(List.of(), List.of());

  /**
   * A query's run ends after so many measurements besides its own, since each is in the schema of
   * every epoch's merge. Chosen by judgement.
   */
  public static final int MAX_OTHER_MEASUREMENTS = 16;

  public Superseded {
    queries = List.copyOf(queries);
    lists = List.copyOf(lists);
  }
}
