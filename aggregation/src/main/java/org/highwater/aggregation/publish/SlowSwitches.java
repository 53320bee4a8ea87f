package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.highwater.aggregation.tune.TrafficSoFar;
import org.highwater.aggregation.tune.TrafficSoFar.Traffic;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.LateSeals;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.SlowTraffic;

/**
 * Knows which switches are <em>slow</em>, and whether they are small enough for revision 0 to do
 * without them. A switch is slow in an epoch if it sealed each of the two before over 500 ms late.
 *
 * <p>Each home times the seals of its own switches, so the distance between coordinators does not
 * count. Its heartbeats name the late ones, and say what the slow ones carry. Every doubt favours
 * the switch: it is late only if a home says so, and small only if its traffic is known.
 *
 * <p>One thread owns this class.
 */
public final class SlowSwitches {
  /** This and the next are from the promises in docs/guarantees.md. */
  private static final int LATE_MS = 500;

  private static final int AT_MOST_ONE_IN = 1_000;

  /** What is known of one epoch. */
  private static final class Epoch {
    /** The switches whose seals are due at this coordinator. */
    final BitSet due = new BitSet();

    /** Those whose seals have come here in time. */
    final BitSet timely = new BitSet();

    /** By home, what it last said. A home's word outlives it, so a failover forgets nothing. */
    final Map<String, BitSet> late = new HashMap<>();

    final Map<String, SlowTraffic> traffic = new HashMap<>();
  }

  private static final Epoch UNKNOWN = new Epoch();

  private final TrafficSoFar progress;
  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();
  private long openEpoch;

  public SlowSwitches(TrafficSoFar progress) {
    this.progress = progress;
  }

  /**
   * Notes a seal that a switch has sent to this coordinator.
   *
   * @param attentiveMs how long this coordinator has been reading its switches without a delay
   */
  public void onSeal(int device, long epoch, long clusterTimeMs, long attentiveMs) {
    long lateMs = clusterTimeMs - Epochs.closeMs(epoch);
    // A seal may have waited in a socket, unless this coordinator was reading when it was due.
    if (isKept(epoch) && (lateMs <= LATE_MS || attentiveMs < lateMs - LATE_MS)) {
      at(epoch).timely.set(device);
    }
  }

  /**
   * Adds this coordinator's word on its switches to a heartbeat. Call it several times a second.
   *
   * @param atHome the connected switches whose home this is
   */
  public void describe(
      BitSet atHome, Catalog catalog, long clusterTimeMs, PeerHeartbeat.Builder heartbeat) {
    openEpoch = Epochs.at(clusterTimeMs);
    epochs.keySet().removeIf(epoch -> !isKept(epoch));
    at(openEpoch).due.clear();
    // A switch may drop the seal of an epoch that no query wants.
    if (catalog.plan().queries().stream().anyMatch(query -> query.isActiveIn(openEpoch))) {
      at(openEpoch).due.or(atHome);
    }
    long answering = Epochs.at(clusterTimeMs - Epochs.DEADLINE_MS);
    BitSet slowHere = slowIn(answering);
    slowHere.and(atHome);
    if (answering < openEpoch) {
      // A switch that has moved owes its seal elsewhere. One that comes is trusted, unless slow.
      at(answering).due.and(atHome);
      at(answering).due.or(slowHere);
    }
    long lastDue = Epochs.at(clusterTimeMs - LATE_MS) - 1;
    for (long epoch = lastDue - 1; epoch <= lastDue; epoch++) {
      BitSet late = (BitSet) at(epoch).due.clone();
      late.andNot(at(epoch).timely);
      heartbeat.addLateSeals(
          LateSeals.newBuilder().setEpoch(epoch).setSwitches(SwitchSets.write(late)));
    }
    heartbeat.setSlowTraffic(trafficOf(slowHere, answering, catalog));
  }

