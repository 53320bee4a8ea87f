package org.highwater.agent.sample;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PairShapes;

/**
 * All that a {@link BatchSampler} goes by. It never changes, so other threads may select with it
 * while the meter moves on.
 */
public final class SamplingRules {
  /** The id of the switch. */
  public final int device;

  public final CompiledPlan compiled;
  public final SamplingThresholds thresholds;

  /** With the planned cuts, unless the switch is short of time. */
  public final PairShapes shapes;

  /** Of the pairs' hash. Every switch has the same ones in an epoch. */
  final long[] secrets;

  /** The same for the pairs of windows, and in every epoch. */
  final long[] windowSecrets;

  /** Whether records wait in the flow cache, and so are not to be selected for sums. */
  public final boolean cached;

  public SamplingRules(
      int device,
      CompiledPlan compiled,
      SamplingThresholds thresholds,
      long[] secrets,
      long[] windowSecrets,
      boolean cached) {
    this(device, compiled, thresholds, compiled.shapes, secrets, windowSecrets, cached);
  }

  private SamplingRules(
      int device,
      CompiledPlan compiled,
      SamplingThresholds thresholds,
      PairShapes shapes,
      long[] secrets,
      long[] windowSecrets,
      boolean cached) {
    this.shapes = shapes;
    this.device = device;
    this.compiled = compiled;
    this.thresholds = thresholds;
    this.secrets = secrets;
    this.windowSecrets = windowSecrets;
    this.cached = cached;
  }

  public SamplingRules with(SamplingThresholds newThresholds, boolean nowCached) {
    return new SamplingRules(
        device, compiled, newThresholds, shapes, secrets, windowSecrets, nowCached);
  }

  public SamplingRules withPairCuts(long[] cuts) {
    return new SamplingRules(
        device, compiled, thresholds, shapes.withCuts(cuts), secrets, windowSecrets, cached);
  }

  /** Whether these sample all that the later rules of the same epoch do, given the same draws. */
  public boolean includes(SamplingRules later) {
    boolean includes = holdUnder(later);
    for (int slot = 0; includes && slot < compiled.sums.length; slot++) {
      includes = thresholds.of(slot) <= later.thresholds.of(slot);
    }
    for (int slot = 0; includes && slot < compiled.pairs.length; slot++) {
      includes = shapes.cuts[slot] >= later.shapes.cuts[slot];
    }
    return includes;
  }

  /**
   * Whether a selection by these is right under the later ones too. Lower sampling thresholds and
   * higher cuts only cost time.
   */
  @SuppressWarnings("ArrayEquals")
  public boolean holdUnder(SamplingRules later) {
    return secrets == later.secrets && cached == later.cached;
  }
}
