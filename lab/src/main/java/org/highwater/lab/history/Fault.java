package org.highwater.lab.history;

import java.util.List;
import org.highwater.core.answer.DeviceSet;

/**
 * One stretch of time in which something was done to the cluster.
 *
 * @param number stretches with the same number, above 0, are the stages of one fault
 * @param endMs when it was undone: the heal, the resume, or the command to restart
 * @param coordinators those that it stopped or kept from a majority. They owe no deadline until
 *     they next say that they are ready; all others owe it throughout, whatever they say
 * @param switches those that it stopped, or kept from every coordinator, as in {@code 0-7,24}
 * @param forgetful whether these switches lost their memory or their time, and so owe no late
 *     report
 */
public record Fault(
    int number,
    String kind,
    long startMs,
    long endMs,
    List<String> coordinators,
    String switches,
    Forgetful forgetful) {

  /** Why a switch cannot make up for the epochs of a fault. */
  public enum Forgetful {
    NO,
    KILLED,
    WRONG_CLOCK
  }

  public Fault {
    coordinators = coordinators == null ? List.of() : List.copyOf(coordinators);
    switches = switches == null ? "" : switches;
    forgetful = forgetful == null ? Forgetful.NO : forgetful;
    if (kind == null || startMs <= 0 || endMs < startMs) {
      throw new IllegalArgumentException("a fault needs a kind, a start_ms and a later end_ms");
    }
  }

  public DeviceSet switchIds() {
    return DeviceSet.parse(switches);
  }
}
