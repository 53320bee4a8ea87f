package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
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

  /**
   * @param columns by the field's interval
   * @param next by state plus column. A state is where its cells begin in the following table
   */
  private record Step(int field, char[] columns, char[] next, int width) {}

  private final int[] filters;
  private final Step[] steps;

  /** The first step in one table, as it starts from one state. */
  private final char[] first;

  /** The filters of each last state. The first has none. */
  private final FilterSets classes;

  /** The last table, with {@code class << 8} for each state; -1 for the state without filters. */
  private final int[] lastHits;

  private FilterGroup(int[] filters, Step[] steps, FilterSets classes, int firstClass) {
    this.filters = filters;
    this.steps = steps;
    this.classes = classes;
    first = new char[steps[0].columns.length];
    for (int number = 0; number < first.length; number++) {
      first[number] = steps[0].next[steps[0].columns[number]];
    }
    char[] last = steps.length == 1 ? first : steps[steps.length - 1].next;
    lastHits = new int[last.length];
    Arrays.setAll(lastHits, cell -> last[cell] == 0 ? -1 : (firstClass + last[cell] - 1) << 8);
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
    Step[] steps = new Step[fields.length];
    Arrays.setAll(
        steps,
        at ->
            new Step(fields[at], columnsOf(segments[at]), tables[at], segments[at].sets().size()));
    for (int step = 0; step + 1 < steps.length; step++) {
      char[] next = steps[step].next;
      for (int cell = 0; cell < next.length; cell++) {
        next[cell] = (char) (next[cell] * steps[step + 1].width);
      }
    }
    return new FilterGroup(filters, steps, states, firstClass);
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

  /** Lists the records that match any of its filters, and returns how many they are. */
  int classify(int[][] numbersOfField, int from, int to, int[] states, int[] hits) {
    int last = steps.length - 1;
    int[] firstNumbers = numbersOfField[steps[0].field];
    if (last == 0) {
      hitsByOneField(firstNumbers, from, to, hits);
    } else {
      begin(firstNumbers, from, to, states);
      for (int step = 1; step < last; step++) {
        advance(steps[step], numbersOfField[steps[step].field], from, to, states);
      }
      hitsByLastStep(states, numbersOfField[steps[last].field], from, to, hits);
    }
    return Lanes.keepNonNegative(hits, from, to, hits);
  }

  private void hitsByOneField(int[] numbers, int from, int to, int[] hits) {
    for (int row = from; row < to; row++) {
      hits[row] = lastHits[numbers[row]] | row;
    }
  }

  private void begin(int[] numbers, int from, int to, int[] states) {
    for (int row = from; row < to; row++) {
      states[row] = first[numbers[row]];
    }
  }

  private void hitsByLastStep(int[] states, int[] numbers, int from, int to, int[] hits) {
    char[] columns = steps[steps.length - 1].columns;
    for (int row = from; row < to; row++) {
      hits[row] = lastHits[states[row] + columns[numbers[row]]] | row;
    }
  }

  private static void advance(Step step, int[] numbers, int from, int to, int[] states) {
    for (int row = from; row < to; row++) {
      states[row] = step.next[states[row] + step.columns[numbers[row]]];
    }
  }
}
