package org.highwater.traffic.xdp;

import static org.highwater.traffic.xdp.BpfCode.Condition.ANY_BIT;
import static org.highwater.traffic.xdp.BpfCode.Condition.EQUAL;
import static org.highwater.traffic.xdp.BpfCode.Condition.GREATER;
import static org.highwater.traffic.xdp.BpfCode.Condition.LESS;
import static org.highwater.traffic.xdp.BpfCode.Condition.SIGNED_AT_LEAST;
import static org.highwater.traffic.xdp.BpfCode.Condition.UNEQUAL;
import static org.highwater.traffic.xdp.BpfCode.Operation.ADD;
import static org.highwater.traffic.xdp.BpfCode.Operation.AND;
import static org.highwater.traffic.xdp.BpfCode.Operation.OR;
import static org.highwater.traffic.xdp.BpfCode.Operation.SET;
import static org.highwater.traffic.xdp.BpfCode.Operation.SHIFT_LEFT;
import static org.highwater.traffic.xdp.BpfCode.Operation.SHIFT_RIGHT;
import static org.highwater.traffic.xdp.BpfCode.Operation.SUBTRACT;
import static org.highwater.traffic.xdp.BpfCode.Register.R0;
import static org.highwater.traffic.xdp.BpfCode.Register.R1;
import static org.highwater.traffic.xdp.BpfCode.Register.R2;
import static org.highwater.traffic.xdp.BpfCode.Register.R3;
import static org.highwater.traffic.xdp.BpfCode.Register.R4;
import static org.highwater.traffic.xdp.BpfCode.Register.R5;
import static org.highwater.traffic.xdp.BpfCode.Register.STACK;
import static org.highwater.traffic.xdp.BpfCode.Width.BYTE;
import static org.highwater.traffic.xdp.BpfCode.Width.INT;
import static org.highwater.traffic.xdp.BpfCode.Width.LONG;
import static org.highwater.traffic.xdp.BpfCode.Width.SHORT;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.IpParser;
import org.highwater.traffic.packet.Payloads;
import org.highwater.traffic.xdp.BpfCode.Register;

/**
 * An XDP program that writes an entry for each frame into its receive queue's {@link DigestRing},
 * and passes the frame on untouched. It counts the frames that find no room.
 *
 * <p>It makes a digest only of a plain packet: IP without options or extension headers, under up to
 * two VLAN tags and eight MPLS labels. At any doubt it copies the frame's first bytes instead, so
 * {@link FrameParser} alone judges odd frames. It relies on x86-64, whose stores become visible in
 * their order. journal/digests-from-xdp.md has the measurements.
 */
public final class DigestProgram {
  private static final int MOST_TAGS = 2;
  private static final int MOST_LABELS = 8;
  private static final int ARP = 0x0806;

  private static final int XDP_PASS = 2;

  // Linux's helpers.
  private static final int MAP_LOOKUP_ELEM = 1;
  private static final int KTIME_GET_NS = 5;
  private static final int JIFFIES64 = 118;
  private static final int XDP_GET_BUFF_LEN = 188;
  private static final int XDP_LOAD_BYTES = 189;

  // struct xdp_md
  private static final int DATA = 0;
  private static final int DATA_END = 4;
  private static final int RX_QUEUE_INDEX = 16;

  // On the stack.
  private static final int KEY = -4;
  private static final int SAVED = -24;

  // While it parses. R4 and R5 are for anything.
  private static final Register BYTES_LEFT = R0;
  private static final Register FIRST_WORD = R1;
  private static final Register AT = R2;
  private static final Register END = R3;

  // Throughout.
  private static final Register CONTEXT = Register.R6;
  private static final Register RING = Register.R7;

  /** The entry's address, less {@link DigestRing#ENTRIES}. */
  private static final Register ENTRY = Register.R8;

  private static final Register ENTRY_OFFSET = Register.R9;

  private final BpfCode code = new BpfCode();
  private final int map;
  private final int capacity;

  private DigestProgram(int map, int ringBytes) {
    this.map = map;
    capacity = DigestRing.capacityOf(ringBytes);
  }

