package org.highwater.state.machine;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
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

  AuditLog(Tables store, long lastSequence) {
    this.store = store;
    this.lastSequence = lastSequence;
  }

  /** Entries are numbered from 1, without gaps. */
  public long lastSequence() {
    return lastSequence;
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
      changes.dropBelow(Table.AUDIT, sequence - ENTRIES_KEPT);
    }
    store.write(changes);
    lastSequence = sequence;
  }
}
