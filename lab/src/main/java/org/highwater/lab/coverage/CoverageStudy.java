package org.highwater.lab.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.stats.FlowSample;
import org.highwater.agent.stats.RecordSample;
import org.highwater.agent.stats.TrafficForecast;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.policy.Study;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * Holds every query of the mix to the promise that an envelope covers the last whole epoch before
 * the request, in calm epochs and then in a storm. Switches only sample their traffic, with the
 * product's code, and the oracle counts the truth.
 *
 * <p>Each epoch is judged for two moments. A request <em>just after the close</em> comes before the
 * epoch's statistics, so admission has only the earlier ones and any forecasts. A <em>later</em>
 * one has them.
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
            .mapToObj(id -> new SamplingSwitch(id, random.split()))
            .toList();
    study.out().println("| epoch | too low just after the close | without forecasts | later |");
    study.out().println("| --- | --- | --- | --- |");
    List<TrafficStats> kept = new ArrayList<>();
    long tooLow = 0;
    long envelopes = 0;
    for (int next = 0; next < EPOCHS_KEPT + 2 * study.epochs(); next++) {
      int epoch = next;
      List<TrafficStats> before = List.copyOf(kept);
      kept.removeIf(stats -> stats.epoch() <= epoch - EPOCHS_KEPT);
      kept.addAll(switches.parallelStream().map(each -> each.run(traffic, epoch)).toList());
      if (epoch < EPOCHS_KEPT) {
        continue;
      }
      List<TrafficStats> withForecasts = new ArrayList<>(before);
      switches.stream().map(each -> each.told).filter(Objects::nonNull).forEach(withForecasts::add);
      List<Demand> truth = Demand.of(Replay.of(traffic), epoch, catalog.enrolled(), queries);
      long early = tooLow(withForecasts, truth);
      long later = tooLow(kept, truth);
      String phase = epoch < EPOCHS_KEPT + study.epochs() ? "calm" : "storm";
      study.out().printf("| %s | %d | %d | %d |%n", phase, early, tooLow(before, truth), later);
      tooLow += early + later;
      envelopes += 2L * queries.size();
    }
    study
        .out()
        .printf("%n%d of %d too low (%.2f%%)%n", tooLow, envelopes, 100.0 * tooLow / envelopes);
    return tooLow <= MAX_TOO_LOW * envelopes;
  }

  private long tooLow(List<TrafficStats> known, List<Demand> truth) {
    AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(study.headroom()));
    policy.refresh(known, catalog);
    return IntStream.range(0, queries.size())
        .filter(i -> !truth.get(i).isInside(policy.assess(queries.get(i), catalog).envelope()))
        .count();
  }

  /** A switch that has no queries, and makes only its statistics and forecasts. */
  private static final class SamplingSwitch {
    private final int id;
    private final RecordSample sample;
    private final SplittableRandom random;
    private final FlowSample flows;
    private final TrafficForecast forecast = new TrafficForecast();
    private long records;
    private long packets;
    private long bytes;

    /** Its last forecast of the epoch that it has run; null if it made none. */
    @Nullable TrafficStats told;

    SamplingSwitch(int id, SplittableRandom random) {
      this.id = id;
      this.random = random;
      sample = new RecordSample();
      flows = new FlowSample(random);
    }

    TrafficStats run(Workload traffic, long epoch) {
      sample.open(records, packets, traffic.switches());
      flows.open(traffic.switches());
      forecast.open(epoch, epoch > 0);
      records = packets = bytes = 0;
      told = null;
      RecordSource source = traffic.source(id, epoch, epoch);
      RecordBatch batch = new RecordBatch();
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        forecast.saw(batch, 0, batch.size);
        sample.offer(batch, 0, batch.size, random);
        flows.offer(batch, 0, batch.size);
        records += batch.size;
        for (int row = 0; row < batch.size; row++) {
          packets += batch.packets[row];
          bytes += batch.bytes[row];
        }
        StatsMessage.Builder due = forecast.due(batch.timeMs[batch.size - 1], () -> soFar(epoch));
        told = due == null ? told : TrafficStatsCodec.decode(due.setDevice(id).build());
      }
      forecast.sealed(soFar(epoch));
      return TrafficStatsCodec.decode(soFar(epoch).setDevice(id).setSamplingRate(1).build());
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
}
