package org.highwater.agent.stats;

import java.util.Arrays;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.HeaderVariety;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;

/**
 * A uniform sample of an epoch's different address pairs, from which admission learns how many of
 * them a filter on ports, protocols and flags would match. A sample of flows cannot tell that,
 * since one service has five flows a pair and another one.
 *
 * <p>Pairs are hashed to places, and each place keeps the one with the least hash. That pair took
 * its place with its first packet, so all its packets are seen. It leaves the header of a random
 * one of its flows, and its {@link HeaderVariety}. Without addresses, a row takes one counter, and
 * 8 bytes of the uplink.
 */
final class AddressPairSample {
  private static final long EMPTY = Long.MAX_VALUE;

  /** By place: its pair's rank, above the bitmap of its variety. */
  private long[] ranks = {};

  private long[] headers = {};

  void open(int capacity) {
    ranks = new long[capacity];
    headers = new long[capacity];
    Arrays.fill(ranks, EMPTY);
  }

  int counters() {
    return ranks.length;
  }

  void offer(long pairHash, long header) {
    if (ranks.length == 0) {
      return;
    }
    int place = Hashing.index(pairHash, ranks.length);
    long rank = pairHash & 0x3fff_ffffL;
    long heldRank = ranks[place] >>> Integer.SIZE;
    if (rank > heldRank) {
      return;
    }
    if (rank < heldRank) {
      ranks[place] = rank << Integer.SIZE;
      headers[place] = header;
    } else if (Hashing.draw(pairHash, header) < Hashing.draw(pairHash, headers[place])) {
      headers[place] = header;
    }
    ranks[place] |= Integer.toUnsignedLong(HeaderVariety.bitmap(header, pairHash));
  }

  void addTo(StatsMessage.Builder stats) {
    for (int place = 0; place < ranks.length; place++) {
      if (ranks[place] != EMPTY) {
        stats.addPairSample(
            TrafficStatsCodec.pairRow(headers[place], HeaderVariety.code((int) ranks[place])));
      }
    }
  }
}
