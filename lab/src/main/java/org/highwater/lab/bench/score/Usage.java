package org.highwater.lab.bench.score;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.ResourceUsage;

/**
 * What some epochs cost. What could not be read is NaN. Memory and disk are the most that any one
 * process used, and CPU and upstream bytes are of all together unless the name says otherwise.
 *
 * @param busiestCoordinatorBusy its CPU time as a share of its machine's cores
 */
public record Usage(
    double coordinatorCpuMsPerEpoch,
    double busiestCoordinatorBusy,
    double coordinatorResidentBytes,
    double coordinatorJvmUsedBytes,
    double coordinatorDiskBytes,
    double switchCpuMsPerEpoch,
    double switchProcessResidentBytes,
    double upstreamBytesPerEpoch,
    double busiestSwitchUpstreamBytesPerEpoch,
    double upstreamBytesPerSecondPeak,
    double countersPeak) {

  public static Usage of(List<ResourceUsage> all, long firstEpoch, long lastEpoch) {
    List<ResourceUsage> span =
        all.stream().filter(r -> r.epoch() >= firstEpoch - 1 && r.epoch() <= lastEpoch).toList();
    List<ResourceUsage> heard =
        span.stream().filter(reading -> reading.switches() != null).toList();
    int coordinators = span.isEmpty() ? 0 : span.get(0).coordinators().size();
    int switches =
        heard.isEmpty() ? 0 : requireNonNull(heard.get(0).switches()).upstreamBytes().length;
    double[] cpuMs =
        IntStream.range(0, coordinators)
            .mapToDouble(i -> perEpoch(span, reading -> reading.coordinators().get(i).cpuMs()))
            .toArray();
    double[] upstream =
        IntStream.range(0, switches)
            .mapToDouble(
                id ->
                    perEpoch(
                        heard, reading -> requireNonNull(reading.switches()).upstreamBytes()[id]))
            .toArray();
    List<ResourceUsage.Switches> fleet =
        span.stream().map(ResourceUsage::switches).filter(Objects::nonNull).toList();
    return new Usage(
        sum(cpuMs),
        most(DoubleStream.of(cpuMs))
            / Epochs.LENGTH_MS
            / most(span, ResourceUsage.Coordinator::cores),
        most(span, ResourceUsage.Coordinator::residentBytes),
        most(span, ResourceUsage.Coordinator::heapBytes),
        most(span, ResourceUsage.Coordinator::diskBytes),
        perEpoch(span, ResourceUsage::switchCpuMs),
        most(span.stream().mapToDouble(ResourceUsage::switchPeakResidentBytes)),
        sum(upstream),
        most(DoubleStream.of(upstream)),
        most(fleet.stream().mapToDouble(ResourceUsage.Switches::upstreamBytesPerSecondPeak)),
        most(fleet.stream().mapToDouble(ResourceUsage.Switches::countersPeak)));
  }

  /** The growth of a counter, leaving out the steps over which it was unknown or began again. */
  private static double perEpoch(
      List<ResourceUsage> span, ToDoubleFunction<ResourceUsage> counter) {
    double growth = 0;
    double elapsedMs = 0;
    for (int i = 1; i < span.size(); i++) {
      double step = counter.applyAsDouble(span.get(i)) - counter.applyAsDouble(span.get(i - 1));
      if (step >= 0) {
        growth += step;
        elapsedMs += span.get(i).atMs() - span.get(i - 1).atMs();
      }
    }
    return growth / elapsedMs * Epochs.LENGTH_MS;
  }

  private static double most(
      List<ResourceUsage> span, ToDoubleFunction<ResourceUsage.Coordinator> gauge) {
    return most(span.stream().flatMap(r -> r.coordinators().stream()).mapToDouble(gauge));
  }

  private static double most(DoubleStream values) {
    return Quantiles.of(values).max();
  }

  private static double sum(double[] values) {
    return DoubleStream.of(values)
        .filter(value -> !Double.isNaN(value))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }
}
