package org.highwater.lab.simulation.invariant;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.score.Usage;
import org.highwater.lab.check.Terms;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SealTimes;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Question;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.Traffic;
import org.highwater.lab.simulation.cluster.Traffic.Flow;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;

/** The terms of a simulated run, from the faults that it caused and the traffic that it made. */
record SimulatedTerms(Evidence run) implements Terms {
  /** Leaves a switch time to reconnect before its report is 30 s late. */
  private static final int BACK_WITHIN_MS = Epochs.LATE_REPORT_MS - 2 * Fault.RECOVERY_MS;

  /** A full uplink's reports fill the send buffer in this time. */
  private static final int BUFFERED_MS =
      1_000 * (Budgets.SEND_BUFFER_BYTES / Budgets.UPLINK_BYTES_PER_SECOND);

  @Override
  public DeviceSet enrolled() {
    return run.cluster.enrolled();
  }

  @Override
  public String describe(long epoch) {
    return Timeline.epochLabel(epoch);
  }

  @Override
  public List<String> owingDeadline(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    List<Fault> faults = run.faults.during(closeMs, closeMs + Epochs.DEADLINE_MS);
    return run.cluster.coordinatorHosts().stream()
        .filter(host -> run.leaveAMajority(faults) && !Faults.impair(faults, host))
        .map(Host::toString)
        .toList();
  }

  @Override
  public DeviceSet owedInRevisionZero(long epoch) {
    long deadlineMs = Epochs.closeMs(epoch) + Epochs.DEADLINE_MS;
    List<Fault> faults = run.faults.during(Epochs.startMs(epoch), deadlineMs);
    return run.leaveAMajority(run.faults.during(Epochs.closeMs(epoch), deadlineMs))
        ? allBut(device -> Faults.impair(faults, device))
        : DeviceSet.EMPTY;
  }

  @Override
  public DeviceSet slowAndSmall(long epoch, DeviceSet owed) {
    SealTimes seals = run.seen.uplinks::sealLateMs;
    return seals.mayBeLeftOut(
        epoch,
        owed,
        enrolled(),
        id -> run.cluster.traffic.flows(id, epoch).stream().mapToLong(Flow::bytes).sum(),
        id -> run.cluster.traffic.flows(id, epoch).stream().mapToLong(Flow::packets).sum());
  }

  /**
   * Pauses and cuts, however many, make a switch late and no more: if it was never killed, and
   * could report within 30 s of the close, it is in the last revision.
   */
  @Override
  public DeviceSet owedInTheEnd(PublishedAnswer answer) {
    long closeMs = answer.closeMs();
    if (closeMs > run.endMs - 10_000) {
      return DeviceSet.EMPTY;
    }
    long startMs = Epochs.startMs(answer.name.epoch());
    List<Fault> faults = run.faults.during(startMs, closeMs + Epochs.LATE_REPORT_MS);
    boolean isLong = faults.stream().anyMatch(fault -> fault.endMs() > closeMs + BACK_WITHIN_MS);
    return allBut(
        device ->
            wasKilled(device, startMs, faults)
                || wasUninformed(answer, device)
                || (isLong && (faults.size() > 1 || Faults.impair(faults, device))));
  }

  /** Those of {@link #owedInTheEnd} that get no more time than the calm after the last fault. */
  DeviceSet owedWithoutBacklogs(PublishedAnswer answer) {
    List<Fault> faults =
        run.faults.during(
            Epochs.startMs(answer.name.epoch()), answer.closeMs() + Epochs.LATE_REPORT_MS);
    return owedInTheEnd(answer).minus(allBut(device -> !mayHaveLongBacklog(device, faults)));
  }

  /**
   * Whether a busy switch may have reached no coordinator for longer than its memory can bridge. On
   * a full uplink, the backlog of any outage can take long.
   */
  private boolean mayHaveLongBacklog(Host device, List<Fault> faults) {
    int id = device.identity().switchId();
    if (!run.cluster.traffic.isBusy(id) && !run.cluster.traffic.isPadding(id)) {
      return false;
    }
    List<Fault> stopping =
        faults.stream().filter(fault -> fault.kind() != FaultKind.NO_MAJORITY).toList();
    // A drain cannot end before the log has a leader again, so it lasts through a fault that it
    // meets.
    boolean meetsADrain =
        stopping.stream()
            .filter(fault -> fault.failures() > 0)
            .flatMap(fault -> run.faults.during(fault.startMs(), fault.endMs()).stream())
            .anyMatch(fault -> fault.kind() == FaultKind.DRAIN_TWO_COORDINATORS);
    boolean allStopped =
        Faults.failures(stopping) + (meetsADrain ? 2 : 0) >= run.cluster.coordinators.size();
    long stoppedMs =
        stopping.stream()
            .filter(f -> f.impaired().contains(device) || (allStopped && f.failures() > 0))
            .mapToLong(fault -> fault.endMs() + Fault.RECOVERY_MS - fault.startMs())
            .sum();
    return stoppedMs > BUFFERED_MS
        || (run.cluster.scenario == Scenario.FULL_UPLINKS && !run.leaveAMajority(faults));
  }

  /**
   * Whatever befalls the coordinators, and for however long, only these excuse a switch: its own
   * death or long absence, or a query that it had not heard of.
   */
  DeviceSet owedAfterEveryBacklog(PublishedAnswer answer) {
    long startMs = Epochs.startMs(answer.name.epoch());
    long backByMs = answer.closeMs() + BACK_WITHIN_MS;
    List<Fault> longAbsences =
        run.faults.during(startMs, backByMs).stream()
            .filter(fault -> fault.kind() != FaultKind.CUT_MINORITY && fault.endMs() > backByMs)
            .toList();
    return allBut(
        device ->
            wasKilled(device, startMs, run.faults.during(startMs, run.endMs))
                || Faults.impair(longAbsences, device)
                || wasUninformed(answer, device));
  }

