package org.highwater.aggregation.report;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.ingest.PlanDelivery;
import org.highwater.aggregation.publish.SlowSwitches;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Fleet.Delivery;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.catalog.Fleet.Peer;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.OutdatedCollectors;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.Software;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/** The whole fleet, pieced together from what each coordinator says of its own switches. */
final class FleetRegistry implements Fleet {

  /** By then a switch that is alive has reconnected after an outage, and sealed an epoch. */
  private static final int FIRST_STATS_MS = 3 * Epochs.LENGTH_MS;

  /** Too old to be taken for fresh, whatever the switch's wait for exports. */
  private static final int RESTORED_AGE_EPOCHS = TrafficStats.MAX_FRESH_EPOCHS + 1;

  /**
   * A set is read only when it differs from the last, since a large fleet's has thousands of
   * ranges.
   */
  private record Told(ByteString written, BitSet switches, long heardMs) {
    static Told of(ByteString written, @Nullable Told last, long nowMs) {
      return last != null && last.written().equals(written)
          ? new Told(written, last.switches(), nowMs)
          : new Told(written, SwitchSets.read(written), nowMs);
    }
  }

  private final Clock clock;
  private final PeerMesh mesh;
  private final Tuner tuner;
  private final SlowSwitches slow;
  private final PlanDelivery delivery;
  private final List<Consumer<EarlyNotice>> noticeListeners = new CopyOnWriteArrayList<>();

  /** By coordinator, the switches that it last named as keeping up. */
  private final Map<String, Told> lastNamed = new HashMap<>();

  private final SwitchesKeepingUp keepingUp = new SwitchesKeepingUp();
  private final Map<String, Told> lastBehind = new HashMap<>();
  private BitSet behind = new BitSet();
  private final Map<String, Told> homes = new ConcurrentHashMap<>();
  private final Map<String, List<OutdatedCollectors>> outdated = new ConcurrentHashMap<>();
  private final TrafficStatsHistory recentStats = new TrafficStatsHistory();

  /**
   * What an earlier process had heard. It stands in for switches of which this one knows nothing.
   */
  private final TrafficStatsHistory restored = new TrafficStatsHistory();

  private List<StatsMessage> toRestore = List.of();
  private long startedMs = Long.MAX_VALUE;
  private volatile int revisableEpochs = Epochs.revisableEpochs(0);
  private long askAtMs = Long.MIN_VALUE;
  private volatile DeviceSet enrolled = DeviceSet.EMPTY;
  private volatile DeviceSet slowNow = DeviceSet.EMPTY;
  private volatile List<Peer> peers = List.of();

  /** Until the report path knows better, every epoch may be revisable. */
  private volatile long firstRevisableEpoch = 1;

  private volatile long firstUnsettledEpoch = 1;

  FleetRegistry(Clock clock, PeerMesh mesh, Tuner tuner, SlowSwitches slow, PlanDelivery delivery) {
    this.slow = slow;
    this.delivery = delivery;
    this.tuner = tuner;
    this.clock = clock;
    this.mesh = mesh;
  }

  @Override
  public void onEarlyNotice(Consumer<EarlyNotice> listener) {
    noticeListeners.add(listener);
  }

  void announce(EarlyNotice notice) {
    noticeListeners.forEach(listener -> listener.accept(notice));
  }

  void hear(String coordinator, PeerHeartbeat heartbeat) {
    long now = clock.monotonicMs();
    if (heartbeat.getHasSwitches()) {
      Told before = homes.get(coordinator);
      if (before == null || now - before.heardMs() > TimeBudget.EXPIRY_MS) {
        askAtMs = Long.MIN_VALUE;
      }
      Told atHome = Told.of(heartbeat.getSwitches(), before, now);
      outdated.put(coordinator, heartbeat.getOutdatedList());
      homes.put(coordinator, atHome);
      delivery.hear(coordinator, atHome.switches(), heartbeat);
      slow.hear(coordinator, heartbeat);
      Told named = Told.of(heartbeat.getKeepingUp(), lastNamed.get(coordinator), now);
      lastNamed.put(coordinator, named);
      keepingUp.hear(coordinator, named.switches(), now);
      lastBehind.put(coordinator, Told.of(heartbeat.getBehind(), lastBehind.get(coordinator), now));
      behind = behindAtEveryHome();
    }
  }

