package org.highwater.consensus.model;

/** A log is an int with four bits an entry: its term, and which of that term's leaders wrote it. */
final class PackedLogs {
  private PackedLogs() {}

  static int length(int log) {
    return (35 - Integer.numberOfLeadingZeros(log)) / 4;
  }

  static int entryAt(int log, int index) {
    return index == 0 ? 0 : (log >> (4 * index - 4)) & 15;
  }

  static int termAt(int log, int index) {
    return entryAt(log, index) / 2;
  }

  static int prefix(int log, int length) {
    return log & ((1 << (4 * length)) - 1);
  }

  static int append(int log, int entry) {
    return log | (entry << (4 * length(log)));
  }

  /** Orders logs as Raft does, by how up to date they are. */
  static int rank(int log) {
    return termAt(log, length(log)) * 8 + length(log);
  }

  /** One bit for each pair of a term and an index. */
  static int bitOf(int log, int index) {
    return 1 << ((termAt(log, index) - 1) * 6 + index - 1);
  }
}
