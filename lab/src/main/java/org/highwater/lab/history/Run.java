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
 */
public record Run(
    String workload, long seed, List<String> coordinators, long startMs, long endMs, boolean live) {
  public DeviceSet enrolled() {
    return DeviceSet.parse("0-" + (Workload.parse(workload).switches() - 1));
  }
}
