package org.highwater.core.flow;

import java.util.List;

/**
 * What one switch says about one epoch, apart from its reports.
 *
 * @param sample drawn uniformly from the epoch's records; busy switches send more
 * @param flowSample drawn uniformly from its different flows, with no packets or bytes
 * @param flows about how many different combinations of addresses, ports and flags it saw
 * @param addressPairs about how many different pairs of addresses
 * @param countersPeak the most counters that it held at once
 * @param countersNeeded counters still in use right after making room, at the worst moment: what
 *     the plan needs there, as opposed to what it was lent
 * @param reportBytes the size of the epoch's reports
 * @param sampledPairs pairs reported for distinct counts
 * @param throttled how many measurements were coarsened to keep a budget
 * @param samplingRate 1 if the switch sees every packet; n if its input is a 1 in n sample
 * @param helpers how many threads it may start beside its own
 * @param forecast whether it is scaled up from part of the epoch, and says nothing of budgets
 */
public record SwitchCensus(
    int device,
    long epoch,
    long planVersion,
    long records,
    long packets,
    long bytes,
    List<SampledRecord> sample,
    List<SampledRecord> flowSample,
    long flows,
    long addressPairs,
    int countersPeak,
    int countersNeeded,
    int reportBytes,
    int sampledPairs,
    int throttled,
    int samplingRate,
    int helpers,
    boolean forecast) {
  /** From so many records an epoch a switch is busy: it tells progress and is tuned more often. */
  public static final int BUSY_RECORDS = 40_000;

  private static final int FRESH_EPOCHS = 4;

  /** Whether it still describes the switch. */
  public boolean isFreshIn(long currentEpoch) {
    return epoch >= currentEpoch - FRESH_EPOCHS;
  }
}
