package org.highwater.lab.coverage;

import java.util.SplittableRandom;
import org.highwater.agent.stats.FlowSample;
import org.highwater.agent.stats.RecordSample;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;

/** A switch that has no queries, and makes only its statistics. */
final class SamplingSwitch {
  final int id;
  private final int switches;
  private final RecordSample sample;
  private final SplittableRandom random;
  private final FlowSample flows;
  private long records;
  private long packets;
  private long bytes;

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
    records = packets = bytes = 0;
    RecordBatch batch = new RecordBatch();
    for (source.read(batch); batch.size > 0; source.read(batch)) {
      measure(batch);
    }
    return TrafficStatsCodec.decode(soFar(epoch).setDevice(id).setSamplingRate(1).build());
  }

  private void measure(RecordBatch batch) {
    sample.offer(batch, 0, batch.size, random);
    flows.offer(batch, 0, batch.size);
    records += batch.size;
    for (int row = 0; row < batch.size; row++) {
      packets += batch.packets[row];
      bytes += batch.bytes[row];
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
