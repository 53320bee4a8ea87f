package org.highwater.lab.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.lab.simulation.cluster.CoordinatorProcess;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Link;
import org.highwater.lab.simulation.world.NetworkPath;

/** Causes one fault now, and arranges for its end. */
final class Injection {
  /**
   * A cold process adds up to this much to each task of a merge, for the time below after its
   * start.
   */
  private static final int COLD_DELAY_MS = 40;

  private static final int COLD_MS = 15_000;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final FaultKind kind;
  private final long lastingMs;
  private final List<Host> coordinators;
  private final List<Host> everyone = new ArrayList<>();

  /** The leader more often than any other. */
  private Host coordinator;

  private Host neighbour;
  private Host device;

  Injection(SimulatedCluster cluster, SplittableRandom random, FaultKind kind, long lastingMs) {
    this.cluster = cluster;
    this.random = random;
    this.kind = kind;
    this.lastingMs = lastingMs;
    coordinators = cluster.coordinatorHosts();
    everyone.addAll(coordinators);
    everyone.addAll(cluster.switches);
    Host leader = cluster.consensus.leader();
    coordinator = leader != null && random.nextInt(3) == 0 ? leader : any(coordinators);
    neighbour = coordinators.get((coordinators.indexOf(coordinator) + 1) % coordinators.size());
    device = any(cluster.switches);
  }

  /** Aims it at the switch of this id, or else at a coordinator of that switch's site. */
  Injection aimedAt(int id) {
    device = cluster.switches.get(id);
    coordinator =
        coordinators.stream()
            .filter(each -> cluster.siteOf(each).contains(device))
            .findFirst()
            .orElseThrow();
    neighbour = coordinators.get((coordinators.indexOf(coordinator) + 1) % coordinators.size());
    return this;
  }

