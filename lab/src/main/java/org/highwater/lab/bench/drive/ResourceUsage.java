package org.highwater.lab.bench.drive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's use of resources, read once in an epoch. What could not be read is NaN.
 *
 * @param epoch the one that had last closed
 * @param switchCpuMs of all switch processes since they started, if they run on this machine
 * @param switchPeakResidentBytes of the largest switch process, if they run on this machine
 */
public record ResourceUsage(
    long epoch,
    long atMs,
    List<Coordinator> coordinators,
    @Nullable Switches switches,
    double switchCpuMs,
    double switchPeakResidentBytes) {

  /**
   * @param cpuMs since it started
   */
  public record Coordinator(
      double cpuMs, double cores, double residentBytes, double heapBytes, double diskBytes) {}

  /**
   * As the switches themselves count.
   *
   * @param upstreamBytes of each switch since it started, by id; 0 if it was never heard of
   */
  public record Switches(
      int connected, long[] upstreamBytes, int countersPeak, long upstreamBytesPerSecondPeak) {}
}
