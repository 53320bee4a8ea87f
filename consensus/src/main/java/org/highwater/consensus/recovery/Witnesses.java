package org.highwater.consensus.recovery;

import java.util.Optional;
import org.highwater.consensus.seats.ClusterIdentity;

/** Those outside the coordinators who may know that every disk in a roll call is old. */
public interface Witnesses {
  /** For a log that runs without switches, and so waits for none. */
  Witnesses NONE = cluster -> Optional.of(Testimony.NO_OBJECTION);

  /**
   * What the switches that one node hears know of one cluster.
   *
   * @param saved the furthest entry that a genuine receipt names
   * @param device a switch whose receipt names that entry
   */
  record Testimony(boolean hearsASwitch, LogPosition saved, int device) {
    public static final Testimony NO_OBJECTION = new Testimony(true, LogPosition.NONE, 0);
    static final Testimony SILENCE = new Testimony(false, LogPosition.NONE, 0);
  }

  /** Empty until the switches have had time to connect. */
  Optional<Testimony> about(ClusterIdentity cluster);
}
