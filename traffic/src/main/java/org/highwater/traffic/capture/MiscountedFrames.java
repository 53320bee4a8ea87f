package org.highwater.traffic.capture;

import static org.highwater.traffic.capture.SocketFilter.ADD;
import static org.highwater.traffic.capture.SocketFilter.COPY_TO_INDEX;
import static org.highwater.traffic.capture.SocketFilter.ETHER_TYPE;
import static org.highwater.traffic.capture.SocketFilter.HAD_TAG;
import static org.highwater.traffic.capture.SocketFilter.IF_ANY_BIT;
import static org.highwater.traffic.capture.SocketFilter.IF_EQUAL;
import static org.highwater.traffic.capture.SocketFilter.IF_GREATER;
import static org.highwater.traffic.capture.SocketFilter.LOAD;
import static org.highwater.traffic.capture.SocketFilter.LOAD_BYTE;
import static org.highwater.traffic.capture.SocketFilter.LOAD_LENGTH;
import static org.highwater.traffic.capture.SocketFilter.LOAD_SHORT;
import static org.highwater.traffic.capture.SocketFilter.RETURN;
import static org.highwater.traffic.capture.SocketFilter.SET_INDEX;
import static org.highwater.traffic.capture.SocketFilter.SHIFT_RIGHT;
import static org.highwater.traffic.capture.SocketFilter.SUBTRACT_INDEX;
import static org.highwater.traffic.capture.SocketFilter.TAG_TYPE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the frames that softflowd or pmacct miscounts, as they pass its cards. Each kind has a
 * packet socket that is never read: Linux counts what its filter picks. It needs CAP_NET_RAW.
 */
public final class MiscountedFrames implements AutoCloseable {
  /** Four MPLS labels, or the trailer in which a tap gives the time. */
  public static final int EXTRA_BYTES = 16;

  /** What the probe does with a frame. */
  public enum Kind {
    /** Every frame, which it may not read for minutes on a quiet link. */
    ANY,
    /** It may skip it, for its tags, labels or headers. */
    SKIPPED,
    /** pmacct gives a later fragment the first one's ports, and skips it if there is none. */
    FRAGMENT,
    /** softflowd counts up to {@link #EXTRA_BYTES} of labels or trailer with the IP packet. */
    LONGER,
    /** softflowd counts more than that. */
    MUCH_LONGER
  }

  /** Such a socket's filter sees a frame from behind its link header and first tag. */
  private static final int SOCK_DGRAM = 2;

  private static final int IPV4 = 0x0800;
  private static final int IPV6 = 0x86dd;
  private static final int LLC = 0x0004;
  private static final int ARP = 0x0806;
  private static final int TAG = 0x8100;
  private static final int SERVICE_TAG = 0x88a8;
  private static final int MPLS = 0x8847;
  private static final int MPLS_MULTICAST = 0x8848;

  /** Padding up to this length is in the bound already. */
  private static final int PADDED_BYTES = 46;

  /** pmacct captures 128 bytes, which leaves so many beside two tags, IPv6 and TCP. */
  private static final int LONGEST_EXTENSION_BYTES = 40;

  private record Tally(Kind kind, NativeSocket socket) {}

  private final List<Tally> tallies = new ArrayList<>();

