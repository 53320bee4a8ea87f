package org.highwater.agent.early;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.SplittableRandom;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.core.early.EarlyBound;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.CreditList;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.EarlyCredits;
import org.highwater.wire.message.EarlyTuning;

/**
 * Gives credit to one query's keys in one epoch, as {@link EarlyBound} defines it, and finds those
 * that have crossed a local threshold. Light records are sampled by a Poisson process over their
 * weight, so most cost one subtraction.
 */
final class EarlyCounter {

  /** The part of an epoch's reports that may be sent at once. The rest is earned over the epoch. */
  private static final double BURST_PART = 0.5;

  /** The slot of its query's sum. */
  final int sum;

  private final long entryId;
  private final int device;
  private final int fieldsRead;
  private final boolean countsBytes;
  private final KeyLayout layout;
  private final ExtendedKeyFields wideParts;
  private final EarlySettings settings;
  private final EarlyBound bound;
  private final SplittableRandom random;
  private final int keyBytes;
  private final CreditTable table;
  private final ByteSink key = new ByteSink();

  private EarlyTuning.Keys tuning = EarlyTuning.Keys.getDefaultInstance();

  /** The most that one of the router's samples stands for; 0 if it does not sample. */
  private double largestInputSample;

  private double sampleWeight;
  private double sampleCredit;
  private double untilSample;
  private double updatesLeft;

  /** A token bucket. */
  private double reportsLeft;

  private boolean mayHaveDueKeys;
  private int refilledMs;

  /**
   * @param random secret
   */
  EarlyCounter(
      PlannedQuery query,
      int sum,
      EarlySettings settings,
      int entries,
      KeyLayout layout,
      ExtendedKeyFields wideParts,
      int device,
      SplittableRandom random) {
    this.sum = sum;
    this.settings = settings;
    this.layout = layout;
    this.wideParts = wideParts;
    this.device = device;
    this.random = random;
    entryId = query.entryId();
    fieldsRead = UnknownFields.readBy(query.query(), device);
    countsBytes = query.query().measure().kind() == Measure.Kind.BYTES;
    bound = settings.bound();
    keyBytes = 1 + Math.max(layout.bytes(false), layout.bytes(true));
    key.reserve(keyBytes);
    table = new CreditTable(entries, keyBytes, random.nextLong());
    reportsLeft = BURST_PART * settings.mostReports();
    sampleAt(bound.sampleWeight());
  }

  private void sampleAt(double weight) {
    sampleWeight = weight;
    sampleCredit = bound.creditOfSample(weight);
    untilSample = weight * random.nextExponential();
    updatesLeft = settings.updatesBeforeThinning();
  }

  boolean mayHaveDueKeys() {
    return mayHaveDueKeys;
  }

  boolean readsAny(int fields) {
    return (fieldsRead & fields) != 0;
  }

  void setInputSampling(InputSampling sampling) {
    double largestPacket = countsBytes ? sampling.largestPacketBytes() : 1;
    largestInputSample = sampling.isSampled() ? sampling.rate() * largestPacket : 0;
  }

  void tune(EarlyTuning all) {
    mayHaveDueKeys = true;
    tuning =
        all.getQueriesList().stream()
            .filter(keys -> keys.getEntry() == entryId)
            .findAny()
            .orElse(EarlyTuning.Keys.getDefaultInstance());
  }

  /** Counts a record that passes the query's filter. */
  void count(RecordBatch batch, int row) {
    double credit = (double) (countsBytes ? batch.bytes[row] : batch.packets[row]);
    if (largestInputSample > 0) {
      credit = bound.creditOfSamples(credit, largestInputSample);
    }
    if (credit >= sampleWeight) {
      add(batch, row, credit);
      return;
    }
    untilSample -= credit;
    if (untilSample < 0) {
      add(batch, row, takeSamples() * sampleCredit);
    }
  }

