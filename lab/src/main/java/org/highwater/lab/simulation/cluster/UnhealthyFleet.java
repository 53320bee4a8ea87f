package org.highwater.lab.simulation.cluster;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.traffic.RecordSource;

/**
 * What is wrong with the fleet of {@link Scenario#UNHEALTHY_FLEET} before any fault. Its first
 * three switches count light traffic, and the other six send padding: one much, two at 30% of their
 * uplinks, and three at 12%.
 *
 * @param poolEpochs a coordinator's pool is as large as so many epochs of the whole fleet's reports
 * @param busyPercent how much of its uplink the {@link #BUSY} switch uses. No other uses more
 * @param hasAmpleDisks whether report files may take all that the product allows them, or only a
 *     quarter of the pool's size, so that switches must send again what the pool drops
 */
public record UnhealthyFleet(
    boolean hasDeadSwitch, Lag lag, int poolEpochs, int busyPercent, boolean hasAmpleDisks) {
  /** Why a switch seals each epoch a minute after its close. */
  public enum Lag {
    NONE,
    /** It waits for a router's exports, and says so. */
    EXPORTS,
    /** It is behind in measuring, as on an overloaded machine. */
    BEHIND
  }

  /** It dies after the first answers, and never returns. */
  public static final int DEAD = 0;

  public static final int LAGGING = 1;
  public static final int BUSY = 3;

  /** It uses 30% of its uplink. */
  public static final int MIDDLING = 4;

  public static final int SWITCHES = 9;
  public static final int LAG_MS = 60_000;

  /** The customer's 8.4 GB hold about so many. */
  public static final int POOL_EPOCHS = 20;

  static final int COUNTING_SWITCHES = 3;
  private static final int DEATH_MS = 22_000;

  /** With small disks. */
  public UnhealthyFleet(boolean hasDeadSwitch, Lag lag, int poolEpochs, int busyPercent) {
    this(hasDeadSwitch, lag, poolEpochs, busyPercent, /* hasAmpleDisks= */ false);
  }

  public UnhealthyFleet withAmpleDisks() {
    return new UnhealthyFleet(
        hasDeadSwitch, lag, poolEpochs, busyPercent, /* hasAmpleDisks= */ true);
  }

  public static UnhealthyFleet drawn(SplittableRandom random) {
    Lag lag = random.nextBoolean() ? Lag.EXPORTS : Lag.BEHIND;
    return new UnhealthyFleet(true, lag, POOL_EPOCHS, random.nextInt(30, 61));
  }

  /** Call it before the cluster's time begins to run. */
  public void applyTo(SimulatedCluster cluster) {
    cluster.paddingFrames = this::frames;
    for (CoordinatorProcess coordinator : cluster.coordinators) {
      coordinator.poolBytes = poolEpochs * epochBytes();
      coordinator.disk.limitBytes =
          hasAmpleDisks
              ? SavedReports.POOLS_ON_DISK * coordinator.poolBytes
              : coordinator.poolBytes / 4;
    }
    if (hasDeadSwitch) {
      cluster.timeline.after(
          DEATH_MS, () -> cluster.network.crash(cluster.switches.get(DEAD), true));
    }
    if (lag != Lag.NONE) {
      cluster.sources = id -> id == LAGGING ? lagging(cluster) : cluster.traffic.sourceOf(id);
    }
  }

  /** The switches that every last revision must have. */
  public DeviceSet living() {
    return DeviceSet.parse((hasDeadSwitch ? DEAD + 1 : DEAD) + "-" + (SWITCHES - 1));
  }

  /** The switches that every first answer must have. */
  public DeviceSet healthy() {
    return lag == Lag.NONE ? living() : living().minus(DeviceSet.parse("" + LAGGING));
  }

  /** The whole fleet's reports of one epoch, with a chunk for the switches that count. */
  public long epochBytes() {
    long frames = IntStream.range(COUNTING_SWITCHES, SWITCHES).map(this::frames).sum();
    return frames * PaddingSwitch.FRAME_BYTES + ChunkPool.CHUNK_BYTES;
  }

  private int frames(int id) {
    int percent = id == BUSY ? busyPercent : Math.min(busyPercent, id <= MIDDLING + 1 ? 30 : 12);
    return Math.round(percent / 1.2f);
  }

  /** An epoch's records are one batch, which is held until a minute after its close. */
  private RecordSource lagging(SimulatedCluster cluster) {
    RecordSource prompt = cluster.traffic.sourceOf(LAGGING);
    return new RecordSource() {
      private long epoch = Epochs.at(Timeline.START_MS);

      @Override
      public void read(RecordBatch batch) {
        batch.size = 0;
        for (;
            batch.size == 0 && cluster.timeline.nowMs() >= Epochs.closeMs(epoch) + LAG_MS;
            epoch++) {
          if (!cluster.traffic.flows(LAGGING, epoch).isEmpty()) {
            prompt.skipTo(Epochs.startMs(epoch));
            prompt.read(batch);
          }
        }
      }

      @Override
      public long completeUntilMs(long nowMs) {
        return Epochs.startMs(epoch);
      }

      @Override
      public boolean isLive() {
        return true;
      }

      @Override
      public Holding holding() {
        return new Holding(LAG_MS, lag == Lag.EXPORTS ? LAG_MS : 0, 0, 1_000_000);
      }

      @Override
      public void close() {}
    };
  }
}
