package org.highwater.traffic.sflow;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.highwater.traffic.decode.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Follows the samplers of one sub-agent, and finds the samples that were lost inside it. Those show
 * as skipped sample numbers, as a rise of the stated drops, or in the {@link SamplePool}.
 */
public final class Samplers {
  /** Chosen, not measured: more ports than one sub-agent has. */
  static final int MAX_SAMPLERS = 4_096;

  /** Chosen, not measured: a sample that is no further behind was overtaken or repeated. */
  private static final int MAX_OVERTAKEN = 16;

  /**
   * Chosen, not measured: so many different numbers in a row show that an equal one is a repeat. An
   * agent may also leave its numbers at 0, or give one to a whole batch.
   */
  private static final int PROVING_CHANGES = 32;

  /** A count of drops that is stuck here would hide all further ones. */
  private static final long MAX_DROPS = 0xFFFF_FFFFL;

  /**
   * What a sample shows of the time since its sampler's last, which arrived at {@code sinceMs}.
   *
   * @param skipped the numbers between the two
   * @param dropped by the agent's own count, or by its pool
   * @param mayBeRepeated whether this sample's number has been passed already
   * @param unbounded why an unknown number of samples may be lacking too; usually null
   */
  public record Gap(
      long sinceMs,
      long skipped,
      long dropped,
      boolean mayBeRepeated,
      @Nullable Counter unbounded) {
    static final Gap NONE = new Gap(0, 0, 0, false, null);
  }

  private static final class Sampler {
    final SamplePool pool = new SamplePool();
    int number;
    long drops;
    long heardMs;

    /** How often in a row its number has changed, up to {@link #PROVING_CHANGES}. */
    int changes;
  }

  /** The one that has been silent for longest is first. */
  private final Long2ObjectLinkedOpenHashMap<Sampler> byId = new Long2ObjectLinkedOpenHashMap<>();

  /** Whether all numbers so far fit one series for the whole sub-agent, in place of one each. */
  private boolean oneSeries = true;

  private @Nullable Sampler last;

  /**
   * Takes the next sample.
   *
   * @param breaks changes whenever datagrams are lost
   */
  public Gap follow(FlowSample sample, long breaks, long nowMs) {
    Sampler sampler = byId.getAndMoveToLast(sample.sampler);
    Counter unbounded = null;
    int step = 1;
    if (sampler == null) {
      sampler = new Sampler();
      sampler.drops = sample.drops;
      sampler.heardMs = nowMs;
      unbounded = sample.drops > 0 ? Counter.EXPORTER_DROPS : null;
      byId.put(sample.sampler, sampler);
      oneSeries &= last == null || sample.number - last.number == 1;
    } else {
      step = step(sampler, sample.number);
    }
    boolean behind = step <= 0 && step >= -MAX_OVERTAKEN && sample.number != 1;
    if (step < 0 && !behind) {
      unbounded = Counter.SEQUENCE_GAPS;
    }
    long skipped = Math.max(0, step - 1L);
    long dropped = Math.max(0, sample.drops - sampler.drops);
    SamplePool.Finding pool =
        sampler.pool.follow(sample.pool, sample.rate, skipped + dropped, breaks);
    if (pool.unbalanced() || sample.drops < sampler.drops || sample.drops == MAX_DROPS) {
      unbounded = Counter.EXPORTER_DROPS;
    }
    if (byId.size() > MAX_SAMPLERS) {
      // What the forgotten sampler loses goes unseen.
      byId.removeFirst();
      unbounded = Counter.SAMPLERS_TOO_MANY;
    }
    long lost = dropped + pool.lost();
    Gap gap =
        skipped == 0 && lost == 0 && !behind && unbounded == null
            ? Gap.NONE
            : new Gap(sampler.heardMs, skipped, lost, behind, unbounded);
    sampler.number = behind ? sampler.number : sample.number;
    sampler.drops = sample.drops;
    sampler.heardMs = nowMs;
    last = sampler;
    return gap;
  }

  private int step(Sampler sampler, int number) {
    boolean numbered = sampler.changes == PROVING_CHANGES;
    if (!numbered) {
      sampler.changes = number == sampler.number ? 0 : sampler.changes + 1;
    }
    if (oneSeries && last != null && last != sampler) {
      oneSeries = number - last.number > 0;
      if (oneSeries) {
        return number - last.number;
      }
    }
    return numbered || number != sampler.number ? number - sampler.number : 1;
  }
}
