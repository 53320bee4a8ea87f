package org.highwater.aggregation.ingest;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.ReportFit;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.publish.ReportLocations;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.message.KeptBackSeals;
import org.highwater.wire.message.PeerHeartbeat;

/**
 * Decides how long the seal of a partial, outdated or lossy report is kept back, so that it has no
 * effect if its router has a better one. A partial seal has the merge go on without the router, a
 * merge reads any whole report, and a published answer cannot be replaced. So the choice is made
 * before the seal is stored.
 *
 * <p>A seal waits while the router's other collector may deliver, and a whole one then for as long
 * as the view holds a whole report. Homes tell each other what they keep back. If both seals wait,
 * the one by the newer plan goes at once, or else the one that lost fewer samples. A partial one
 * names no plan. journal/standby-collectors.md has the alternatives.
 */
final class SecondBestSeals {
  /**
   * For a collector that shows no sign of the epoch. It is past the deadline, and leaves half of
   * the time in which a late report's revision is promised.
   */
  private static final int PATIENCE_MS = Epochs.LENGTH_MS;

  /** Nearly all seals of an epoch are alike, but a switch can claim any plan. */
  private static final int MAX_VERDICTS = 1_000;

  private record Basis(
      long epoch, long planVersion, long baseVersion, long secretVersion, List<Long> lists) {}

  private record Kind(long epoch, boolean isStandby, long planVersion, int lossBits) {
    /** The plan of all seals that miss no change. */
    static final long CURRENT = Long.MAX_VALUE;

    boolean isNoBetterThan(Kind other) {
      return planVersion == other.planVersion
          ? lossBits >= other.lossBits
          : planVersion < other.planVersion;
    }
  }

  /**
   * What a peer last said of the switches whose home it is. It is all that shows a collector in a
   * far site, which may be connected to none of the other's coordinators.
   */
  private static final class Home {
    BitSet switches = new BitSet();
    Map<Kind, BitSet> keptBack = Map.of();

    /** A quiet switch keeps up only just after each status, so two periods are remembered. */
    BitSet keepingUp = new BitSet();

    BitSet keptUp = new BitSet();
    long periodEndsMs = Long.MIN_VALUE;

    boolean hasPromptCollectorOf(int device) {
      return switches.get(device) && (keepingUp.get(device) || keptUp.get(device));
    }
  }

  private final PeerMesh mesh;
  private final ReportStore store;
  private final ReportLocations locations;
  private final CollectorPairs pairs;
  private final Clock clock;
  private final Map<Basis, Boolean> verdicts = new HashMap<>();
  private final Map<String, Home> peers = new HashMap<>();
  private Map<Kind, BitSet> keptBackHere = Map.of();

  /** By epoch, since the last tick. */
  private final Map<Long, BitSet> wholeInView = new HashMap<>();

  private Plan plan = Plan.NONE;
  private List<String> view = List.of();
  private long viewChangedMs = Long.MIN_VALUE;

  SecondBestSeals(
      PeerMesh mesh,
      ReportStore store,
      ReportLocations locations,
      CollectorPairs pairs,
      Clock clock) {
    this.mesh = mesh;
    this.store = store;
    this.locations = locations;
    this.pairs = pairs;
    this.clock = clock;
  }

  void setPlan(Plan next) {
    plan = next;
    verdicts.clear();
  }

  /** Call it before the held seals are looked at. */
  void tick(Stream<HeldSeals.Seal> held) {
    wholeInView.clear();
    if (!view.equals(mesh.view().members())) {
      view = mesh.view().members();
      viewChangedMs = clock.monotonicMs();
    }
    keptBackHere = new LinkedHashMap<>();
    held.filter(this::isSecondBest)
        .forEach(
            seal ->
                keptBackHere
                    .computeIfAbsent(kindOf(seal), _ -> new BitSet())
                    .set(seal.from().switchId()));
  }

  boolean isSecondBest(HeldSeals.Seal seal) {
    return seal.trailer().isPartial() || isOutdated(seal) || lossBits(seal) > 0;
  }

  /** Losses that every query has room for are no reason to wait. */
  private static int lossBits(HeldSeals.Seal seal) {
    InputSampling sampling = seal.trailer().sampling();
    long lost = sampling.isSampled() ? sampling.lostPackets() / sampling.rate() : 0;
    return lost > InputSampling.SPARE_SAMPLES ? Long.SIZE - Long.numberOfLeadingZeros(lost) : 0;
  }

  private boolean isOutdated(HeldSeals.Seal seal) {
    EpochTrailer by = seal.trailer();
    if (by.isPartial()) {
      return false;
    }
    if (verdicts.size() >= MAX_VERDICTS) {
      verdicts.clear();
    }
    return verdicts.computeIfAbsent(
        new Basis(
            seal.epoch(), by.planVersion(), by.planBaseVersion(), by.secretVersion(), by.lists()),
        _ -> ReportFit.missesAChange(by, plan, seal.epoch()));
  }

