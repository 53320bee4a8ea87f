package org.highwater.agent.sample;

import org.highwater.agent.plan.CompiledPlan;

/**
 * All that a {@link BatchSampler} goes by. It never changes, so other threads may select with it
 * while the meter moves on.
 */
public final class SamplingRules {
  /** The id of the switch. */
  public final int device;

  final CompiledPlan program;
  public final SamplingThresholds gates;

  /** Of the pairs' hash. Every switch has the same ones in an epoch. */
  final long[] secrets;

  public final PreAggregatedSums deferred;

  public SamplingRules(
      int device,
      CompiledPlan program,
      SamplingThresholds gates,
      long[] secrets,
      PreAggregatedSums deferred) {
    this.device = device;
    this.program = program;
    this.gates = gates;
    this.secrets = secrets;
    this.deferred = deferred;
  }

  public SamplingRules with(SamplingThresholds newGates, PreAggregatedSums nowDeferred) {
    return new SamplingRules(device, program, newGates, secrets, nowDeferred);
  }

  /** Whether a selection by these is right under the later ones too. Lower gates only cost time. */
  @SuppressWarnings("ArrayEquals")
  public boolean holdUnder(SamplingRules later) {
    return secrets == later.secrets && deferred == later.deferred;
  }
}
