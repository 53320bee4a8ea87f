package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.highwater.traffic.capture.NativeSocket.CallException;

/**
 * Asks Linux about the cards of this network namespace, by rtnetlink(7) and ethtool's ioctl. Unlike
 * {@code /sys}, those cannot show another namespace's card of the same name.
 */
final class CardStates implements AutoCloseable {
  /** The longest name of a card. */
  static final int NAME_BYTES = 15;

  private static final int AF_NETLINK = 16;
  private static final int NLMSG_ERROR = 2;
  private static final int NLMSG_DONE = 3;
  private static final short RTM_GETLINK = 18;
  private static final short ONE_LINK = 0x1;
  private static final short ALL_LINKS = 0x301;

  // struct nlmsghdr, and the struct ifinfomsg after it
  private static final int MESSAGE_TYPE = 4;
  private static final int ERROR_CODE = 16;
  private static final int INDEX = 20;
  private static final int FLAGS = 24;
  private static final int ATTRIBUTES = 32;
  private static final int IFF_LOOPBACK = 0x8;
  private static final int IFF_LOWER_UP = 0x10000;

  private static final int IFLA_IFNAME = 3;
  private static final int IFLA_MTU = 4;
  private static final int IFLA_LINK = 5;
  private static final int IFLA_MASTER = 10;
  private static final int IFLA_LINKINFO = 18;
  private static final int IFLA_STATS64 = 23;
  private static final int IFLA_CARRIER_CHANGES = 35;
  private static final int IFLA_LINK_NETNSID = 37;
  private static final int IFLA_XDP = 43;
  private static final int IFLA_XDP_ATTACHED = 2;
  private static final int IFLA_TARGET_NETNSID = 46;
  private static final int XDP_NONE = 0;
  private static final int XDP_GENERIC = 2;
  private static final int IFLA_INFO_KIND = 1;
  private static final int ATTRIBUTE_TYPE_MASK = 0x3fff;

  // struct rtnl_link_stats64, by field
  private static final int RX_PACKETS = 0;
  private static final int TX_PACKETS = 1;
  private static final int RX_BYTES = 2;
  private static final int TX_BYTES = 3;
  private static final int RX_ERRORS = 4;
  private static final int RX_DROPPED = 6;
  private static final int TX_DROPPED = 7;
  private static final int RX_OVER_ERRORS = 11;
  private static final int RX_FIFO_ERRORS = 14;
  private static final int RX_MISSED_ERRORS = 15;

  private static final long SIOCETHTOOL = 0x8946;
  private static final int ETHTOOL_GDRVINFO = 0x3;
  private static final int ETHTOOL_GFLAGS = 0x25;
  private static final int ETHTOOL_GGRO = 0x2b;
  private static final int ETH_FLAG_LRO = 1 << 15;
  private static final int ETHTOOL_GCHANNELS = 0x3c;
  private static final int ETHTOOL_GSTRINGS = 0x1b;
  private static final int ETHTOOL_GSTATS = 0x1d;
  private static final int ETHTOOL_GSSET_INFO = 0x37;
  private static final int ETH_SS_STATS = 1;
  private static final int ETH_GSTRING_LEN = 32;

  /** Linux writes all of a driver's counters, and queues may have been added since it was asked. */
  private static final int SPARE_COUNTERS = 8_192;

  /** Drivers' names for received frames that an XDP program kept from Linux. */
  private static final Pattern TAKEN_BY_XDP =
      Pattern.compile("(?!tx|.*bytes).*xdp_(drop|abort|redirect|tx).*");

  /** Drivers whose sources show that they read their card when they are asked for statistics. */
  private static final Set<String> PROMPT_DRIVERS =
      Set.of("i40e", "ice", "igb", "igc", "ixgbe", "mlx5_core");

  // struct ethtool_drvinfo
  private static final int DRIVER_INFO_WORDS = 49;
  private static final int DRIVER_NAME = 4;

  // struct ethtool_channels, by word
  private static final int RX_CHANNELS = 5;
  private static final int COMBINED_CHANNELS = 8;

  private record Link(int index, int flags, Map<Integer, ByteBuffer> attributes) {
    int number(int attribute) {
      ByteBuffer value = attributes.get(attribute);
      return value == null ? 0 : value.getInt(0);
    }

