package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A veth pair, "far" and "near", in a network namespace that only the calling thread and its child
 * processes are in. The namespace ends with that thread. It needs root.
 */
@SuppressWarnings("restricted")
final class VirtualLink {
  private static final int CLONE_NEWNET = 0x4000_0000;
  private static final int SOL_PACKET = 263;
  private static final int PACKET_VNET_HDR = 15;

  /** What a virtio_net_hdr asks of Linux: to cut a frame up where a card cannot take it whole. */
  record Offload(int type, int segmentBytes, int transportAt, int checksumOffset) {
    static final Offload NONE = new Offload(0, 0, 0, 0);
  }

  private VirtualLink() {}

  static void enter() throws Throwable {
    unshare();
    addPair("far", "near");
  }

  /** Gives the calling thread a new namespace without the pair. */
  static void unshare() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MemorySegment unshare = linker.defaultLookup().findOrThrow("unshare");
    Object result =
        linker
            .downcallHandle(unshare, FunctionDescriptor.of(JAVA_INT, JAVA_INT))
            .invoke(CLONE_NEWNET);
    assertThat(result).as("unshare, which needs root").isEqualTo(0);
    run("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
  }

  static void addPair(String one, String other) throws IOException, InterruptedException {
    run(
        "ip link add name %s type veth peer name %s; ip link set dev %s up; ip link set dev %s up"
            .formatted(one, other, other, one));
  }

  static void run(String commands) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("sh", "-ec", "PATH=$PATH:/usr/sbin; " + commands)
            .redirectErrorStream(true)
            .start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as("%s: %s", commands, output).isZero();
  }

  /** Sends copies of a frame out of the card. */
  static void send(String card, byte[] frame, Offload offload, int copies) throws IOException {
    ByteBuffer message = ByteBuffer.allocate(10 + frame.length).order(ByteOrder.nativeOrder());
    message
        .put((byte) (offload.type() == 0 ? 0 : 1))
        .put((byte) offload.type())
        .putShort((short) 0);
    message.putShort((short) offload.segmentBytes()).putShort((short) offload.transportAt());
    message.putShort((short) offload.checksumOffset()).put(frame);
    try (Arena arena = Arena.ofConfined();
        CardStates states = new CardStates();
        NativeSocket socket = new NativeSocket(PacketRing.AF_PACKET)) {
      socket.setOption(SOL_PACKET, PACKET_VNET_HDR, 1);
      socket.bind(
          arena.allocateFrom(JAVA_INT, PacketRing.AF_PACKET, states.of(card).index(), 0, 0, 0));
      MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, message.array());
      for (int copy = 0; copy < copies; copy++) {
        socket.write(bytes);
      }
    }
  }
}
