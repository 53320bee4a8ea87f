package org.highwater.lab.chaos;

import static org.highwater.lab.chaos.ProcessFaults.kill;
import static org.highwater.lab.chaos.ProcessFaults.pause;
import static org.highwater.lab.chaos.ProcessFaults.skew;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.highwater.lab.sites.Sites;

/** Every fault that one machine can stage. */
public enum FaultKind {
  KILL_LEADER(s -> kill(s, s.leader())),
  KILL_FOLLOWER(s -> kill(s, s.follower())),
  /** Any two both hold some switches' frames. */
  KILL_TWO(s -> kill(s, s.leaderFirst().subList(0, 2))),
  KILL_ALL(s -> kill(s, s.coordinators())),
  KILL_SWITCH(s -> kill(s, s.oneSwitch())),
  KILL_THIRD(s -> kill(s, s.thirdOfSwitches())),
  PAUSE_BRIEFLY(s -> pause(s, s.leader(), 100, 700)),
  PAUSE_LEADER(s -> pause(s, s.leader(), 1_000, 8_000)),
  PAUSE_FOLLOWER(s -> pause(s, s.follower(), 1_000, 8_000)),
  PAUSE_TWO(s -> pause(s, s.leaderFirst().subList(0, 2), 1_000, 8_000)),
  PAUSE_MINUTE(s -> pause(s, s.anyCoordinator(), 66_000, 70_000)),
  PAUSE_SWITCH(s -> pause(s, s.oneSwitch(), 100, 12_000)),
  PAUSE_THIRD(s -> pause(s, s.thirdOfSwitches(), 1_000, 12_000)),
  CLOCK_200MS(s -> skew(s, s.anyCoordinator(), 200)),
  CLOCK_10S(s -> skew(s, s.anyCoordinator(), 10_000)),
  SWITCH_CLOCK_200MS(s -> skew(s, s.thirdOfSwitches(), 200)),
  SWITCH_CLOCK_10S(s -> skew(s, s.thirdOfSwitches(), 10_000)),
  CLOCK_MAJORITY(ProcessFaults::skewMajority),
  REBOOT(s -> ProcessFaults.reboot(s, s.anyCoordinator())),
  REBOOT_ALL(s -> ProcessFaults.reboot(s, s.coordinators())),
  EMPTY_DISK(DiskFaults::empty),
  OLD_DISK(DiskFaults::old),
  TORN_WRITE(DiskFaults::torn),
  CORRUPT_DISK(DiskFaults::corrupt),
  OLD_DISK_WHILE_AWAY(s -> DiskFaults.oldWhileAway(s, false)),
  EMPTY_DISK_WHILE_AWAY(s -> DiskFaults.emptyWhileAway(s, false)),
  REBOOT_ON_OLD_DISK(s -> DiskFaults.oldWhileAway(s, true)),
  REBOOT_ON_EMPTY_DISK(s -> DiskFaults.emptyWhileAway(s, true)),
  REPLACED_MACHINE_WAKES(DiskFaults::wakeReplaced),
  FULL_DISK(Needs.MOUNTS, DiskFaults::full),
  STALLED_DISK(Needs.MOUNTS, DiskFaults::stalled),
  CUT_LEADER(Needs.ISOLATION, s -> NetworkFaults.isolate(s, s.leader())),
  CUT_MINORITY(Needs.ISOLATION, NetworkFaults::split),
  CUT_OUTBOUND(Needs.ISOLATION, NetworkFaults::mute),
  CUT_INBOUND(Needs.ISOLATION, NetworkFaults::deafen),
  CUT_HOME(Needs.ISOLATION, s -> NetworkFaults.cutHome(s, false)),
  LOST_ACKS(Needs.ISOLATION, s -> NetworkFaults.cutHome(s, true)),
  CUT_PEERS(Needs.ISOLATION, NetworkFaults::cutFromPeers),
  CUT_ONE_LINK(Needs.ISOLATION, NetworkFaults::cutOneLink),
  CUT_THIRD(Needs.ISOLATION, s -> NetworkFaults.isolate(s, s.thirdOfSwitches())),
  NO_MAJORITY_MINUTE(Needs.ISOLATION, s -> NetworkFaults.noMajority(s, 60_000)),
  FLAPPING(Needs.ISOLATION, NetworkFaults::flap),
  LOSS(Needs.ISOLATION, s -> NetworkFaults.lose(s, s.anyCoordinator())),
  SWITCH_LOSS(Needs.ISOLATION, s -> NetworkFaults.lose(s, s.thirdOfSwitches())),
  SLOW_LINK(Needs.ISOLATION, NetworkFaults::throttle),
  LOSE_SITE(Needs.SITES, NetworkFaults::loseSite),
  CUT_SITES_ONE_WAY(Needs.SITES, NetworkFaults::cutSitesOneWay),
  LIST_FAILOVER(Needs.ASKING, s -> new ChangeFaults(s).listInAFailover()),
  LIST_OUTAGE(Needs.ASKING, s -> new ChangeFaults(s).listBeforeAnOutage()),
  CHANGES_THROUGH_PAUSE(Needs.ASKING, s -> new ChangeFaults(s).changesThroughAPause()),
  FORCED_START(Needs.ASKING, HistoryFaults::forceStart),
  REVOKED_COORDINATOR(Needs.ASKING, HistoryFaults::runRevoked),
  FLIPPED_BITS(Needs.ASKING, DiskFaults::flipBits),
  KILL_AT_SNAPSHOT(Needs.ASKING, DiskFaults::killAtSnapshot),
  POWER_CUT(Needs.ASKING_AND_MOUNTS, DiskFaults::cutPower);

  private enum Needs {
    NOTHING,
    /** To be asked for by name, so that the seeds of runs without it keep their meaning. */
    ASKING,
    ISOLATION,
    SITES,
    MOUNTS,
    ASKING_AND_MOUNTS
  }

  private interface Script {
    void play(FaultContext stage) throws IOException, InterruptedException;
  }

  private final Needs needs;

  @SuppressWarnings("ImmutableEnumChecker") // Scripts hold no state.
  private final Script script;

  FaultKind(Script script) {
    this(Needs.NOTHING, script);
  }

  FaultKind(Needs needs, Script script) {
    this.needs = needs;
    this.script = script;
  }

  public static FaultKind named(String name) {
    return Stream.of(values())
        .filter(kind -> kind.toString().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "no fault \"" + name + "\" among " + List.of(values())));
  }

  /**
   * @param isolated whether the lab has network namespaces, and so is run by root
   */
  public boolean isPossible(boolean isolated, Sites sites) {
    return switch (needs) {
      case NOTHING, ASKING -> true;
      case ISOLATION -> isolated;
      case SITES -> sites.areSeveral();
      case MOUNTS, ASKING_AND_MOUNTS -> isolated && Disks.canMount();
    };
  }

  boolean needsSites() {
    return needs == Needs.SITES;
  }

  /** Whether a run that names no kinds has it, where it is possible. */
  public boolean isUsual() {
    return needs != Needs.ASKING && needs != Needs.ASKING_AND_MOUNTS;
  }

  void inject(FaultContext stage) throws IOException, InterruptedException {
    script.play(stage);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
