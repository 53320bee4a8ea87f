package org.highwater.lab.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;

/**
 * A run's faults: drawn from the seed, caused on time, and kept for the invariants to ask about.
 */
public final class Faults {
  /** The cluster has formed, and has answered once, by then. */
  private static final int FIRST_FAULT_MS = 12_000;

  private final List<Fault> caused = new ArrayList<>();
  private final List<Long> turnsMs = new ArrayList<>();
  private long endMs;

  /** For a run without faults, or with only those that are added. */
  public Faults() {}

  /** Half of the runs have faults one at a time; in the others they pile up. */
  public Faults(SimulatedCluster cluster, List<FaultKind> kinds, SplittableRandom random) {
    boolean overlapping = random.nextBoolean();
    long atMs = Timeline.START_MS + FIRST_FAULT_MS;
    for (int left = overlapping ? random.nextInt(2, 7) : 2; left > 0; left--) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      long startMs = aim(atMs, random);
      long lastingMs = duration(random);
      SplittableRandom own = random.split();
      cluster.timeline.at(
          startMs,
          () -> {
            Fault fault = new Injection(cluster, own, kind, lastingMs).cause();
            List.copyOf(caused).forEach(earlier -> noteIsolatedSite(earlier, fault, cluster));
            caused.add(fault);
            cluster.timeline.tell(fault::toString);
          });
      turnsMs.addAll(List.of(startMs, startMs + lastingMs));
      endMs = Math.max(endMs, startMs + lastingMs);
      atMs = overlapping ? atMs + random.nextInt(5_000) : endMs + 3 * Epochs.LENGTH_MS;
    }
  }

  /**
   * Adds one fault of the caller's choice.
   *
   * @param target the switch that it strikes, or whose site or coordinator it does
   */
  public void add(
      SimulatedCluster cluster,
      FaultKind kind,
      int target,
      long startMs,
      long lastingMs,
      SplittableRandom random) {
    cluster.timeline.at(
        startMs,
        () -> {
          caused.add(new Injection(cluster, random, kind, lastingMs).aimedAt(target).cause());
          cluster.timeline.tell(caused.getLast()::toString);
        });
    turnsMs.addAll(List.of(startMs, startMs + lastingMs));
    endMs = Math.max(endMs, startMs + lastingMs);
  }

  /**
   * A site that is cut from each of the other two is cut off as by {@link FaultKind#CUT_SITE}, for
   * as long as both cuts last: its switches reach no coordinator outside it.
   */
  private void noteIsolatedSite(Fault earlier, Fault later, SimulatedCluster cluster) {
    List<Host> inBoth = earlier.impaired().stream().filter(later.impaired()::contains).toList();
    if (earlier.kind() == FaultKind.CUT_SITES_ONE_WAY
        && later.kind() == FaultKind.CUT_SITES_ONE_WAY
        && earlier.endMs() > later.startMs()
        && !inBoth.isEmpty()
        && inBoth.size() < later.impaired().size()) {
      long bothUntilMs = Math.min(earlier.endMs(), later.endMs());
      List<Host> site = cluster.siteOf(inBoth.getFirst());
      caused.add(new Fault(FaultKind.CUT_SITE, later.startMs(), bothUntilMs, 0, site));
    }
  }

  /** Mostly just around a close, or while its answers are being made. */
  private static long aim(long notBeforeMs, SplittableRandom random) {
    long closeMs = Epochs.closeMs(Epochs.at(notBeforeMs));
    return closeMs
        + switch (random.nextInt(4)) {
          case 0 -> random.nextInt(-30, 90);
          case 1 -> random.nextInt(-900, 100);
          case 2 -> random.nextInt(0, 2_500);
          default -> random.nextInt(-2_500, 2_500);
        };
  }

  private static long duration(SplittableRandom random) {
    return switch (random.nextInt(12)) {
      case 0 -> random.nextInt(25_000, 75_000);
      case 1, 2, 3 -> random.nextInt(6_000, 25_000);
      case 4, 5, 6, 7 -> random.nextInt(1_200, 6_000);
      default -> random.nextInt(100, 1_500);
    };
  }

  /** When the last one ends. */
  public long endMs() {
    return endMs;
  }

  /** When each will begin, and when it will end. */
  public List<Long> turnsMs() {
    return turnsMs;
  }

  public List<Fault> all() {
    return caused;
  }

  /** Those that were in force, or being recovered from, at some time in this span. */
  public List<Fault> during(long fromMs, long toMs) {
    return caused.stream().filter(fault -> fault.overlaps(fromMs, toMs)).toList();
  }

  public static int failures(List<Fault> faults) {
    return faults.stream().mapToInt(Fault::failures).sum();
  }

  public static boolean impair(List<Fault> faults, Host host) {
    return faults.stream().anyMatch(fault -> fault.impaired().contains(host));
  }
}
