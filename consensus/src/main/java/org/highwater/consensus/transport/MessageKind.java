package org.highwater.consensus.transport;

/** What a message carries. The ordinal is on the wire: add to the end only. */
public enum MessageKind {
  /** Opens a connection: its channel, and a random number that stands for the calling process. */
  HELLO(ChannelKind.CONTROL),
  KEEPALIVE(ChannelKind.CONTROL),
  REPLY(ChannelKind.CONTROL),
  FAILURE(ChannelKind.CONTROL),
  /** Asks for the node's state of recovery. */
  STATUS(ChannelKind.CONTROL),
  VOTE(ChannelKind.CONTROL),
  /** A leader asks its successor to start an election. */
  TIMEOUT_NOW(ChannelKind.CONTROL),
  HEARTBEAT(ChannelKind.CONTROL),
  READ_INDEX(ChannelKind.CONTROL),
  APPEND(ChannelKind.BULK),
  SNAPSHOT(ChannelKind.BULK),
  PROPOSE(ChannelKind.BULK),
  /** Travels as a proposal does, and writes nothing. */
  PROBE(ChannelKind.BULK),
  /** A request of the application's own, which the log only carries. */
  ASK(ChannelKind.BULK);

  final ChannelKind channel;

  MessageKind(ChannelKind channel) {
    this.channel = channel;
  }
}
