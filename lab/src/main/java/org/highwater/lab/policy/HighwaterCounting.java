package org.highwater.lab.policy;

import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/** The product's packet path. */
record HighwaterCounting(Meter meter) implements Counting {
  @Override
  public void open(long epoch, Plan plan, CompiledPlan program) {
    meter.open(epoch, plan, program);
  }

  @Override
  public void measure(RecordBatch batch, int from, int to) {
    meter.measure(batch, from, to);
  }

  @Override
  public void observe(int elapsedMs, long backlogBytes) {
    meter.observe(elapsedMs, backlogBytes);
  }

  @Override
  public void tune(Tuning tuning) {
    meter.tune(tuning);
  }

  @Override
  public @Nullable Progress progress(int elapsedMs) {
    return meter.progress(elapsedMs);
  }

  @Override
  public boolean hasUrgentProgress() {
    return meter.hasUrgentProgress();
  }

  @Override
  public void flush() {
    meter.flush();
  }

  @Override
  public StatsMessage.Builder seal(InputQuality quality) {
    meter.seal(quality);
    return meter.stats();
  }
}
