package org.highwater.traffic.sflow;

/**
 * What a flow sample says before its packet. The sampler and both interfaces have a type in their
 * upper 32 bits, which is 0 for an ifIndex. One object takes each sample of a stream in turn.
 */
public final class FlowSample {
  /** The input of a packet that the device itself sent. pmacct gives it to every packet. */
  static final long NO_INTERFACE = 0x3FFF_FFFF;

  /** Counts the samples of its sampler. */
  int number;

  long sampler;
  public long rate;

  /** Counts the packets that the sampler could have picked. */
  int pool;

  /** Counts the samples that the agent took, but had no room to send. */
  long drops;

  long input;
  long output;

  public void read(Xdr xdr, boolean expanded) {
    number = (int) xdr.u32();
    sampler = expanded ? xdr.i64() : expand(xdr.u32(), 24);
    rate = xdr.u32();
    pool = (int) xdr.u32();
    drops = xdr.u32();
    input = expanded ? xdr.i64() : expand(xdr.u32(), 30);
    output = expanded ? xdr.i64() : expand(xdr.u32(), 30);
  }

  private static long expand(long word, int indexBits) {
    return word >>> indexBits << 32 | (word & (1L << indexBits) - 1);
  }

  static boolean isIndex(long source) {
    return source != 0 && source >>> 32 == 0;
  }

  /** The ifIndex by which the packet came in; 0 if the sample names none. */
  public long inputPort() {
    return isIndex(input) && input != NO_INTERFACE ? input : 0;
  }

  /** The ifIndex by which it left; 0 if it was dropped, went to the device itself or to several. */
  public long outputPort() {
    return isIndex(output) && output != NO_INTERFACE ? output : 0;
  }

  /** An agent that knows no interfaces, as pmacct, says that each packet is from and to itself. */
  public boolean isFromProbe() {
    return output == NO_INTERFACE && input == NO_INTERFACE;
  }

  public boolean knowsItsOutput() {
    return output != 0 && !isFromProbe();
  }

  boolean wasTakenAtItsOutput() {
    return isIndex(sampler) && sampler == output;
  }
}
