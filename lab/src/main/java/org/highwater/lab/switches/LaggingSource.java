package org.highwater.lab.switches;

import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;
import org.jspecify.annotations.Nullable;

/** Holds each epoch's traffic back until long after its close, as a collector of exports does. */
final class LaggingSource implements RecordSource {
  private final Workload workload;
  private final int id;
  private final int lagMs;
  private long epoch = Epochs.at(Clock.SYSTEM.unixMs());
  private @Nullable RecordSource released;

  LaggingSource(Workload workload, int id, int lagMs) {
    this.workload = workload;
    this.id = id;
    this.lagMs = lagMs;
  }

  @Override
  public void read(RecordBatch batch) {
    batch.size = 0;
    while (batch.size == 0 && Clock.SYSTEM.unixMs() >= Epochs.closeMs(epoch) + lagMs) {
      released = released == null ? workload.source(id, epoch, epoch) : released;
      released.read(batch);
      if (batch.size == 0) {
        released = null;
        epoch++;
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
    return new Holding(lagMs, lagMs, 0, 1 << 20);
  }

  @Override
  public void close() {}
}
