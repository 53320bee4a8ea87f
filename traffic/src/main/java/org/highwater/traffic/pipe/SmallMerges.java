package org.highwater.traffic.pipe;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.i64;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u8;

import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.jspecify.annotations.Nullable;

/**
 * Finds TCP segments over IPv4 that Linux has merged into a packet of ordinary length. Such a
 * packet has only its pseudo-header's sum for a checksum, and the next of its connection skips the
 * IP ids of the other segments. Virtual cards leave that checksum in every packet, and some senders
 * skip ids, so it takes both to show a merge.
 */
public final class SmallMerges {
  private static final int HEADERS_BYTES = 40;

  /** Chosen, not measured: so many connections are followed at once. */
  private static final int SLOTS = 1_024;

  /** Linux sends no smaller segments of one write. */
  private static final int LEAST_SEGMENT_BYTES = 8;

  /** A packet that may have been merged, by its connection and the sequence number after it. */
  private record Candidate(long successor, long timeMs, int id, int payloadBytes) {}

  /** The packets and headers that a packet of this time stood for, beyond its own. */
  public record Merge(long timeMs, InputLoss hidden) {}

  private final @Nullable Candidate[] candidates = new Candidate[SLOTS];

  /** Takes the beginning of an IP packet, and gives what it shows of the one before it. */
  public @Nullable Merge follow(byte[] bytes, int at, int end, long timeMs) {
    if (at + HEADERS_BYTES > end || !hasPartialChecksum(bytes, at)) {
      return null;
    }
    int headersBytes = 20 + (u8(bytes, at + 32) >>> 4) * 4;
    int payloadBytes = u16(bytes, at + 2) - headersBytes;
    int id = u16(bytes, at + 4);
    int sequence = i32(bytes, at + 24);
    long connection = Hashing.chain(i64(bytes, at + 12), i32(bytes, at + 20));
    int slot = Math.floorMod(connection, SLOTS);
    Candidate last = candidates[slot];
    candidates[slot] =
        new Candidate(Hashing.chain(connection, sequence + payloadBytes), timeMs, id, payloadBytes);
    if (last == null || last.successor() != Hashing.chain(connection, sequence)) {
      return null;
    }
    long segments = ((long) id - last.id()) & 0xffff;
    return segments > 1 && segments <= Math.ceilDiv(last.payloadBytes(), LEAST_SEGMENT_BYTES)
        ? new Merge(last.timeMs(), InputLoss.dropped(segments - 1, (segments - 1) * headersBytes))
        : null;
  }

  private static boolean hasPartialChecksum(byte[] bytes, int at) {
    if (u8(bytes, at) != 0x45 || u8(bytes, at + 9) != Header.TCP) {
      return false;
    }
    int sum = Header.TCP + u16(bytes, at + 2) - 20;
    for (int word = at + 12; word < at + 20; word += 2) {
      sum += u16(bytes, word);
    }
    return (sum - u16(bytes, at + 36)) % 0xffff == 0;
  }
}
