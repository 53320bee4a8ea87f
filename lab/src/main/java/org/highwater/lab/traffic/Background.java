package org.highwater.lab.traffic;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.TrafficPhase.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary traffic of one switch in one epoch. Record {@code i} is a function of {@code i}.
 *
 * <p>The switch has a number of <i>slots</i>, each holding one flow for 1 to 32 epochs. Every slot
 * gets one record an epoch, and the other records fall on slots by a Zipf law, which makes a few
 * elephants among many mice. All that a flow is (addresses, service, train length) is hashed from
 * its slot and generation, so nothing is stored. The loop has no branch that depends on a draw,
 * since a mispredicted one would cost more than the rest of the record.
 */
final class Background {
  private static final Zipf SOURCES = new Zipf(1 << 20, 1.1);
  private static final Zipf NETWORKS = new Zipf(1 << 17, 1.05);
  private static final byte[] HOSTS = new Zipf(1 << 8, 1.2).smallRanks();

  /** Flattens the head of the flow sizes, so that the largest has about 1% of the records. */
  private static final int HEAD_SLOTS = 16;

  /** Eight choices of the base-2 logarithm of a flow's life in epochs, four bits each. */
  private static final int LIFETIMES = 0x5321_1000;

  private static final int SHARED_BLOCKS = 4;

  private final long epoch;
  private final long records;
  private final long startMs;
  private final long msPerRecord;
  private final long slotsPerRecord;
  private final long octaves;
  private final long recordSeed;
  private final long ownSeed;
  private final long sharedSeed;
  private final long keySalt;
  private final int trainMask;
  private final int trainFactor;
  private final TrafficPhase phase;
  private final int[] blocks;

  /** What chooses the flows in place of the slots; null in all profiles but one. */
  private final @Nullable BackboneLink link;

  /**
   * @param previous the same switch's last epoch, whose tables may be reused; may be null
   */
  Background(Workload workload, int id, long epoch, Background previous) {
    this.epoch = epoch;
    phase = TrafficPhase.at(workload, epoch);
    records = phase.records(id, epoch);
    startMs = Epochs.startMs(epoch);
    msPerRecord = ((long) Epochs.LENGTH_MS << 48) / records;
    Profile profile = phase.profileAt(id);
    double slots = slotsFor((double) records / profile.recordsPerPair());
    slotsPerRecord = (long) (slots / records * 0x1p32);
    octaves = octavesUpTo(1 + slots / HEAD_SLOTS);
    recordSeed = HashRandom.of(phase.draw(Purpose.RECORDS, id), epoch);
    ownSeed = phase.draw(Purpose.OWN_FLOWS, id);
    sharedSeed = phase.draw(Purpose.SHARED_FLOWS, phase.region(id));
    keySalt = phase.draw(Purpose.KEYS, 0);
    trainMask = profile.hasSinglePackets() ? 0 : -1;
    trainFactor = profile.trainFactor();
    link =
        workload.profile() == Profile.BACKBONE
            ? new BackboneLink(id, records, recordSeed, ownSeed)
            : null;
    blocks =
        previous != null && previous.phase.seed() == phase.seed() ? previous.blocks : blocks(id);
  }

  long records() {
    return records;
  }

  long timeMs(long index) {
    return startMs + ((index * msPerRecord) >>> 48);
  }

  /** The first record that is stamped at or after the time, which lies in this epoch. */
  long indexAt(long unixMs) {
    long index = (unixMs - startMs) * records / Epochs.LENGTH_MS;
    while (index < records && timeMs(index) < unixMs) {
      index++;
    }
    return index;
  }

  /**
   * Appends {@code count} records, which must fit. Several short loops, with the batch's own
   * columns for scratch, let the processor work on many records at once.
   */
  void append(RecordBatch batch, long firstIndex, int count) {
    int from = batch.size;
    int to = from + count;
    long[] draws = batch.bytes;
    long[] flows = batch.header;
    long[] origins = batch.packets;
    drawRecords(batch.timeMs, draws, flows, firstIndex - from, from, to);
    if (link == null) {
      drawFlows(flows, origins, from, to);
    }
    for (int row = from; link != null && row < to; row++) {
      flows[row] = link.flow(firstIndex + row - from);
      origins[row] = HashRandom.fold(flows[row]) >>> 1;
    }
    drawSources(origins, batch.srcLow, from, to);
    drawDestinations(flows, batch.dstLow, from, to);
    chooseFamily(origins, batch.srcHigh, batch.srcLow, from, to);
    chooseFamily(origins, batch.dstHigh, batch.dstLow, from, to);
    drawServices(batch, from, to);
    for (int row = from; link != null && row < to; row++) {
      link.reshape(batch, row, link.flow(firstIndex + row - from));
    }
    batch.size = to;
  }

  private void drawRecords(
      long[] timeMs, long[] draws, long[] slots, long indexOfRowZero, int from, int to) {
    for (int row = from; row < to; row++) {
      long index = indexOfRowZero + row;
      long draw = HashRandom.fold(recordSeed + index * HashRandom.GOLDEN);
      timeMs[row] = timeMs(index);
      draws[row] = draw;
      slots[row] = slot(index, draw);
    }
  }

