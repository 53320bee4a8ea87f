package org.highwater.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.traffic.RecordSource;

/**
 * The switches' records, as a function of the seed, so that a restarted switch and the exact count
 * see the same. Keys are skewed so that some lie near every threshold.
 */
public final class Traffic {
  static final long FIRST_SOURCE = 0x0a000000L;

  private static final int QUIET_RECORDS = 60;

  /** With {@link Question#PAIRS}, enough to fill the uplink after any delay. */
  private static final int BUSY_RECORDS = 45_000;

  /**
   * In {@link Scenario#FULL_LINKS}, all but the first few of so many switches send only padding.
   */
  private static final int PADDED_FLEET = 60;

  /** In a storm every second switch is busy. It covers the time of a run's first fault. */
  private static final long STORM_EPOCH = Epochs.at(Timeline.START_MS) + 2;

  private static final int STORM_EPOCHS = 3;

  /** One record. Addresses are IPv4. */
  public record Flow(
      long timeMs, long source, long destination, int port, boolean udp, int packets, int bytes) {}

  public final Floods floods;

  private final Scenario scenario;
  private final long seed;
  private final int switches;
  private final boolean hasBusySwitch;
  private final boolean hasStorm;

  Traffic(Scenario scenario, long seed, int switches, boolean hasBusySwitch, boolean hasStorm) {
    this.scenario = scenario;
    this.hasStorm = hasStorm;
    this.seed = seed;
    this.switches =
        switch (scenario) {
          case FLOODS -> 24;
          case MANY_SITES -> 20;
          case UNHEALTHY_FLEET -> UnhealthyFleet.COUNTING_SWITCHES;
          case FLOODED_FLEET -> 3_000;
          default -> switches;
        };
    this.hasBusySwitch = hasBusySwitch;
    floods = new Floods(seed, this.switches);
  }

  public int switches() {
    return switch (scenario) {
      case FULL_LINKS -> PADDED_FLEET;
      case UNHEALTHY_FLEET -> UnhealthyFleet.SWITCHES;
      default -> switches;
    };
  }

  /** Whether it has no traffic, and is a {@link PaddingSwitch}. */
  public boolean isPadding(int device) {
    return device >= switches;
  }

  /** Whether it is busy in some epoch. */
  public boolean isBusy(int device) {
    return isBusy(device, STORM_EPOCH);
  }

  private boolean isBusy(int device, long epoch) {
    boolean stormy = hasStorm && epoch >= STORM_EPOCH && epoch < STORM_EPOCH + STORM_EPOCHS;
    return switch (scenario) {
      case STANDARD, SITES, FAR_SITES, MANY_SITES, WINDOWS, CHANGES, TOTALS_AND_RANKS ->
          (hasBusySwitch && device == 0) || (stormy && device % 2 == 1);
      case FULL_UPLINKS, TENFOLD_STORM, FULL_LINKS -> device < 2;
      case FLOODS, FLOODED_FLEET, UNHEALTHY_FLEET -> false;
    };
  }

  /** Whether the busy switches have more than twice their usual traffic, as the envelope allows. */
  public boolean isBeyondEnvelope(long epoch) {
    return scenario.stormFactor > 1 && epoch >= STORM_EPOCH && (epoch - STORM_EPOCH) % 6 < 4;
  }

  /** No epoch that is inside the envelope has more over all switches. */
  int mostRecords() {
    return switches * QUIET_RECORDS
        + BUSY_RECORDS * (int) IntStream.range(0, switches).filter(this::isBusy).count();
  }

  int mostRecordsAtOneSwitch() {
    return scenario.hasStandardLoad() ? mostRecords() : BUSY_RECORDS;
  }

  /** In time order. The first and last fall on the epoch's first and last millisecond. */
  public List<Flow> flows(int device, long epoch) {
    if (isPadding(device)) {
      return List.of();
    }
    SplittableRandom random = new SplittableRandom(Hashing.mix(seed + device, epoch));
    int busyRecords = BUSY_RECORDS * (isBeyondEnvelope(epoch) ? scenario.stormFactor : 1);
    int count = isBusy(device, epoch) ? busyRecords : random.nextInt(QUIET_RECORDS);
    List<Flow> flows = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int packets = 1 + skewed(random, 50);
      flows.add(
          new Flow(
              Epochs.startMs(epoch) + (Epochs.LENGTH_MS - 1L) * i / Math.max(1, count - 1),
              FIRST_SOURCE + skewed(random, 40),
              0xc0000000L + 67L * skewed(random, isBusy(device, epoch) ? 4_000_000 : 200),
              50 + skewed(random, 12),
              random.nextInt(3) == 0,
              packets,
              packets * random.nextInt(40, 1_500)));
    }
    if (scenario.hasFloods()) {
      flows.addAll(floods.flows(device, epoch));
      flows.sort(Comparator.comparingLong(Flow::timeMs));
    }
    return flows;
  }

  private static int skewed(SplittableRandom random, int values) {
    double uniform = random.nextDouble();
    return (int) (values * uniform * uniform * uniform);
  }

  RecordSource sourceOf(int device) {
    return new RecordSource() {
      private long nextEpoch = Epochs.at(Timeline.START_MS) - 4;
      private List<Flow> flows = List.of();
      private int next;

      @Override
      public void read(RecordBatch batch) {
        while (next == flows.size()) {
          flows = flows(device, nextEpoch++);
          next = 0;
        }
        for (batch.size = 0; next < flows.size() && !batch.isFull(); next++) {
          Flow flow = flows.get(next);
          long header = Header.of(false, 40_000, flow.port(), flow.udp() ? 17 : 6, 0);
          batch.add(
              flow.timeMs(),
              0,
              flow.source(),
              0,
              flow.destination(),
              header,
              flow.packets(),
              flow.bytes());
        }
      }

      @Override
      public void skipTo(long unixMs) {
        nextEpoch = Math.max(nextEpoch, Epochs.at(unixMs));
      }

      @Override
      public void close() {}
    };
  }
}
