package org.highwater.core.budget;

import java.util.List;
import java.util.Locale;

/** A limited resource that queries are charged against. A query is refused if one runs out. */
public enum Budget {
  COUNTERS("counters on one switch"),
  UPLINK("report bytes an epoch from one switch"),
  /** What a switch can send between an epoch's close and its answer. */
  CLOSING_BURST("report bytes from one switch after the close"),
  MERGE("reports an epoch at the coordinators"),
  ANSWER_KEYS("listed keys an epoch"),
  /** A query is one entry, and so is each prefix and range of its filter. */
  PLAN_ENTRIES("entries in the plan"),
  /** A switch measures on one core. Costed with headroom, up to a full link. */
  PROCESSOR("microseconds an epoch on one switch's core"),
  WINDOW_MEMORY("bytes of each coordinator's memory for windows"),
  HISTORY("bytes of each coordinator's disk for history"),
  /** No budget could buy what is asked: the switches' input or the method rules it out. */
  ACCURACY("epsilon");

  /** Those that a {@link Cost} has an amount of. */
  public static final List<Budget> COSTED = List.of(values()).subList(0, ACCURACY.ordinal());

  /** In a set of reserves, this bit stands for every budget's. Disk format 2 has no other. */
  private static final int EVERY_RESERVE = 1;

  /** In a set of reserves, this bit says that they were taken during a storm. */
  public static final int TAKEN_IN_STORM = 1 << 20;

  private final String unit;

  Budget(String unit) {
    this.unit = unit;
  }

  public String unit() {
    return unit;
  }

  public boolean isPerSwitch() {
    return this == COUNTERS || this == UPLINK || this == CLOSING_BURST || this == PROCESSOR;
  }

  /** Its bit in a set of reserves. Such sets are stored, so the budgets' order must not change. */
  public int reserveBit() {
    return 2 << ordinal();
  }

  public boolean isAmong(int reserves) {
    return (reserves & (EVERY_RESERVE | reserveBit())) != 0;
  }

  /** The name in JSON and in metrics. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