  /** Turns slots into the bits of their present flows. An origin is negative if it is shared. */
  private void drawFlows(long[] flows, long[] origins, int from, int to) {
    for (int row = from; row < to; row++) {
      long slot = flows[row];
      long nature = (slot + 1) * HashRandom.GOLDEN;
      int lifetime = LIFETIMES >>> ((int) (nature >>> 61) * 4) & 15;
      long generation = (epoch + (nature >>> 40 & 31)) >>> lifetime;
      // One flow in eight takes several paths: every switch of the region has it.
      long shared = ((slot & 7) - 1) >> 63;
      long seed = ownSeed ^ ((ownSeed ^ sharedSeed) & shared);
      long flow = HashRandom.fold(seed + nature + generation * 0xD1342543DE82EF95L);
      flows[row] = flow;
      origins[row] = HashRandom.fold(flow) >>> 1 | shared << 63;
    }
  }

  private void drawSources(long[] origins, long[] addresses, int from, int to) {
    for (int row = from; row < to; row++) {
      long origin = origins[row];
      int choices = blocks.length - (blocks.length - SHARED_BLOCKS & (int) (origin >> 63));
      int block = blocks[(((int) (origin >>> 48) & 0xfff) * choices) >>> 12];
      addresses[row] = AddressPlan.source(block, SOURCES.rank((int) origin), (int) keySalt);
    }
  }

  private void drawDestinations(long[] flows, long[] addresses, int from, int to) {
    for (int row = from; row < to; row++) {
      long flow = flows[row];
      int rank = NETWORKS.rank((int) flow);
      int network = AddressPlan.destinationNetwork(rank, (int) (keySalt >>> 32));
      int host = HOSTS[(int) (flow >>> 26) & HOSTS.length - 1] + rank + (int) keySalt;
      addresses[row] = network | (host * 37 & 255);
    }
  }

  private static void chooseFamily(long[] origins, long[] high, long[] low, int from, int to) {
    for (int row = from; row < to; row++) {
      long v6 = v6Mask(origins[row]);
      int address = (int) low[row];
      high[row] = AddressPlan.twinHigh(address) & v6;
      low[row] = (AddressPlan.twinLow(address) & v6) | (address & 0xffff_ffffL);
    }
  }

  private void drawServices(RecordBatch batch, int from, int to) {
    long[] header = batch.header;
    long[] packets = batch.packets;
    long[] bytes = batch.bytes;
    for (int row = from; row < to; row++) {
      long flow = header[row];
      long origin = packets[row];
      long draw = bytes[row];
      int service = (int) (flow >>> 54);
      // A pair has up to two connections, told apart by a port's last bit.
      long ports = ((flow * HashRandom.GOLDEN) >>> 32) ^ (draw & 1) * 0x1_0001;
      long drawn = (ports | Services.sessionFlags((int) draw >>> 1)) & Services.DRAWN[service];
      int train = Services.EXTRA_PACKETS[(int) (flow >>> 44) & 1023] & Services.BULK[service];
      long count = (1L + (train & trainMask)) * trainFactor;
      header[row] = Services.HEADER[service] | drawn | (Header.V6 & v6Mask(origin));
      packets[row] = count;
      bytes[row] = count * (Services.PACKET_BYTES[service] - (draw >>> 5 & 15));
    }
  }

  /** All ones for one flow in seven. */
  private static long v6Mask(long origin) {
    return ((origin >>> 32 & 255) - 36) >> 63;
  }

  private long slot(long index, long draw) {
    long inTurn = (index * slotsPerRecord) >>> 32;
    long itsTurn = (inTurn - (((index + 1) * slotsPerRecord) >>> 32)) >> 63;
    // A uniform octave and a uniform place in it: Zipf with exponent 1, in steps.
    long place = ((draw >>> 34) * octaves) >>> 30;
    long popular = (((1L << 24 | (place & 0xff_ffff)) * HEAD_SLOTS) << (place >>> 24) >>> 24);
    return (inTurn & itsTurn) | (popular - HEAD_SLOTS & ~itsTurn);
  }

  /** The inverse of the stepped exponential in {@link #slot}, with 24 bits of fraction. */
  private static long octavesUpTo(double ratio) {
    int whole = Math.getExponent(ratio);
    return (long) ((whole + Math.scalb(ratio, -whole) - 1) * 0x1p24);
  }

  /** Popular sources meet popular destinations twice, so it takes more flows than pairs. */
  private static double slotsFor(double pairs) {
    return pairs * (1 + 0.0006 * StrictMath.pow(pairs, 0.375));
  }

  /** Where flows come from: a quarter global, up to a quarter customers, the rest regional. */
  private int[] blocks(int id) {
    int regional = AddressPlan.regionalBlock(phase.region(id));
    int[] customers = phase.customersAt(id);
    int[] table = new int[SHARED_BLOCKS + 4 * customers.length];
    for (int i = 0; i < table.length; i++) {
      if (i % 4 == 0) {
        table[i] = AddressPlan.GLOBAL_BLOCK;
      } else if (i % 4 == 1 && i > SHARED_BLOCKS) {
        table[i] = AddressPlan.customerBlock(customers[i / 4 - 1]);
      } else {
        table[i] = regional;
      }
    }
    return table;
  }
}