  Fault cause() {
    List<Host> one = List.of(coordinator);
    List<Host> two = List.of(coordinator, neighbour);
    List<Host> third = some(cluster.switches, cluster.switches.size() / 3);
    return switch (kind) {
      case KILL_COORDINATOR -> kill(one);
      case PAUSE_COORDINATOR -> pause(one);
      case KILL_TWO_COORDINATORS -> kill(two);
      case PAUSE_TWO_COORDINATORS -> pause(two);
      case KILL_ALL_COORDINATORS -> kill(coordinators);
      case KILL_SWITCH -> kill(List.of(device));
      case PAUSE_SWITCH -> pause(List.of(device));
      case KILL_A_THIRD -> kill(third);
      case PAUSE_A_THIRD -> pause(third);
      case CUT_COORDINATOR -> isolate(one, everyone);
      case CUT_MINORITY -> {
        List<Host> side = new ArrayList<>(some(cluster.voters, cluster.voters.size() / 2));
        List<Host> others = coordinators.subList(cluster.voters.size(), coordinators.size());
        side.addAll(some(others, others.size() / 2));
        side.addAll(third);
        yield isolate(side, everyone);
      }
      case CUT_LINK -> {
        isolate(one, List.of(neighbour));
        yield fault(1, two);
      }
      case CUT_ONE_WAY -> {
        boolean outward = random.nextBoolean();
        cut(outward ? one : everyone, outward ? everyone : one, lastingMs);
        yield impairing(one);
      }
      case CUT_SITE -> isolate(cluster.siteOf(coordinator), everyone);
      case CUT_SITES_ONE_WAY -> {
        List<Host> here = cluster.siteOf(coordinator);
        List<Host> there = cluster.siteOf(neighbour);
        boolean outward = random.nextBoolean();
        cut(outward ? here : there, outward ? there : here, lastingMs);
        // As with one cut link, either side may be the one that the rest goes on without.
        long failures =
            Stream.of(here, there)
                .mapToLong(site -> site.stream().filter(coordinators::contains).count())
                .max()
                .orElseThrow();
        List<Host> both =
            Stream.concat(here.stream(), there.stream()).filter(coordinators::contains).toList();
        yield fault((int) failures, both);
      }
      case CUT_FROM_PEERS -> isolate(one, coordinators);
      case CUT_FROM_HOME -> cutFromHome();
      case CUT_SWITCH -> isolate(List.of(device), everyone);
      case NO_MAJORITY -> {
        cut(coordinators, coordinators, lastingMs);
        yield impairing(coordinators);
      }
      case FLAP -> flap(one);
      case DELAY_COORDINATOR -> delay(coordinator);
      case DELAY_SWITCH -> delay(device);
      case RESET_COORDINATOR -> reset(coordinator);
      case RESET_SWITCH -> {
        reset(device);
        yield impairing(List.of());
      }
      case SCRAMBLE_FRAMES -> {
        forWays(everyone, everyone, way -> change(by -> way.scrambles += by, 1));
        yield impairing(List.of());
      }
      case SLOW_MERGES -> {
        CoordinatorProcess slow = cluster.coordinators.get(coordinators.indexOf(coordinator));
        change(by -> slow.mergeDelayMs += by, random.nextInt(200, 4_000));
        yield impairing(one);
      }
      case NUDGE_CLOCK -> {
        change(any(everyone)::stepClock, random.nextBoolean() ? 200 : -200);
        yield impairing(List.of());
      }
      case SKEW_COORDINATOR -> skew(coordinator);
      case SKEW_SWITCH -> skew(device);
      case LOSSY_COORDINATOR -> loseSegments(one);
      case LOSSY_SWITCH -> loseSegments(List.of(device));
      case DRAIN_TWO_COORDINATORS -> {
        two.forEach(host -> cluster.drain(host, lastingMs));
        yield impairing(List.of());
      }
      case SEAL -> {
        cluster.seal(lastingMs);
        yield impairing(coordinators);
      }
      case SHORT_DISKS -> {
        DiskRoom room = random.nextBoolean() ? DiskRoom.NO_REVISIONS : DiskRoom.NO_ANSWERS;
        for (CoordinatorProcess each : cluster.coordinators) {
          each.diskRoom = room;
          cluster.timeline.after(lastingMs, () -> each.diskRoom = DiskRoom.AMPLE);
        }
        yield impairing(List.of());
      }
      case FULL_DISKS -> {
        cluster.coordinators.forEach(each -> each.fillDisk(lastingMs));
        yield impairing(coordinators);
      }
      case SLOW_VOTER_CLOCKS -> stepMostVoters(-random.nextInt(35_000, 120_000));
      case FAST_VOTER_CLOCKS -> stepMostVoters(random.nextInt(35_000, 120_000));
      case SUSPEND_VOTERS -> {
        cluster.voters.forEach(host -> host.suspend(lastingMs));
        yield impairing(cluster.voters);
      }
      case NARROW_UPLINK -> {
        Link link = device.outbound;
        change(
            by -> link.setBytesPerSecond(link.bytesPerSecond() - by),
            (int) link.bytesPerSecond() - 256_000 / Byte.SIZE);
        yield impairing(List.of(device));
      }
      case NARROW_LINK -> narrowLink(coordinator);
      case LOST_ACKNOWLEDGEMENTS -> {
        cut(one, cluster.switches, lastingMs);
        yield fault(1, List.of());
      }
      case STARVE_SWITCH -> {
        keepPausing(device, 600, 40, () -> true);
        yield impairing(List.of(device));
      }
      case STARVE_COORDINATOR -> {
        keepPausing(coordinator, 600, 40, () -> true);
        yield impairing(one);
      }
      case BUSY_MACHINE -> {
        // The model of the log would drop the commands of a paused leader, which Raft only delays.
        everyone.forEach(
            host -> keepPausing(host, 120, 900, () -> host != cluster.consensus.leader()));
        yield impairing(List.of());
      }
      case KILL_ALL_AND_START_COLD -> {
        for (CoordinatorProcess each : cluster.coordinators) {
          cluster.timeline.after(lastingMs, () -> each.mergeDelayMs += COLD_DELAY_MS);
          cluster.timeline.after(lastingMs + COLD_MS, () -> each.mergeDelayMs -= COLD_DELAY_MS);
        }
        yield kill(coordinators);
      }
    };
  }

  private Fault kill(List<Host> hosts) {
    boolean powerLoss = random.nextBoolean();
    for (Host host : hosts) {
      cluster.network.crash(host, powerLoss);
      cluster.timeline.after(lastingMs, host::start);
    }
    return impairing(hosts);
  }

  private Fault pause(List<Host> hosts) {
    hosts.forEach(host -> host.pause(lastingMs));
    return impairing(hosts);
  }

  private void keepPausing(Host host, int longestPauseMs, int longestRunMs, BooleanSupplier when) {
    for (long atMs = 0; atMs < lastingMs; ) {
      long pauseMs = Math.min(lastingMs - atMs, random.nextInt(1, longestPauseMs));
      cluster.timeline.after(
          atMs,
          () -> {
            if (when.getAsBoolean()) {
              host.pause(pauseMs);
            }
          });
      atMs += pauseMs + random.nextInt(5, longestRunMs);
    }
  }

