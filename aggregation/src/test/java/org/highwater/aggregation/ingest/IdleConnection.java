package org.highwater.aggregation.ingest;

import org.highwater.wire.link.Connection;

/** For a session whose test sends nothing over it. */
final class IdleConnection implements Connection {
  @Override
  public void send(byte[] message) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
