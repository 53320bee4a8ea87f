package org.highwater.lab.simulation.fault;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.UnhealthyFleet;

/**
 * Draws the faults that leave long backlogs. None may cost a report. A later bout often begins
 * while the backlog of the one before it is still being sent.
 */
public final class BacklogFaults {
  static final List<FaultKind> KINDS =
      List.of(
          FaultKind.CUT_SWITCH,
          FaultKind.CUT_SITE,
          FaultKind.KILL_ALL_COORDINATORS,
          FaultKind.FULL_DISKS,
          FaultKind.SLOW_VOTER_CLOCKS,
          FaultKind.FAST_VOTER_CLOCKS,
          FaultKind.SUSPEND_VOTERS);

  private BacklogFaults() {}

  /** Adds one or two bouts. A bout is one long fault, or up to four cuts of one switch or site. */
  public static void draw(
      SimulatedCluster cluster,
      Faults faults,
      List<FaultKind> kinds,
      long fromMs,
      SplittableRandom random) {
    long atMs = fromMs + random.nextInt(5_000);
    for (int bouts = random.nextInt(1, 3); bouts > 0; bouts--) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      int target = random.nextInt(UnhealthyFleet.LAGGING, UnhealthyFleet.SWITCHES);
      boolean isCut = kind == FaultKind.CUT_SWITCH || kind == FaultKind.CUT_SITE;
      if (isCut && random.nextInt(3) > 0) {
        for (int cuts = random.nextInt(2, 5); cuts > 0; cuts--) {
          faults.add(cluster, kind, target, atMs, random.nextInt(15_000, 60_000), random.split());
          int backMs =
              random.nextBoolean() ? random.nextInt(700, 1_500) : random.nextInt(2_000, 10_000);
          atMs = faults.endMs() + backMs;
        }
      } else {
        int lastingMs = random.nextInt(isCut ? 60_000 : 30_000, 300_000);
        faults.add(cluster, kind, target, atMs, lastingMs, random.split());
      }
      atMs = faults.endMs() + random.nextInt(5_000, 60_000);
    }
  }
}
