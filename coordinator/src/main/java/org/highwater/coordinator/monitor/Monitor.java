package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.highwater.admission.decision.Admission;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Site;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;

/**
 * Keeps the metrics about the service as a whole: its answers, its fleet and its budgets. They are
 * worked out once an epoch, after the answers' deadline, so neither this nor a scrape delays those.
 */
public final class Monitor implements AutoCloseable {

  /** A twentieth of an epoch, so the work starts soon after the deadline. */
  private static final long POLL_MS = 250;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "monitor"));
  private long sampledEpoch;

  private Monitor() {}

  /**
   * @param recovered false while the log is replayed, whose old answers are no news
   * @param afterAnswers is run each epoch, once admission has heard that epoch's answers
   */
  public static Monitor start(
      ClusterState state,
      BooleanSupplier recovered,
      Fleet fleet,
      Admission admission,
      Supplier<DeviceSet> missing,
      Runnable afterAnswers,
      MeterRegistry metrics) {
    AnswerMeters answers = new AnswerMeters(state, admission::hear, metrics);
    state.onPublished(() -> answers.published(fleet.clusterTimeMs(), recovered.getAsBoolean()));
    FleetMeters devices = new FleetMeters(metrics);
    SiteMeters sites = new SiteMeters(metrics);
    BudgetMeters budgets = new BudgetMeters(metrics);
    DoubleConsumer outside =
        Gauges.settable(
            metrics,
            "highwater.queries.outside.envelope",
            "Standing queries whose last answer had more traffic than their envelope");
    DoubleConsumer implausible =
        Gauges.settable(
            metrics,
            "highwater.switches.implausible",
            "Switches whose statistics or progress are not believed");
    DoubleConsumer slow =
        Gauges.settable(
            metrics,
            "highwater.switches.slow",
            "Switches that sealed each of the last two epochs over 500 ms late");
    Runnable sample =
        () -> {
          answers.sample();
          List<Fleet.Device> switches = fleet.devices();
          devices.sample(switches, fleet.peers());
          if (state.catalog().sites().size() > 1) {
            sites.sample(Site.allOf(state.catalog(), fleet, switches), missing.get());
          } else {
            sites.sample(List.of(), DeviceSet.EMPTY);
          }
          budgets.sample(admission.capacity(state.catalog()));
          outside.accept(
              (double)
                  state.catalog().plan().standing().stream()
                      .filter(admission::isOutsideEnvelope)
                      .count());
          implausible.accept(admission.implausible().size());
          slow.accept(fleet.slowSwitches().size());
          afterAnswers.run();
        };
    Monitor monitor = new Monitor();
    PeriodicTask.start(monitor.thread, POLL_MS, () -> monitor.poll(fleet.clusterTimeMs(), sample));
    return monitor;
  }

  private void poll(long nowMs, Runnable sample) {
    long epoch = Epochs.at(nowMs - Epochs.DEADLINE_MS);
    if (epoch != sampledEpoch) {
      sampledEpoch = epoch;
      try {
        sample.run();
      } catch (RuntimeException e) {
        RepeatedFailures.OF_THIS_PROCESS.note("Working out an epoch's metrics", e);
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
