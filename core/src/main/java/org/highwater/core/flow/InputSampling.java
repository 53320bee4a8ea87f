package org.highwater.core.flow;

/**
 * How a router sampled the packets behind one switch's records of one epoch. All counts are
 * multiplied by the rate, as the records' own are.
 *
 * @param rate the largest n, if packets were sampled 1 in n; otherwise 1
 * @param largestPacketBytes no packet is longer, whether it was sampled or not
 * @param jumboBytes at least the bytes of the sampled packets that were longer than {@link
 *     #STANDARD_PACKET_BYTES}
 * @param lostPackets at least the sampled packets that never reached the switch
 */
public record InputSampling(int rate, int largestPacketBytes, long jumboBytes, long lostPackets) {
  /** The largest IP packet in a standard Ethernet frame. */
  public static final int STANDARD_PACKET_BYTES = 1_500;

  /** The largest jumbo frame that routers commonly carry. */
  public static final int JUMBO_PACKET_BYTES = 9_216;

  /**
   * Unless its {@code jumboBytes} cover them, a switch lost at most this fraction of its samples.
   * The bound for sampled input assumes it (docs/accuracy.md).
   */
  public static final double MAX_LOST_PART = 0.1;

  /** Chernoff's bound fails with a chance of e to minus this, which is far below any delta. */
  private static final int CERTAIN_NATS = 50;

  /**
   * A quiet agent may lose so many samples, however few arrived, and still contribute. It is about
   * eight full datagrams.
   */
  public static final int FEW_LOST_SAMPLES = 150;

  /** Admission leaves room for so many more lost samples than lately: about two full datagrams. */
  public static final int SPARE_SAMPLES = 36;

  /** The switch saw every packet. */
  public static final InputSampling NONE = new InputSampling(1, 0, 0, 0);

  /**
   * Whether a record's own counts show a jumbo packet. A seal's {@code jumboBytes} include all such
   * records, so a switch may take those off that do not pass a filter.
   */
  public static boolean showsJumbo(long packets, long bytes) {
    return bytes > STANDARD_PACKET_BYTES * packets;
  }

  /** The same for the traffic of a filter, which so many of the jumbo bytes did not pass. */
  public InputSampling lessJumboBytes(long unmatched) {
    // A sum that has saturated no longer has all its parts.
    return jumboBytes == Long.MAX_VALUE
        ? this
        : new InputSampling(
            rate, largestPacketBytes, Math.max(0, jumboBytes - unmatched), lostPackets);
  }

  public boolean isSampled() {
    return rate > 1;
  }

  /** The most traffic that records of so many packets and bytes can stand for. */
  public InputLoss.Amount mostBehind(InputLoss.Amount read) {
    return isSampled()
        ? new InputLoss.Amount(
            mostBehind(read.packets(), rate),
            mostBehind(read.bytes(), (double) rate * largestPacketBytes))
        : read;
  }

  /** The largest mean of a sum of independent samples that came out as this. */
  private static long mostBehind(long sum, double largestSample) {
    double spare = CERTAIN_NATS * largestSample;
    return (long) Math.ceil(sum + spare + Math.sqrt(spare * (spare + 2.0 * sum)));
  }

  /** The two switches taken together. */
  public InputSampling plus(InputSampling other) {
    return new InputSampling(
        Math.max(rate, other.rate),
        Math.max(largestPacketBytes, other.largestPacketBytes),
        jumboBytes + Math.min(other.jumboBytes, Long.MAX_VALUE - jumboBytes),
        lostPackets + Math.min(other.lostPackets, Long.MAX_VALUE - lostPackets));
  }
}
