package org.highwater.coordinator.admit;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.highwater.coordinator.catalog.Catalog;
import org.highwater.coordinator.catalog.Fleet;
import org.highwater.core.flow.SwitchCensus;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a query fits the budgets beside the standing ones, and keeps its {@link Assessor}
 * up with the traffic. Safe for any thread. docs/admission.md explains the model.
 */
public final class Admission implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /** By then the censuses are in and the epoch's answers are out, so a study delays nothing. */
  private static final int STUDY_AFTER_CLOSE_MS = 2_000;

  private static final int POLL_MS = 100;

  private final Assessor assessor;
  private final Fleet fleet;
  private final Supplier<Catalog> catalog;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread daemon = new Thread(task, "admission");
            daemon.setDaemon(true);
            return daemon;
          });

  private long studiedRound = -1;
  private boolean sawTraffic;

  private Admission(AdmissionSettings settings, Fleet fleet, Supplier<Catalog> catalog) {
    assessor = new Assessor(settings);
    this.fleet = fleet;
    this.catalog = catalog;
  }

  /** Starts the thread that studies each epoch's traffic, off the request path. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static Admission start(
      AdmissionSettings settings, Fleet fleet, Supplier<Catalog> catalog) {
    Admission admission = new Admission(settings, fleet, catalog);
    admission.thread.scheduleWithFixedDelay(admission::poll, 0, POLL_MS, TimeUnit.MILLISECONDS);
    return admission;
  }

  /** Saves nothing. Takes about a millisecond, but may block, so keep it off an event loop. */
  public Verdict assess(Query query, Catalog catalog) {
    return assessor.assess(query, catalog);
  }

  public Capacity capacity(Catalog catalog) {
    return assessor.capacity(catalog);
  }

  private void poll() {
    try {
      long round = Epochs.at(fleet.clusterTimeMs() - STUDY_AFTER_CLOSE_MS);
      if (round == studiedRound && sawTraffic) {
        return;
      }
      List<SwitchCensus> recent = fleet.recentCensus();
      if (recent.isEmpty() && sawTraffic) {
        // Idle switches send a census too. None at all means that this node was paused or cut off.
        return;
      }
      boolean traffic = recent.stream().anyMatch(census -> census.records() > 0);
      // An idle network admits anything, so its first traffic is not left waiting for the round.
      if (round != studiedRound || traffic) {
        studiedRound = round;
        sawTraffic = traffic;
        assessor.study(recent, catalog.get());
      }
    } catch (RuntimeException e) {
      LOG.error("Could not study the last epoch's traffic; admitting by the one before", e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
