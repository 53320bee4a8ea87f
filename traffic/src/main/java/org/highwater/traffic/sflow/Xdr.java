package org.highwater.traffic.sflow;

import org.highwater.traffic.decode.Bytes;
import org.highwater.traffic.decode.MalformedInputException;

/** A cursor over nested XDR structures, which cannot read past the end of the one it is in. */
public final class Xdr {
  final byte[] bytes;
  private int at;
  private int end;

  public Xdr(byte[] bytes, int length) {
    this.bytes = bytes;
    this.end = length;
  }

  /** Says where the cursor is, and in which structure, for {@link #reset}. */
  public long mark() {
    return (long) end << Integer.SIZE | at;
  }

  public void reset(long mark) {
    at = (int) mark;
    end = (int) (mark >>> Integer.SIZE);
  }

  public long u32() {
    return Bytes.u32(bytes, skip(4));
  }

  public long i64() {
    return Bytes.i64(bytes, skip(8));
  }

  /** Returns where the skipped bytes begin. */
  public int skip(long count) {
    require(count);
    at += (int) count;
    return at - (int) count;
  }

  /** Reads a length and keeps to that many bytes. Returns what {@link #leave} needs. */
  public int enter() {
    long length = u32();
    require(length);
    int outerEnd = end;
    end = at + (int) length;
    return outerEnd;
  }

  public void leave(int outerEnd) {
    at = end;
    end = outerEnd;
  }

  public int remaining() {
    return end - at;
  }

  private void require(long count) {
    if (count > end - at) {
      throw new MalformedInputException(at, "a structure is longer than the one around it");
    }
  }
}
