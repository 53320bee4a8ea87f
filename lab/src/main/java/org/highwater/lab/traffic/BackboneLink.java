package org.highwater.lab.traffic;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * The packets of one link of the {@code backbone} profile in one epoch, shaped like short traces of
 * a real transit link (MAWI): most address pairs have one packet, and most other packets come in
 * bursts. Packet {@code i} is a function of {@code i}. {@link Background} turns its flow into
 * addresses and a service. docs/reference/workloads.md has the figures that it is fitted to.
 */
final class BackboneLink {
  /** What sets a link apart. Switches have these in turn. */
  private enum Kind {
    TRANSIT,
    /** An ICMP sweep and an NTP server own about two thirds of the address pairs. */
    SWEPT,
    /**
     * Nearly every source has one destination, as behind an access network or in a spoofed flood.
     */
    ACCESS
  }

  /** Of 1,024 packets, this many are the only one of their pair. */
  private static final int LONE = 172;

  /** This many more belong to short flows, and the rest to long ones. */
  private static final int SHORT = 105;

  /** Of 1,024 other packets, this many follow the packet before them in its flow. */
  private static final int FOLLOWING = 270;

  private static final int PACKETS_A_SHORT_FLOW = 3;

  /** A short flow's packets fall within 1/n of the epoch, for this n. */
  private static final int SHORT_LIFE = 10;

  /**
   * How many long flows send at a time, and for how many of the link's packets each one's burst
   * lasts.
   */
  private static final int SENDING = 64;

  private static final int BURST_PACKETS = 4_096;

  private static final Zipf LONG_FLOWS = new Zipf(1 << 14, 1.1);

  /** Bits of a flow that {@link Background} does not use. */
  private static final long IS_LONE = 1L << 40;

  /** The last sixteenth of the services are ICMP, scans and backscatter. */
  private static final long PROBES = 0xfL << 60;

  private static final int SWEEPER = 140 << 24 | 0x010101;
  private static final int NTP_SERVER = 150 << 24 | 0x020202;
  private static final long ECHO = Header.of(false, 0, 0, 1, 0);

  private final Kind kind;
  private final int id;
  private final long packets;
  private final long epochSeed;
  private final long lastingSeed;

  BackboneLink(int id, long packets, long epochSeed, long lastingSeed) {
    kind = Kind.values()[id % Kind.values().length];
    this.id = id;
    this.packets = packets;
    this.epochSeed = epochSeed;
    this.lastingSeed = lastingSeed;
  }

  /** The bits of a packet's flow. */
  long flow(long index) {
    long first = index;
    while (first > 0 && follows(first) && !isLone(first) && !isLone(first - 1)) {
      first--;
    }
    long draw = draw(first);
    if (isLone(first)) {
      return HashRandom.mix(draw) | IS_LONE | ((draw >>> 20 & 3) == 0 ? 0 : PROBES);
    }
    long choice = draw >>> 24;
    if ((draw & 1023) < LONE + SHORT) {
      long atOnce = Math.max(1, packets * SHORT / 1024 / PACKETS_A_SHORT_FLOW / SHORT_LIFE);
      return HashRandom.of(~epochSeed, first * SHORT_LIFE / packets, choice % atOnce) & ~IS_LONE;
    }
    int sender = (int) (choice % SENDING);
    long burst = (first + (long) sender * BURST_PACKETS / SENDING) / BURST_PACKETS;
    int rank = LONG_FLOWS.rank((int) HashRandom.of(epochSeed, sender, burst));
    return HashRandom.of(lastingSeed, rank) & ~IS_LONE;
  }

  /** Gives a finished row the addresses that this kind of link calls for. */
  void reshape(RecordBatch batch, int row, long flow) {
    long draw = HashRandom.mix(flow + 1);
    boolean lone = (flow & IS_LONE) != 0;
    boolean v6 = Header.isV6(batch.header[row]);
    int src = (int) batch.srcLow[row];
    int dst = (int) batch.dstLow[row];
    if (lone) {
      dst = AddressPlan.destinationNetwork((int) draw & 0x1ffff, 0) | ((int) (draw >>> 17) & 255);
    }
    if (kind == Kind.ACCESS) {
      src = AddressPlan.source(AddressPlan.GLOBAL_BLOCK, (int) (draw >>> 32), 0);
    } else if (kind == Kind.SWEPT && lone && (draw >>> 32 & 1023) < 830) {
      boolean sweep = (draw >>> 42) % 3 != 0;
      int port = 0x8000 | (int) (draw >>> 49);
      v6 = false;
      src = (sweep ? SWEEPER : NTP_SERVER) + (id << 8);
      batch.header[row] = sweep ? ECHO : Header.of(false, 123, port, Services.UDP, 0);
      batch.bytes[row] = sweep ? 32 : 76;
    }
    batch.srcHigh[row] = v6 ? AddressPlan.twinHigh(src) : 0;
    batch.srcLow[row] = (v6 ? AddressPlan.twinLow(src) : 0) | (src & 0xffff_ffffL);
    batch.dstHigh[row] = v6 ? AddressPlan.twinHigh(dst) : 0;
    batch.dstLow[row] = (v6 ? AddressPlan.twinLow(dst) : 0) | (dst & 0xffff_ffffL);
  }

  private long draw(long index) {
    return HashRandom.of(epochSeed, index);
  }

  private boolean isLone(long index) {
    return (draw(index) & 1023) < LONE;
  }

  private boolean follows(long index) {
    return (draw(index) >>> 10 & 1023) < FOLLOWING;
  }
}
