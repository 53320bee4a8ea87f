package org.highwater.agent.classify;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.highwater.agent.lanes.Lanes;
import org.jspecify.annotations.Nullable;

/**
 * Filters that are decided together, by a chain of tables with one for each field that they
 * constrain. A record's state after each is the set of filters that it still satisfies (Gupta and
 * McKeown's recursive flow classification), and the last state is its class.
 *
 * <p>Trying a group takes time in proportion to its own filters, whatever else is in the plan.
 */
final class FilterGroup {
  /** Bounds a table, and with it the time that a plan takes to compile. */
  private static final int MAX_CELLS = 1 << 16;

  /** Keeps all tables together in proportion to the plan. Chosen by judgement. */
  private static final int CELLS_A_FILTER = 256;

  /** Bounds how often a filter's measurements are listed. Chosen by judgement. */
  private static final int MAX_CLASSES = 512;

  /** Bounds the memory of a try. So many states next to never come down to the classes allowed. */
  private static final int MAX_STATES = 4_096;

  /** A table of up to so many cells has a column for each interval, which saves a read. */
  private static final int DIRECT_CELLS = 4_096;

  /**
   * @param columns by the field's interval; null if each interval has its own
   * @param next by state plus column. A state is where its cells begin in the following table. The
   *     last table has {@code class << 8}, or -1 for the state without filters
   */
  private record Step(int field, char @Nullable [] columns, int[] next) {}

  private final int[] filters;
  private final Step[] steps;

  /** The filters of each last state. The first has none. */
  private final FilterSets classes;

  /**
   * @param tables by state times the field's sets, plus its set: the next state's number
   */
  private FilterGroup(
      int[] filters,
      int[] fields,
      Segments[] segments,
      char[][] tables,
      FilterSets classes,
      int firstClass) {
    this.filters = filters;
    this.classes = classes;
    steps = new Step[fields.length];
    IntUnaryOperator ofState = state -> state == 0 ? -1 : (firstClass + state - 1) << 8;
    for (int at = steps.length - 1; at >= 0; at--) {
      char[] columns = columnsOf(segments[at]);
      int sets = segments[at].sets().size();
      int states = tables[at].length / sets;
      boolean direct = (long) states * columns.length <= DIRECT_CELLS;
      int width = direct ? columns.length : sets;
      int[] next = new int[states * width];
      for (int cell = 0; cell < next.length; cell++) {
        int set = direct ? columns[cell % width] : cell % width;
        next[cell] = ofState.applyAsInt(tables[at][cell / width * sets + set]);
      }
      steps[at] = new Step(fields[at], direct ? null : columns, next);
      ofState = state -> state * width;
    }
  }

  /**
   * Null if the filters cross each other too much, which a single one never does.
   *
   * @param fields at least one, and all that the filters constrain
   */
  static @Nullable FilterGroup of(
      int[] filters, int[] fields, FieldIndex[] indexes, int firstClass, int mostClasses) {
    Segments[] segments = new Segments[fields.length];
    char[][] tables = new char[fields.length][];
    long[] both = FilterSets.noneOf(filters);
    for (int own = 0; own < filters.length; own++) {
      both[own / Long.SIZE] |= 1L << own;
    }
    FilterSets states = new FilterSets();
    states.numberOf(both);
    for (int step = 0; step < fields.length; step++) {
      Segments own = Segments.of(filters, indexes[fields[step]], MAX_STATES);
      if (own == null
          || states.size() * own.sets().size()
              >= Math.min(MAX_CELLS, CELLS_A_FILTER * filters.length)) {
        return null;
      }
      int width = own.sets().size();
      int mostStates =
          step + 1 < fields.length ? MAX_STATES : 1 + Math.min(MAX_CLASSES, mostClasses);
      FilterSets after = new FilterSets();
      after.numberOf(FilterSets.noneOf(filters));
      char[] next = new char[states.size() * width];
      for (int cell = 0; cell < next.length; cell++) {
        next[cell] =
            (char)
                after.numberOf(and(states.get(cell / width), own.sets().get(cell % width), both));
        if (after.size() > mostStates) {
          return null;
        }
      }
      segments[step] = own;
      tables[step] = next;
      states = after;
    }
    return new FilterGroup(filters, fields, segments, tables, states, firstClass);
  }

  private static char[] columnsOf(Segments segments) {
    int[] numbers = segments.byInterval();
    char[] columns = new char[numbers.length];
    for (int interval = 0; interval < columns.length; interval++) {
      columns[interval] = (char) numbers[interval];
    }
    return columns;
  }

  private static long[] and(long[] a, long[] b, long[] into) {
    for (int word = 0; word < into.length; word++) {
      into[word] = a[word] & b[word];
    }
    return into;
  }

  int classes() {
    return classes.size() - 1;
  }

  /** Of its own classes, counted from 0. */
  int[] filtersOf(int ownClass) {
    return BitSet.valueOf(classes.get(ownClass + 1)).stream().map(own -> filters[own]).toArray();
  }

  /**
   * Lists the records that match any of its filters, and returns how many they are.
   *
   * @param spare working space
   */
  int classify(int[][] numbersOfField, int from, int to, int[] spare, int[] hits) {
    for (int at = 0; at < steps.length; at++) {
      Step step = steps[at];
      int[] columns = numbersOfField[step.field];
      if (step.columns != null) {
        putColumns(step.columns, columns, from, to, spare);
        columns = spare;
      }
      if (at == 0) {
        begin(step.next, columns, from, to, hits);
      } else {
        advance(step.next, columns, from, to, hits);
      }
    }
    addRows(from, to, hits);
    return Lanes.keepNonNegative(hits, from, to, hits);
  }

  private static void putColumns(
      char[] ofInterval, int[] numbers, int from, int to, int[] columns) {
    for (int row = from; row < to; row++) {
      columns[row] = ofInterval[numbers[row]];
    }
  }

  private static void begin(int[] next, int[] columns, int from, int to, int[] states) {
    for (int row = from; row < to; row++) {
      states[row] = next[columns[row]];
    }
  }

  private static void advance(int[] next, int[] columns, int from, int to, int[] states) {
    for (int row = from; row < to; row++) {
      states[row] = next[states[row] + columns[row]];
    }
  }

  private static void addRows(int from, int to, int[] hits) {
    for (int row = from; row < to; row++) {
      hits[row] |= row;
    }
  }
}