    long count(int field) {
      ByteBuffer counts = attributes.get(IFLA_STATS64);
      return counts == null ? 0 : counts.getLong(field * Long.BYTES);
    }

    /** Drivers differ in which of these they use, and in whether the errors include the others. */
    long missed() {
      return count(RX_MISSED_ERRORS)
          + Math.max(count(RX_ERRORS), count(RX_OVER_ERRORS) + count(RX_FIFO_ERRORS));
    }

    String name() {
      return text(attributes, IFLA_IFNAME);
    }

    int xdpMode() {
      ByteBuffer xdp = attributes.get(IFLA_XDP);
      ByteBuffer mode = xdp == null ? null : attributesIn(xdp).get(IFLA_XDP_ATTACHED);
      return mode == null ? XDP_NONE : mode.get(0);
    }

    boolean hasMembers() {
      return List.of("bridge", "bond", "team").contains(kind());
    }

    /** A veth's link is its peer, and no card beneath it. */
    boolean hasParent() {
      return number(IFLA_LINK) != 0
          && !kind().equals("veth")
          && !attributes.containsKey(IFLA_LINK_NETNSID);
    }

    String kind() {
      ByteBuffer info = attributes.get(IFLA_LINKINFO);
      return info == null ? "" : text(attributesIn(info), IFLA_INFO_KIND);
    }
  }

  private final NativeSocket socket;
  private final MemorySegment buffer = Arena.ofAuto().allocate(32 << 10, Long.BYTES);

  CardStates() throws IOException {
    socket = new NativeSocket(AF_NETLINK);
  }

  CardState of(String name) throws IOException {
    return of(name, /* afresh= */ false);
  }

  /**
   * @param afresh whether to ask for the drivers' own statistics first. Many that count drops by a
   *     timer then read their card, which can take milliseconds
   */
  CardState of(String name, boolean afresh) throws IOException {
    try {
      Link card = ask(ONE_LINK, 0, IFLA_IFNAME, (name + "\0").getBytes(UTF_8)).getFirst();
      Map<Integer, Link> stack = new HashMap<>();
      addWithLowerCards(card, stack);
      List<Link> lowest =
          stack.values().stream().filter(each -> !each.hasMembers() && !each.hasParent()).toList();
      if (afresh) {
        for (Link each : lowest) {
          driverCounts(each.name());
        }
        return of(name);
      }
      boolean gro = false;
      boolean lro = false;
      long missed = 0;
      boolean uncountedXdp = card.xdpMode() != XDP_NONE;
      for (Link each : stack.values()) {
        gro |= hasGro(each);
        lro |= hasLro(each);
        missed += each.missed();
        if (each.xdpMode() != XDP_NONE && each.xdpMode() != XDP_GENERIC) {
          long[] taken = takenByXdp(each.name());
          missed += LongStream.of(taken).sum();
          uncountedXdp &= taken.length == 0;
        }
      }
      boolean countsDropsOnRequest = true;
      for (Link each : lowest) {
        countsDropsOnRequest &= countsDropsOnRequest(each);
      }
      stack.remove(card.index());
      return new CardState(
          card.index(),
          (card.flags() & IFF_LOWER_UP) != 0,
          card.number(IFLA_CARRIER_CHANGES),
          card.number(IFLA_MTU),
          stack.keySet(),
          gro,
          lro,
          lowest.stream().mapToLong(each -> each.count(RX_PACKETS)).sum(),
          missed,
          card.count(RX_DROPPED),
          KernelBacklogs.read().drops(),
          uncountedXdp ? card.count(RX_PACKETS) : CardState.NO_UNCOUNTED_XDP,
          countsDropsOnRequest);
    } catch (CallException e) {
      if (e.errno == NativeSocket.ENODEV) {
        return CardState.ABSENT;
      }
      throw e;
    }
  }

