package org.highwater.core.catalog;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/** What this coordinator knows about switches and its peers right now. Safe for any thread. */
public interface Fleet {
  /**
   * One enrolled switch.
   *
   * @param home the coordinator that it reports to; null if none
   * @param clockOffsetMs its clock less the cluster's
   * @param stats of its last sealed epoch; null if none has been seen
   * @param counters its counts of drops, retries and stalls since it started
   * @param problem why it declined to contribute to its last sealed epoch, in its own words; empty
   *     if it did not
   * @param sourceDelayMs how long after that epoch's close its live input let it report
   */
  record Device(
      int id,
      boolean connected,
      @Nullable String home,
      long clockOffsetMs,
      int countersPeak,
      long upstreamBitsPerSecondPeak,
      long upstreamBytesTotal,
      @Nullable TrafficStats stats,
      Map<String, Long> counters,
      String problem,
      int sourceDelayMs,
      long spooledBytes) {
    /** One that has nothing in its spool. */
    public Device(
        int id,
        boolean connected,
        @Nullable String home,
        long clockOffsetMs,
        int countersPeak,
        long upstreamBitsPerSecondPeak,
        long upstreamBytesTotal,
        @Nullable TrafficStats stats,
        Map<String, Long> counters,
        String problem,
        int sourceDelayMs) {
      this(
          id,
          connected,
          home,
          clockOffsetMs,
          countersPeak,
          upstreamBitsPerSecondPeak,
          upstreamBytesTotal,
          stats,
          counters,
          problem,
          sourceDelayMs,
          0);
    }

    /** Whether its input takes most of the time that an answer has. */
    public boolean waitsForExports() {
      return sourceDelayMs > Epochs.DEADLINE_MS / 2;
    }
  }

  /**
   * One coordinator, this one included.
   *
   * @param inLog whether it last said that its copy of the log is current
   */
  record Peer(
      String name,
      boolean reachable,
      boolean inLog,
      DiskRoom diskRoom,
      long clockOffsetMs,
      int switches) {}

  /**
   * What every switch that is worth waiting for has confirmed.
   *
   * @param planVersion it has the queries and lists' first epochs of this version of the plan
   * @param listsVersion it has the contents of the prefix lists with ids up to this
   */
  record Delivery(long planVersion, long listsVersion) {
    public static final Delivery NONE = new Delivery(0, 0);
  }

  List<Device> devices();

  default DeviceSet connectedSwitches() {
    BitSet ids = new BitSet();
    devices().stream().filter(Device::connected).forEach(device -> ids.set(device.id()));
    return DeviceSet.copyOf(ids);
  }

  /** The connected switches that sealed each of the last two epochs over 500 ms late. */
  default DeviceSet slowSwitches() {
    return DeviceSet.EMPTY;
  }

  Delivery delivered();

  List<Peer> peers();

  /** What the switch ran when it was last heard. */
  default Optional<NodeVersion> versionOfSwitch(int id) {
    return Optional.empty();
  }

  /** The switches whose first collectors run one build, and those whose standbys do. */
  record Collectors(NodeVersion build, DeviceSet first, DeviceSet standby) {}

  /** The connected collectors that lack the newest wire version. A build may come several times. */
  default List<Collectors> outdatedCollectors() {
    return List.of();
  }

  /** The nearest site that the switch last named. Empty if it has named none. */
  default String siteOfSwitch(int id) {
    return "";
  }

  /** As the first coordinator last measured it, if the cluster has several sites. */
  default OptionalInt roundTripMs(String from, String to) {
    return OptionalInt.empty();
  }

  /** What the coordinator ran when it last connected. */
  default Optional<NodeVersion> versionOfCoordinator(String name) {
    return Optional.empty();
  }

  /** For each switch whose progress through the epoch is not believed, a sentence that says why. */
  default Map<Integer, String> implausible() {
    return Map.of();
  }

  /** Has switches sample less, beyond the envelopes, rather than send more reports an epoch. */
  default void setMergeCapacity(long reports) {}

  /** Each switch's last few statistics messages, however old, in no order. */
  List<TrafficStats> recentStats();

  /** The serial number of the certificate under which a switch sent those; empty if unknown. */
  default Optional<BigInteger> certificateOf(int device) {
    return Optional.empty();
  }

  /** Unix milliseconds that both the voters' and the switches' clocks have passed. */
  long clusterTimeMs();

  /** Whether those clocks have been heard, and agree. Only then may a reply name an epoch. */
  boolean knowsClusterTime();

  /** Whether that time has surely come, though the clocks may disagree on how much later it is. */
  default boolean hasClusterTimePassed() {
    return knowsClusterTime();
  }

  /** Whether answers and changes wait for most switches to vouch for the voters' clocks. */
  default boolean awaitsSwitchClocks() {
    return false;
  }

  /** Whether switches that are yet to be heard since a power cut may show the log to be old. */
  default boolean mayKnowOfMore() {
    return false;
  }

  /** False while no switch's clock has counted, or only a few that are ahead of a sole voter's. */
  default boolean hasHeardSwitchClocks() {
    return true;
  }

  /** Whether the time rests on two clocks or more, in a cluster with so many voters. */
  default boolean hasSecondClock(int voters) {
    return voters > 1 || hasHeardSwitchClocks();
  }

  /** How far a minority of the switches, which is all that is heard, is ahead of a sole voter. */
  default long fewSwitchesAheadMs() {
    return 0;
  }

  /** How far most voters' clocks are ahead of most switches'; 0 while they agree. */
  default long clockDisagreementMs() {
    return 0;
  }

  /** Whether it reaches a majority of the voters on their peer ports, as publishing needs. */
  boolean hasMajority();

  /** What the disks of a majority of the voters have room for. */
  default DiskRoom diskRoom() {
    return DiskRoom.AMPLE;
  }

  /** For how many epochs after its own an epoch takes revisions, outages apart. */
  default int revisableEpochs() {
    return Epochs.revisableEpochs(0);
  }

  /** The first epoch whose reports are still taken for revisions; 0 if there is no such limit. */
  default long firstRevisableEpoch() {
    return 0;
  }

  /** Earlier epochs wait only for switches that have been silent for long. */
  default long firstUnsettledEpoch() {
    return firstRevisableEpoch();
  }

  /** Whether it has just started, and its peers are still sending it the reports that it held. */
  default boolean awaitsReports() {
    return false;
  }

  /** The listener is called on the report path's thread, and must not block. */
  default void onEarlyNotice(Consumer<EarlyNotice> listener) {}
}