  private SlowTraffic trafficOf(BitSet slowHere, long epoch, Catalog catalog) {
    SlowTraffic.Builder all = SlowTraffic.newBuilder().setEpoch(epoch);
    for (int id : slowHere.stream().limit(mostLeftOut(catalog)).toArray()) {
      Traffic traffic = progress.forecastOf(id, epoch);
      if (traffic != null) {
        all.putBytes(id, traffic.bytes()).putPackets(id, traffic.packets());
      }
    }
    return all.build();
  }

  /** Takes any coordinator's heartbeat, this one's too. */
  public void hear(String home, PeerHeartbeat heartbeat) {
    for (LateSeals late : heartbeat.getLateSealsList()) {
      if (isKept(late.getEpoch())) {
        at(late.getEpoch()).late.put(home, SwitchSets.read(late.getSwitches()));
      }
    }
    SlowTraffic traffic = heartbeat.getSlowTraffic();
    if (heartbeat.hasSlowTraffic() && isKept(traffic.getEpoch())) {
      // The figure of a switch that has left stays, since its new home may take it to be idle.
      at(traffic.getEpoch())
          .traffic
          .merge(home, traffic, (before, now) -> before.toBuilder().mergeFrom(now).build());
    }
  }

  /** A new set of the switches that sealed late in the last two epochs whose seals were due. */
  public BitSet slowAt(long clusterTimeMs) {
    return slowIn(Epochs.at(clusterTimeMs - LATE_MS));
  }

  /** As {@link #slowAt}, but empty if there are more than revision 0 could do without. */
  public BitSet fewSlowAt(long clusterTimeMs, Catalog catalog) {
    BitSet slow = slowAt(clusterTimeMs);
    return slow.cardinality() <= mostLeftOut(catalog) ? slow : new BitSet();
  }

  /**
   * A new set of the switches that the epoch's revision 0 need not wait for. It is all the slow
   * ones among {@code expected} if together they are small, and otherwise empty.
   */
  BitSet notWorthWaitingFor(long epoch, BitSet expected, Catalog catalog) {
    BitSet slow = slowIn(epoch);
    slow.and(expected);
    return slow.cardinality() <= mostLeftOut(catalog) && carryLittle(slow, epoch)
        ? slow
        : new BitSet();
  }

  /** A new set of the slow switches, if they are few enough for the epoch to do without them. */
  public BitSet likelyLeftOut(long epoch, Catalog catalog) {
    BitSet slow = slowIn(epoch);
    return slow.cardinality() <= mostLeftOut(catalog) ? slow : new BitSet();
  }

  private boolean carryLittle(BitSet slow, long epoch) {
    double bytes = 0;
    double packets = 0;
    for (int id : slow.stream().toArray()) {
      bytes += mostTold(epoch, told -> told.getBytesOrDefault(id, -1));
      packets += mostTold(epoch, told -> told.getPacketsOrDefault(id, -1));
    }
    Traffic network = progress.networkSoFar(epoch);
    return bytes * AT_MOST_ONE_IN <= network.bytes()
        && packets * AT_MOST_ONE_IN <= network.packets();
  }

  /** Infinite if no home has told it. */
  private double mostTold(long epoch, ToDoubleFunction<SlowTraffic> figure) {
    return epochs.getOrDefault(epoch, UNKNOWN).traffic.values().stream()
        .mapToDouble(figure)
        .filter(told -> told >= 0)
        .max()
        .orElse(Double.POSITIVE_INFINITY);
  }

  static int mostLeftOut(Catalog catalog) {
    return catalog.enrolled().size() / AT_MOST_ONE_IN;
  }

  private BitSet slowIn(long epoch) {
    BitSet slow = lateIn(epoch - 1);
    slow.and(lateIn(epoch - 2));
    return slow;
  }

  private BitSet lateIn(long epoch) {
    BitSet late = new BitSet();
    epochs.getOrDefault(epoch, UNKNOWN).late.values().forEach(late::or);
    return late;
  }

  /** The last closed epoch needs the two before it, and a clock may be a little fast. */
  private boolean isKept(long epoch) {
    return epoch >= openEpoch - 3 && epoch <= openEpoch + 1;
  }

  private Epoch at(long epoch) {
    return epochs.computeIfAbsent(epoch, _ -> new Epoch());
  }
}
