package org.highwater.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Link;
import org.highwater.lab.simulation.world.Network;
import org.highwater.lab.simulation.world.NetworkPath;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.lab.sites.Sites;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.message.SavedMember;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;

/** Coordinators, switches, their network and their traffic, in sizes that the seed chooses. */
public final class SimulatedCluster {
  static final String TOKEN_SHA256 = "ab".repeat(32);

  private static final int MOST_VOTERS = 5;

  /** How many sites and coordinators there are. The first coordinators are the voters. */
  private record Layout(int sites, int coordinators) {
    static Layout of(Scenario scenario, SplittableRandom random) {
      if (scenario != Scenario.MANY_SITES) {
        // The unhealthy fleet's runs are long, and five coordinators take three times as long.
        int oneIn = scenario == Scenario.UNHEALTHY_FLEET ? 8 : 3;
        return new Layout(3, random.nextInt(oneIn) == 0 ? MOST_VOTERS : 3);
      }
      String[] size = System.getProperty("highwater.simulation.layout", "5x3").split("x", 2);
      int sites = Integer.parseInt(size[0]);
      return new Layout(sites, sites * Integer.parseInt(size[1]));
    }
  }

  private final int sites;

  /**
   * Another number gives every seed other delays, and leaves its cluster, traffic and faults alone.
   * Any change to the report path does the same, so a test must pass in every variant. It is 0 in
   * the build, so that a failure can be replayed. See journal/simulation.md.
   */
  private final int variant = Integer.getInteger("highwater.simulation.variant", 0);

  public final Scenario scenario;
  public final Timeline timeline;
  public final Network network;
  public final ConsensusModel consensus;
  public final Observations seen;
  public final Traffic traffic;
  public final List<CoordinatorProcess> coordinators = new ArrayList<>();

  public final List<Host> voters;

  /** By id. */
  public final List<Host> switches = new ArrayList<>();

  /** By id, what a switch reads when it next starts. */
  IntFunction<RecordSource> sources;

  /** By id, the frames in each report of a {@link PaddingSwitch} that starts from now on. */
  IntUnaryOperator paddingFrames = id -> PaddingSwitch.FRAMES;

  /** Without them, coordinators allow for the longest export delay. */
  boolean paddingSendsStatistics;

  public SimulatedCluster(Scenario scenario, Timeline timeline, SplittableRandom random) {
    paddingSendsStatistics = scenario == Scenario.UNHEALTHY_FLEET;
    this.scenario = scenario;
    this.timeline = timeline;
    seen = new Observations(timeline);
    network = new Network(timeline, forDelays(random), random.nextBoolean() ? 2 : 20, seen.uplinks);
    traffic =
        new Traffic(
            scenario,
            random.nextLong(),
            random.nextInt(3, 10),
            random.nextInt(12) == 0,
            random.nextInt(10) == 0);
    sources = traffic::sourceOf;
    Layout layout = Layout.of(scenario, random);
    sites = layout.sites();
    List<Host> hosts =
        IntStream.range(0, layout.coordinators())
            .mapToObj(
                i ->
                    new Host(
                        Identity.Role.COORDINATOR, "coordinator-" + i, timeline, random.split()))
            .toList();
    voters = hosts.stream().limit(MOST_VOTERS).toList();
    consensus = new ConsensusModel(timeline, network, forDelays(random), voters, seen);
    for (Host host : hosts) {
      coordinators.add(new CoordinatorProcess(host, network, consensus, seen, forDelays(random)));
      coordinators.getLast().votes = voters.contains(host);
      if (scenario.hasSites()) {
        coordinators.getLast().site = Sites.name(hosts.indexOf(host) % sites);
      }
      timeline.after(random.nextInt(300), host::start);
    }
    for (int id = 0; id < traffic.switches(); id++) {
      Host host = new Host(Identity.Role.SWITCH, "switch-" + id, timeline, random.split());
      SplittableRandom own = random.split();
      host.install(() -> startSwitch(host, own.split()));
      switches.add(host);
      timeline.after(random.nextInt(1_500), host::start);
    }
    form(random.nextLong());
    if (scenario.hasSites()) {
      spreadOverSites(random);
    }
    if (scenario == Scenario.FULL_LINKS) {
      narrowLinks(random.nextDouble(0.4, 1.2), host -> host.outbound);
    }
  }

  private void spreadOverSites(SplittableRandom random) {
    // A healthy way adds a latency of its own.
    int mostOneWayMs =
        (scenario == Scenario.FAR_SITES ? TimeBudget.MAX_ROUND_TRIP_MS : 120) / 2
            - network.latencyMs();
    for (int one = 0; one < sites; one++) {
      for (int other = one + 1; other < sites; other++) {
        int oneWayMs = random.nextInt(mostOneWayMs / 4, mostOneWayMs + 1);
        for (Host from : site(one)) {
          for (Host to : site(other)) {
            for (NetworkPath way : List.of(network.way(from, to), network.way(to, from))) {
              way.distanceMs = oneWayMs;
              way.delayMs += oneWayMs;
            }
          }
        }
      }
    }
  }

  /** The coordinators and the switches of a site. Each kind is dealt over the sites in turn. */
  private List<Host> site(int number) {
    return Stream.of(coordinatorHosts(), switches)
        .flatMap(
            hosts ->
                IntStream.range(0, hosts.size())
                    .filter(i -> i % sites == number)
                    .mapToObj(hosts::get))
        .toList();
  }

