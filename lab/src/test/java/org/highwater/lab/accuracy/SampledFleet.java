package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.TrafficStatsCodec;

/**
 * Routers that sample packets, in front of real meters, admission and merges. The oracle holds the
 * answers to the traffic before sampling.
 */
final class SampledFleet implements AutoCloseable {
  private static final int RECENT_EPOCHS = 3;

  /**
   * @param rate 1 if its switch gets whole flow records
   * @param lostPart of its samples
   */
  record Router(int rate, double lostPart) {}

  private final List<Router> routers;
  private final SplittableRandom random;
  private final List<Meter> meters = new ArrayList<>();
  private final PlanCompiler compiler = new PlanCompiler();
  private final AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
  private final List<TrafficStats> recent = new ArrayList<>();
  private final List<PlannedQuery> admitted = new ArrayList<>();
  private final Map<Long, Cost> booked = new HashMap<>();
  private final Map<Long, List<List<Row>>> played = new HashMap<>();
  private final List<Oracle.Claim> claims = new ArrayList<>();
  private long epoch = Pipeline.EPOCH;
  private LocalMerge merge;

  SampledFleet(List<Router> routers, long seed) {
    this.routers = routers;
    random = new SplittableRandom(seed);
    for (int id = 0; id < routers.size(); id++) {
      int device = id;
      boolean samples = routers.get(id).rate() > 1;
      meters.add(new Meter(id, (_, frame, _) -> merge.add(device, frame), random.split(), samples));
    }
    merge = new LocalMerge(epoch - 1, catalog(), 2, seed);
  }

  /** The query stands from the next epoch on, if it is admitted. */
  Verdict submit(Query query) {
    Verdict verdict = policy.assess(query, catalog());
    if (verdict instanceof Verdict.Admitted fits) {
      long number = admitted.size() + 1L;
      Plan sharing = fits.ownMeasurement() ? Plan.NONE : catalog().plan();
      booked.put(number, fits.cost());
      admitted.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, sharing),
              fits.envelope(),
              epoch,
              PlannedQuery.STANDING,
              number + 1,
              number + 1));
    }
    return verdict;
  }

  void setWireVersion(int version) {
    meters.forEach(meter -> meter.setWireVersion(version));
  }

  PlannedQuery queryOf(Answer answer) {
    return admitted.get((int) answer.query() - 1);
  }

  /**
   * Runs one epoch, and returns its answers.
   *
   * @param traffic by router, trains of packets of one size
   */
  List<Answer> play(List<List<Row>> traffic) {
    Catalog catalog = catalog();
    merge.close();
    merge = merge.next(catalog);
    played.put(epoch, traffic);
    for (int id = 0; id < routers.size(); id++) {
      Meter meter = meters.get(id);
      meter.open(epoch, catalog.plan(), compiler.compile(catalog.plan(), epoch, id));
      InputSampling sampling = measure(meter, routers.get(id), traffic.get(id));
      meter.seal(new InputQuality(true, sampling));
      recent.add(
          TrafficStatsCodec.decode(
              TrafficStatsCodec.put(sampling, meter.stats()).setDevice(id).build()));
    }
    epoch++;
    recent.removeIf(stats -> stats.epoch() < epoch - RECENT_EPOCHS);
    policy.refresh(List.copyOf(recent), catalog);
    List<Answer> answers = merge.merge();
    answers.forEach(answer -> claims.add(new Oracle.Claim(queryOf(answer).query(), answer)));
    return answers;
  }

  private InputSampling measure(Meter meter, Router router, List<Row> trains) {
    int rate = router.rate();
    if (rate == 1) {
      Pipeline.measure(meter, trains, null);
      return InputSampling.NONE;
    }
    List<Row> samples = new ArrayList<>();
    long lostPackets = 0;
    long jumboBytes = 0;
    for (Row train : trains) {
      long size = train.bytes() / train.packets();
      for (long at = skipped(rate); at < train.packets(); at += 1 + skipped(rate)) {
        if (random.nextDouble() < router.lostPart()) {
          lostPackets += rate;
        } else {
          jumboBytes += size > InputSampling.STANDARD_PACKET_BYTES ? rate * size : 0;
          samples.add(
              new Row(0, train.srcLow(), 0, train.dstLow(), train.header(), rate, rate * size));
        }
      }
    }
    Pipeline.measure(meter, samples, null);
    return new InputSampling(rate, InputSampling.JUMBO_PACKET_BYTES, jumboBytes, lostPackets);
  }

  /** Geometrically distributed. */
  private long skipped(int rate) {
    return (long) (random.nextExponential() / -Math.log1p(-1.0 / rate));
  }

  /** Of all answers so far. */
  List<Oracle.Wrong> wrong() {
    Replay replay =
        (device, at, consumer) -> Pipeline.inBatches(played.get(at).get(device), consumer);
    return new Oracle(replay, 10_000).check(claims);
  }

  private Catalog catalog() {
    Plan plan = new Plan(admitted.size() + 1L, 1, 0, 7, routers.size(), List.copyOf(admitted));
    DeviceSet all = DeviceSet.parse("0-" + (routers.size() - 1));
    return new Catalog(plan, all, List.of(), Set.of(), FleetChanges.NONE, Map.copyOf(booked));
  }

  @Override
  public void close() {
    merge.close();
  }
}