  /**
   * @param map the file descriptor of an array with a ring of {@code ringBytes} for each queue
   */
  public static long[] instructions(int map, int ringBytes) {
    DigestProgram program = new DigestProgram(map, ringBytes);
    program.begin();
    program.claimEntry();
    program.stamp();
    program.tags();
    program.labels();
    program.v6();
    program.copy();
    program.drop();
    program.v4();
    program.publish();
    return program.code.toArray();
  }

  private void begin() {
    code.compute(CONTEXT, SET, R1);
    code.load(R2, INT, CONTEXT, RX_QUEUE_INDEX);
    findRing("unknown queue");
    findFrame();
    needBytes(14, "claim");
    code.loadBigEndian(R5, SHORT, AT, 12);
    code.jump("claim", R5, EQUAL, FrameParser.IPV4, FrameParser.IPV6, ARP);
    increment(DigestRing.DISCARDABLE);
  }

  private void findFrame() {
    code.load(AT, INT, CONTEXT, DATA);
    code.load(END, INT, CONTEXT, DATA_END);
  }

  /** Into R0. It includes the frame's further buffers. */
  private void findWireBytes() {
    code.compute(R1, SET, CONTEXT);
    code.call(XDP_GET_BUFF_LEN);
  }

  /** Of the queue in R2. */
  private void findRing(String otherwise) {
    code.store(INT, STACK, KEY, R2);
    code.compute(R2, SET, STACK);
    code.compute(R2, ADD, KEY);
    code.setToMap(R1, map);
    code.call(MAP_LOOKUP_ELEM);
    code.jump(otherwise, R0, EQUAL, 0);
    code.compute(RING, SET, R0);
  }

  private void claimEntry() {
    code.label("claim");
    code.load(ENTRY_OFFSET, LONG, RING, DigestRing.HEAD);
    code.jump("drop", ENTRY_OFFSET, GREATER, capacity - 1);
    code.load(R4, LONG, RING, DigestRing.TAIL);
    code.compute(R5, SET, ENTRY_OFFSET);
    code.compute(R5, SUBTRACT, R4);
    code.jump("bytes in use", R5, SIGNED_AT_LEAST, 0);
    code.compute(R5, ADD, capacity);
    code.label("bytes in use");
    code.jump("drop", R5, GREATER, capacity - DigestRing.MOST_BYTES_A_FRAME - 1);
    code.compute(ENTRY, SET, RING);
    code.compute(ENTRY, ADD, ENTRY_OFFSET);
  }

  /** Only the first frame in each tick of the kernel reads the clock. The tick costs no call. */
  private void stamp() {
    code.call(JIFFIES64);
    code.load(R4, LONG, RING, DigestRing.LAST_TICK);
    code.jump("stamped", R4, EQUAL, R0);
    code.store(LONG, RING, DigestRing.LAST_TICK, R0);
    code.call(KTIME_GET_NS);
    storeFirstWord(DigestRing.TIME, R0);
    code.compute(ENTRY, ADD, Long.BYTES);
    code.compute(ENTRY_OFFSET, ADD, Long.BYTES);
    code.label("stamped");
  }

  /** The frame's length is not yet in {@link #BYTES_LEFT}, since only labels need it. */
  private void tags() {
    findFrame();
    code.compute(BYTES_LEFT, SET, 0);
    for (int tags = 0; tags <= MOST_TAGS; tags++) {
      int bytes = tags == 0 ? 14 : 4;
      needBytes(bytes, "copy");
      code.loadBigEndian(R5, SHORT, AT, bytes - 2);
      advance(bytes);
      code.jump("v4", R5, EQUAL, FrameParser.IPV4);
      code.jump("v6", R5, EQUAL, FrameParser.IPV6);
      code.jump("labels", R5, EQUAL, FrameParser.MPLS);
      if (tags < MOST_TAGS) {
        code.jump("tag " + tags, R5, EQUAL, numbersFor(FrameParser::isVlan));
      }
      code.jump("copy");
      code.label("tag " + tags);
    }
  }

