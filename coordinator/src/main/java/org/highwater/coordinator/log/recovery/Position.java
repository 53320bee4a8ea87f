package org.highwater.coordinator.log.recovery;

import org.apache.ratis.server.protocol.TermIndex;

/** A log's last entry, ordered as Raft orders logs by how up to date they are. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position NONE = new Position(0, -1);

  /** No log reaches this, so a node with this floor takes no part in elections. */
  public static final Position BEYOND = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  public static Position of(TermIndex entry) {
    return entry == null ? NONE : new Position(entry.getTerm(), entry.getIndex());
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  public Position max(Position other) {
    return reaches(other) ? this : other;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