  /**
   * Has a switch stand still from just before each close until 1.9 s after it. Nobody can foresee
   * that, so every epoch before {@code endEpoch} waits for it until the cutoff.
   */
  public void forceCutoffs(int device, long endEpoch) {
    long epoch = Epochs.at(timeline.nowMs() + 50);
    if (epoch < endEpoch) {
      timeline.after(
          Epochs.closeMs(epoch) - 50 - timeline.nowMs(),
          () -> {
            switches.get(device).pause(1_950);
            forceCutoffs(device, endEpoch);
          });
    }
  }

  /** All hosts in this coordinator's site. */
  public List<Host> siteOf(Host coordinator) {
    return site(coordinatorHosts().indexOf(coordinator) % sites);
  }

  /**
   * Sets the rate of one direction of every coordinator's link.
   *
   * @param capacity in multiples of what one coordinator's own switches send in {@link
   *     Scenario#FULL_LINKS}
   */
  public void narrowLinks(double capacity, Function<Host, Link> direction) {
    double ownBytesPerSecond =
        (double) PaddingSwitch.BYTES_PER_SECOND * switches.size() / coordinators.size();
    coordinatorHosts()
        .forEach(
            host -> direction.apply(host).setBytesPerSecond((long) (capacity * ownBytesPerSecond)));
  }

  private SplittableRandom forDelays(SplittableRandom random) {
    SplittableRandom delays = random.split();
    return variant == 0 ? delays : new SplittableRandom(delays.nextLong() + variant);
  }

  public List<Host> coordinatorHosts() {
    return coordinators.stream().map(each -> each.host).toList();
  }

  /** Takes it out of the report path for so long, or until the log next has a leader. */
  public void drain(Host coordinator, long forMs) {
    SavedMember member = coordinators.get(coordinatorHosts().indexOf(coordinator)).member();
    if (consensus.leader() != null) {
      putMember(member.toBuilder().setTakesNoReports(true).build());
      timeline.after(forMs, () -> putMember(member));
    }
  }

  /** Does nothing without a leader, or behind another seal. */
  public void seal(long forMs) {
    if (consensus.leader() != null && !seen.isSealed()) {
      commit(Command.newBuilder().setSeal(consensus.cluster()), "seal");
      timeline.after(
          forMs,
          () -> {
            List<Host> running =
                coordinatorHosts().stream()
                    .filter(host -> host.ranWithin(Integer.MAX_VALUE))
                    .toList();
            running.forEach(host -> network.crash(host, false));
            consensus.foundSuccessor();
            running.forEach(Host::start);
          });
    }
  }

  private void putMember(SavedMember member) {
    if (consensus.leader() == null || seen.isSealed()) {
      timeline.after(100, () -> putMember(member));
      return;
    }
    commit(Command.newBuilder().setPutMember(member), member.getName());
  }

  private void commit(Command.Builder command, String subject) {
    command.setCaller(
        Caller.newBuilder().setRequest(subject + timeline.nowMs()).setToken(seen.tokenId()));
    consensus.commit(command.setTimestampMs(timeline.nowMs()).build().toByteArray());
  }

  public DeviceSet enrolled() {
    return DeviceSet.parse("0-" + (switches.size() - 1));
  }

  private void form(long secret) {
    SavedCluster.Builder members =
        SavedCluster.newBuilder()
            .setEnrolled(enrolled().toString())
            .setWireVersion(WireVersion.newest());
    coordinators.forEach(each -> members.addMembers(each.member()));
    Form.Builder form =
        Form.newBuilder().setSecret(secret).setAdminTokenSha256(TOKEN_SHA256).setCluster(members);
    consensus.commit(
        Command.newBuilder().setTimestampMs(timeline.nowMs()).setForm(form).build().toByteArray());
  }

  /** Starts a second process under that switch's id, on a host of its own. */
  public Host startDuplicateOf(int id, SplittableRandom random) {
    return startBeside(Identity.switchName(id, false), random);
  }

  /** Starts a standby collector, which gets the same traffic as that switch, in any site. */
  public Host startStandbyOf(int id, SplittableRandom random) {
    Host standby = startBeside(Identity.switchName(id, true), random);
    Host neighbour = switches.get(random.nextInt(switches.size()));
    for (Host coordinator : coordinatorHosts()) {
      int distanceMs = network.way(neighbour, coordinator).distanceMs;
      for (NetworkPath way :
          List.of(network.way(standby, coordinator), network.way(coordinator, standby))) {
        way.distanceMs = distanceMs;
        way.delayMs += distanceMs;
      }
    }
    return standby;
  }

  private Host startBeside(String name, SplittableRandom random) {
    Host host = new Host(Identity.Role.SWITCH, name, timeline, random.split());
    host.install(() -> startSwitch(host, random.split()));
    host.start();
    return host;
  }

  private void startSwitch(Host host, SplittableRandom random) {
    int id = host.identity().switchId();
    List<String> addresses =
        coordinators.stream().map(each -> each.member().getSwitches()).toList();
    if (traffic.isPadding(id)) {
      PaddingSwitch padding =
          new PaddingSwitch(
              id,
              paddingFrames.applyAsInt(id),
              addresses,
              network.dialerOf(host),
              host,
              SimulatedSpool.on(host),
              random);
      padding.sendsStatistics = paddingSendsStatistics;
      host.loop(padding::poll);
      return;
    }
    Switch node =
        new Switch(
            id,
            addresses,
            sources.apply(id),
            network.dialerOf(host),
            seen.uplinks.of(host),
            new PlanCompiler(),
            host,
            random);
    node.spoolTo(SimulatedSpool.on(host));
    host.loop(node::poll);
  }
}
