package org.highwater.traffic.pipe;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.i64;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u8;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Finds TCP segments that Linux has merged into a packet of ordinary length. Such a packet has only
 * its pseudo-header's sum for a checksum. Over IPv4 the next of its connection skips the IP ids of
 * the other segments, which counts them. Until then, it may have had a segment for each byte.
 *
 * <p>That checksum alone shows nothing where chance explains it, or on a virtual card, which leaves
 * it in every packet.
 *
 * <p>Merged UDP has that checksum too, but no ids or acknowledgements to go by. It is doubted once
 * a flow has had both kinds of checksum, which none has on a virtual card.
 *
 * <p>One thread calls {@link #follow}, and any may ask for {@link #uncounted}.
 */
public final class SmallMerges {
  private static final int IPV4_BYTES = 20;
  private static final int IPV6_BYTES = 40;
  private static final int TCP_BYTES = 20;
  private static final int UDP_BYTES = 8;
  private static final int FRAGMENT_BITS = 0x3fff;
  private static final int LONGEST_HEADERS_BYTES = IPV6_BYTES + 60;

  /** Chosen, not measured: so many connections are followed at once. */
  private static final int SLOTS = 1_024;

  /** Linux sends no smaller segments of one write. */
  private static final int LEAST_SEGMENT_BYTES = 8;

  /** Linux puts no more datagrams into one packet. */
  private static final int MOST_DATAGRAMS = 128;

  /** Chance gives two such checksums within so many packets once in 17 million. */
  private static final int CHANCE_PACKETS = 256;

  /** Far more than a switch may trail by. */
  private static final int KEPT_EPOCHS = 64;

  /**
   * A packet that may have been merged, by its connection and the sequence number after it.
   *
   * @param doubted the segments that it has added to its epoch's uncounted ones
   */
  private record Candidate(long successor, long timeMs, int id, int payloadBytes, long doubted) {}

  /** The packets and headers that a packet of this time stood for, beyond its own. */
  public record Merge(long timeMs, InputLoss hidden) {}

  private final @Nullable Candidate[] candidates = new Candidate[SLOTS];
  private final NavigableMap<Long, Long> uncountedByEpoch = new TreeMap<>();
  private long packetsSincePartial;

  /** Whether an unmerged packet has had such a checksum since the last whole one. */
  private boolean singleWasPartial;

  /** When the card last showed that it is virtual. */
  private volatile long virtualEpoch = Long.MIN_VALUE;

  private final long[] flowsWithWholeChecksums = new long[SLOTS];
  private long datagramsSincePartial;

  /** When the card last showed that it merges UDP. */
  private long mergedUdpEpoch = Long.MIN_VALUE;

  /**
   * Takes the beginning of an IP packet, and gives what it shows of itself or the one before it.
   */
  public @Nullable Merge follow(byte[] bytes, int at, int end, long timeMs) {
    boolean v6 = at < end && u8(bytes, at) >>> 4 == 6;
    int tcp = at + (v6 ? IPV6_BYTES : IPV4_BYTES);
    if (tcp + UDP_BYTES > end || (!v6 && u8(bytes, at) != 0x45)) {
      return null;
    }
    int protocol = u8(bytes, at + (v6 ? 6 : 9));
    int addresses = at + (v6 ? 8 : 12);
    if (protocol == Header.UDP && (v6 || (u16(bytes, at + 6) & FRAGMENT_BITS) == 0)) {
      return followUdp(bytes, addresses, tcp, timeMs);
    }
    if (protocol != Header.TCP || tcp + TCP_BYTES > end) {
      return null;
    }
    int tcpBytes = v6 ? u16(bytes, at + 4) : u16(bytes, at + 2) - IPV4_BYTES;
    int headerBytes = (u8(bytes, tcp + 12) >>> 4) * 4;
    int payloadBytes = tcpBytes - headerBytes;
    boolean partial = isPartial(u16(bytes, tcp + 16), bytes, addresses, tcp, Header.TCP + tcpBytes);
    long doubted = 0;
    if (partial && packetsSincePartial < CHANCE_PACKETS) {
      doubted = doubt(timeMs, payloadBytes);
    }
    packetsSincePartial = partial ? 0 : packetsSincePartial + 1;
    singleWasPartial &= partial;
    if (v6) {
      return null;
    }

    int id = u16(bytes, at + 4);
    int sequence = i32(bytes, tcp + 4);
    long connection = Hashing.chain(i64(bytes, at + 12), i32(bytes, tcp));
    int slot = Math.floorMod(connection, SLOTS);
    Candidate last = candidates[slot];
    Merge merge = null;
    if (last != null && last.successor() == Hashing.chain(connection, sequence)) {
      candidates[slot] = null;
      merge = count(last, id, IPV4_BYTES + headerBytes);
    }
    if (partial) {
      long successor = Hashing.chain(connection, sequence + payloadBytes);
      candidates[slot] = new Candidate(successor, timeMs, id, payloadBytes, doubted);
    }
    return merge;
  }

  private @Nullable Merge followUdp(byte[] bytes, int addresses, int udp, long timeMs) {
    int udpBytes = u16(bytes, udp + 4);
    int checksum = u16(bytes, udp + 6);
    if (checksum == 0) {
      return null;
    }
    long flow = i32(bytes, udp);
    for (int word = addresses; word < udp; word += Long.BYTES) {
      flow = Hashing.chain(flow, i64(bytes, word));
    }
    int slot = Math.floorMod(flow, SLOTS);
    if (!isPartial(checksum, bytes, addresses, udp, Header.UDP + udpBytes)) {
      flowsWithWholeChecksums[slot] = flow;
      datagramsSincePartial++;
      return null;
    }
    boolean mayBeChance = datagramsSincePartial >= CHANCE_PACKETS;
    datagramsSincePartial = 0;
    if (!mayBeChance && flowsWithWholeChecksums[slot] == flow) {
      mergedUdpEpoch = Epochs.at(timeMs);
    }
    long hidden = Math.min(udpBytes - UDP_BYTES, MOST_DATAGRAMS) - 1L;
    return mayBeChance || hidden <= 0 || mergedUdpEpoch <= Epochs.at(timeMs) - KEPT_EPOCHS
        ? null
        : new Merge(timeMs, InputLoss.dropped(hidden, hidden * (IPV6_BYTES + UDP_BYTES)));
  }

  private long doubt(long timeMs, int payloadBytes) {
    if (payloadBytes <= 1) {
      sawSinglePartial(timeMs);
      return 0;
    }
    addUncounted(timeMs, payloadBytes - 1L);
    return payloadBytes - 1L;
  }

  /** One may be chance. */
  private void sawSinglePartial(long timeMs) {
    if (singleWasPartial) {
      virtualEpoch = Epochs.at(timeMs);
    }
    singleWasPartial = true;
  }

  private @Nullable Merge count(Candidate packet, int nextId, int headersBytes) {
    long segments = ((long) nextId - packet.id()) & 0xffff;
    if (segments == 0 || segments > Math.ceilDiv(packet.payloadBytes(), LEAST_SEGMENT_BYTES)) {
      return null;
    }
    addUncounted(packet.timeMs(), -packet.doubted());
    if (segments == 1) {
      if (packet.doubted() > 0) {
        sawSinglePartial(packet.timeMs());
      }
      return null;
    }
    return new Merge(
        packet.timeMs(), InputLoss.dropped(segments - 1, (segments - 1) * headersBytes));
  }

  private synchronized void addUncounted(long timeMs, long segments) {
    uncountedByEpoch.merge(Epochs.at(timeMs), segments, Long::sum);
    if (uncountedByEpoch.size() > KEPT_EPOCHS) {
      uncountedByEpoch.pollFirstEntry();
    }
  }

  /** The most that this epoch's merged packets hide, where no later one has counted that. */
  public synchronized InputLoss uncounted(long epoch) {
    long segments =
        virtualEpoch > epoch - KEPT_EPOCHS
            ? 0
            : Math.max(0, uncountedByEpoch.getOrDefault(epoch, 0L));
    return InputLoss.dropped(segments, segments * LONGEST_HEADERS_BYTES);
  }

  private static boolean isPartial(
      int checksum, byte[] bytes, int addresses, int end, int protocolAndLength) {
    int sum = protocolAndLength;
    for (int word = addresses; word < end; word += 2) {
      sum += u16(bytes, word);
    }
    return (sum - checksum) % 0xffff == 0;
  }
}
