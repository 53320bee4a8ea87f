package org.highwater.lab.coverage;

import java.util.SplittableRandom;
import org.highwater.agent.stats.FlowSample;
import org.highwater.agent.stats.RecordSample;
import org.highwater.agent.stats.TrafficForecast;
import org.highwater.core.catalog.Fleet.Forecast;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/** A switch that has no queries, and makes only its statistics and forecasts. */
final class SamplingSwitch {
  /** A switch measures so much of its traffic at a time. */
  private static final int STEP_MS = 50;

  final int id;
  private final int switches;
  private final RecordSample sample;
  private final SplittableRandom random;
  private final FlowSample flows;
  private final TrafficForecast forecast = new TrafficForecast();
  private long records;
  private long packets;
  private long bytes;

  /** Its last forecast of the epoch that it has run; null if it made none. */
  @Nullable Forecast told;

  SamplingSwitch(int id, int switches, SplittableRandom random) {
    this.id = id;
    this.switches = switches;
    this.random = random;
    sample = new RecordSample();
    flows = new FlowSample(random);
  }

  TrafficStats run(RecordSource source, long epoch) {
    sample.open(records, packets, switches);
    flows.open(switches);
    forecast.open(epoch, epoch > 0);
    records = packets = bytes = 0;
    told = null;
    RecordBatch batch = new RecordBatch();
    for (source.read(batch); batch.size > 0; source.read(batch)) {
      // A light switch's batch covers seconds, which its looks at the traffic must not foresee.
      int from = 0;
      for (int to = 1; to <= batch.size; to++) {
        if (to == batch.size || batch.timeMs[to] >= batch.timeMs[from] + STEP_MS) {
          measure(batch, from, to, epoch);
          from = to;
        }
      }
    }
    forecast.sealed(soFar(epoch));
    return TrafficStatsCodec.decode(soFar(epoch).setDevice(id).setSamplingRate(1).build());
  }

  private void measure(RecordBatch batch, int from, int to, long epoch) {
    forecast.saw(batch, from, to);
    sample.offer(batch, from, to, random);
    flows.offer(batch, from, to);
    records += to - from;
    for (int row = from; row < to; row++) {
      packets += batch.packets[row];
      bytes += batch.bytes[row];
    }
    StatsMessage.Builder due = forecast.due(batch.timeMs[to - 1], () -> soFar(epoch));
    if (due != null) {
      told = new Forecast(id, epoch, due.getPackets(), due.getBytes(), due.getReshaped());
    }
  }

  private StatsMessage.Builder soFar(long epoch) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(epoch)
            .setRecords(records)
            .setPackets(packets)
            .setBytes(bytes);
    sample.addTo(stats);
    flows.addTo(stats, sample.capacity() / 2);
    return stats;
  }
}
