package org.highwater.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * Tells a torn write from damage, in what follows the open segment's last sound entry. No I/O.
 *
 * <p>An entry is its length as a varint, its content, and a CRC-32C of both. It is written over
 * zeros, or at the file's end. So a crash leaves the beginning of one entry, and then zeros to the
 * end of a sector or of the file. Later sectors may hold anything, since a disk writes them in any
 * order. Whatever else is found was once written whole.
 */
final class SegmentTail {
  /** The least that any disk writes at once. */
  private static final int SECTOR_BYTES = 512;

  /** Of the length of the largest entry. */
  private static final int MAX_LENGTH_BYTES = 4;

  /** Every entry's content begins with this, the tag of its term. */
  private static final byte TERM_TAG = 8;

  private SegmentTail() {}

  /** Whether a crash explains all from this offset on, where no entry could be read. */
  static boolean isTorn(byte[] file, int from) {
    int writtenEnd = writtenEnd(file, from);
    return writtenEnd == from
        || (isUnfinished(file, from, writtenEnd)
            && !isWholeButForItsLength(file, from)
            && IntStream.range(from, writtenEnd).noneMatch(at -> isSound(file, at)));
  }

  /** Zeros may come first, but only before what is plainly the beginning of an entry. */
  private static boolean isUnfinished(byte[] file, int from, int writtenEnd) {
    int start =
        IntStream.range(from, writtenEnd).filter(at -> file[at] != 0).findFirst().orElseThrow();
    Frame frame = Frame.at(file, start);
    return frame.end() > writtenEnd
        && (start == from || (frame.content() < writtenEnd && file[frame.content()] == TERM_TAG));
  }

  /** Where the zeros begin that first fill a sector, or all of it that follows the offset. */
  private static int writtenEnd(byte[] file, int from) {
    int end = from;
    for (int at = from; at < file.length; at++) {
      if (file[at] != 0) {
        end = at + 1;
      } else if ((at + 1) % SECTOR_BYTES == 0 && end <= Math.max(from, at + 1 - SECTOR_BYTES)) {
        break;
      }
    }
    return end;
  }

  /** A bit that lengthens the last entry makes it look unfinished. */
  private static boolean isWholeButForItsLength(byte[] file, int start) {
    byte[] mended = file.clone();
    for (int at = start; at < Math.min(file.length, start + MAX_LENGTH_BYTES); at++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        mended[at] = (byte) (file[at] ^ (1 << bit));
        if (isSound(mended, start)) {
          return true;
        }
      }
      mended[at] = file[at];
    }
    return false;
  }

  private static boolean isSound(byte[] file, int start) {
    Frame frame = Frame.at(file, start);
    if (frame.end() > file.length || file[frame.content()] != TERM_TAG) {
      return false;
    }
    int checksumAt = (int) frame.end() - Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(file, start, checksumAt - start);
    return (int) crc.getValue() == ByteBuffer.wrap(file).getInt(checksumAt);
  }

  /** Where an entry's content begins and its checksum ends, if its length is believed. */
  private record Frame(int content, long end) {
    static Frame at(byte[] file, int start) {
      CodedInputStream in = CodedInputStream.newInstance(file, start, file.length - start);
      try {
        long length = Integer.toUnsignedLong(in.readRawVarint32());
        int content = start + in.getTotalBytesRead();
        return new Frame(content, content + length + Integer.BYTES);
      } catch (IOException unfinished) {
        return new Frame(file.length, Long.MAX_VALUE);
      }
    }
  }
}
