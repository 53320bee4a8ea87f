package org.highwater.traffic.live;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.jspecify.annotations.Nullable;

/** The epochs of which a file or pipe has lost something. Its owner guards it. */
public final class IncompleteEpochs {
  /** Several causes in each epoch that a switch may trail by. More are joined, and never lost. */
  private static final int MAX_RANGES = 1_024;

  private record Range(long first, long last, Counter why) {}

  private final Deque<Range> ranges = new ArrayDeque<>();

  /** Marks the epochs of both times, and those between. */
  public void mark(long oneMs, long otherMs, Counter why) {
    long first = Epochs.at(Math.min(oneMs, otherMs));
    long last = Epochs.at(Math.max(oneMs, otherMs));
    Range latest = ranges.peekLast();
    boolean joins =
        latest != null && latest.why == why && first <= latest.last + 1 && last >= latest.first - 1;
    if (joins || ranges.size() == MAX_RANGES) {
      Range joined = ranges.removeLast();
      ranges.add(new Range(Math.min(first, joined.first), Math.max(last, joined.last), why));
    } else {
      ranges.add(new Range(first, last, why));
    }
  }

  /** The first cause that was marked for the epoch, or null if none was. */
  public @Nullable Counter gap(long epoch) {
    return ranges.stream()
        .filter(range -> range.first <= epoch && epoch <= range.last)
        .map(Range::why)
        .findFirst()
        .orElse(null);
  }

  public void forgetBefore(long epoch) {
    ranges.removeIf(range -> range.last < epoch);
  }

  public void clear() {
    ranges.clear();
  }
}
