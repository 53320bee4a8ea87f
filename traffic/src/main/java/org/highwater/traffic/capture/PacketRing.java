package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.highwater.traffic.capture.Frame.Merging;

/**
 * Frames that enter one card, in memory that is shared with the kernel: an AF_PACKET ring of
 * version 3, as in packet(7). The kernel packs frames into a block, and hands the block over when
 * it is full or its time is up. This class owns that layout.
 */
final class PacketRing extends Ring implements AutoCloseable {
  /** Small blocks, so that a ring of 12 MB lasts for 38 s even if each has only one frame. */
  private static final int BLOCK_BYTES = Math.max(16 << 10, NativeSocket.pageBytes());

  private static final int BLOCK_TIMEOUT_MS = 50;

  static final int AF_PACKET = 17;
  private static final short ETH_P_ALL = 3;
  static final int SOL_PACKET = 263;
  private static final int PACKET_ADD_MEMBERSHIP = 1;
  private static final int PACKET_RX_RING = 5;
  static final int PACKET_STATISTICS = 6;
  private static final int PACKET_VERSION = 10;
  private static final int PACKET_VNET_HDR = 15;
  private static final int PACKET_FANOUT = 18;
  private static final int TPACKET_V3 = 2;
  private static final short PACKET_MR_PROMISC = 1;
  private static final int PACKET_OUTGOING = 4;
  private static final int FANOUT_BY_CPU_WITH_ROLLOVER = 0x1002;
  private static final int FANOUT_NEW_GROUP = 0x2000;
  private static final int ARPHRD_ETHER = 1;
  private static final int ARPHRD_LOOPBACK = 772;

  // struct tpacket_block_desc
  private static final int BLOCK_STATUS = 8;
  private static final int BLOCK_FRAMES = 12;
  private static final int BLOCK_FIRST_FRAME = 16;
  private static final int BLOCK_USED_BYTES = 20;
  private static final int TP_STATUS_USER = 1;

  // struct tpacket3_hdr, and the struct sockaddr_ll after it
  private static final int NEXT_FRAME = 0;
  private static final int SECONDS = 4;
  private static final int NANOSECONDS = 8;
  private static final int CAPTURED_BYTES = 12;
  private static final int WIRE_BYTES = 16;
  private static final int STATUS = 20;
  private static final int LINK_OFFSET = 24;
  private static final int NETWORK_OFFSET = 26;
  private static final int ETHER_TYPE = 50;
  private static final int HARDWARE_TYPE = 56;
  private static final int TP_STATUS_VLAN_VALID = 0x10;

  // struct virtio_net_hdr, which ends where the frame begins
  private static final int GSO_TYPE = -9;
  private static final int GSO_SIZE = -6;
  private static final int CHECKSUM_START = -4;
  private static final int GSO_ECN = 0x80;

  private static final VarHandle SHARED_INT = JAVA_INT.varHandle();

  private final NativeSocket socket;
  private final MemorySegment ring;
  private long block;
  private long at;

  /** The frames of the present block from {@link #at} on; 0 if the kernel has the block. */
  private int framesLeft;

  private long drops;

  /** Takes the frames that are longer than {@code overBytes}, up to {@code mostBytes}. */
  PacketRing(int ifIndex, int overBytes, int mostBytes, int ringBytes) throws IOException {
    // With no protocol, the socket takes nothing until it is bound.
    socket = new NativeSocket(AF_PACKET);
    try {
      socket.setOption(SOL_PACKET, PACKET_VERSION, TPACKET_V3);
      socket.setOption(SOL_PACKET, PACKET_VNET_HDR, 1);
      filter(overBytes, mostBytes).attachTo(socket);
      int blocks = ringBytes / BLOCK_BYTES;
      socket.setOption(
          SOL_PACKET,
          PACKET_RX_RING,
          BLOCK_BYTES,
          blocks,
          BLOCK_BYTES,
          blocks,
          BLOCK_TIMEOUT_MS,
          0,
          0);
      ring = socket.map((long) blocks * BLOCK_BYTES);
      makePromiscuous(socket, ifIndex);
      bind(socket, ifIndex);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** It runs before the ring, so frames that leave take no room and are no drops. */
  private static SocketFilter filter(int overBytes, int mostBytes) {
    SocketFilter filter = new SocketFilter();
    filter.add(SocketFilter.LOAD, SocketFilter.PACKET_TYPE);
    filter.jump("skip", SocketFilter.IF_EQUAL, PACKET_OUTGOING);
    filter.add(SocketFilter.LOAD_LENGTH, 0);
    filter.jump("skip", SocketFilter.IF_GREATER, mostBytes);
    filter.jump("take", SocketFilter.IF_GREATER, overBytes);
    filter.label("skip");
    filter.add(SocketFilter.RETURN, 0);
    filter.label("take");
    filter.add(SocketFilter.RETURN, Frame.SNAPSHOT_BYTES);
    return filter;
  }

  /** Has the card take frames for any address, for as long as this packet socket is open. */
  static void makePromiscuous(NativeSocket socket, int ifIndex) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment membership = arena.allocateFrom(JAVA_INT, ifIndex, 0, 0, 0);
      membership.set(JAVA_SHORT, 4, PACKET_MR_PROMISC);
      socket.setOption(SOL_PACKET, PACKET_ADD_MEMBERSHIP, membership);
    }
  }

