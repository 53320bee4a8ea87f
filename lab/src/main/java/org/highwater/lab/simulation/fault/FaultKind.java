package org.highwater.lab.simulation.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import org.highwater.lab.simulation.cluster.Scenario;

/** What can go wrong. */
public enum FaultKind {
  KILL_COORDINATOR(true),
  PAUSE_COORDINATOR(true),
  /** Two neighbours, which both hold some switches' frames. */
  KILL_TWO_COORDINATORS(false),
  PAUSE_TWO_COORDINATORS(false),
  KILL_ALL_COORDINATORS(false),
  KILL_SWITCH(true),
  PAUSE_SWITCH(true),
  KILL_A_THIRD(true),
  PAUSE_A_THIRD(true),
  /** One coordinator from everything else. */
  CUT_COORDINATOR(true),
  /** As many coordinators as can be spared, with some switches on their side. */
  CUT_MINORITY(false),
  /** Between two coordinators. */
  CUT_LINK(true),
  CUT_ONE_WAY(true),
  /** One coordinator from the others, while switches still reach it. */
  CUT_FROM_PEERS(true),
  /** Switches from their home, but not from the other coordinators. */
  CUT_FROM_HOME(true),
  CUT_SWITCH(true),
  NO_MAJORITY(false),
  FLAP(true),
  DELAY_COORDINATOR(true),
  DELAY_SWITCH(true),
  /** Connections break with frames and acknowledgements on their way. */
  RESET_COORDINATOR(true),
  RESET_SWITCH(true),
  SCRAMBLE_FRAMES(true),
  SLOW_MERGES(true),
  /** By 200 ms, which must cost nothing. */
  NUDGE_CLOCK(true),
  /** By 10 s. */
  SKEW_COORDINATOR(true),
  SKEW_SWITCH(true),

  /** It loses 5 to 30% of its segments, and each loss stalls that connection for a timeout. */
  LOSSY_COORDINATOR(true),
  /** It gets a processor only now and then, for a few milliseconds. */
  STARVE_COORDINATOR(true),
  /** All processes keep pausing for up to 120 ms, as on one busy machine. It must cost nothing. */
  BUSY_MACHINE(true),
  /** All coordinators are killed, and come back with workers that are slow for a while. */
  KILL_ALL_AND_START_COLD(false),
  /**
   * Its link carries only 200 to 2,000 kbit/s, behind a queue of 50 ms, or of a second as in the
   * campaign's slow-link.
   */
  NARROW_LINK(true),
  /** Its switches' frames arrive, but nothing that it sends to any switch does. */
  LOST_ACKNOWLEDGEMENTS(true),
  LOSSY_SWITCH(true),
  STARVE_SWITCH(true),

  /** These three are in no scenario by default. */
  DRAIN_TWO_COORDINATORS(false),
  SHORT_DISKS(false),
  /** The cluster is sealed, and its coordinators then restart as its successor. */
  SEAL(false),

  /** These two are only in the scenario with sites. A site is cut off, with its switches. */
  CUT_SITE(false),
  /** One site's messages to another are lost, while the third still reaches both. */
  CUT_SITES_ONE_WAY(false),

  /** These five are only for the unhealthy fleet. No disk has room for an answer or a report. */
  FULL_DISKS(false),
  /** A majority of the voters' clocks step back by 35 to 120 s, and are later put right. */
  SLOW_VOTER_CLOCKS(false),
  FAST_VOTER_CLOCKS(false),
  /** All voters' machines stop, and so do their monotonic clocks. */
  SUSPEND_VOTERS(false),
  /** One switch can send only 256 kbit/s. */
  NARROW_UPLINK(true);

  /** The kinds that a scenario draws from, unless others are asked for. */
  public static List<FaultKind> of(Scenario scenario) {
    if (scenario == Scenario.UNHEALTHY_FLEET) {
      return BacklogFaults.KINDS;
    }
    // Adding a kind to the standard scenario would make each of its seeds a different run.
    FaultKind last = scenario.hasStandardLoad() ? KILL_ALL_AND_START_COLD : STARVE_SWITCH;
    List<FaultKind> kinds = new ArrayList<>(EnumSet.range(KILL_COORDINATOR, last));
    if (scenario.hasSites()) {
      // Each is listed so often that a quarter of the faults are of a whole site.
      kinds.addAll(Collections.nCopies(5, CUT_SITE));
      kinds.addAll(Collections.nCopies(5, CUT_SITES_ONE_WAY));
    }
    return List.copyOf(kinds);
  }

  private final boolean single;

  FaultKind(boolean single) {
    this.single = single;
  }

  /** Whether it is one failure, through which every healthy switch must stay in revision 0. */
  public boolean isSingle() {
    return single;
  }

  public boolean isOfASite() {
    return this == CUT_SITE || this == CUT_SITES_ONE_WAY;
  }

  /** Whether the hosts lose what they hold in memory. */
  public boolean kills() {
    return name().startsWith("KILL");
  }
}
