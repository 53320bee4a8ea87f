package org.highwater.lab.chaos;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.lab.history.Fault.Forgetful;

/** Cuts of every shape, lost packets and slow links. Clients always get through. */
final class NetworkFaults {
  private NetworkFaults() {}

  static void isolate(FaultContext stage, List<String> side)
      throws IOException, InterruptedException {
    hold(stage, side, () -> stage.cluster.cut(side, false));
  }

  static void mute(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    hold(stage, victim, () -> stage.cluster.cut(victim, true));
  }

  static void deafen(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    List<String> rest = stage.others(join(stage.coordinators(), stage.switchProcesses()), victim);
    hold(stage, victim, () -> stage.cluster.cut(rest, victim, true));
  }

  static void split(FaultContext stage) throws IOException, InterruptedException {
    isolate(stage, join(stage.minority(), stage.thirdOfSwitches()));
  }

  /**
   * Nobody is excused: the switches have other homes, and the coordinator has its majority.
   *
   * @param oneWay reports arrive, and only their acknowledgements are lost
   */
  static void cutHome(FaultContext stage, boolean oneWay) throws IOException, InterruptedException {
    List<String> home = stage.anyCoordinator();
    hold(stage, List.of(), () -> stage.cluster.cut(home, stage.switchProcesses(), oneWay));
  }

  /** Switches still reach it. */
  static void cutFromPeers(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    List<String> peers = stage.others(stage.coordinators(), victim);
    hold(stage, victim, () -> stage.cluster.cut(victim, peers, false));
  }

  /** The leader and one follower lose only each other. */
  static void cutOneLink(FaultContext stage) throws IOException, InterruptedException {
    List<String> order = stage.leaderFirst();
    List<String> follower = order.subList(1, 2);
    hold(stage, follower, () -> stage.cluster.cut(order.subList(0, 1), follower, false));
  }

  /** The leader's site half of the time, with its switches. */
  static void loseSite(FaultContext stage) throws IOException, InterruptedException {
    isolate(stage, stage.cluster.siteOf(stage.anyCoordinator().getFirst()));
  }

  /** One site's packets to another are lost, while the rest still reach both. */
  static void cutSitesOneWay(FaultContext stage) throws IOException, InterruptedException {
    List<String> order = stage.leaderFirst();
    List<String> leaders = stage.cluster.siteOf(order.getFirst());
    List<String> other = stage.cluster.siteOf(stage.others(order, leaders).getFirst());
    boolean outward = stage.random.nextBoolean();
    // As with one cut link, the leader's side keeps its majority.
    hold(
        stage,
        other,
        () -> stage.cluster.cut(outward ? leaders : other, outward ? other : leaders, true));
  }

  static void noMajority(FaultContext stage, long forMs) throws IOException, InterruptedException {
    List<String> all = stage.coordinators();
    FaultContext.Action cuts =
        () -> {
          for (String name : all) {
            stage.cluster.cut(List.of(name), stage.others(all, List.of(name)), false);
          }
        };
    hold(stage, all, cuts, forMs);
  }

  static void flap(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.leader();
    FaultContext.Action flaps =
        () -> {
          for (int i = 0; i < 8; i++) {
            stage.cluster.cut(victim, false);
            Thread.sleep(stage.between(100, 1_200));
            stage.cluster.heal();
            Thread.sleep(stage.between(100, 1_200));
          }
        };
    hold(stage, victim, flaps, 0);
  }

  static void lose(FaultContext stage, List<String> victims)
      throws IOException, InterruptedException {
    hold(stage, victims, () -> stage.cluster.losePackets(victims, (int) stage.between(5, 30)));
  }

  /**
   * A queue builds up in front of it, which delays packets by up to a second and drops the rest.
   */
  static void throttle(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    hold(
        stage,
        victim,
        () -> stage.cluster.throttle(victim.get(0), (int) stage.between(200, 2_000)));
  }

  private static void hold(FaultContext stage, List<String> impaired, FaultContext.Action harm)
      throws IOException, InterruptedException {
    hold(stage, impaired, harm, stage.between(3_000, 11_000));
  }

  private static void hold(
      FaultContext stage, List<String> impaired, FaultContext.Action harm, long forMs)
      throws IOException, InterruptedException {
    stage.aim();
    stage.impair(
        impaired,
        Forgetful.NO,
        () -> {
          harm.run();
          Thread.sleep(forMs);
          stage.cluster.heal();
        });
  }

  private static List<String> join(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
