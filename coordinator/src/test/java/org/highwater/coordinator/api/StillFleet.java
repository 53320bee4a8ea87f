package org.highwater.coordinator.api;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;

/** An idle network, whose time moves only when a test moves it. */
final class StillFleet implements Fleet {
  /** Stays revisable, as when an aggregator and a switch are gone together. */
  volatile long heldEpoch = Long.MAX_VALUE;

  volatile Delivery delivered = new Delivery(Long.MAX_VALUE, Long.MAX_VALUE);
  volatile long nowMs = 1_800_000_000_000L;
  volatile boolean knowsTime = true;

  /** If it is set, the time has passed though it is not known. */
  volatile long disagreementMs;

  volatile boolean awaitsSwitchClocks;
  volatile boolean mayKnowOfMore;

  volatile Runnable afterDenyingTime = () -> {};
  volatile Runnable whileListing = () -> {};
  volatile boolean hasMajority = true;
  volatile int samplingRate;

  /** Unless it is empty, it takes the place of the idle switches' statistics. */
  volatile List<TrafficStats> fixedStats = List.of();

  volatile Map<Integer, String> implausible = Map.of();

  /** If it is set, it stands in for the two idle switches. */
  volatile Supplier<List<Device>> devices;

  volatile List<Collectors> outdated = List.of();
  volatile DeviceSet slow = DeviceSet.EMPTY;
  volatile boolean hasHeardSwitchClocks = true;
  volatile long fewSwitchesAheadMs;
  final List<Consumer<EarlyNotice>> noticeListeners = new CopyOnWriteArrayList<>();

  @Override
  public long firstRevisableEpoch() {
    return Math.min(heldEpoch, Epochs.at(nowMs) - revisableEpochs());
  }

  @Override
  public List<Collectors> outdatedCollectors() {
    return outdated;
  }

  @Override
  public DeviceSet slowSwitches() {
    return slow;
  }

  @Override
  public void onEarlyNotice(Consumer<EarlyNotice> listener) {
    noticeListeners.add(listener);
  }

  @Override
  public List<Device> devices() {
    whileListing.run();
    if (devices != null) {
      return devices.get();
    }
    TrafficStats stats =
        new TrafficStats(
            0,
            1,
            1,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            10,
            5,
            90,
            0,
            0,
            TrafficStats.Input.DIRECT,
            0,
            false);
    return List.of(
        new Device(0, true, "a", 3, 10, 8_000, 1_000, stats, Map.of("resends", 2L), "", 0),
        new Device(1, false, null, 0, 0, 0, 0, null, Map.of(), "", 0));
  }

  @Override
  public Delivery delivered() {
    return delivered;
  }

  @Override
  public List<Peer> peers() {
    return List.of(new Peer("a", true, true, DiskRoom.AMPLE, 0, 1));
  }

  @Override
  public List<TrafficStats> recentStats() {
    List<TrafficStats> fixed = fixedStats;
    return fixed.isEmpty() ? List.of(idle(0), idle(1)) : fixed;
  }

  @Override
  public Map<Integer, String> implausible() {
    return implausible;
  }

  @Override
  public Optional<BigInteger> certificateOf(int device) {
    return Optional.of(BigInteger.valueOf(0xa0 + device));
  }

  private TrafficStats idle(int device) {
    return TrafficStatsCodec.decode(
        StatsMessage.newBuilder()
            .setDevice(device)
            .setEpoch(Epochs.at(nowMs))
            .setSamplingRate(samplingRate)
            .build());
  }

  @Override
  public long clusterTimeMs() {
    return nowMs;
  }

  @Override
  public boolean knowsClusterTime() {
    boolean knew = knowsTime;
    if (!knew) {
      afterDenyingTime.run();
    }
    return knew;
  }

  @Override
  public boolean hasClusterTimePassed() {
    return disagreementMs != 0 || knowsClusterTime();
  }

  @Override
  public boolean mayKnowOfMore() {
    return mayKnowOfMore;
  }

  @Override
  public boolean awaitsSwitchClocks() {
    return awaitsSwitchClocks;
  }

  @Override
  public long clockDisagreementMs() {
    return disagreementMs;
  }

  @Override
  public long fewSwitchesAheadMs() {
    return fewSwitchesAheadMs;
  }

  @Override
  public boolean hasHeardSwitchClocks() {
    return hasHeardSwitchClocks;
  }

  @Override
  public boolean hasMajority() {
    return hasMajority;
  }
}
