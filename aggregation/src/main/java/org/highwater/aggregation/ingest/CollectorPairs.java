package org.highwater.aggregation.ingest;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.OutdatedCollectors;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.Software;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * Each switch's newest session, or two if its router has a standby collector, and which of the two
 * is listened to.
 *
 * <p>Both collectors measure every epoch and send their reports, so there is no failover. Nothing
 * here keeps a report from counting twice: a merge gives a switch to one participant, which reads
 * one whole run of it. What is decided here is only cost and time. journal/standby-collectors.md
 * has the argument.
 */
final class CollectorPairs {
  private final Int2ObjectMap<SwitchSession> bySlot = new Int2ObjectOpenHashMap<>();
  private final Set<SwitchSession> outdated = new LinkedHashSet<>();
  private final Incarnations incarnations;
  private final Clock clock;
  private final LongSupplier clusterTimeMs;

  CollectorPairs(Incarnations incarnations, Clock clock, LongSupplier clusterTimeMs) {
    this.incarnations = incarnations;
    this.clock = clock;
    this.clusterTimeMs = clusterTimeMs;
  }

  /** Returns the session that it displaces, if any. */
  @Nullable SwitchSession add(SwitchSession session) {
    if (session.connection.wireVersion() < WireVersion.newest()) {
      outdated.add(session);
    }
    return bySlot.put(Incarnations.slotOf(session.identity), session);
  }

  void remove(SwitchSession session) {
    bySlot.remove(Incarnations.slotOf(session.identity), session);
    outdated.remove(session);
  }

  /** Names the collectors at home here that finalizing an upgrade would shut out. */
  void describe(PeerHeartbeat.Builder heartbeat) {
    Map<Software, List<SwitchSession>> byBuild = new LinkedHashMap<>();
    for (SwitchSession session : outdated) {
      if (session.isHome() && session.isHeard(clock.monotonicMs())) {
        Software build =
            Software.newBuilder()
                .setVersion(session.version)
                .setWireVersion(session.connection.wireVersion())
                .build();
        byBuild.computeIfAbsent(build, _ -> new ArrayList<>()).add(session);
      }
    }
    byBuild.forEach(
        (build, sessions) ->
            heartbeat.addOutdated(
                OutdatedCollectors.newBuilder()
                    .setSoftware(build)
                    .setFirst(switchesOf(sessions, false))
                    .setStandby(switchesOf(sessions, true))));
  }

  private static ByteString switchesOf(List<SwitchSession> sessions, boolean standbys) {
    BitSet switches = new BitSet();
    sessions.stream()
        .filter(session -> session.identity.isStandbyCollector() == standbys)
        .forEach(session -> switches.set(session.device));
    return SwitchSets.write(switches);
  }

  /**
   * Whether its progress and early reports of an epoch are taken. Both collectors' progress would
   * add up to twice the traffic, so a standby's is taken only if the first has told none.
   */
  boolean tellsProgress(SwitchSession session, long epoch) {
    return !session.identity.isStandbyCollector()
        || !incarnations.ranAtStartOf(
            Incarnations.slotOf(session.device, false), epoch, clusterAheadMs());
  }

  /**
   * Whether its statistics are taken: the first collector's, unless only the standby's are whole.
   */
  boolean tellsStats(SwitchSession session, long epoch) {
    SwitchSession other = otherThan(session.identity);
    if (other == null) {
      return true;
    }
    return session.identity.isStandbyCollector()
        ? mayBeWhole(session, epoch) && !mayBeWhole(other, epoch)
        : mayBeWhole(session, epoch) || !mayBeWhole(other, epoch);
  }

  /** The standbys at home here that could stand in: they measured the last epochs whole. */
  int readyStandbys() {
    long epoch = Epochs.at(clusterTimeMs.getAsLong()) - 2;
    int ready = 0;
    for (SwitchSession session : bySlot.values()) {
      if (session.identity.isStandbyCollector()
          && session.isHome()
          && session.isHeard(clock.monotonicMs())
          && mayBeWhole(session, epoch)) {
        ready++;
      }
    }
    return ready;
  }

  /** Null unless it is heard here. */
  @Nullable SwitchSession otherThan(Identity from) {
    SwitchSession other =
        bySlot.get(Incarnations.slotOf(from.switchId(), !from.isStandbyCollector()));
    return other != null && other.status != null && other.isHeard(clock.monotonicMs())
        ? other
        : null;
  }

  boolean mayBeWhole(SwitchSession session, long epoch) {
    return session.beganMs + clusterAheadMs() < Epochs.startMs(epoch)
        && session.incompleteEpoch < epoch;
  }

  private long clusterAheadMs() {
    return clusterTimeMs.getAsLong() - clock.monotonicMs();
  }
}
