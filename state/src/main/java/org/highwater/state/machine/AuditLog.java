package org.highwater.state.machine;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongUnaryOperator;
import org.highwater.state.message.AuditEntry;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Keys;
import org.highwater.state.store.Table;
import org.highwater.state.store.Tables;

/** Who changed what, or tried to. Any thread may call the public methods. */
public final class AuditLog {

  /** About six days of a query added and one cancelled each second. Chosen by hand. */
  private static final long ENTRIES_KEPT = 1_000_000;

  /** Old entries are dropped a hundredth at a time. */
  private static final long DROP_EVERY = 10_000;

  private final Tables store;
  private volatile long lastSequence;

  /** From the number that a new history went on after, to the last one before it. */
  private final NavigableMap<Long, Long> gaps = new ConcurrentSkipListMap<>();

  AuditLog(Tables store, long lastSequence, Map<Long, Long> gaps) {
    this.store = store;
    this.lastSequence = lastSequence;
    this.gaps.putAll(gaps);
  }

  /** Entries are numbered from 1, with a gap only where a new history began. */
  public long lastSequence() {
    return lastSequence;
  }

  /** The number that the newest {@code count} entries come after. */
  public long sequenceBeforeNewest(long count) {
    long sequence = lastSequence - count;
    for (Map.Entry<Long, Long> gap : gaps.descendingMap().entrySet()) {
      if (sequence < gap.getKey()) {
        sequence -= gap.getKey() - gap.getValue();
      }
    }
    return Math.max(0, sequence);
  }

  Map<Long, Long> gaps() {
    return gaps;
  }

  void skipNumbers(LongUnaryOperator skip) {
    long next = skip.applyAsLong(lastSequence);
    gaps.put(next, lastSequence);
    lastSequence = next;
  }

  /** Oldest first. Reads the disk. */
  public List<AuditEntry> after(long sequence, int limit) {
    List<AuditEntry> entries = new ArrayList<>();
    store.scan(
        Table.AUDIT,
        Keys.of(sequence + 1),
        (key, value) -> {
          try {
            entries.add(AuditEntry.parseFrom(value));
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
          return entries.size() < limit;
        });
    return entries;
  }

  void add(AuditEntry.Builder entry) {
    long sequence = lastSequence + 1;
    Changes changes = new Changes();
    changes.put(Table.AUDIT, Keys.of(sequence), entry.setSequence(sequence).build().toByteArray());
    if (sequence > ENTRIES_KEPT && sequence % DROP_EVERY == 0) {
      changes.dropBelow(Table.AUDIT, sequenceBeforeNewest(ENTRIES_KEPT - 1));
    }
    store.write(changes);
    lastSequence = sequence;
  }
}