  /** A payload is plainly IP if it cannot be read as Ethernet, and its length fills the frame. */
  private void labels() {
    code.label("labels");
    for (int label = 0; label < MOST_LABELS; label++) {
      needBytes(4, "copy");
      code.load(R5, BYTE, AT, 2);
      advance(4);
      code.jump("bottom of stack", R5, ANY_BIT, 1);
    }
    code.jump("copy");

    code.label("bottom of stack");
    code.store(LONG, STACK, SAVED, AT);
    code.store(LONG, STACK, SAVED + 8, BYTES_LEFT);
    findWireBytes();
    code.load(AT, LONG, STACK, SAVED);
    code.load(END, INT, CONTEXT, DATA_END);
    code.load(R4, LONG, STACK, SAVED + 8);
    code.compute(BYTES_LEFT, ADD, R4);
    needBytes(14, "copy");
    code.loadBigEndian(R5, SHORT, AT, 12);
    code.jump("copy", R5, EQUAL, numbersFor(Payloads::mayShowEthernet));
    code.load(R5, BYTE, AT, 0);
    code.jump("labelled v6", R5, UNEQUAL, 0x45);
    code.loadBigEndian(R4, SHORT, AT, 2);
    needToFill("v4");
    code.label("labelled v6");
    code.loadBigEndian(R4, SHORT, AT, 4);
    code.compute(R4, ADD, 40);
    needToFill("v6");
  }

  /** R4 has the packet's stated length. */
  private void needToFill(String next) {
    code.compute(BYTES_LEFT, SUBTRACT, R4);
    code.jump("copy", BYTES_LEFT, GREATER, Payloads.LONGEST_TRAILER);
    code.jump(next);
  }

  private void v4() {
    code.label("v4");
    needBytes(20, "copy");
    code.load(R5, BYTE, AT, 0);
    code.jump("copy", R5, UNEQUAL, 0x45);
    code.loadBigEndian(BYTES_LEFT, SHORT, AT, 2);
    code.jump("copy", BYTES_LEFT, LESS, 20);
    copyAddressWords(12, 1);
    beginFirstWord(9);
    code.loadBigEndian(R4, SHORT, AT, 6);
    code.jump("v4 parsed", R4, ANY_BIT, 0x1fff);
    advance(20);
    transport("v4");
    storeFirstWord(DigestRing.V4, FIRST_WORD);
    code.compute(R1, SET, DigestRing.V4_BYTES);
  }

  private void v6() {
    code.label("v6");
    needBytes(40, "copy");
    code.load(R5, BYTE, AT, 0);
    code.compute(R5, SHIFT_RIGHT, 4);
    code.jump("copy", R5, UNEQUAL, 6);
    code.loadBigEndian(BYTES_LEFT, SHORT, AT, 4);
    code.jump("copy", BYTES_LEFT, EQUAL, 0);
    code.compute(BYTES_LEFT, ADD, 40);
    copyAddressWords(8, 4);
    beginFirstWord(6);
    code.jump("copy", R5, EQUAL, numbersFor(IpParser::isExtension));
    advance(40);
    transport("v6");
    storeFirstWord(DigestRing.V6, FIRST_WORD);
    code.compute(R1, SET, DigestRing.V6_BYTES);
    code.jump("publish");
  }

  private void copyAddressWords(int from, int words) {
    for (int word = 0; word < words; word++) {
      code.loadBigEndian(R4, LONG, AT, from + word * Long.BYTES);
      code.store(LONG, ENTRY, DigestRing.ENTRIES + (1 + word) * Long.BYTES, R4);
    }
  }

  /** With the stated length and the protocol, which it leaves in R5. */
  private void beginFirstWord(int protoAt) {
    code.jump("copy", BYTES_LEFT, GREATER, InputSampling.JUMBO_PACKET_BYTES);
    code.compute(FIRST_WORD, SET, BYTES_LEFT);
    code.compute(FIRST_WORD, SHIFT_LEFT, DigestRing.LENGTH_SHIFT);
    code.load(R5, BYTE, AT, protoAt);
    code.compute(R4, SET, R5);
    addToFirstWord(Header.PROTO_SHIFT);
  }

