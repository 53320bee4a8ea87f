package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.AbsentRouting;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * Samples the rest of the epoch in which a switch starts. The switch cannot contribute to that
 * epoch, but it is enough for a {@link TrafficForecast}.
 */
public final class StartupSample {
  /** Plenty for a forecast, and a full link is not read for nothing. Chosen by judgement. */
  private static final int MAX_RECORDS_A_READ = 131_072;

  private final RecordSource source;
  private final TrafficForecast forecast;
  private final AbsentRouting absent = new AbsentRouting();
  private final SplittableRandom random;
  private final RecordSample sample = new RecordSample();
  private final FlowSample flows;
  private final StatsMessage.Builder totals;
  private final long sinceMs;
  private long untilMs;

  public StartupSample(
      RecordSource source,
      long sinceMs,
      int switches,
      TrafficForecast forecast,
      SplittableRandom random) {
    this.source = source;
    this.forecast = forecast;
    this.sinceMs = sinceMs;
    untilMs = sinceMs;
    totals = StatsMessage.newBuilder().setEpoch(Epochs.at(sinceMs));
    this.random = random;
    flows = new FlowSample(random);
    sample.open(0, 0, switches);
    flows.open(switches);
  }

  /**
   * Takes the records that are due, first those of the batch from this row on.
   *
   * @return the batch's first row that is left
   */
  public int read(RecordBatch batch, int firstRow, long now) {
    long limitMs = Math.min(now + 1, Epochs.closeMs(totals.getEpoch()));
    int row = firstRow;
    for (int budget = MAX_RECORDS_A_READ; budget > 0; budget--) {
      if (row == batch.size) {
        source.read(batch);
        row = 0;
      }
      if (batch.size == 0 || batch.timeMs[row] >= limitMs) {
        untilMs = batch.size == 0 ? Math.min(limitMs, source.completeUntilMs(now)) : limitMs;
        break;
      }
      if (batch.timeMs[row] >= sinceMs) {
        take(batch, row);
      }
      row++;
    }
    return row;
  }

  private void take(RecordBatch batch, int row) {
    untilMs = batch.timeMs[row];
    forecast.sawRecord(untilMs);
    sample.offer(batch, row, row + 1, random);
    flows.offer(batch, row, row + 1);
    absent.note(batch, row, row + 1);
    totals
        .setLackingFields(absent.lately())
        .setRecords(totals.getRecords() + 1)
        .setPackets(totals.getPackets() + plausible(batch.packets[row]))
        .setBytes(totals.getBytes() + plausible(batch.bytes[row]));
  }

  private static long plausible(long count) {
    return count >>> 40 == 0 ? count : 0;
  }

  /** Null if none is due. */
  public StatsMessage.@Nullable Builder forecast() {
    return forecast.due(
        untilMs,
        () -> {
          StatsMessage.Builder stats = totals.clone();
          sample.addTo(stats);
          flows.addTo(stats, sample.capacity() / 2);
          return stats;
        });
  }
}
