package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.highwater.traffic.capture.Frame.Merging;
import org.highwater.traffic.capture.NativeSocket.CallException;
import org.highwater.traffic.xdp.DigestProgram;
import org.highwater.traffic.xdp.DigestRing;

/**
 * A {@link DigestProgram} in one card's driver, with a ring for each receive queue. It is attached
 * by a BPF link, which only this process holds, so Linux detaches it however the process ends.
 *
 * <p>XDP is not told whether a frame was merged. So the program runs only in a driver, before Linux
 * merges anything, and only on a physical card or a veth, whose peer then sends no merged frames.
 */
final class XdpTap implements AutoCloseable {
  private static final int BPF_MAP_CREATE = 0;
  private static final int BPF_PROG_LOAD = 5;
  private static final int BPF_LINK_CREATE = 28;
  private static final int BPF_MAP_TYPE_ARRAY = 2;
  private static final int BPF_F_MMAPABLE = 1 << 10;
  private static final int BPF_PROG_TYPE_XDP = 6;
  private static final int BPF_F_XDP_HAS_FRAGS = 1 << 5;
  private static final int BPF_XDP = 37;
  private static final int XDP_FLAGS_DRV_MODE = 1 << 2;

  /** In struct bpf_link_info, by word. */
  private static final int LINKED_CARD = 4;

  private static final int EACCES = 13;
  private static final int EBUSY = 16;
  private static final int EEXIST = 17;
  private static final int EOPNOTSUPP = 95;

  /** The two clocks must be read within this time of each other. */
  private static final int SAME_MOMENT_NS = 200_000;

  /** Why a card cannot have the program, in words for the operator. */
  static final class RefusedException extends Exception {
    RefusedException(String why) {
      super(why);
    }
  }

  /** One receive queue's ring. */
  final class Queue extends Ring {
    final DigestRing digests;

    Queue(MemorySegment memory) {
      digests = new DigestRing(memory);
    }

    @Override
    boolean hasFrame() {
      return digests.hasNext();
    }

    /** The program holds nothing back. */
    @Override
    boolean isEmpty() {
      return true;
    }

    @Override
    long timeMs() {
      return (digests.timeNs() + unixLessMonotonicNs) / 1_000_000;
    }

    @Override
    void take(Frame frame) {
      frame.wireBytes = digests.takeFrame(frame.bytes);
      frame.capturedBytes = Math.min(frame.wireBytes, DigestRing.COPIED_BYTES);
      frame.merging = Merging.NONE;
    }

    @Override
    void skip() {
      digests.skip();
    }
  }

  final List<Queue> queues = new ArrayList<>();

  /** In the order of their making. */
  private final List<NativeSocket> descriptors = new ArrayList<>();

  private final NativeSocket promiscuous;
  private final NativeSocket link;
  private long unixLessMonotonicNs;
  private long peerDrops;
  private long notedFrames;
  private long notedDiscardable;

  /**
   * @param count the card's receive queues
   * @param ringBytes of all its rings together
   */
  XdpTap(CardStates states, int ifIndex, int count, int ringBytes)
      throws IOException, RefusedException {
    if (!"amd64".equals(System.getProperty("os.arch"))) {
      throw new RefusedException("the program is only for x86-64");
    }
    int page = NativeSocket.pageBytes();
    int each = ringBytes / count / page * page;
    try (Arena arena = Arena.ofConfined()) {
      if (!states.isPhysicalOrVeth(ifIndex)) {
        throw new RefusedException("it is neither a physical card nor a veth");
      }
      peerDrops = states.droppedByPeer(ifIndex);
      NativeSocket map =
          make(
              BPF_MAP_CREATE,
              arena.allocateFrom(
                  JAVA_INT, BPF_MAP_TYPE_ARRAY, Integer.BYTES, each, count, BPF_F_MMAPABLE));
      MemorySegment rings = map.map((long) each * count);
      for (int queue = 0; queue < count; queue++) {
        queues.add(new Queue(rings.asSlice((long) each * queue, each)));
      }
      NativeSocket program = load(DigestProgram.instructions(map.descriptor(), each), arena);
      link =
          make(
              BPF_LINK_CREATE,
              arena.allocateFrom(
                  JAVA_INT, program.descriptor(), ifIndex, BPF_XDP, XDP_FLAGS_DRV_MODE));
      promiscuous = new NativeSocket(PacketRing.AF_PACKET);
      descriptors.add(promiscuous);
      PacketRing.makePromiscuous(promiscuous, ifIndex);
      promiscuous.bind(arena.allocateFrom(JAVA_INT, PacketRing.AF_PACKET, ifIndex, 0, 0, 0));
    } catch (CallException e) {
      close();
      throw new RefusedException(explain(e));
    }
    compareClocks();
  }

  private NativeSocket load(long[] code, Arena arena) throws IOException {
    // Its words are the type and length, the code, the licence, two for a log, and the flags.
    return make(
        BPF_PROG_LOAD,
        arena.allocateFrom(
            JAVA_LONG,
            (long) code.length << Integer.SIZE | BPF_PROG_TYPE_XDP,
            arena.allocateFrom(JAVA_LONG, code).address(),
            arena.allocateFrom("").address(),
            0,
            0,
            (long) BPF_F_XDP_HAS_FRAGS << Integer.SIZE));
  }

  private NativeSocket make(int command, MemorySegment attributes) throws IOException {
    descriptors.add(new NativeSocket(command, attributes));
    return descriptors.getLast();
  }

  private static String explain(CallException e) {
    return switch (e.errno) {
      case NativeSocket.EPERM, EACCES -> "it needs CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON";
      case EBUSY, EEXIST -> "it has an XDP program already";
      case EOPNOTSUPP -> "its driver has no XDP, or none with this MTU and these offloads";
      default -> e.getMessage() + ". It needs Linux 5.18, and a driver and an MTU that allow XDP";
    };
  }

  /** Whether the program still runs on that card, which has not been to another namespace. */
  boolean isOn(int ifIndex) throws IOException {
    return link.bpfInfo(LINKED_CARD + 1)[LINKED_CARD] == ifIndex
        && promiscuous.address(2)[1] == ifIndex;
  }

  /** The frames that have found no room so far, in a ring or on their way through a veth. */
  long drops(CardStates states, int ifIndex) throws IOException {
    peerDrops = Math.max(peerDrops, states.droppedByPeer(ifIndex));
    return peerDrops + queues.stream().mapToLong(queue -> queue.digests.drops()).sum();
  }

  /** The program has only the monotonic clock, from which a step parts the other. */
  void compareClocks() {
    long beforeNs;
    do {
      beforeNs = System.nanoTime();
      unixLessMonotonicNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - beforeNs;
    } while (System.nanoTime() - beforeNs > SAME_MOMENT_NS);
  }

  /** Tells of the frames that the program has seen since the last call. */
  void noteFrames(DropBounds bounds, long nowMs) {
    long frames = queues.stream().mapToLong(queue -> queue.digests.frames()).sum();
    long discardable = queues.stream().mapToLong(queue -> queue.digests.discardable()).sum();
    bounds.sawPastXdp(nowMs, frames - notedFrames);
    bounds.sawDiscardable(nowMs, discardable - notedDiscardable);
    notedFrames = frames;
    notedDiscardable = discardable;
  }

  @Override
  public void close() {
    descriptors.reversed().forEach(NativeSocket::close);
  }
}
