package org.highwater.core.list;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** How one version of a prefix list labels addresses differently from an earlier one. Immutable. */
public final class ListChange {

  /** Some address had one label, and has another. The empty text stands for no label. */
  public record Move(String from, String to) {}

  /** By a label's earlier number. */
  private final int[] laterNumbers;

  private final Set<Move> moves = new HashSet<>();
  private final BitSet grown = new BitSet();
  private final BitSet shrunk = new BitSet();

  ListChange(PrefixList earlier, PrefixList later) {
    List<String> before = earlier.labels();
    List<String> after = later.labels();
    Map<String, Integer> numbers = later.numbersOf(new HashSet<>(before));
    laterNumbers = new int[before.size() + 1];
    Arrays.setAll(laterNumbers, old -> numbers.getOrDefault(textOf(before, old), LabelTable.NONE));
    earlier
        .table()
        .compareWith(
            later.table(),
            (old, now) -> {
              String from = textOf(before, old);
              String to = textOf(after, now);
              if (!from.equals(to)) {
                moves.add(new Move(from, to));
                shrunk.set(laterNumbers[old]);
                grown.set(now);
              }
            });
  }

  private static String textOf(List<String> labels, int number) {
    return number == LabelTable.NONE ? "" : labels.get(number - 1);
  }

  /** That of the label with the same text, or {@link LabelTable#NONE}. */
  public int laterNumber(int earlier) {
    return earlier < laterNumbers.length ? laterNumbers[earlier] : LabelTable.NONE;
  }

  public boolean keepsNumbers() {
    return IntStream.range(0, laterNumbers.length).allMatch(old -> laterNumbers[old] == old);
  }

  public Set<Move> moves() {
    return Collections.unmodifiableSet(moves);
  }

  /** Whether the label has gained an address. */
  public boolean hasGrown(int laterNumber) {
    return grown.get(laterNumber);
  }

  /** Whether the label has lost an address. */
  public boolean hasShrunk(int laterNumber) {
    return shrunk.get(laterNumber);
  }
}
