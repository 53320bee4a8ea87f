package org.highwater.lab.simulation.fault;

import java.util.List;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;

/**
 * A fault that was injected, in the terms that the promises' conditions need.
 *
 * @param failures how many coordinators' failures it amounts to
 * @param impaired the hosts of which nothing is expected meanwhile
 */
public record Fault(FaultKind kind, long startMs, long endMs, int failures, List<Host> impaired) {
  /** A host counts as impaired for this long afterwards, while it reconnects and catches up. */
  public static final int RECOVERY_MS = 5_000;

  public boolean overlaps(long fromMs, long toMs) {
    return startMs <= toMs && endMs + RECOVERY_MS >= fromMs;
  }

  @Override
  public String toString() {
    return kind + " " + impaired + " " + Timeline.label(startMs) + " to " + Timeline.label(endMs);
  }
}
