package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.AbsentRouting;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.message.StatsMessage;

/**
 * What a switch learns from every record of an epoch, whether a query samples it or not: the
 * samples for admission, and the routing fields that were absent. The order of the records does not
 * matter to any of them. So a gate offers the records that it sees, the meter offers the others,
 * and the samples are those of a switch without a gate. Any thread may call it.
 */
public final class TrafficSamples {
  private final AbsentRouting absent = new AbsentRouting();
  private final RecordSample records = new RecordSample();
  private final FlowSample flows;

  /**
   * @param random used only by the thread that calls {@link #open}
   */
  public TrafficSamples(SplittableRandom random) {
    flows = new FlowSample(random);
  }

  /** Starts an epoch, in a fleet of so many switches. */
  public synchronized void open(long recordsLastEpoch, long packetsLastEpoch, int switches) {
    records.open(recordsLastEpoch, packetsLastEpoch, switches);
    flows.open(switches);
    absent.open();
  }

  public synchronized int counters() {
    return records.counters() + flows.counters();
  }

  /** The part of {@link #offer} that changes nothing, and needs no lock. */
  public void thin(RecordBatch batch, int from, int to, FlowSample.Rows into) {
    flows.thin(batch, from, to, into);
  }

  /**
   * @param thinned by {@link #thin}
   * @param random the calling thread's own
   */
  public synchronized void offer(
      RecordBatch batch, int from, int to, FlowSample.Rows thinned, SplittableRandom random) {
    absent.note(batch, from, to);
    records.offer(batch, from, to, random);
    flows.offer(batch, from, to, thinned);
  }

  /** About how many address pairs the epoch has had. */
  public synchronized long addressPairs() {
    return flows.pairs();
  }

  /** The routing fields that some record of the epoch lacked. */
  public synchronized int absentFields() {
    return absent.inEpoch();
  }

  /** Adds the samples to statistics that have their count of records. */
  public synchronized void addTo(StatsMessage.Builder stats, int switches) {
    stats.setLackingFields(absent.lately());
    records.addTo(stats);
    int rows = Math.max(records.capacity(), Budgets.sampleSize(stats.getRecords(), switches));
    flows.addTo(stats, rows / 2);
  }
}
