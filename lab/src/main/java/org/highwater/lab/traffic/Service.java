package org.highwater.lab.traffic;

/**
 * One kind of flow.
 *
 * @param weight how many flows in 1,024 are of this kind
 * @param srcPort a port, or {@link #ANY} for a random high one
 * @param flags the TCP flags of every record, or {@link #SESSION} for those of a real connection
 * @param packetBytes the largest packet; a record's are up to 15 bytes smaller
 * @param bulk whether its trains of packets are long
 */
public record Service(
    String name,
    int weight,
    int proto,
    int srcPort,
    int dstPort,
    int flags,
    int packetBytes,
    boolean bulk) {
  public static final int ANY = -1;
  public static final int SESSION = -1;
}
