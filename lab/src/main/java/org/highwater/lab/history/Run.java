package org.highwater.lab.history;

import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.traffic.Workload;

/**
 * What a record is of.
 *
 * @param workload the traffic, in a workload's text form
 * @param coordinators the voters' names
 * @param endMs when the clients stopped waiting for answers and revisions
 * @param live whether it reached the switches through flawed live feeds
 * @param attacked whether an attacker played one more switch, which has no traffic
 * @param unhealthy whether one switch was dead and one lagged, beside small pools
 */
public record Run(
    String workload,
    long seed,
    List<String> coordinators,
    long startMs,
    long endMs,
    boolean live,
    boolean attacked,
    boolean unhealthy) {
  /** The id of the switch that the attacker played, if there was one. */
  public int attacker() {
    return Workload.parse(workload).switches();
  }

  /** The switches that have traffic. */
  public DeviceSet honest() {
    return DeviceSet.parse("0-" + (attacker() - 1));
  }

  public DeviceSet enrolled() {
    return attacked ? DeviceSet.parse("0-" + attacker()) : honest();
  }
}
