package org.highwater.state.submit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.RosterEntry.State;
import org.highwater.state.model.SwitchRoster;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each tick which switches are prompt, late or gone, and what each carries. It states
 * only what differs from the {@link SwitchRoster}, so a calm tick names no switch.
 *
 * <p>A switch becomes late or gone, or stops being late, only when two ticks in a row find it so. A
 * pause, a failover or one incomplete epoch therefore changes nothing. journal/switch-roster.md has
 * the alternatives. This class is not thread-safe.
 */
public final class RosterKeeper {
  /** A switch has been silent for so many ticks when it is found gone. */
  private static final int TICKS_TO_CONFIRM = 2;

  /** About 250 kB. The busiest switches go first, and the others in the next ticks. */
  private static final int MAX_ENTRIES = 10_000;

  /** A change of traffic by less than this part is noise. Chosen by judgement. */
  private static final double NOISE = 0.1;

  /** So is a change by less than this part of an average switch's traffic. */
  private static final double NOISE_OF_AVERAGE = 0.05;

  /**
   * What the leader sees at a tick.
   *
   * @param devices every enrolled switch
   * @param earlierStats gives what switches stated before the leader started, among others
   * @param revised the switches that revisions have added since the last tick
   * @param epoch the present one
   */
  public record Sight(
      List<Device> devices,
      Supplier<List<TrafficStats>> earlierStats,
      DeviceSet revised,
      long epoch) {}

  private Map<Integer, State> seenBefore = Map.of();
  private long seenInEpoch;

  public RosterChange review(SwitchRoster roster, Sight sight) {
    Review review =
        new Review(roster, sight, sight.epoch() - seenInEpoch <= 2 ? seenBefore : Map.of());
    seenBefore = review.seen;
    seenInEpoch = sight.epoch();
    return review.change();
  }

  /** The work for one tick. */
  private static final class Review {
    private final SwitchRoster roster;
    private final Sight sight;
    private final Map<Integer, State> seenBefore;

    /** Of the switches that do not look prompt. */
    private final Map<Integer, State> seen = new HashMap<>();

    private final double noiseBytes;
    private final double noisePackets;
    private final boolean isWatched;
    private @Nullable Map<Integer, TrafficStats> earlierStats;

    Review(SwitchRoster roster, Sight sight, Map<Integer, State> seenBefore) {
      this.roster = roster;
      this.sight = sight;
      this.seenBefore = seenBefore;
      noiseBytes = NOISE_OF_AVERAGE * average(TrafficStats::bytes);
      noisePackets = NOISE_OF_AVERAGE * average(TrafficStats::packets);
      isWatched = sight.devices().stream().anyMatch(device -> look(device) != State.GONE);
    }

    private double average(ToLongFunction<TrafficStats> measure) {
      return sight.devices().stream()
          .map(this::freshStats)
          .mapToDouble(stats -> stats == null ? 0 : measure.applyAsLong(stats))
          .average()
          .orElse(0);
    }

    RosterChange change() {
      List<RosterEntry> changed = new ArrayList<>();
      BitSet enrolled = new BitSet();
      for (Device device : sight.devices()) {
        enrolled.set(device.id());
        RosterEntry logged = roster.now(device.id());
        // Until some switch reports, one that is unheard may just not have found the cluster yet.
        if (logged != null || device.connected() || isWatched) {
          RosterEntry next = next(device, logged);
          if (!next.equals(logged)) {
            changed.add(next);
          }
        }
      }
      for (int device : roster.devices()) {
        RosterEntry logged = roster.now(device);
        // A leader that has just started lists no switch at all.
        boolean isRetired = !enrolled.isEmpty() && !enrolled.get(device);
        if (isRetired && logged != null && logged.getState() != State.OUT_OF_SERVICE) {
          changed.add(logged.toBuilder().setState(State.OUT_OF_SERVICE).build());
        }
      }
      changed.sort(Comparator.comparingLong(RosterEntry::getBytes).reversed());
      return RosterChange.newBuilder()
          .setWatched(isWatched)
          .addAllEntries(changed.subList(0, Math.min(MAX_ENTRIES, changed.size())))
          .build();
    }

    private State look(Device device) {
      if (freshStats(device) == null || !device.problem().isEmpty()) {
        return State.GONE;
      }
      return device.waitsForExports() || sight.revised().contains(device.id())
          ? State.LATE
          : State.PROMPT;
    }

    /** A router's delay may grow at any time, so every switch is allowed the longest. */
    private @Nullable TrafficStats freshStats(Device device) {
      TrafficStats stats = device.stats();
      return device.connected()
              && stats != null
              && stats.epoch() >= sight.epoch() - TrafficStats.MAX_FRESH_EPOCHS
          ? stats
          : null;
    }