  /** A digest has room for only eight of TCP's twelve flags. */
  private void transport(String family) {
    code.jump(family + " flags", R5, EQUAL, Header.TCP);
    code.jump(family + " ports", R5, EQUAL, numbersFor(Header::hasPorts));
    code.jump(family + " parsed");

    code.label(family + " flags");
    code.jump("copy", BYTES_LEFT, LESS, 14);
    needBytes(14, "copy");
    code.load(R4, BYTE, AT, 12);
    code.jump("copy", R4, ANY_BIT, 0xf);
    code.load(R4, BYTE, AT, 13);
    addToFirstWord(Header.FLAGS_SHIFT);

    code.label(family + " ports");
    code.jump("copy", BYTES_LEFT, LESS, 4);
    needBytes(4, "copy");
    code.loadBigEndian(R4, SHORT, AT, 0);
    addToFirstWord(Header.SRC_PORT_SHIFT);
    code.loadBigEndian(R4, SHORT, AT, 2);
    addToFirstWord(Header.DST_PORT_SHIFT);
    code.label(family + " parsed");
  }

  private void addToFirstWord(int shift) {
    code.compute(R4, SHIFT_LEFT, shift);
    code.compute(FIRST_WORD, OR, R4);
  }

  private void storeFirstWord(long kind, Register rest) {
    code.setWide(R4, kind << DigestRing.KIND_SHIFT);
    code.compute(R4, OR, rest);
    code.store(LONG, ENTRY, DigestRing.ENTRIES, R4);
  }

  private void copy() {
    code.label("copy");
    findWireBytes();
    storeFirstWord(DigestRing.FRAME, R0);
    code.jump("whole", R0, LESS, DigestRing.COPIED_BYTES);
    code.compute(R0, SET, DigestRing.COPIED_BYTES);
    code.label("whole");
    code.jump("give up", R0, LESS, 1);
    code.store(LONG, STACK, SAVED, R0);
    code.compute(R1, SET, CONTEXT);
    code.compute(R2, SET, 0);
    code.compute(R3, SET, ENTRY);
    code.compute(R3, ADD, DigestRing.ENTRIES + Long.BYTES);
    code.compute(R4, SET, R0);
    code.call(XDP_LOAD_BYTES);
    code.jump("give up", R0, UNEQUAL, 0);
    code.load(R1, LONG, STACK, SAVED);
    code.compute(R1, ADD, 2 * Long.BYTES - 1);
    code.compute(R1, AND, -Long.BYTES);
    code.jump("publish");
  }

  private void drop() {
    // The first ring counts for a queue that has none, so drops are added atomically.
    code.label("unknown queue");
    code.compute(R2, SET, 0);
    findRing("pass");
    code.jump("drop");

    // A time that was written for this frame is lost with it.
    code.label("give up");
    code.compute(R1, SET, 0);
    code.store(LONG, RING, DigestRing.LAST_TICK, R1);

    code.label("drop");
    code.compute(R1, SET, 1);
    code.addAtomically(RING, DigestRing.DROPS, R1);
    code.jump("pass");
  }

  /** R1 has the entry's length. */
  private void publish() {
    code.label("publish");
    code.compute(R1, ADD, ENTRY_OFFSET);
    code.jump("new head", R1, LESS, capacity);
    code.compute(R1, SUBTRACT, capacity);
    code.label("new head");
    increment(DigestRing.FRAMES);
    code.store(LONG, RING, DigestRing.HEAD, R1);
    code.label("pass");
    code.exit(XDP_PASS);
  }

  private void increment(int counter) {
    code.load(R4, LONG, RING, counter);
    code.compute(R4, ADD, 1);
    code.store(LONG, RING, counter, R4);
  }

  /** They must be in the frame's first buffer. */
  private void needBytes(int bytes, String otherwise) {
    code.compute(R4, SET, AT);
    code.compute(R4, ADD, bytes);
    code.jump(otherwise, R4, GREATER, END);
  }

  private void advance(int bytes) {
    code.compute(AT, ADD, bytes);
    code.compute(BYTES_LEFT, SUBTRACT, bytes);
  }

  /** The types or protocols are taken from the Java parser's own tests of them. */
  private static int[] numbersFor(IntPredicate test) {
    return IntStream.rangeClosed(0, 0xffff).filter(test).toArray();
  }
}
