package org.highwater.core.budget;

/**
 * What a fast or flooded switch may take for granted about a share's total, before the epoch has
 * shown it. Promise 5 makes this exception. Switches sample by these rules, and admission prices
 * them. journal/confining-a-flood.md has the reasons for the figures.
 */
public final class Presumption {
  /** Only a switch that counts more packets an epoch than this may presume: a million a second. */
  public static final long FAST_PACKETS = 5_000_000;

  /** It presumes the last epoch's total divided by this. */
  public static final int ONE_IN = 20;

  /** While it is flooded, it presumes the last total before the flood divided by this. */
  public static final int ONE_IN_FLOOD = 2;

  /** So many records within a second show that a switch is fast, whatever it was before. */
  public static final long SHOWN_BY_RECORDS = 1_000_000;

  /**
   * A capture waits for no more proof once so many records are in its queue, since it could soon
   * drop packets.
   */
  public static final long WAITING_RECORDS = 100_000;

  private Presumption() {}
}