    private RosterEntry next(Device device, @Nullable RosterEntry logged) {
      RosterEntry.Builder entry =
          logged == null
              ? RosterEntry.newBuilder().setDevice(device.id()).setState(State.OUT_OF_SERVICE)
              : logged.toBuilder();
      if (entry.getState() == State.OUT_OF_SERVICE && device.connected()) {
        entry.setState(State.GONE).setStarting(true).setGoneAtTick(roster.watchedTicks());
      }
      if (logged == null || (device.connected() && entry.getStarting() && entry.getBytes() == 0)) {
        recall(entry);
      }
      State looks = look(device);
      if (looks != State.PROMPT) {
        seen.put(device.id(), looks);
      }
      boolean isConfirmed =
          looks == seenBefore.getOrDefault(device.id(), State.PROMPT)
              || (looks == State.PROMPT && entry.getState() != State.LATE)
              || entry.getStarting();
      if (looks == State.GONE) {
        noteGone(entry, device, isConfirmed);
      } else if (isConfirmed) {
        noteReporting(entry, device, looks);
      }
      noteTraffic(entry, device, looks);
      return entry.build();
    }

    /** A switch that was heard shortly before the roster first named it is in service. */
    private void recall(RosterEntry.Builder entry) {
      TrafficStats last = earlierStats().get(entry.getDevice());
      if (last != null && last.isRecentIn(sight.epoch())) {
        entry.setBytes(last.bytes()).setPackets(last.packets());
        if (entry.getState() == State.OUT_OF_SERVICE) {
          entry.setState(State.GONE).setGoneAtTick(roster.watchedTicks());
        }
      }
    }

    private Map<Integer, TrafficStats> earlierStats() {
      if (earlierStats == null) {
        earlierStats = new HashMap<>();
        for (TrafficStats stats : sight.earlierStats().get()) {
          earlierStats.merge(stats.device(), stats, (a, b) -> a.bytes() > b.bytes() ? a : b);
        }
      }
      return earlierStats;
    }

    private void noteReporting(RosterEntry.Builder entry, Device device, State state) {
      boolean waits = device.sourceDelayMs() > Epochs.LENGTH_MS;
      if (state == State.LATE && entry.getState() != State.LATE) {
        // Live views have moved on without it, and go back only for a router that is new to them.
        boolean isNew = entry.getStarting() || (waits && !entry.getWaitsForExports());
        entry.setLateFromEpoch(isNew ? 0 : sight.epoch());
      }
      entry.setState(state).setWaitsForExports(waits).clearStarting().clearGoneAtTick();
    }

    private void noteGone(RosterEntry.Builder entry, Device device, boolean isConfirmed) {
      if (entry.getState() == State.PROMPT || entry.getState() == State.LATE) {
        if (isConfirmed) {
          entry.setState(State.GONE).setGoneAtTick(roster.watchedTicks() - TICKS_TO_CONFIRM);
        }
      } else if (entry.getState() == State.GONE
          && roster.watchedTicks() - entry.getGoneAtTick() >= TrafficStats.SILENT_EPOCHS) {
        TrafficStats stats = freshStats(device);
        if (device.connected()) {
          entry
              .setGoneAtTick(roster.watchedTicks())
              .setBytes(stats == null ? 0 : stats.bytes())
              .setPackets(stats == null ? 0 : stats.packets());
        } else {
          entry.setState(State.OUT_OF_SERVICE);
        }
      }
    }

    /**
     * A rise is always stated. A prompt switch's fall is stated only if it is by half, since no
     * answer lacks that switch. A switch whose input has failed, or that has just restarted, may
     * state too little, so its fall is not believed.
     */
    private void noteTraffic(RosterEntry.Builder entry, Device device, State looks) {
      boolean hasJustLeft = !device.connected() && device.problem().isEmpty();
      TrafficStats stats =
          hasJustLeft && entry.getState() != State.OUT_OF_SERVICE
              ? device.stats()
              : freshStats(device);
      if (stats == null) {
        return;
      }
      boolean isBack = device.connected() && seenBefore.get(device.id()) == State.GONE;
      boolean mayFall = device.problem().isEmpty() && !isBack;
      double leastPart = !mayFall ? 0 : looks == State.PROMPT ? 0.5 : 1 - NOISE;
      if (differs(stats.bytes(), entry.getBytes(), leastPart, noiseBytes)
          || differs(stats.packets(), entry.getPackets(), leastPart, noisePackets)) {
        entry
            .setBytes(Math.max(stats.bytes(), mayFall ? 0 : entry.getBytes()))
            .setPackets(Math.max(stats.packets(), mayFall ? 0 : entry.getPackets()));
      }
    }

    private static boolean differs(double stated, double logged, double leastPart, double noise) {
      return (logged == 0 || Math.abs(stated - logged) > noise)
          && (stated > (1 + NOISE) * logged || stated < leastPart * logged);
    }
  }
}
