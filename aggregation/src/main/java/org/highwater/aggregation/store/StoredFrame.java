package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Where a frame is held, byte for byte as its switch sent it: in memory, on disk, or both. */
public final class StoredFrame {
  private final Contribution from;
  private final long certificate;
  private final int sequence;
  private final int length;
  private @Nullable ByteBuffer chunk;
  private int offset;

  /** Null until it has been saved. */
  ReportDisk.@Nullable Place place;

  /** Whether it is about to be read back. */
  boolean isWanted;

  StoredFrame(Contribution from, long certificate, int sequence, int length) {
    this.from = from;
    this.certificate = certificate;
    this.sequence = sequence;
    this.length = length;
  }

  void putAt(ByteBuffer chunk, int offset) {
    this.chunk = chunk;
    this.offset = offset;
  }

  void leaveMemory() {
    chunk = null;
  }

  /** If not, its bytes can be had only after {@link EpochReports#fetch}. */
  public boolean isInMemory() {
    return chunk != null;
  }

  boolean isOnlyInMemory() {
    return chunk != null && place == null;
  }

  public Contribution from() {
    return from;
  }

  /** The lowest 64 bits of the serial number with which its switch sent it. */
  public long certificate() {
    return certificate;
  }

  public int sequence() {
    return sequence;
  }

  public int length() {
    return length;
  }

  /** Not a copy, and not to be written. Valid as long as {@link #message} is. */
  public ByteBuffer buffer() {
    return requireNonNull(chunk).slice(offset, length);
  }

  /** A copy. Valid only while it is in memory, which it stays if its {@link Arena} is retained. */
  public byte[] message() {
    byte[] message = new byte[length];
    copyTo(message, 0);
    return message;
  }

  /** Copies it into the array. Valid as long as {@link #message} is. */
  public void copyTo(byte[] bytes, int at) {
    requireNonNull(chunk).get(offset, bytes, at, length);
  }
}