  CardTotals totalsOf(int index) throws IOException {
    Map<Integer, Link> stack = new HashMap<>();
    long frames = 0;
    long bytes = 0;
    for (Link card : ask(index == 0 ? ALL_LINKS : ONE_LINK, index, 0, new byte[0])) {
      addWithLowerCards(card, stack);
      frames += card.count(RX_PACKETS) + card.count(TX_PACKETS);
      bytes += card.count(RX_BYTES) + card.count(TX_BYTES);
    }
    boolean merges = false;
    for (Link each : stack.values()) {
      merges |= (each.flags() & IFF_LOWER_UP) != 0 && (hasGro(each) || hasLro(each));
    }
    return new CardTotals(
        frames, bytes, stack.values().stream().mapToLong(Link::missed).sum(), merges);
  }

  /** A card of software, which has a kind, counts a drop as it happens. */
  private boolean countsDropsOnRequest(Link card) throws IOException {
    if (!card.kind().isEmpty() || (card.flags() & IFF_LOOPBACK) != 0) {
      return true;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(JAVA_INT, DRIVER_INFO_WORDS);
      return PROMPT_DRIVERS.contains(
          ethtool(card.name(), ETHTOOL_GDRVINFO, info).getString(DRIVER_NAME));
    } catch (CallException hasNoName) {
      return false;
    }
  }

  private boolean hasGro(Link card) throws IOException {
    return (card.flags() & IFF_LOOPBACK) == 0 && ethtool(card.name(), ETHTOOL_GGRO, 2)[1] != 0;
  }

  private boolean hasLro(Link card) throws IOException {
    return (ethtool(card.name(), ETHTOOL_GFLAGS, 2)[1] & ETH_FLAG_LRO) != 0;
  }

  /** Whether the card gets its frames from a wire or a veth's peer, and from no other software. */
  boolean isPhysicalOrVeth(int index) throws IOException {
    Link card = ask(ONE_LINK, index, 0, new byte[0]).getFirst();
    return card.kind().equals("veth")
        || (card.kind().isEmpty() && !card.hasParent() && (card.flags() & IFF_LOOPBACK) == 0);
  }

  /**
   * What a veth's peer has failed to send; 0 for any other card, or if either has gone. A veth with
   * an XDP program has a short queue, and only its peer counts the frames that do not fit.
   */
  long droppedByPeer(int index) throws IOException {
    try {
      Link card = ask(ONE_LINK, index, 0, new byte[0]).getFirst();
      if (!card.kind().equals("veth")) {
        return 0;
      }
      boolean apart = card.attributes().containsKey(IFLA_LINK_NETNSID);
      byte[] namespace =
          inNativeOrder(ByteBuffer.allocate(4)).putInt(card.number(IFLA_LINK_NETNSID)).array();
      return ask(ONE_LINK, card.number(IFLA_LINK), apart ? IFLA_TARGET_NETNSID : 0, namespace)
          .getFirst()
          .count(TX_DROPPED);
    } catch (CallException e) {
      if (e.errno == NativeSocket.ENODEV || e.errno == NativeSocket.EINVAL) {
        return 0;
      }
      throw e;
    }
  }

  /** The queues on which the card receives. */
  int queuesOf(String name) throws IOException {
    try {
      int[] channels = ethtool(name, ETHTOOL_GCHANNELS, COMBINED_CHANNELS + 1);
      return channels[RX_CHANNELS] + channels[COMBINED_CHANNELS];
    } catch (CallException hasNoChannels) {
      return 1;
    }
  }

  private void addWithLowerCards(Link card, Map<Integer, Link> stack) throws IOException {
    if (stack.putIfAbsent(card.index(), card) != null) {
      return;
    }
    List<Link> lower = List.of();
    if (card.hasMembers()) {
      byte[] master = inNativeOrder(ByteBuffer.allocate(4)).putInt(card.index()).array();
      lower = ask(ALL_LINKS, 0, IFLA_MASTER, master);
    } else if (card.hasParent()) {
      lower = ask(ONE_LINK, card.number(IFLA_LINK), 0, new byte[0]);
    }
    for (Link each : lower) {
      addWithLowerCards(each, stack);
    }
  }

