package org.highwater.consensus.transport;

/** What a message carries. The ordinal is on the wire: add to the end only. */
public enum MessageKind {
  /** Opens a connection: its lane and the sender's incarnation. */
  HELLO(ChannelKind.CONTROL),
  KEEPALIVE(ChannelKind.CONTROL),
  REPLY(ChannelKind.CONTROL),
  FAILURE(ChannelKind.CONTROL),
  PROMISE(ChannelKind.PROMISES),
  STANDING(ChannelKind.CONTROL),
  VOTE(ChannelKind.CONTROL),
  TAKE_OVER(ChannelKind.CONTROL),
  HEARTBEAT(ChannelKind.CONTROL),
  READ_INDEX(ChannelKind.CONTROL),
  APPEND(ChannelKind.BULK),
  SNAPSHOT(ChannelKind.BULK),
  PROPOSE(ChannelKind.BULK),
  /** Travels as a proposal does, and writes nothing. */
  PROBE(ChannelKind.BULK);

  final ChannelKind lane;

  MessageKind(ChannelKind lane) {
    this.lane = lane;
  }
}
