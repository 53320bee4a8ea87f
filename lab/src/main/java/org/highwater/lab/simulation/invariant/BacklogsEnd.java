package org.highwater.lab.simulation.invariant;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.FivePromises;
import org.highwater.lab.check.Promise;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.simulation.cluster.CoordinatorProcess;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.UnhealthyFleet;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;

/**
 * What an unhealthy fleet is owed, whatever its backlogs: every living switch is in every last
 * revision, current answers are whole and on time, epochs are finished, and memory stays flat. No
 * fault excuses a report, since none of them stops a switch. But the lagging switch has live input,
 * and so makes no report while most voters' clocks differ from its own.
 */
public final class BacklogsEnd implements Invariant {
  /** The run's calm end, whose two halves must need the same memory. */
  public static final int CALM_MS = 60_000;

  /** A coordinator has switches again so many epochs after a pause. The docs say two or three. */
  private static final int RETURN_EPOCHS = 6;

  private record Sample(long heldBytes, List<Host> homes) {}

  private final UnhealthyFleet fleet;
  private final NavigableMap<Long, Sample> samples = new TreeMap<>();

  /** Watches the cluster from now on, once a second. */
  public BacklogsEnd(SimulatedCluster cluster, UnhealthyFleet fleet) {
    this.fleet = fleet;
    cluster.timeline.after(1_000, () -> sample(cluster));
  }

  private void sample(SimulatedCluster cluster) {
    samples.put(
        cluster.timeline.nowMs(),
        new Sample(
            cluster.coordinators.stream()
                .mapToLong(CoordinatorProcess::heldBytes)
                .max()
                .orElseThrow(),
            cluster.coordinators.stream()
                .filter(each -> fleet.healthy().stream().anyMatch(each::isHomeOf))
                .map(each -> each.host)
                .toList()));
    cluster.timeline.tell(
        () ->
            "first_revisable_epoch is %s; a coordinator holds up to %,d bytes; the homes are %s"
                .formatted(
                    Timeline.epochLabel(cluster.seen.firstRevisableEpoch()),
                    samples.lastEntry().getValue().heldBytes(),
                    samples.lastEntry().getValue().homes()));
    cluster.timeline.after(1_000, () -> sample(cluster));
  }

  @Override
  public void check(Evidence run, Findings findings) {
    long firstRevisable = run.seen.firstRevisableEpoch();
    long lastFaultEpoch = Epochs.at(run.faults.endMs());
    findings.check(
        Promise.BACKLOG_ENDS,
        firstRevisable > lastFaultEpoch,
        "first_revisable_epoch is still %s, %d s after the last fault",
        Timeline.epochLabel(firstRevisable),
        (run.endMs - run.faults.endMs()) / 1_000);
    long judgedBelow = Math.max(firstRevisable, lastFaultEpoch + 1);
    new FivePromises(run.history, new SimulatedTerms(run), findings)
        .checkNotLost(
            answer ->
                answer.name.epoch() < judgedBelow
                    ? owedTo(answer.name.epoch(), run)
                    : DeviceSet.EMPTY);
    run.history.forEachAnsweredEpoch(
        (epoch, firsts) -> {
          checkPresent(run, epoch, firsts, findings);
          for (PublishedAnswer first : firsts) {
            PublishedAnswer last = run.history.lastRevision(first);
            findings.check(
                Promise.ENVELOPE,
                !last.status.equals("degraded"),
                "%s: the last revision of %s is degraded: %s",
                Timeline.epochLabel(epoch),
                first.name.query(),
                last.reason);
          }
        });
    checkMemory(run, findings);
    run.faults.all().stream()
        .filter(fault -> fault.kind() == FaultKind.PAUSE_COORDINATOR)
        .forEach(pause -> checkHome(run, pause, findings));
  }

  private DeviceSet owedTo(long epoch, Evidence run) {
    long sealedMs = Epochs.closeMs(epoch) + UnhealthyFleet.LAG_MS;
    boolean doubtsItsClock =
        run.faults.during(sealedMs - Epochs.LENGTH_MS, sealedMs).stream()
            .map(Fault::kind)
            .anyMatch(
                kind -> kind == FaultKind.SLOW_VOTER_CLOCKS || kind == FaultKind.FAST_VOTER_CLOCKS);
    return doubtsItsClock ? fleet.healthy() : fleet.living();
  }

  /**
   * An epoch is current from two epochs after a majority's return. The one in which a coordinator
   * fails is left to the other scenarios, since it is the failover that decides it.
   */
  private void checkPresent(
      Evidence run, long epoch, List<PublishedAnswer> firsts, Findings findings) {
    long fromMs = Epochs.startMs(epoch - 1);
    long deadlineMs = Epochs.closeMs(epoch) + Epochs.DEADLINE_MS;
    List<Fault> faults = run.faults.during(fromMs, deadlineMs);
    if (!run.leaveAMajority(faults)
        || faults.stream().anyMatch(fault -> fault.failures() > 0 && fault.startMs() >= fromMs)) {
      return;
    }
    for (PublishedAnswer first : firsts) {
      List<Integer> lacked =
          fleet.healthy().minus(first.contributors).stream()
              .filter(id -> !Faults.impair(faults, run.cluster.switches.get(id)))
              .boxed()
              .toList();
      findings.check(
          Promise.PRESENT,
          lacked.isEmpty() && first.firstReadMs <= deadlineMs,
          "%s: the first answer of %s took %d ms, and lacks the healthy switches %s",
          Timeline.epochLabel(epoch),
          first.name.query(),
          first.firstReadMs - first.closeMs(),
          lacked);
    }
  }

  private void checkMemory(Evidence run, Findings findings) {
    long earlier = mostHeldBytes(run.endMs - CALM_MS, run.endMs - CALM_MS / 2);
    long later = mostHeldBytes(run.endMs - CALM_MS / 2, run.endMs);
    findings.check(
        Promise.MEMORY_FLAT,
        later <= earlier + 2 * fleet.epochBytes(),
        "in the last 30 s a coordinator held %d bytes of reports, after %d in the 30 s before",
        later,
        earlier);
  }

  private long mostHeldBytes(long fromMs, long toMs) {
    return samples.subMap(fromMs, toMs).values().stream()
        .mapToLong(Sample::heldBytes)
        .max()
        .orElseThrow();
  }

  private void checkHome(Evidence run, Fault pause, Findings findings) {
    Host paused = pause.impaired().getFirst();
    long dueMs = pause.endMs() + (long) RETURN_EPOCHS * Epochs.LENGTH_MS;
    if (samples.lowerEntry(pause.startMs()).getValue().homes().contains(paused)
        && Faults.failures(run.faults.during(pause.startMs(), dueMs)) == 1) {
      findings.check(
          Promise.HOMES,
          samples.floorEntry(dueMs).getValue().homes().contains(paused),
          "%s is the home of no switch at %s",
          paused,
          Timeline.label(dueMs));
    }
  }
}