  /**
   * The same for a record that has passed a gate, where most others were stopped. The process has
   * no memory, so the record's own draw can place its first sample. It has one only if the draw is
   * below its weight over {@link #sampleWeight}, and the gate passes all such records.
   *
   * @param draw uniform in [0, 2^63)
   */
  void count(RecordBatch batch, int row, long draw) {
    double uniform = (double) draw * 0x1p-63;
    if (uniform * sampleWeight <= (double) (countsBytes ? batch.bytes[row] : batch.packets[row])) {
      double ofOtherRecords = untilSample / sampleWeight;
      untilSample = -sampleWeight * Math.log1p(-uniform);
      count(batch, row);
      untilSample = ofOtherRecords * sampleWeight;
    }
  }

  /** One sample is taken for so much weight. It never falls. */
  double sampleWeight() {
    return sampleWeight;
  }

  private int takeSamples() {
    int samples = 0;
    for (; untilSample < 0; samples++) {
      untilSample += sampleWeight * random.nextExponential();
    }
    return samples;
  }

  private void add(RecordBatch batch, int row, double credit) {
    long header = batch.header[row];
    key.clear();
    if (Header.isV6(header & layout.headerMask)) {
      layout.writeV6(
          key.oneByte(1),
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          header);
    } else {
      layout.writeV4(key.oneByte(0), batch.srcLow[row] << 32 | batch.dstLow[row], header);
    }
    if (layout.isWide()) {
      layout.writeWide(
          key,
          wideParts.ingress(device, batch, row),
          wideParts.labels(batch, row),
          layout.networks(batch, row),
          layout.egress(batch, row));
    }
    Arrays.fill(key.array(), key.size(), keyBytes, (byte) 0);
    table.add(key.array(), credit);
    mayHaveDueKeys = true;
    if (--updatesLeft < 0) {
      sampleAt(2 * sampleWeight);
    }
  }

  /**
   * Takes the keys that are due. If the limits allow only some, those that have grown most go
   * first.
   *
   * @param elapsedMs since the epoch's start
   */
  EarlyCredits report(int elapsedMs, int switches, int mostBytes) {
    refill(elapsedMs);
    long most = Math.min((long) reportsLeft, mostBytes / (keyBytes + EarlySettings.REPORT_BYTES));
    ByteSink list = new ByteSink();
    BitSet due = due(switches);
    mayHaveDueKeys = due.cardinality() > most;
    due.stream()
        .boxed()
        .sorted(Comparator.comparingDouble(entry -> table.reported(entry) - table.credit(entry)))
        .limit(most)
        .forEachOrdered(entry -> write(entry, list));
    return EarlyCredits.newBuilder()
        .setEntry(entryId)
        .setTilt(bound.tilt())
        .setKeys(list.toByteString())
        .build();
  }

  private void refill(int elapsedMs) {
    int untilMs = Math.clamp(elapsedMs, refilledMs, Epochs.LENGTH_MS);
    double earned = (1 - BURST_PART) * (untilMs - refilledMs) / Epochs.LENGTH_MS;
    double most = settings.mostReports();
    reportsLeft = Math.min(reportsLeft + earned * most, BURST_PART * most);
    refilledMs = untilMs;
  }

  private BitSet due(int switches) {
    BitSet due = new BitSet();
    for (int entry = 0; entry < table.size(); entry++) {
      if (table.credit(entry) > table.reported(entry)
          && steps(entry, table.credit(entry)) > steps(entry, table.reported(entry))) {
        due.set(entry);
      }
    }
    for (ByteString watched : tuning.getWatchedList()) {
      int entry = find(watched);
      if (entry != CreditTable.ABSENT
          && table.credit(entry) - table.reported(entry) >= settings.watchedStep(switches)) {
        due.set(entry);
      }
    }
    tuning.getProvenList().stream()
        .mapToInt(this::find)
        .filter(entry -> entry != CreditTable.ABSENT)
        .forEach(due::clear);
    return due;
  }

  private int find(ByteString packed) {
    return table.find(Arrays.copyOf(packed.toByteArray(), keyBytes));
  }

  /** The local thresholds up to this credit. On average that is the credit divided by the step. */
  private double steps(int entry, double credit) {
    return Math.floor(credit / settings.step() + table.phase(entry));
  }

  private void write(int entry, ByteSink list) {
    table.writeKey(entry, 1 + layout.bytes(table.firstByte(entry) == 1), list);
    CreditList.writeCredit(list, table.credit(entry), steps(entry, table.credit(entry)));
    table.markReported(entry);
    reportsLeft--;
  }
}
