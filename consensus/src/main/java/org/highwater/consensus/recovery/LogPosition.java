package org.highwater.consensus.recovery;

import org.apache.ratis.server.protocol.TermIndex;

/** A log's last entry, ordered as Raft orders logs by how up to date they are. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition NONE = new LogPosition(0, -1);

  /** No log reaches this, so a node with this minLog takes no part in elections. */
  public static final LogPosition BEYOND = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  public static LogPosition of(TermIndex entry) {
    return entry == null ? NONE : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  public boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  public LogPosition max(LogPosition other) {
    return reaches(other) ? this : other;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
