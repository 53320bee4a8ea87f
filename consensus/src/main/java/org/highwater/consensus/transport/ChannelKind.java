package org.highwater.consensus.transport;

/**
 * The three connections that each coordinator opens to each other one. The ordinal is on the wire.
 */
enum ChannelKind {
  /** Votes and heartbeats, which must never wait behind megabytes of entries. */
  CONTROL,
  /** Entries, snapshots and proposals. */
  BULK,
  /**
   * Durability marks, in one direction only. With nothing unread on the sender's side, its exit
   * ends the stream with a FIN after every byte that it wrote. A sender that gives up on the
   * connection resets it instead.
   */
  MARKS
}