  /** Has a packet socket take the frames of every protocol from this card. */
  static void bind(NativeSocket socket, int ifIndex) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocateFrom(JAVA_INT, 0, ifIndex, 0, 0, 0);
      address.set(JAVA_SHORT, 0, (short) AF_PACKET);
      address.set(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2, ETH_P_ALL);
      socket.bind(address);
    }
  }

  /**
   * Begins a fanout group, and returns its number. Each processor then writes to one ring of the
   * group, and to another when that one is nearly full.
   */
  int beginFanout() throws IOException {
    socket.setOption(
        SOL_PACKET, PACKET_FANOUT, (FANOUT_BY_CPU_WITH_ROLLOVER | FANOUT_NEW_GROUP) << 16);
    return socket.option(SOL_PACKET, PACKET_FANOUT, 1)[0] & 0xffff;
  }

  void joinFanout(int group) throws IOException {
    socket.setOption(SOL_PACKET, PACKET_FANOUT, FANOUT_BY_CPU_WITH_ROLLOVER << 16 | group);
  }

  /** The index of its card, or -1 once that has gone. */
  int ifIndex() throws IOException {
    return socket.address(2)[1];
  }

  @Override
  boolean hasFrame() {
    while (framesLeft > 0 || openBlock()) {
      // A frame whose offload the kernel cannot describe leaves a blank slot, and counts as a drop.
      if (u16(at + LINK_OFFSET) != 0) {
        return true;
      }
      skip();
    }
    return false;
  }

  @Override
  boolean isEmpty() {
    return (int) SHARED_INT.getAcquire(ring, block + BLOCK_FRAMES) == 0 && !isHandedOver();
  }

  @Override
  long timeMs() {
    return Integer.toUnsignedLong(ring.get(JAVA_INT, at + SECONDS)) * 1000
        + ring.get(JAVA_INT, at + NANOSECONDS) / 1_000_000;
  }

  /** A frame from a tunnel or another kind of link gets an Ethernet header. */
  @Override
  void take(Frame frame) {
    long data = at + u16(at + LINK_OFFSET);
    int hardware = u16(at + HARDWARE_TYPE);
    int removed = 0;
    int added = 0;
    if (hardware != ARPHRD_ETHER && hardware != ARPHRD_LOOPBACK) {
      removed = u16(at + NETWORK_OFFSET) - u16(at + LINK_OFFSET);
      added = Frame.ETHERNET_BYTES;
      Arrays.fill(frame.bytes, 0, added, (byte) 0);
      MemorySegment.copy(ring, JAVA_BYTE, at + ETHER_TYPE, frame.bytes, added - 2, 2);
    }
    int copied =
        Math.clamp(
            ring.get(JAVA_INT, at + CAPTURED_BYTES) - removed, 0, Frame.SNAPSHOT_BYTES - added);
    MemorySegment.copy(ring, JAVA_BYTE, data + removed, frame.bytes, added, copied);
    frame.capturedBytes = added + copied;
    frame.wireBytes = ring.get(JAVA_INT, at + WIRE_BYTES) - removed + added;
    frame.wasTagged = (ring.get(JAVA_INT, at + STATUS) & TP_STATUS_VLAN_VALID) != 0;

    int gsoType = ring.get(JAVA_BYTE, data + GSO_TYPE) & 0xff;
    frame.merging =
        switch (gsoType & ~GSO_ECN) {
          case 0 -> Merging.NONE;
          case 1, 4 -> Merging.TCP;
          case 5 -> Merging.UDP;
          default -> Merging.OTHER;
        };
    if (frame.merging != Merging.NONE) {
      int checksumStart = u16(data + CHECKSUM_START);
      frame.transportAt = checksumStart == 0 ? 0 : checksumStart - removed + added;
      frame.segmentBytes = u16(data + GSO_SIZE);
      frame.onlyFirstHasCwr = (gsoType & GSO_ECN) != 0;
    }
    skip();
  }

  private int u16(long offset) {
    return ring.get(JAVA_SHORT_UNALIGNED, offset) & 0xffff;
  }

  private boolean isHandedOver() {
    return ((int) SHARED_INT.getAcquire(ring, block + BLOCK_STATUS) & TP_STATUS_USER) != 0;
  }

  private boolean openBlock() {
    while (isHandedOver()) {
      framesLeft = ring.get(JAVA_INT, block + BLOCK_FRAMES);
      at = block + ring.get(JAVA_INT, block + BLOCK_FIRST_FRAME);
      if (framesLeft > 0) {
        return true;
      }
      returnBlock();
    }
    return false;
  }

  @Override
  void skip() {
    at += ring.get(JAVA_INT, at + NEXT_FRAME);
    if (--framesLeft == 0) {
      returnBlock();
    }
  }

  /** It is wiped, so that neither its count nor a blank slot can show an old frame. */
  private void returnBlock() {
    int usedBytes = ring.get(JAVA_INT, block + BLOCK_USED_BYTES);
    ring.asSlice(block + BLOCK_FRAMES, usedBytes - BLOCK_FRAMES).fill((byte) 0);
    SHARED_INT.setRelease(ring, block + BLOCK_STATUS, 0);
    block = (block + BLOCK_BYTES) % ring.byteSize();
  }

  /** The frames that have found no room so far. */
  long drops() throws IOException {
    // Only a poll tells a fanout group that a ring which was full has room again.
    socket.poll();
    drops += Integer.toUnsignedLong(socket.option(SOL_PACKET, PACKET_STATISTICS, 3)[1]);
    return drops;
  }

  @Override
  public void close() {
    socket.close();
  }
}
