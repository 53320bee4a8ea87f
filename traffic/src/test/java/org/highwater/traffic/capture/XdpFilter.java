package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** An XDP program that passes frames of under 100 bytes, and takes the others. It needs root. */
@SuppressWarnings("restricted")
final class XdpFilter {
  /** Linux runs the program, for any card. */
  static final int GENERIC = 2;

  /** The card's driver runs it. */
  static final int NATIVE = 4;

  private static final long SYS_BPF = System.getProperty("os.arch").equals("amd64") ? 321 : 280;
  private static final int BPF_PROG_LOAD = 5;
  private static final int BPF_LINK_CREATE = 28;
  private static final int BPF_PROG_TYPE_XDP = 6;
  private static final int BPF_XDP = 37;

  private XdpFilter() {}

  /**
   * It stays attached for as long as the card exists.
   *
   * @param verdict 1 to drop, or 3 to send back
   */
  static void attach(String card, int mode, long verdict) throws Throwable {
    long[] code = {
      0x4_1261, // r2 = the frame's end
      0x1161, // r1 = its start
      100L << 32 | 0x0107, // r1 += 100
      2L << 32 | 0xb7, // r0 = XDP_PASS
      0x1_212d, // if r1 > r2, skip the next
      verdict << 32 | 0xb7, // r0 = the verdict
      0x95 // return r0
    };
    try (Arena arena = Arena.ofConfined();
        CardStates states = new CardStates()) {
      int program =
          bpf(
              BPF_PROG_LOAD,
              arena.allocateFrom(
                  JAVA_LONG,
                  (long) code.length << 32 | BPF_PROG_TYPE_XDP,
                  arena.allocateFrom(JAVA_LONG, code).address(),
                  arena.allocateFrom("").address()));
      bpf(
          BPF_LINK_CREATE,
          arena.allocateFrom(JAVA_INT, program, states.of(card).index(), BPF_XDP, mode));
    }
  }

  private static int bpf(int command, MemorySegment attributes) throws Throwable {
    Linker linker = Linker.nativeLinker();
    int result =
        (int)
            linker
                .downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1))
                .invoke(SYS_BPF, command, attributes, attributes.byteSize());
    assertThat(result).as("bpf(%d)", command).isPositive();
    return result;
  }
}