  /** All that it can cost is a place in the first answers. */
  boolean partialMustWait(HeldSeals.Seal seal) {
    return awaitsPromptOther(seal);
  }

  private boolean awaitsPromptOther(HeldSeals.Seal seal) {
    if (mesh.time().nowMs() >= Epochs.closeMs(seal.epoch()) + Epochs.DEADLINE_MS
        || isOtherNoBetter(seal)) {
      return false;
    }
    int device = seal.from().switchId();
    SwitchSession other = pairs.otherThan(seal.from());
    return other == null
        ? homesInView().anyMatch(home -> home.hasPromptCollectorOf(device))
        : other.keepsUp() && pairs.mayBeWhole(other, seal.epoch());
  }

  /**
   * A lossy report in the first answers is better than a sound one that comes too late for them.
   */
  boolean wholeMustWait(HeldSeals.Seal seal) {
    return isSpare(seal)
        || (isOutdated(seal) ? awaitsOther(seal) : lossBits(seal) > 0 && awaitsPromptOther(seal));
  }

  /**
   * Whether it is outdated or lossy, and needed only if the whole report that the view has is lost.
   */
  boolean isSpare(HeldSeals.Seal seal) {
    if (!isOutdated(seal) && lossBits(seal) == 0) {
      return false;
    }
    int device = seal.from().switchId();
    EpochReports here = store.epochs().get(seal.epoch());
    return (here != null && here.whole().get(device))
        || wholeInView.computeIfAbsent(seal.epoch(), at -> locations.whole(at, view)).get(device);
  }

  private boolean awaitsOther(HeldSeals.Seal seal) {
    if (isOtherNoBetter(seal)) {
      return false;
    }
    // A report whose holder has left the view is sent again.
    boolean hasTime = clock.monotonicMs() < Math.max(seal.cameMs(), viewChangedMs) + PATIENCE_MS;
    SwitchSession other = pairs.otherThan(seal.from());
    if (other == null) {
      return hasTime && homesInView().anyMatch(home -> home.switches.get(seal.from().switchId()));
    }
    return pairs.mayBeWhole(other, seal.epoch()) && (hasTime || other.owesReportOf(seal.epoch()));
  }

  private boolean isOtherNoBetter(HeldSeals.Seal seal) {
    Kind own = kindOf(seal);
    return Stream.concat(Stream.of(keptBackHere), homesInView().map(home -> home.keptBack))
        .flatMap(keptBack -> keptBack.entrySet().stream())
        .anyMatch(
            other ->
                other.getKey().epoch == own.epoch
                    && other.getKey().isStandby != own.isStandby
                    && other.getKey().isNoBetterThan(own)
                    && other.getValue().get(seal.from().switchId()));
  }

  private Stream<Home> homesInView() {
    return view.stream().flatMap(name -> Stream.ofNullable(peers.get(name)));
  }

  private Kind kindOf(HeldSeals.Seal seal) {
    EpochTrailer by = seal.trailer();
    long version = by.isPartial() || isOutdated(seal) ? by.planVersion() : Kind.CURRENT;
    return new Kind(seal.epoch(), seal.from().isStandbyCollector(), version, lossBits(seal));
  }

  void describe(PeerHeartbeat.Builder heartbeat) {
    keptBackHere.forEach(
        (kind, switches) ->
            heartbeat.addKeptBack(
                KeptBackSeals.newBuilder()
                    .setEpoch(kind.epoch)
                    .setStandby(kind.isStandby)
                    .setPlanVersion(kind.planVersion)
                    .setLossBits(kind.lossBits)
                    .setSwitches(SwitchSets.write(switches))));
  }

  /** Takes a heartbeat that describes the peer's switches. */
  void hear(String peer, BitSet switches, BitSet keepingUp, PeerHeartbeat heartbeat) {
    Home home = peers.computeIfAbsent(peer, _ -> new Home());
    home.switches = switches;
    if (clock.monotonicMs() >= home.periodEndsMs) {
      home.periodEndsMs = clock.monotonicMs() + TimeBudget.EXPIRY_MS;
      home.keptUp = home.keepingUp;
      home.keepingUp = new BitSet();
    }
    home.keepingUp.or(keepingUp);
    home.keptBack = new HashMap<>();
    for (KeptBackSeals each : heartbeat.getKeptBackList()) {
      home.keptBack.put(
          new Kind(each.getEpoch(), each.getStandby(), each.getPlanVersion(), each.getLossBits()),
          SwitchSets.read(each.getSwitches()));
    }
  }
}
