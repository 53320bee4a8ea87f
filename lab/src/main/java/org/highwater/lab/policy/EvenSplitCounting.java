package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.highwater.agent.classify.Classifier;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SlotLists;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Plan;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * The textbook switch: every sum gets the same number of counters for a Misra-Gries summary, and
 * reports what is above its local threshold at the close. It writes the product's frames and
 * declares its slack, so the product's coordinators answer for it. It has no distinct counts.
 */
final class EvenSplitCounting implements Counting {
  private record Key(long srcHigh, long srcLow, long dstHigh, long dstLow, long header) {}

  private static final class Table {
    final Map<Key, long[]> counts = new HashMap<>();
    long mass;
    long slack;
  }

  private final FrameBuilder frames;
  private final BlockBuilder block = new BlockBuilder();
  private final Classifier.Scratch scratch = new Classifier.Scratch();

  @SuppressWarnings("NullAway.Init")
  private Plan plan;

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan program;

  private Table @Nullable [] tables;

  private int countersEach;
  private long epoch;
  private long records;
  private long packets;
  private long bytes;

  EvenSplitCounting(FrameBuilder.Output output) {
    frames = new FrameBuilder(output);
  }

  @Override
  public void open(long newEpoch, Plan newPlan, CompiledPlan next) {
    epoch = newEpoch;
    plan = newPlan;
    program = next;
    tables = new Table[next.sums.length];
    Arrays.setAll(tables, slot -> new Table());

    // Two are its mass and its slack.
    countersEach = Math.max(2, Budgets.COUNTERS / Math.max(1, tables.length) - 2);
    records = 0;
    packets = 0;
    bytes = 0;
    frames.open(epoch);
  }

  @Override
  public void measure(RecordBatch batch, int from, int to) {
    for (int row = from; row < to; row++) {
      records++;
      packets += batch.packets[row];
      bytes += batch.bytes[row];
      take(batch, program.classes - 1, row);
    }
    program.classifier.classify(
        batch, from, to, scratch, (hits, count) -> take(batch, hits, count));
  }

  private void take(RecordBatch batch, int[] hits, int count) {
    for (int i = 0; i < count; i++) {
      take(batch, hits[i] >>> Byte.SIZE, hits[i] & 0xff);
    }
  }

  private void take(RecordBatch batch, int someClass, int row) {
    SlotLists lists = program.sumLists;
    for (int at = lists.starts()[someClass]; at < lists.starts()[someClass + 1]; at++) {
      int slot = lists.slots()[at];
      count(
          slot,
          batch,
          row,
          program.sums[slot].countsBytes() ? batch.bytes[row] : batch.packets[row]);
    }
  }

  private void count(int slot, RecordBatch batch, int row, long weight) {
    Table table = requireNonNull(tables)[slot];
    table.mass += weight;
    Key key = keyOf(program.sums[slot].key(), batch, row);
    table.counts.computeIfAbsent(key, unused -> new long[1])[0] += weight;
    if (table.counts.size() == countersEach) {
      // Taking off the lowest quarter at once loses little accuracy, and much of the work.
      long[] sorted =
          table.counts.values().stream().mapToLong(count -> count[0]).sorted().toArray();
      long step = sorted[sorted.length / 4];
      table.slack += step;
      table.counts.values().forEach(count -> count[0] -= step);
      table.counts.values().removeIf(count -> count[0] <= 0);
    }
  }

  private static Key keyOf(KeyLayout layout, RecordBatch batch, int row) {
    long header = batch.header[row] & layout.headerMask;
    if (!Header.isV6(header)) {
      return new Key(
          0, (batch.srcLow[row] << 32 | batch.dstLow[row]) & layout.v4Mask, 0, 0, header);
    }
    return new Key(
        batch.srcHigh[row] & layout.srcHighMask,
        batch.srcLow[row] & layout.srcLowMask,
        batch.dstHigh[row] & layout.dstHighMask,
        batch.dstLow[row] & layout.dstLowMask,
        header);
  }

  @Override
  public StatsMessage.Builder seal(InputQuality quality) {
    int reportBytes = 0;
    int held = 0;
    for (int slot = 0; slot < requireNonNull(tables).length; slot++) {
      held += tables[slot].slack > 0 ? countersEach : tables[slot].counts.size();
      reportBytes += tables[slot].mass > 0 ? report(program.sums[slot], tables[slot]) : 0;
    }
    frames.seal(new EpochTrailer(plan.version(), plan.baseVersion(), bytes, packets, 1));
    tables = null;
    return StatsMessage.newBuilder()
        .setEpoch(epoch)
        .setRecords(records)
        .setPackets(packets)
        .setBytes(bytes)
        .setCountersPeak(held)
        .setCountersNeeded(held)
        .setReportBytes(reportBytes);
  }

  private int report(SumSlot sum, Table table) {
    double credit = Double.POSITIVE_INFINITY;
    for (ErrorBudgetAllocator allowance : sum.allowances()) {
      double whole = sum.countsBytes() ? bytes : packets;
      credit = Math.min(credit, allowance.errorBudget(table.mass, whole, 0, plan.switches()));
    }
    long quantum = 1 + (long) Math.max(0, ErrorBudgetAllocator.slackFor(credit) - table.slack);
    long lost = 0;
    for (Map.Entry<Key, long[]> entry : table.counts.entrySet()) {
      Key key = entry.getKey();
      long count = entry.getValue()[0];
      lost = Math.max(lost, count % quantum);
      if (count >= quantum && Header.isV6(key.header)) {
        block.addV6(
            sum.key(),
            key.srcHigh,
            key.srcLow,
            key.dstHigh,
            key.dstLow,
            key.header,
            count / quantum);
      } else if (count >= quantum) {
        block.addV4(sum.key(), key.srcLow, key.header, count / quantum);
      }
    }
    return frames.add(
        sum.id(), block, quantum, new Summary(table.mass, table.slack + lost, 0, 0, 0));
  }
}
