package org.highwater.lab.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.policy.Study;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * Holds every query of the mix to the promise that an envelope covers the last whole epoch before
 * the request, in calm epochs and then in a storm. Switches only sample their traffic, with the
 * product's code, and the oracle counts the truth.
 */
public final class CoverageStudy {
  /** As many as a coordinator keeps of each switch. */
  private static final int EPOCHS_KEPT = 3;

  private static final double MAX_TOO_LOW = 0.02;

  private final Study study;
  private final Workload traffic;
  private final Catalog catalog;
  private final List<Query> queries;

  public CoverageStudy(Study study) {
    this.study = study;
    traffic =
        study
            .workload()
            .with(new Event(Event.Kind.STORM_UP, EPOCHS_KEPT + study.epochs(), Event.FOREVER));
    int switches = traffic.switches();
    catalog =
        new Catalog(
            new Plan(1, 1, 0, 0, switches, List.of()),
            DeviceSet.parse("0-" + (switches - 1)),
            List.of(),
            Set.of());
    queries =
        new StandardMix(traffic, study.queries())
            .initial().stream().map(StandardMix.Entry::query).toList();
  }

  /** Returns whether at most 2% of all envelopes were too low. */
  public boolean run() {
    SplittableRandom random = new SplittableRandom(~traffic.seed());
    List<SamplingSwitch> switches =
        IntStream.range(0, traffic.switches())
            .mapToObj(id -> new SamplingSwitch(id, traffic.switches(), random.split()))
            .toList();
    study.out().println("| epoch | too low | if requests did not wait for its statistics |");
    study.out().println("| --- | --- | --- |");
    List<TrafficStats> kept = new ArrayList<>();
    long tooLow = 0;
    long envelopes = 0;
    for (int next = 0; next < EPOCHS_KEPT + 2 * study.epochs(); next++) {
      int epoch = next;
      List<TrafficStats> before = List.copyOf(kept);
      kept.removeIf(stats -> stats.epoch() <= epoch - EPOCHS_KEPT);
      kept.addAll(
          switches.parallelStream()
              .map(each -> each.run(traffic.source(each.id, epoch, epoch), epoch))
              .toList());
      if (epoch < EPOCHS_KEPT) {
        continue;
      }
      List<Demand> truth = Demand.of(Replay.of(traffic), epoch, catalog.enrolled(), queries);
      long low = tooLow(policyFor(kept), truth);
      String phase = epoch < EPOCHS_KEPT + study.epochs() ? "calm" : "storm";
      study.out().printf("| %s | %d | %d |%n", phase, low, tooLow(policyFor(before), truth));
      tooLow += low;
      envelopes += queries.size();
    }
    study
        .out()
        .printf("%n%d of %d too low (%.2f%%)%n", tooLow, envelopes, 100.0 * tooLow / envelopes);
    return tooLow <= MAX_TOO_LOW * envelopes;
  }

  private AdmissionPolicy policyFor(List<TrafficStats> known) {
    AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(study.headroom()));
    policy.refresh(known, catalog);
    return policy;
  }

  private long tooLow(AdmissionPolicy policy, List<Demand> truth) {
    return IntStream.range(0, queries.size())
        .filter(i -> !truth.get(i).isInside(policy.assess(queries.get(i), catalog).envelope()))
        .count();
  }
}