  /**
   * @param cards their indexes, where 0 stands for all
   * @param isSoftflowd if not, the probe is pmacct
   */
  public MiscountedFrames(List<Integer> cards, boolean isSoftflowd) throws IOException {
    List<Kind> kinds =
        isSoftflowd
            ? List.of(Kind.ANY, Kind.SKIPPED, Kind.LONGER, Kind.MUCH_LONGER)
            : List.of(Kind.ANY, Kind.SKIPPED, Kind.FRAGMENT);
    try {
      for (int card : cards) {
        for (Kind kind : kinds) {
          NativeSocket socket = new NativeSocket(PacketRing.AF_PACKET, SOCK_DGRAM);
          tallies.add(new Tally(kind, socket));
          filter(kind, isSoftflowd).attachTo(socket);
          PacketRing.bind(socket, card);
        }
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private static SocketFilter filter(Kind wanted, boolean isSoftflowd) {
    SocketFilter filter = new SocketFilter();
    if (wanted == Kind.ANY) {
      filter.add(RETURN, 1);
      return filter;
    }
    findIpHeader(filter, isSoftflowd);
    filter.label("ip");
    filter.add(LOAD_BYTE, 0);
    filter.add(SHIFT_RIGHT, 4);
    filter.jump("v4", IF_EQUAL, 4);
    filter.jump("v6", IF_EQUAL, 6);
    filter.alwaysJump("right");
    if (isSoftflowd) {
      compareLengths(filter);
    } else {
      findFragments(filter);
    }
    filter.label("right");
    filter.add(RETURN, 0);
    for (Kind kind : Kind.values()) {
      filter.label(kind.name());
      filter.add(RETURN, kind == wanted ? 1 : 0);
    }
    return filter;
  }

  /** Goes to "ip" with the header's offset as the index, if the probe gets that far. */
  private static void findIpHeader(SocketFilter filter, boolean isSoftflowd) {
    String skipped = Kind.SKIPPED.name();
    filter.add(SET_INDEX, 0);
    filter.add(LOAD, ETHER_TYPE);
    filter.jump("right", IF_EQUAL, ARP);
    filter.add(LOAD, HAD_TAG);
    filter.jump("type", IF_EQUAL, 0);
    filter.add(LOAD, TAG_TYPE);
    filter.jump(skipped, IF_EQUAL, SERVICE_TAG);

    filter.label("type");
    filter.add(LOAD, ETHER_TYPE);
    filter.jump("ip", IF_EQUAL, IPV4, IPV6);
    filter.jump(isSoftflowd ? "labels" : "first label", IF_EQUAL, MPLS);
    filter.jump("snap", IF_EQUAL, LLC);
    filter.jump(isSoftflowd ? skipped : "second tag", IF_EQUAL, TAG);
    filter.jump(skipped, IF_EQUAL, SERVICE_TAG, 0x9100, 0x9200, 0x9300, MPLS_MULTICAST);
    filter.alwaysJump("right");

    filter.label("second tag");
    filter.add(LOAD_SHORT, 2);
    filter.add(SET_INDEX, 4);
    filter.jump("ip", IF_EQUAL, IPV4, IPV6);
    filter.alwaysJump(skipped);

    filter.label("snap");
    filter.add(LOAD_SHORT, 6);
    filter.jump(skipped, IF_EQUAL, IPV4, IPV6);
    filter.alwaysJump("right");

    // pmacct takes the label 0 to mean IPv4, and 2 to mean IPv6.
    filter.label("first label");
    filter.add(LOAD, 0);
    filter.add(SHIFT_RIGHT, 12);
    filter.jump("labels", IF_GREATER, 2);
    filter.add(ADD, 4);
    filter.add(COPY_TO_INDEX, 0);
    filter.add(LOAD, 4);
    filter.add(SHIFT_RIGHT, 28);
    filter.add(SUBTRACT_INDEX, 0);
    filter.jump(skipped, IF_GREATER, 0);
    filter.add(SET_INDEX, 0);

    filter.label("labels");
    for (int depth = 1; depth <= (isSoftflowd ? EXTRA_BYTES / 4 : 1); depth++) {
      filter.add(LOAD_BYTE, 2);
      filter.add(SET_INDEX, 4 * depth);
      filter.jump("ip", IF_ANY_BIT, 1);
    }
    filter.alwaysJump(isSoftflowd ? Kind.MUCH_LONGER.name() : skipped);
  }

  private static void compareLengths(SocketFilter filter) {
    filter.label("v6");
    filter.add(LOAD_SHORT, 4);
    filter.add(ADD, 40);
    filter.alwaysJump("compare");
    filter.label("v4");
    filter.add(LOAD_SHORT, 2);

    filter.label("compare");
    filter.add(COPY_TO_INDEX, 0);
    filter.add(LOAD_LENGTH, 0);
    filter.jump("unpadded", IF_GREATER, PADDED_BYTES);
    filter.alwaysJump("right");
    filter.label("unpadded");
    filter.add(SUBTRACT_INDEX, 0);
    // A frame that is shorter than its header states has bytes that softflowd lacks.
    filter.jump(Kind.SKIPPED.name(), IF_GREATER, Integer.MAX_VALUE);
    filter.jump(Kind.MUCH_LONGER.name(), IF_GREATER, EXTRA_BYTES);
    filter.jump(Kind.LONGER.name(), IF_GREATER, 0);
  }

  private static void findFragments(SocketFilter filter) {
    filter.label("v4");
    filter.add(LOAD_SHORT, 6);
    filter.jump(Kind.FRAGMENT.name(), IF_ANY_BIT, 0x1fff);
    // It skips first fragments too, once its table of them is full.
    filter.jump(Kind.SKIPPED.name(), IF_ANY_BIT, 0x2000);
    filter.alwaysJump("right");

    filter.label("v6");
    filter.add(LOAD_BYTE, 6);
    // The fragment header, and those that may come before it.
    filter.jump(Kind.FRAGMENT.name(), IF_EQUAL, 44);
    filter.jump("extended", IF_EQUAL, 0, 43, 51, 60);
    filter.alwaysJump("right");
    filter.label("extended");
    filter.add(LOAD_BYTE, 40);
    filter.jump(Kind.FRAGMENT.name(), IF_EQUAL, 0, 43, 44, 51, 60);
    filter.add(LOAD_BYTE, 41);
    filter.jump(Kind.SKIPPED.name(), IF_GREATER, LONGEST_EXTENSION_BYTES / 8 - 1);
  }

  /** How many have passed since the last call, of each kind that has any. */
  public Map<Kind, Long> take() throws IOException {
    Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    for (Tally tally : tallies) {
      int frames = tally.socket().option(PacketRing.SOL_PACKET, PacketRing.PACKET_STATISTICS, 2)[0];
      if (frames != 0) {
        counts.merge(tally.kind(), Integer.toUnsignedLong(frames), Long::sum);
      }
    }
    return counts;
  }

  @Override
  public void close() {
    tallies.forEach(each -> each.socket().close());
  }
}
