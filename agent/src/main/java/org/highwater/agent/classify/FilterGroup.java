package org.highwater.agent.classify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Filters that are decided together, by a chain of tables with one for each field that they
 * constrain. A record's state after each is the set of filters that it still satisfies (Gupta and
 * McKeown's recursive flow classification), and the last state is its class.
 */
final class FilterGroup {
  /** Bounds a table, and with it the time that a plan takes to compile. */
  private static final int MAX_CELLS = 1 << 16;

  /** Keeps all tables together in proportion to the plan. Chosen by judgement. */
  private static final int CELLS_A_FILTER = 256;

  /** Bounds how often a filter's measurements are listed. Chosen by judgement. */
  private static final int MAX_CLASSES = 512;

  /**
   * @param columns by the number of the field's row
   * @param next by state plus column. A state is where its cells begin in the following table
   */
  private record Step(int field, char[] columns, char[] next, int width) {}

  private final Step[] steps;

  /** The first step in one table, as it starts from one state. */
  private final char[] first;

  /** The filters of each last state. The first has none. */
  private final FilterSets classes;

  /** The last table, with {@code class << 8} for each state; -1 for the state without filters. */
  private final int[] lastHits;

  private FilterGroup(Step[] steps, FilterSets classes, int firstClass) {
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
      BitSet filters, int[] fields, FieldIndex[] indexes, int firstClass, int mostClasses) {
    List<Step> steps = new ArrayList<>();
    FilterSets states = new FilterSets();
    states.numberOf(filters);
    BitSet both = new BitSet();
    for (int field : fields) {
      FilterSets all = indexes[field].rows();
      FilterSets own = new FilterSets();
      char[] columns = new char[all.size()];
      for (int row = 0; row < columns.length; row++) {
        columns[row] = (char) own.numberOf(and(all.get(row), filters, both));
      }
      long cells = (long) states.size() * own.size();
      if (cells >= Math.min(MAX_CELLS, CELLS_A_FILTER * filters.cardinality())) {
        return null;
      }
      FilterSets after = new FilterSets();
      after.numberOf(new BitSet());
      char[] next = new char[(int) cells];
      for (int cell = 0; cell < cells; cell++) {
        BitSet state = states.get(cell / own.size());
        next[cell] = (char) after.numberOf(and(state, own.get(cell % own.size()), both));
      }
      steps.add(new Step(field, columns, next, own.size()));
      states = after;
    }
    for (int step = 0; step + 1 < steps.size(); step++) {
      char[] next = steps.get(step).next;
      for (int cell = 0; cell < next.length; cell++) {
        next[cell] = (char) (next[cell] * steps.get(step + 1).width);
      }
    }
    boolean fits = states.size() - 1 <= Math.min(MAX_CLASSES, mostClasses);
    return fits ? new FilterGroup(steps.toArray(Step[]::new), states, firstClass) : null;
  }

  private static BitSet and(BitSet a, BitSet b, BitSet into) {
    into.clear();
    into.or(a);
    into.and(b);
    return into;
  }

  int classes() {
    return classes.size() - 1;
  }

  /** Of its own classes, counted from 0. */
  int[] filtersOf(int ownClass) {
    return classes.get(ownClass + 1).stream().toArray();
  }

  /** Lists the records that match any of its filters, and returns how many they are. */
  int classify(int[][] numbersOfField, int from, int to, int[] states, int[] hits) {
    int last = steps.length - 1;
    int[] firstNumbers = numbersOfField[steps[0].field];
    if (last == 0) {
      return listByOneField(firstNumbers, from, to, hits);
    }
    for (int row = from; row < to; row++) {
      states[row] = first[firstNumbers[row]];
    }
    for (int step = 1; step < last; step++) {
      advance(steps[step], numbersOfField[steps[step].field], from, to, states);
    }
    return listByLastStep(states, numbersOfField[steps[last].field], from, to, hits);
  }

  private int listByOneField(int[] numbers, int from, int to, int[] hits) {
    int count = 0;
    for (int row = from; row < to; row++) {
      int hit = lastHits[numbers[row]];
      hits[count] = hit | row;
      count += ~hit >>> 31;
    }
    return count;
  }

  private int listByLastStep(int[] states, int[] numbers, int from, int to, int[] hits) {
    char[] columns = steps[steps.length - 1].columns;
    int count = 0;
    for (int row = from; row < to; row++) {
      int hit = lastHits[states[row] + columns[numbers[row]]];
      hits[count] = hit | row;
      count += ~hit >>> 31;
    }
    return count;
  }

  private static void advance(Step step, int[] numbers, int from, int to, int[] states) {
    for (int row = from; row < to; row++) {
      states[row] = step.next[states[row] + step.columns[numbers[row]]];
    }
  }
}
