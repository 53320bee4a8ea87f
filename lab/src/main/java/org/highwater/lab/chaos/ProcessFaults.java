package org.highwater.lab.chaos;

import java.io.IOException;
import java.util.List;
import org.highwater.lab.history.Fault.Forgetful;

/** Kills, pauses and wrong clocks. */
final class ProcessFaults {
  private static final long SKEWED_MS = 12_000;

  private ProcessFaults() {}

  static void kill(FaultContext stage, List<String> victims)
      throws IOException, InterruptedException {
    long downMs = stage.between(0, 6_000);
    killAnd(stage, victims, () -> Thread.sleep(downMs));
  }

  static void reboot(FaultContext stage, List<String> victims)
      throws IOException, InterruptedException {
    long downMs = stage.between(0, 6_000);
    killAnd(
        stage,
        victims,
        () -> {
          stage.cluster.powerOff(names(victims));
          Thread.sleep(downMs);
        });
  }

  /** Most voters follow a time server that is ten minutes fast. */
  static void skewMajority(FaultContext stage) throws IOException, InterruptedException {
    List<String> victims = stage.leaderFirst().subList(0, stage.coordinators().size() / 2 + 1);
    stage.aim();
    stage.impair(
        victims,
        Forgetful.WRONG_CLOCK,
        () -> {
          setClocksInTurn(stage, victims, 600_000);
          Thread.sleep(SKEWED_MS);
          setClocksInTurn(stage, victims, 0);
        });
  }

  private static void setClocksInTurn(FaultContext stage, List<String> victims, long offsetMs)
      throws IOException, InterruptedException {
    for (String victim : victims) {
      setClock(stage, victim, offsetMs);
      stage.awaitReady(List.of(victim));
    }
  }

  /** Does something while they are down. */
  static void killAnd(FaultContext stage, List<String> victims, FaultContext.Action meanwhile)
      throws IOException, InterruptedException {
    stage.aim();
    stage.impair(
        victims,
        Forgetful.KILLED,
        () -> {
          stage.cluster.kill(names(victims));
          meanwhile.run();
          stage.cluster.restart(names(victims));
        });
  }

  static void pause(FaultContext stage, List<String> victims, long leastMs, long mostMs)
      throws IOException, InterruptedException {
    stage.aim();
    stage.impair(
        victims,
        Forgetful.NO,
        () -> {
          stage.cluster.pause(names(victims));
          Thread.sleep(stage.between(leastMs, mostMs));
          stage.cluster.resume(names(victims));
        });
  }

  /**
   * A clock is set at a restart, so there is one on either side. Between them, a clock within the
   * contract's 250 ms excuses nothing.
   */
  static void skew(FaultContext stage, List<String> victims, long sizeMs)
      throws IOException, InterruptedException {
    String victim = victims.get(0);
    long offsetMs = stage.random.nextBoolean() ? sizeMs : -sizeMs;
    stage.aim();
    if (sizeMs > 250) {
      stage.impair(
          victims,
          Forgetful.WRONG_CLOCK,
          () -> {
            setClock(stage, victim, offsetMs);
            stage.awaitRecovery();
            Thread.sleep(SKEWED_MS);
            if (stage.coordinators().contains(victim)) {
              String other = stage.others(stage.coordinators(), victims).getFirst();
              stage.clients.api().showClocks(other, victim, offsetMs);
            }
            setClock(stage, victim, 0);
          });
    } else {
      stage.impair(victims, Forgetful.WRONG_CLOCK, () -> setClock(stage, victim, offsetMs));
      stage.awaitRecovery();
      stage.impair(List.of(), Forgetful.NO, () -> Thread.sleep(2 * SKEWED_MS));
      stage.impair(victims, Forgetful.WRONG_CLOCK, () -> setClock(stage, victim, 0));
    }
  }

  static String[] names(List<String> victims) {
    return victims.toArray(String[]::new);
  }

  private static void setClock(FaultContext stage, String victim, long offsetMs)
      throws IOException {
    stage.cluster.setClockOffset(victim, offsetMs);
    stage.cluster.restart(victim);
  }
}
