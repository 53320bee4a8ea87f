package org.highwater.consensus.transport;

/** Each coordinator holds three connections to each other one. */
enum ChannelKind {
  /** Small and urgent, so never queued behind megabytes of entries. */
  CONTROL,
  BULK,
  /**
   * One way only. With nothing unread on the sender's side, its death ends the stream with a FIN
   * after every byte it wrote, whereas a sender that gives up on the connection resets it.
   */
  PROMISES
}
