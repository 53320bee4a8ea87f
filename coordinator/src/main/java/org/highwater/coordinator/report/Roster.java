package org.highwater.coordinator.report;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.highwater.coordinator.catalog.Catalog;
import org.highwater.coordinator.catalog.Fleet;
import org.highwater.coordinator.catalog.Member;
import org.highwater.coordinator.peer.Mesh;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.SwitchCensus;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.CensusCodec;
import org.highwater.wire.message.Census;
import org.highwater.wire.message.PeerHeartbeat;

/** The whole fleet, pieced together from what each coordinator says of its own switches. */
final class Roster implements Fleet {
  /**
   * A switch is still waited for this long after its home last vouched for it: it may be moving.
   */
  private static final int EXPECT_MS = 1_400;

  private static final int CONNECTED_MS = 1_500;
  private static final int CENSUS_EPOCHS = 3;

  private record Homes(BitSet switches, long heardMs) {}

  private record Vouched(BitSet switches, long heardMs) {}

  private record Heard(Census raw, SwitchCensus decoded) {}

  private final Clock clock;
  private final LongSupplier clusterTimeMs;
  private final Deque<Vouched> vouched = new ArrayDeque<>();
  private final Map<String, Homes> homes = new ConcurrentHashMap<>();
  private final Map<Integer, List<Heard>> censuses = new ConcurrentHashMap<>();
  private volatile DeviceSet enrolled = DeviceSet.EMPTY;
  private volatile List<Peer> peers = List.of();

  Roster(Clock clock, LongSupplier clusterTimeMs) {
    this.clock = clock;
    this.clusterTimeMs = clusterTimeMs;
  }

  void hear(String coordinator, PeerHeartbeat heartbeat) {
    long now = clock.monotonicMs();
    if (heartbeat.getHasSwitches()) {
      homes.put(coordinator, new Homes(bits(heartbeat.getSwitches()), now));
      vouched.add(new Vouched(bits(heartbeat.getKeepingUp()), now));
      while (now - vouched.peek().heardMs() > EXPECT_MS) {
        vouched.poll();
      }
    }
    for (Census census : heartbeat.getCensusList()) {
      List<Heard> earlier = censuses.getOrDefault(census.getDevice(), List.of());
      List<Heard> kept =
          new ArrayList<>(
              earlier.subList(Math.max(0, earlier.size() - CENSUS_EPOCHS + 1), earlier.size()));
      kept.add(
          new Heard(
              census.toBuilder().clearSample().clearFlowSample().build(),
              CensusCodec.decode(census)));
      censuses.put(census.getDevice(), kept);
    }
  }

  private static BitSet bits(ByteString bytes) {
    return BitSet.valueOf(bytes.asReadOnlyByteBuffer());
  }

  BitSet expected() {
    BitSet expected = new BitSet();
    vouched.forEach(each -> expected.or(each.switches()));
    return expected;
  }

  void refresh(Catalog catalog, Mesh mesh) {
    enrolled = catalog.enrolled();
    censuses.keySet().removeIf(device -> !enrolled.contains(device));
    peers =
        catalog.members().stream()
            .map(Member::name)
            .map(
                name ->
                    new Peer(
                        name,
                        mesh.reaches(name),
                        mesh.clockOffsetMs(name),
                        switchesAt(name).cardinality()))
            .toList();
  }

  private BitSet switchesAt(String coordinator) {
    Homes last = homes.get(coordinator);
    return last == null || clock.monotonicMs() - last.heardMs() > CONNECTED_MS
        ? new BitSet()
        : last.switches();
  }

  @Override
  public List<Device> devices() {
    Map<Integer, String> homeOf = new HashMap<>();
    homes.keySet().forEach(name -> switchesAt(name).stream().forEach(id -> homeOf.put(id, name)));
    return enrolled.stream().mapToObj(id -> device(id, homeOf.get(id))).toList();
  }

  private Device device(int id, String home) {
    List<Heard> heard = censuses.get(id);
    Heard last =
        heard == null ? new Heard(Census.getDefaultInstance(), null) : heard.get(heard.size() - 1);
    return new Device(
        id,
        home != null,
        home,
        last.raw().getClockOffsetMs(),
        last.raw().getCountersPeakEver(),
        last.raw().getUpstreamBitsPerSecondPeak(),
        last.raw().getUpstreamBytesTotal(),
        last.decoded(),
        last.raw().getEventsMap());
  }

  @Override
  public List<Peer> peers() {
    return peers;
  }

  @Override
  public List<SwitchCensus> recentCensus() {
    long current = Epochs.at(clusterTimeMs());
    return censuses.values().stream()
        .flatMap(List::stream)
        .map(Heard::decoded)
        .filter(census -> census.epoch() < current && census.epoch() >= current - CENSUS_EPOCHS - 1)
        .sorted(Comparator.comparingLong(SwitchCensus::epoch))
        .toList();
  }

  @Override
  public long clusterTimeMs() {
    return clusterTimeMs.getAsLong();
  }
}