  /** They count from when the time is known, as an outage does not show that a switch has gone. */
  void restore(List<StatsMessage> saved) {
    toRestore = saved;
  }

  /** Empty until what was saved before has been taken in. */
  List<StatsMessage> statsToSave() {
    long epoch = Epochs.at(clusterTimeMs());
    return Stream.concat(
            recentStats.newestIn(epoch),
            restored.newestIn(epoch).filter(stats -> isUnheard(stats.getDevice())))
        .filter(_ -> toRestore.isEmpty())
        .toList();
  }

  private boolean isUnheard(int device) {
    return recentStats.of(device).all().isEmpty();
  }

  void hear(StatsMessage stats) {
    recentStats.add(stats);
  }

  /**
   * Names the switches whose statistics message this node has missed, as it does when it is down.
   * Admission counts a switch that is away, too.
   */
  void askForStats(PeerHeartbeat.Builder heartbeat) {
    long now = clock.monotonicMs();
    if (now < askAtMs) {
      return;
    }
    BitSet wanted = new BitSet();
    homes.keySet().forEach(name -> wanted.or(switchesAt(name)));
    // A node that has just started does not wait to ask about the first switches that it hears of.
    boolean knowsOfNone = wanted.isEmpty();
    long epoch = Epochs.at(clusterTimeMs());
    wanted.andNot(recentStats.freshIn(epoch));
    askAtMs =
        knowsOfNone
            ? now
            : now + (wanted.isEmpty() ? TimeBudget.HOME_STATUS_MS : TimeBudget.SILENCE_MS);
    BitSet unknown = enrolled.toBitSet();
    unknown.andNot(recentStats.recentIn(epoch));
    heartbeat.setStatsWanted(SwitchSets.write(wanted)).setStatsUnknown(SwitchSets.write(unknown));
  }

  /** Passes on what a peer asks for, of the switches that have no home other than {@code self}. */
  void resend(String self, PeerHeartbeat asking, Consumer<StatsMessage> to) {
    if (asking.getStatsWanted().isEmpty() && asking.getStatsUnknown().isEmpty()) {
      return;
    }
    long epoch = Epochs.at(clusterTimeMs());
    BitSet wanted = SwitchSets.read(asking.getStatsWanted());
    wanted.and(switchesAt(self));
    recentStats.freshAmong(wanted, epoch).stream()
        .forEach(id -> to.accept(recentStats.of(id).newest()));
    BitSet unknown = SwitchSets.read(asking.getStatsUnknown());
    homes.keySet().stream()
        .filter(name -> !name.equals(self))
        .forEach(name -> unknown.andNot(switchesAt(name)));
    recentStats.recentAmong(unknown, epoch).stream()
        .forEach(id -> to.accept(recentStats.of(id).newest()));
  }

  /**
   * A new set of the switches that some coordinator has named as keeping up, in the last so long.
   */
  BitSet keepingUpWithin(int ms) {
    return keepingUp.within(ms, clock.monotonicMs());
  }

  /** A router with a standby collector has two homes. */
  private BitSet behindAtEveryHome() {
    BitSet all = new BitSet();
    BitSet others = new BitSet();
    lastBehind.forEach(
        (home, told) -> {
          BitSet own = (BitSet) switchesAt(home).clone();
          all.or(own);
          own.andNot(told.switches());
          others.or(own);
        });
    all.andNot(others);
    return all;
  }

  /** The switches that their homes find too far behind for the epoch that is due. Not a copy. */
  BitSet behind() {
    return behind;
  }

