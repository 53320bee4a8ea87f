package org.highwater.lab.policy;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/** What turns one switch's records into frames: the product's meter, or a baseline. */
interface Counting {
  void open(long epoch, Plan plan, CompiledPlan program);

  void measure(RecordBatch batch, int from, int to);

  default void observe(int elapsedMs, long backlogBytes) {}

  default void tune(Tuning tuning) {}

  /** Null if there is nothing to tell. */
  default @Nullable Progress progress(int elapsedMs) {
    return null;
  }

  default boolean hasUrgentProgress() {
    return false;
  }

  default void flush() {}

  StatsMessage.Builder seal(InputQuality quality);
}
