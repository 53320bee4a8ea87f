package org.highwater.wire.codec;

import com.google.protobuf.ByteString;

/** Two {@link LogScale} codes for each of some measurements, by rising id: three bytes an entry. */
public final class VolumeList {
  /** Receives the entries in order. */
  public interface Visitor {
    void entry(long measurement, int firstCode, int secondCode);
  }

  private final ByteSink bytes = new ByteSink();
  private long previous;

  public void add(long measurement, int firstCode, int secondCode) {
    bytes.varint(measurement - previous).oneByte(firstCode).oneByte(secondCode);
    previous = measurement;
  }

  public ByteString build() {
    return bytes.toByteString();
  }

  public static void read(ByteString list, Visitor visitor) {
    ByteSource source = new ByteSource(list.toByteArray());
    for (long measurement = 0; source.remaining() > 0; ) {
      measurement += source.varint();
      if (measurement < 0) {
        throw new BadFrameException("a measurement's id is too large");
      }
      visitor.entry(measurement, source.oneByte(), source.oneByte());
    }
  }
}
