package org.highwater.lab.launch;

/**
 * How many coordinators a lab has, and what they do.
 *
 * @param nonVoters numbered after the voters. They all aggregate
 * @param votersAggregate whether the voters do too
 */
public record Roles(int voters, int nonVoters, boolean votersAggregate) {
  public Roles {
    if (voters < 1) {
      throw new IllegalArgumentException("coordinators must be at least 1");
    }
    if (nonVoters < (votersAggregate ? 0 : 1)) {
      throw new IllegalArgumentException(
          votersAggregate ? "non-voters must be at least 0" : "aggregators must be at least 1");
    }
  }

  /** From the options of these names, of which the last two are 0 if they are not given. */
  public static Roles of(int coordinators, int nonVoters, int aggregators) {
    if (nonVoters != 0 && aggregators != 0) {
      throw new IllegalArgumentException("give either --non-voters or --aggregators");
    }
    return new Roles(coordinators, nonVoters + aggregators, aggregators == 0);
  }

  public int count() {
    return voters + nonVoters;
  }

  public boolean votes(int index) {
    return index < voters;
  }

  public boolean aggregates(int index) {
    return votersAggregate || !votes(index);
  }
}