  /** A restart costs more epochs if the switch then cannot get a plan, or if its clock is wrong. */
  private boolean wasKilled(Host device, long startMs, List<Fault> faults) {
    for (Fault kill : run.faults.all()) {
      if (kill.kind().kills() && kill.impaired().contains(device) && kill.startMs() < startMs) {
        List<Fault> atRestart =
            faults.stream()
                .filter(other -> other.overlaps(kill.endMs(), kill.endMs() + 2_000))
                .toList();
        if (Faults.impair(atRestart, device) || !run.leaveAMajority(atRestart)) {
          return true;
        }
      }
    }
    return Faults.impair(faults.stream().filter(fault -> fault.kind().kills()).toList(), device);
  }

  /** A switch that was itself cut off cannot go back for a query that it hears of later. */
  private boolean wasUninformed(PublishedAnswer answer, Host device) {
    Observations.Asked asked = run.asked(answer.parse());
    long startMs = Epochs.startMs(answer.name.epoch());
    return Faults.impair(
            run.faults.during(Math.min(asked.acknowledgedMs(), startMs), startMs), device)
        && run.seen.uplinks.arrivals.stream()
            .anyMatch(
                arrival ->
                    arrival.from() == device
                        && arrival.epoch() == answer.name.epoch()
                        && arrival.planVersion() < asked.planned().addedVersion());
  }

  private DeviceSet allBut(Predicate<Host> isExcused) {
    BitSet ids = new BitSet();
    run.cluster.switches.forEach(
        host -> ids.set(host.identity().switchId(), !isExcused.test(host)));
    return DeviceSet.copyOf(ids);
  }

  @Override
  public Optional<String> objectionToDegraded(PublishedAnswer answer) {
    return isWidenedByAnOutdatedReport(answer)
            || run.cluster.traffic.isBeyondEnvelope(answer.name.epoch())
        ? Optional.empty()
        : Optional.of("is degraded in " + describe(answer.name.epoch()));
  }

  /**
   * A switch cannot measure by a secret or a list that it has not heard of: see docs/protocol.md.
   */
  private boolean isWidenedByAnOutdatedReport(PublishedAnswer answer) {
    return run.cluster.scenario == Scenario.CHANGES
        && answer.name.revision() > 0
        && answer.reason.contains("had not heard of")
        && !run.faults
            .during(Epochs.startMs(answer.parse().windowStartEpoch()), answer.closeMs())
            .isEmpty()
        && Stream.of("a pair may have been counted", "by an older version of a prefix list")
            .anyMatch(answer.reason::contains);
  }

  @Override
  public Set<Long> restartsByList(AcknowledgedQuery query) {
    return Set.of();
  }

  @Override
  public List<Truth> truths(CountedReports reports, List<Oracle.Claim> claims) {
    return claims.stream()
        .map(
            claim ->
                claim.query().isRange()
                    ? truthOfRange(claim, reports)
                    : truthOf(claim.answer(), reports))
        .toList();
  }

  private Truth truthOfRange(Oracle.Claim claim, CountedReports reports) {
    var asked = org.highwater.lab.oracle.Question.about(claim.query(), claim.answer());
    return new Oracle(this::play, 0).truths(reports, List.of(asked)).getFirst();
  }

  /** The ranges read only addresses and bytes. */
  private void play(int device, long epoch, Consumer<RecordBatch> consumer) {
    RecordBatch batch = new RecordBatch();
    for (Traffic.Flow flow : run.cluster.traffic.flows(device, epoch)) {
      batch.add(
          flow.timeMs(), 0, flow.source(), 0, flow.destination(), 0, flow.packets(), flow.bytes());
      if (batch.isFull()) {
        consumer.accept(batch);
        batch.size = 0;
      }
    }
    consumer.accept(batch);
  }

  /** It has the listed keys, and each other that is large enough to be listed or to outrank one. */
  private Truth truthOf(Answer answer, CountedReports reports) {
    Question question = run.asked(answer).question();
    Question.Truth exact = run.truth(question, reports);
    Map<Long, List<Object>> keys = new HashMap<>();
    answer.keys().forEach(listed -> keys.putIfAbsent(Question.keyOf(listed), listed.key()));
    double floor = Objects.requireNonNullElse(answer.unlistedUpper(), Double.POSITIVE_INFINITY);
    for (long key : keys.keySet()) {
      floor = Math.min(floor, exact.values().get(key));
    }
    for (Long2LongMap.Entry entry : exact.values().long2LongEntrySet()) {
      long key = entry.getLongKey();
      if (entry.getLongValue() > Math.min(floor, question.thresholdOf(key, answer.threshold()))) {
        keys.putIfAbsent(key, List.of(key));
      }
    }
    Map<List<Object>, Long> values = new HashMap<>();
    Map<List<Object>, Double> thresholds = new HashMap<>();
    keys.forEach(
        (key, parts) -> {
          values.put(parts, exact.values().get(key.longValue()));
          thresholds.put(parts, question.thresholdOf(key, answer.threshold()));
        });
    Long total = answer.total() == null ? null : exact.total();
    return new Truth(total, answer.threshold(), values, thresholds);
  }

  @Override
  public List<Usage> usages() {
    return run.cluster.switches.stream()
        .map(
            device -> {
              Uplinks.Use use = run.seen.uplinks.of(device);
              return new Usage(
                  device.toString(), use.countersPeak(), Byte.SIZE * use.peakBytesPerSecond());
            })
        .toList();
  }
}