  /** Those that one coordinator named so last, however long ago. Not a copy. */
  BitSet lastKeepingUpAt(String coordinator) {
    Told last = lastNamed.get(coordinator);
    return last == null ? new BitSet() : last.switches();
  }

  /**
   * Works out {@link #revisableEpochs} from the longest wait that any switch states. One that has
   * yet to state any may be waiting for its first exports.
   */
  int refreshRevisableEpochs(Catalog catalog) {
    startedMs = Math.min(startedMs, clock.monotonicMs());
    boolean justStarted = clock.monotonicMs() - startedMs < FIRST_STATS_MS;
    BitSet expected = catalog.enrolled().toBitSet();
    if (!justStarted) {
      expected.and(connected());
    }
    int waitMs =
        Math.max(
            recentStats.longestWaitMs(),
            recentStats.hasHeardAll(expected) ? 0 : Epochs.LATE_EXPORT_MS);
    revisableEpochs = Epochs.revisableEpochs(waitMs);
    return revisableEpochs;
  }

  @Override
  public int revisableEpochs() {
    return revisableEpochs;
  }

  void refresh(
      Catalog catalog, long firstUnfinishedEpoch, long firstUnsettled, boolean isCaughtUp) {
    askAtMs = enrolled.equals(catalog.enrolled()) ? askAtMs : Long.MIN_VALUE;
    firstRevisableEpoch = firstUnfinishedEpoch;
    firstUnsettledEpoch = firstUnsettled;
    enrolled = catalog.enrolled();
    BitSet slowAndConnected = slow.slowAt(clusterTimeMs());
    slowAndConnected.and(connected());
    slowNow = DeviceSet.copyOf(slowAndConnected).intersect(enrolled);
    recentStats.keepOnly(enrolled, catalog.revokedSerials());
    restored.keepOnly(enrolled, catalog.revokedSerials());
    if (!toRestore.isEmpty() && isCaughtUp && knowsClusterTime()) {
      long epoch = Epochs.at(clusterTimeMs()) - RESTORED_AGE_EPOCHS;
      toRestore.forEach(stats -> restored.add(stats.toBuilder().setEpoch(epoch).build()));
      toRestore = List.of();
    }
    peers =
        catalog.members().stream()
            .map(Member::name)
            .map(
                name ->
                    new Peer(
                        name,
                        mesh.reaches(name),
                        mesh.hasCurrentLog(name),
                        mesh.disks().roomOf(name),
                        mesh.time().errorOf(name),
                        switchesAt(name).cardinality()))
            .toList();
  }

  /** A new set of the switches that have a home. */
  BitSet connected() {
    BitSet connected = new BitSet();
    homes.keySet().forEach(name -> connected.or(switchesAt(name)));
    return connected;
  }

  /** However long ago that coordinator was last heard. */
  BitSet lastSwitchesAt(String coordinator) {
    Told last = homes.get(coordinator);
    return last == null ? new BitSet() : last.switches();
  }

  /** The switches whose home it is. Not a copy. */
  BitSet switchesAt(String coordinator) {
    Told last = toldLatelyBy(coordinator);
    return last == null ? new BitSet() : last.switches();
  }

  private @Nullable Told toldLatelyBy(String coordinator) {
    Told last = homes.get(coordinator);
    return last == null || clock.monotonicMs() - last.heardMs() > TimeBudget.EXPIRY_MS
        ? null
        : last;
  }

  @Override
  public List<Device> devices() {
    Int2ObjectMap<String> homeOf = new Int2ObjectOpenHashMap<>(enrolled.size());
    homes.keySet().forEach(name -> switchesAt(name).stream().forEach(id -> homeOf.put(id, name)));
    return enrolled.stream().mapToObj(id -> device(id, homeOf.get(id))).toList();
  }

  @Override
  public DeviceSet slowSwitches() {
    return slowNow;
  }

