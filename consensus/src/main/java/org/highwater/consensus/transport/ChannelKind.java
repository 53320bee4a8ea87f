package org.highwater.consensus.transport;

/**
 * The two connections that each coordinator opens to each other one. The ordinal is on the wire.
 */
enum ChannelKind {
  /** Votes and heartbeats, which must never wait behind megabytes of entries. */
  CONTROL,
  /** Entries, snapshots and proposals. */
  BULK
}
