package org.highwater.lab.traffic;

import java.util.Locale;

/**
 * Something that happens to the traffic.
 *
 * @param epoch the first epoch in which it is felt
 * @param epochs how long it lasts
 */
public record Event(Kind kind, long epoch, long epochs) {
  public static final long FOREVER = Long.MAX_VALUE;

  /** How many times the volume grows in a {@link Kind#STORM_UP}. */
  public static final double STORM_GROWTH = 3;

  /** What can happen. */
  public enum Kind {
    /** Keys of known value, so that every answer can be checked without replaying the traffic. */
    MARKERS,
    /** A flood at one /24 and a scanner, both through three switches in four. */
    FLOOD,
    /** 0.05% of a threshold at each of 3,000 switches. */
    SPREAD_EVEN,
    /** 0.05% of their own bytes at three switches in four. */
    SPREAD_PROPORTIONAL,
    /** One destination at each of 3,000 switches. */
    SPREAD_SCAN,
    /** Hot keys and entry points change everywhere, and the volume triples. */
    STORM_UP,
    /** Hot keys and entry points change everywhere, and the volume falls to a fifth. */
    STORM_DOWN,

    /** As {@link #STORM_UP}, with ten times the records. */
    STORM_TENFOLD,
    /** The flood that {@link Botnet} describes. */
    BOTNET;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Reads {@code kind}, {@code kind=epoch} or {@code kind=epoch+epochs}. */
  static Event parse(String name, String value) {
    for (Kind kind : Kind.values()) {
      if (kind.toString().equals(name)) {
        String[] span = value.split("\\+", 2);
        return new Event(
            kind,
            value.isEmpty() ? 0 : Long.parseLong(span[0]),
            span.length == 2 ? Long.parseLong(span[1]) : FOREVER);
      }
    }
    throw new IllegalArgumentException("a workload has no \"" + name + "\"");
  }

  public boolean isActiveIn(long other) {
    return other >= epoch && other - epoch < epochs;
  }

  @Override
  public String toString() {
    if (epochs != FOREVER) {
      return kind + "=" + epoch + "+" + epochs;
    }
    return epoch == 0 ? kind.toString() : kind + "=" + epoch;
  }
}