  @Override
  public Delivery delivered() {
    return delivery.delivered();
  }

  private Device device(int id, @Nullable String home) {
    TrafficStatsHistory.Heard heard = recentStats.of(id);
    return new Device(
        id,
        home != null,
        home,
        recentStats.clockOffsetMs(id),
        heard.last().getCountersPeakEver(),
        heard.last().getUpstreamBitsPerSecondPeak(),
        heard.last().getUpstreamBytesTotal(),
        heard.lastSealed(),
        heard.last().getEventsMap(),
        heard.last().getProblem(),
        heard.last().getSourceDelayMs(),
        heard.last().getSpooledBytes());
  }

  @Override
  public Optional<NodeVersion> versionOfSwitch(int id) {
    return versionOf(recentStats.of(id).newest().getSoftware());
  }

  @Override
  public List<Collectors> outdatedCollectors() {
    return outdated.entrySet().stream()
        .filter(home -> toldLatelyBy(home.getKey()) != null)
        .flatMap(home -> home.getValue().stream())
        .flatMap(
            told ->
                versionOf(told.getSoftware()).stream()
                    .map(
                        build ->
                            new Collectors(
                                build,
                                DeviceSet.copyOf(SwitchSets.read(told.getFirst())),
                                DeviceSet.copyOf(SwitchSets.read(told.getStandby())))))
        .toList();
  }

  @Override
  public Optional<NodeVersion> versionOfCoordinator(String name) {
    return versionOf(mesh.softwareOf(name));
  }

  @Override
  public String siteOfSwitch(int id) {
    return (isUnheard(id) ? restored : recentStats).of(id).newest().getSite();
  }

  @Override
  public OptionalInt roundTripMs(String from, String to) {
    return mesh.roundTrips().between(from, to);
  }

  private static Optional<NodeVersion> versionOf(Software software) {
    return NodeVersion.told(software.getVersion(), software.getWireVersion());
  }

  @Override
  public Map<Integer, String> implausible() {
    return tuner.implausible();
  }

  @Override
  public void setMergeCapacity(long reports) {
    tuner.setMergeCapacity(reports);
  }

  @Override
  public List<Peer> peers() {
    return peers;
  }

  @Override
  public List<TrafficStats> recentStats() {
    long epoch = Epochs.at(clusterTimeMs()) + 1;
    List<TrafficStats> all = recentStats.upTo(epoch);
    restored.upTo(epoch).stream().filter(stats -> isUnheard(stats.device())).forEach(all::add);
    return all;
  }

  @Override
  public Optional<BigInteger> certificateOf(int device) {
    return recentStats.certificateOf(device);
  }

  @Override
  public long clusterTimeMs() {
    return mesh.time().nowMs();
  }

  @Override
  public boolean hasHeardSwitchClocks() {
    return mesh.time().hasHeardSwitches();
  }

  @Override
  public long fewSwitchesAheadMs() {
    return mesh.time().fewAheadMs();
  }

  @Override
  public boolean knowsClusterTime() {
    return mesh.time().isKnown();
  }

  @Override
  public boolean hasClusterTimePassed() {
    return mesh.time().hasPassed();
  }

  @Override
  public boolean mayKnowOfMore() {
    return !mesh.time().hasHadProof();
  }

  @Override
  public boolean awaitsSwitchClocks() {
    return mesh.time().awaitsSwitches();
  }

  @Override
  public DiskRoom diskRoom() {
    return mesh.disks().room();
  }

  @Override
  public long clockDisagreementMs() {
    return mesh.time().disagreementMs();
  }

  @Override
  public long firstRevisableEpoch() {
    return firstRevisableEpoch;
  }

  @Override
  public long firstUnsettledEpoch() {
    return firstUnsettledEpoch;
  }

  @Override
  public boolean awaitsReports() {
    return mesh.awaitsRepairs();
  }

  @Override
  public boolean hasMajority() {
    return mesh.hasMajority();
  }
}
