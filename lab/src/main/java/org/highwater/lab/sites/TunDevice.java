package org.highwater.lab.sites;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * One of Linux's TUN devices, which gives this process the packets that are routed to it, and takes
 * packets back. One thread may read while another writes. It stays open until the process ends.
 */
@SuppressWarnings("restricted") // Java has no other way to a device's ioctl.
final class TunDevice {
  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454ca;
  private static final long TUNSETOFFLOAD = 0x400454d0;

  /** IFF_TUN, IFF_NO_PI and IFF_VNET_HDR: IP packets, each behind a header about its offloads. */
  private static final short FLAGS = 0x0001 | 0x1000 | 0x4000;

  /** TUN_F_CSUM and TUN_F_TSO4: TCP's bursts of up to 64 kB pass in one piece. */
  private static final long WHOLE_BURSTS = 0x01 | 0x02;

  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_AT = 16;
  private static final int LONGEST_BYTES = 66_000;

  private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle IOCTL =
      function("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle READ =
      function("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle WRITE =
      function("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);

  private final MemorySegment incoming = Arena.global().allocate(LONGEST_BYTES);
  private final MemorySegment outgoing = Arena.global().allocate(LONGEST_BYTES);
  private final int descriptor;

  TunDevice(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(IFREQ_BYTES);
      request.setString(0, name);
      request.set(JAVA_SHORT, IFREQ_FLAGS_AT, FLAGS);
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR);
      if (descriptor < 0
          || (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request.address()) < 0
          || (int) IOCTL.invokeExact(descriptor, TUNSETOFFLOAD, WHOLE_BURSTS) < 0) {
        throw new IOException("the kernel refuses it");
      }
    } catch (Throwable e) {
      throw new IOException("cannot open the TUN device " + name + ": " + e.getMessage(), e);
    }
  }

  /** Waits for the next packet. */
  byte[] read() throws IOException {
    try {
      long bytes = (long) READ.invokeExact(descriptor, incoming, incoming.byteSize());
      return incoming.asSlice(0, bytes).toArray(JAVA_BYTE);
    } catch (Throwable e) {
      throw new IOException("cannot read a TUN device", e);
    }
  }

  /** Returns whether the kernel took it. */
  boolean write(byte[] packet) throws IOException {
    MemorySegment.copy(packet, 0, outgoing, JAVA_BYTE, 0, packet.length);
    try {
      return (long) WRITE.invokeExact(descriptor, outgoing, (long) packet.length) >= 0;
    } catch (Throwable e) {
      throw new IOException("cannot write to a TUN device", e);
    }
  }

  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