  private Fault isolate(List<Host> side, List<Host> from) {
    List<Host> others = from.stream().filter(host -> !side.contains(host)).toList();
    cut(side, others, lastingMs);
    cut(others, side, lastingMs);
    return impairing(side);
  }

  private Fault cutFromHome() {
    CoordinatorProcess home = cluster.coordinators.get(coordinators.indexOf(coordinator));
    isolate(
        List.of(coordinator),
        cluster.switches.stream()
            .filter(each -> home.isHomeOf(each.identity().switchId()))
            .toList());
    return fault(1, List.of());
  }

  private Fault flap(List<Host> side) {
    for (long atMs = 0; atMs < lastingMs; ) {
      long downMs = Math.min(lastingMs - atMs, random.nextInt(50, 1_500));
      cluster.timeline.after(
          atMs,
          () -> {
            cut(side, everyone, downMs);
            cut(everyone, side, downMs);
          });
      atMs += downMs + random.nextInt(50, 1_500);
    }
    return impairing(side);
  }

  private Fault delay(Host host) {
    int delayMs = random.nextInt(50, 700);
    forWays(List.of(host), everyone, way -> change(by -> way.delayMs += by, delayMs));
    forWays(everyone, List.of(host), way -> change(by -> way.delayMs += by, delayMs));
    return impairing(List.of(host));
  }

  private Fault loseSegments(List<Host> hosts) {
    int percent = random.nextInt(5, 31);
    forWays(hosts, everyone, way -> change(by -> way.lossPercent += by, percent));
    forWays(everyone, hosts, way -> change(by -> way.lossPercent += by, percent));
    return impairing(hosts);
  }

  private Fault narrowLink(Host host) {
    long bytesPerSecond = random.nextInt(200, 2_000) * 1_000L / 8;
    int longerQueueMs = random.nextBoolean() ? 950 : 0;
    for (Link link : List.of(host.inbound, host.outbound)) {
      long takenAway = Math.max(0, link.bytesPerSecond() - bytesPerSecond);
      change(by -> link.setBytesPerSecond(link.bytesPerSecond() - by), (int) takenAway);
      change(by -> link.bufferMs += by, longerQueueMs);
    }
    return impairing(List.of(host));
  }

  private Fault reset(Host host) {
    for (long atMs = 0; atMs < lastingMs; atMs += random.nextInt(1_000, 5_000)) {
      cluster.timeline.after(atMs, () -> cluster.network.resetSome(host));
    }
    return impairing(List.of(host));
  }

  /** A switch that was ahead has already measured the next 10 s, by the plan that it had then. */
  private Fault skew(Host host) {
    int errorMs = random.nextBoolean() ? 10_000 : -10_000;
    change(host::stepClock, errorMs);
    Fault fault = impairing(List.of(host));
    return host == device && errorMs > 0
        ? new Fault(kind, fault.startMs(), fault.endMs() + errorMs, 0, fault.impaired())
        : fault;
  }

  private Fault stepMostVoters(int errorMs) {
    List<Host> most = some(cluster.voters, cluster.voters.size() / 2 + 1);
    most.forEach(host -> change(host::stepClock, errorMs));
    return impairing(most);
  }

  private void cut(List<Host> from, List<Host> to, long forMs) {
    forWays(
        from,
        to,
        way -> {
          way.cuts++;
          cluster.timeline.after(forMs, () -> way.cuts--);
        });
  }

  private void forWays(List<Host> from, List<Host> to, Consumer<NetworkPath> action) {
    for (Host one : from) {
      to.stream()
          .filter(other -> other != one)
          .forEach(other -> action.accept(cluster.network.way(one, other)));
    }
  }

  private void change(Consumer<Integer> add, int amount) {
    add.accept(amount);
    cluster.timeline.after(lastingMs, () -> add.accept(-amount));
  }

  private Fault impairing(List<Host> hosts) {
    return fault((int) hosts.stream().filter(coordinators::contains).count(), hosts);
  }

  private Fault fault(int failures, List<Host> impaired) {
    long nowMs = cluster.timeline.nowMs();
    return new Fault(kind, nowMs, nowMs + lastingMs, failures, impaired);
  }

  private Host any(List<Host> hosts) {
    return hosts.get(random.nextInt(hosts.size()));
  }

  private List<Host> some(List<Host> hosts, int count) {
    List<Host> chosen = new ArrayList<>(hosts);
    while (chosen.size() > count) {
      chosen.remove(random.nextInt(chosen.size()));
    }
    return chosen;
  }
}
