package org.highwater.lab.mix;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.query.Query;
import org.highwater.lab.traffic.Workload;

/**
 * The standard mix: 500 queries of 200 operators, and their endless replacements. It is fixed, so
 * that results stay comparable; see docs/reference/workloads.md.
 *
 * <p>The mix is a row of <i>seats</i>. Every 25 seats hold 3 unfiltered, 12 customer, 6 service and
 * 4 distinct queries, so a shorter or longer row has the same make-up. Churn goes round the row and
 * gives each seat a new query of its kind. The two example queries never leave.
 */
public final class StandardMix {
  public static final int QUERIES = 500;
  public static final int OPERATORS = 200;

  /** Unfiltered, Distinct, Customer, Service. */
  private static final String PATTERN = "UDCSCCSDCUCSCDCCSCUCSDCSC";

  private static final int EXAMPLES = 2;

  private final Catalogue catalogue;
  private final int seats;

  /**
   * One query of the mix.
   *
   * @param operator who asks, from 0
   */
  public record Entry(int seat, int operator, Query query) {
    public boolean isExample() {
      return seat < EXAMPLES;
    }
  }

  /** Absolute thresholds follow the workload's size. Its seed and its events change nothing. */
  public StandardMix(Workload workload, int queries) {
    this.catalogue = new Catalogue(workload);
    this.seats = queries;
  }

  public static List<Query> queries(Workload workload, int count) {
    return new StandardMix(workload, count).initial().stream().map(Entry::query).toList();
  }

  public List<Entry> initial() {
    return IntStream.range(0, seats).mapToObj(seat -> entry(seat, 0)).toList();
  }

  public boolean canChurn() {
    return seats > EXAMPLES;
  }

  /** The arrival of churn's step {@code step}, from 0. Whoever holds its seat is cancelled. */
  public Entry arrival(long step) {
    int changing = seats - EXAMPLES;
    return entry(EXAMPLES + (int) (step % changing), 1 + step / changing);
  }

  private Entry entry(int seat, long generation) {
    long blocks = (seats + PATTERN.length() - 1L) / PATTERN.length();
    long block = generation * blocks + seat / PATTERN.length();
    int place = seat % PATTERN.length();
    char kind = PATTERN.charAt(place);
    long number = block * count(kind, PATTERN.length()) + count(kind, place);
    Query query =
        switch (kind) {
          case 'U' -> catalogue.unfiltered(number);
          case 'C' -> catalogue.customer(number);
          case 'S' -> catalogue.service(number);
          default -> catalogue.distinct(number);
        };
    return new Entry(seat, seat % OPERATORS, query);
  }

  private static long count(char kind, int before) {
    return PATTERN.chars().limit(before).filter(other -> other == kind).count();
  }
}