  private List<Link> ask(short scope, int index, int attribute, byte[] value) throws IOException {
    MemorySegment request =
        buffer.asSlice(0, ATTRIBUTES + aligned(4 + value.length)).fill((byte) 0);
    ByteBuffer out = inNativeOrder(request.asByteBuffer());
    out.putInt(out.capacity()).putShort(RTM_GETLINK).putShort(scope).putInt(INDEX, index);
    out.position(ATTRIBUTES)
        .putShort((short) (4 + value.length))
        .putShort((short) attribute)
        .put(value);
    socket.write(request);

    List<Link> links = new ArrayList<>();
    while (scope == ALL_LINKS || links.isEmpty()) {
      ByteBuffer in = inNativeOrder(ByteBuffer.wrap(socket.read(buffer).toArray(JAVA_BYTE)));
      for (int at = 0; at < in.limit(); at += aligned(in.getInt(at))) {
        int type = in.getShort(at + MESSAGE_TYPE);
        if (type == NLMSG_DONE) {
          return links;
        }
        if (type == NLMSG_ERROR) {
          throw new CallException("RTM_GETLINK", -in.getInt(at + ERROR_CODE));
        }
        ByteBuffer attributes = in.slice(at + ATTRIBUTES, in.getInt(at) - ATTRIBUTES);
        links.add(new Link(in.getInt(at + INDEX), in.getInt(at + FLAGS), attributesIn(attributes)));
      }
    }
    return links;
  }

  private static Map<Integer, ByteBuffer> attributesIn(ByteBuffer bytes) {
    ByteBuffer in = inNativeOrder(bytes);
    Map<Integer, ByteBuffer> attributes = new HashMap<>();
    for (int at = 0; at < in.limit(); at += aligned(in.getChar(at))) {
      attributes.put(
          in.getChar(at + 2) & ATTRIBUTE_TYPE_MASK,
          inNativeOrder(in.slice(at + 4, in.getChar(at) - 4)));
    }
    return attributes;
  }

  private static String text(Map<Integer, ByteBuffer> attributes, int attribute) {
    ByteBuffer value = attributes.get(attribute);
    return value == null ? "" : MemorySegment.ofBuffer(value).getString(0);
  }

  private static ByteBuffer inNativeOrder(ByteBuffer bytes) {
    return bytes.order(ByteOrder.nativeOrder());
  }

  private static int aligned(int length) {
    return (length + 3) & ~3;
  }

  /** The driver's counts, if it has any. Some give a total too, which only widens a bound. */
  private long[] takenByXdp(String card) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long[] values = driverCounts(card);
      long counters = values.length;
      if (counters == 0) {
        return values;
      }
      MemorySegment names = arena.allocate((counters + SPARE_COUNTERS) * ETH_GSTRING_LEN, 4);
      names.setAtIndex(JAVA_INT, 1, ETH_SS_STATS);
      ethtool(card, ETHTOOL_GSTRINGS, names);
      return LongStream.range(0, counters)
          .filter(
              each ->
                  TAKEN_BY_XDP
                      .matcher(names.getString(3 * Integer.BYTES + each * ETH_GSTRING_LEN))
                      .matches())
          .map(each -> values[(int) each])
          .toArray();
    }
  }

  /** What {@code ethtool -S} shows. */
  private long[] driverCounts(String card) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sets = arena.allocateFrom(JAVA_LONG, 0, 1 << ETH_SS_STATS, 0);
      long counters = ethtool(card, ETHTOOL_GSSET_INFO, sets).getAtIndex(JAVA_INT, 4);
      return counters == 0
          ? new long[0]
          : ethtool(card, ETHTOOL_GSTATS, arena.allocate(JAVA_LONG, counters + SPARE_COUNTERS))
              .asSlice(Long.BYTES, counters * Long.BYTES)
              .toArray(JAVA_LONG);
    }
  }

  /** Returns the command's structure of so many words, of which the first is the command. */
  private int[] ethtool(String card, int command, int words) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return ethtool(card, command, arena.allocate(JAVA_INT, words)).toArray(JAVA_INT);
    }
  }

  /** Has Linux fill the command's structure in, and returns it. */
  private MemorySegment ethtool(String card, int command, MemorySegment value) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      value.set(JAVA_INT, 0, command);
      MemorySegment request = arena.allocate(ADDRESS, 5);
      request.setString(0, card);
      request.set(ADDRESS, NAME_BYTES + 1, value);
      socket.ioctl(SIOCETHTOOL, request);
      return value;
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
