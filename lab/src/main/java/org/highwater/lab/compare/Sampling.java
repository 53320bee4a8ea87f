package org.highwater.lab.compare;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Workload;

/**
 * Random packet sampling, with a rate for each switch. Played back, each sampled packet is a record
 * of its own, scaled up by the rate: what a collector that loses nothing would hold.
 */
final class Sampling implements Replay {
  /** Addresses, ports, protocol, flags and length, a seventh IPv6, and no headers at all. */
  static final double IDEAL_SAMPLE_BYTES = 19.4;

  /** A switch's packets vary from epoch to epoch, and its rate is set once. */
  private static final double MARGIN = 1.15;

  private final Workload workload;
  private final int[] oneIn;

  private Sampling(Workload workload, int[] oneIn) {
    this.workload = workload;
    this.oneIn = oneIn;
  }

  /** Every switch samples as much as its uplink can carry. */
  static Sampling fillingUplinks(Workload workload, long epoch, double sampleBytes) {
    double perEpoch = Budgets.UPLINK_BYTES_PER_SECOND * (Epochs.LENGTH_MS / 1000.0) / sampleBytes;
    return new Sampling(
        workload,
        IntStream.range(0, workload.switches())
            .map(id -> (int) Math.ceil(MARGIN * workload.expectedPackets(id, epoch) / perEpoch))
            .toArray());
  }

  /** The same, with the highest rates lowered until a collector gets no more than it can take. */
  Sampling thinnedTo(double samplesPerSecond, long epoch) {
    for (int least = 1; ; least++) {
      int floor = least;
      Sampling thinner =
          new Sampling(workload, IntStream.of(oneIn).map(n -> Math.max(n, floor)).toArray());
      if (thinner.expectedSamples(epoch) <= samplesPerSecond * Epochs.LENGTH_MS / 1000) {
        return thinner;
      }
    }
  }

  int oneIn(int device) {
    return oneIn[device];
  }

  double expectedSamples(long epoch) {
    return IntStream.range(0, oneIn.length)
        .mapToDouble(id -> workload.expectedPackets(id, epoch) / oneIn[id])
        .sum();
  }

  /** Such as "1 in 12 to 1 in 110". */
  String rates() {
    var range = IntStream.of(oneIn).summaryStatistics();
    return "1 in " + range.getMin() + " to 1 in " + range.getMax();
  }

  @Override
  public void play(int device, long epoch, Consumer<RecordBatch> consumer) {
    int n = oneIn[device];
    SplittableRandom random =
        new SplittableRandom((workload.seed() * 31 + epoch) * 65_537 + device);
    RecordBatch out = new RecordBatch();
    long[] untilNext = {gap(random, n)};
    Replay.of(workload)
        .play(
            device,
            epoch,
            in -> {
              for (int i = 0; i < in.size; i++) {
                for (untilNext[0] -= in.packets[i]; untilNext[0] < 0; ) {
                  untilNext[0] += 1 + gap(random, n);
                  if (out.isFull()) {
                    consumer.accept(out);
                    out.size = 0;
                  }
                  long bytes = Math.round((double) in.bytes[i] / in.packets[i]);
                  out.add(
                      in.timeMs[i],
                      in.srcHigh[i],
                      in.srcLow[i],
                      in.dstHigh[i],
                      in.dstLow[i],
                      in.header[i],
                      n,
                      n * bytes);
                }
              }
            });
    consumer.accept(out);
  }

  /** The packets passed over before the next sample: geometric, so that each is drawn alone. */
  private static long gap(SplittableRandom random, int oneIn) {
    return oneIn == 1 ? 0 : (long) (Math.log(1 - random.nextDouble()) / Math.log1p(-1.0 / oneIn));
  }
}
