package org.highwater.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.Admission;
import org.highwater.aggregation.report.ReportPath;
import org.highwater.consensus.supervisor.RatisLog;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.coordinator.api.AnswersFirst;
import org.highwater.coordinator.api.ApiServer;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.endpoint.Health;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.history.HistoryKeeper;
import org.highwater.coordinator.incident.IncidentRecorder;
import org.highwater.coordinator.maintenance.PeriodicCommands;
import org.highwater.coordinator.maintenance.RevokedClaims;
import org.highwater.coordinator.monitor.CertificateMeters;
import org.highwater.coordinator.monitor.Monitor;
import org.highwater.coordinator.monitor.PeriodicGc;
import org.highwater.coordinator.overview.OverviewThresholds;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.identity.CoordinatorKeyFile;
import org.highwater.identity.NodeCertificate;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.store.Store;
import org.highwater.state.submit.AnswerProposer;
import org.highwater.state.submit.CommandSubmitter;
import org.highwater.state.submit.DeliveryConfirmer;
import org.highwater.state.submit.Retention;
import org.highwater.wire.link.KernelSettings;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator, put together. Reports come in through the report path, whose answers go through
 * the log into the replicated state and out through the API. Queries go the other way.
 */
public final class Coordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** A new hash secret is due 2.5 s after a revocation, so a tenth of a second delays it little. */
  private static final long MAINTENANCE_MS = 100;

  private final CoordinatorConfig config;
  private final Clock clock;
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Closed in the reverse of the order in which they started. */
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private volatile @Nullable Fleet fleet;
  private List<Member> membersGivenToLog = List.of();

  private Coordinator(CoordinatorConfig config, Clock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Returns once every port is open. {@code /readyz} tells when it has caught up. */
  public static Coordinator start(CoordinatorConfig config) throws IOException {
    return start(config, Clock.SYSTEM);
  }

  public static Coordinator start(CoordinatorConfig config, Clock clock) throws IOException {
    ApiServer.checkAddress(config.api());
    List<KernelSettings.Setting> lacking = KernelSettings.lacking(KernelSettings.ROOT);
    if (!lacking.isEmpty() && !config.self().site().equals(Member.DEFAULT_SITE)) {
      LOG.warn(
          "Answers across sites will be slow, since the kernel lacks {}. Copy sysctl/60-highwater.conf to /etc/sysctl.d, and run `sysctl --system`",
          lacking);
    }
    Coordinator coordinator = new Coordinator(config, clock);
    try {
      coordinator.assemble();
      return coordinator;
    } catch (IOException | RuntimeException e) {
      coordinator.close();
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the coordinator did not close cleanly", e);
      }
    }
  }

  private synchronized void assemble() throws IOException {
    parts.push(metrics::close);
    // These two break Prometheus's rules for names.
    metrics
        .config()
        .meterFilter(
            MeterFilter.deny(id -> id.getName().matches("process.cpu.time|system.cpu.count")));
    new JvmMemoryMetrics().bindTo(metrics);
    owned(new JvmGcMetrics()).bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    Gauge.builder("highwater.cores", Runtime.getRuntime()::availableProcessors)
        .description("Processor cores that this coordinator may use")
        .register(metrics);
    FunctionCounter.builder(
            "highwater.cpu",
            ProcessHandle.current(),
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3)
        .baseUnit("seconds")
        .description("Processor time that this coordinator has used")
        .register(metrics);
    ScheduledExecutorService timer =
        Executors.newScheduledThreadPool(
            2, new DefaultThreadFactory("maintenance", true, Thread.MAX_PRIORITY));
    parts.push(timer::shutdownNow);

    Store store = owned(openStore());
    ClusterState state = new ClusterState(store, metrics);
    state.refuse(config.revokedSerials());
    state.onOutdated(Coordinator::halt);
    RatisLog log = owned(RatisLog.start(config.logSettings(), state, metrics, clock));
    AnswerProposer proposals = new AnswerProposer(state, log, this::clusterTimeMs, timer, metrics);
    File disk = config.dataDir().toFile();
    Runnable readDisk =
        () -> proposals.setDiskRoom(DiskRoom.of(disk.getUsableSpace(), disk.getTotalSpace()));
    var reading = PeriodicTask.start(timer, MAINTENANCE_MS, readDisk);
    parts.push(() -> reading.cancel(false));
    ReportPath reports = owned(ReportPath.start(reportSettings(), proposals, metrics, clock));
    fleet = reports.fleet();
    long retentionMs = config.retentionSeconds() * 1000L;
    Retention retention =
        config.retentionMegabytes() > 0
            ? new Retention(
                retentionMs, (long) config.retentionMegabytes() << 20, store::sizeOnDisk)
            : Retention.onDisk(retentionMs, disk.getTotalSpace(), store::sizeOnDisk);
    BooleanSupplier isPublishing = () -> AnswersFirst.isPublishing(state, reports.fleet());
    HistoryKeeper history =
        owned(
            HistoryKeeper.start(
                config.name(),
                config.historyDir(),
                config.historyBytes(),
                state,
                log,
                isPublishing,
                metrics));
    AdmissionSettings settings =
        config.admission().withDisk(retention.room().withHistory(history::budgetBytes));
    Admission admission = owned(Admission.start(settings, fleet, state::catalog, isPublishing));
    PeriodicCommands periodicCommands = new PeriodicCommands(config, state, log, retention, fleet);
    CommandSubmitter submitter =
        new CommandSubmitter(log, this::clusterTimeMs, fleet::knowsClusterTime, timer, metrics);
    DeliveryConfirmer confirmer = new DeliveryConfirmer(state, log, fleet);
    Supplier<CoordinatorKeyFile> keyFile =
        config.tls().following(() -> CoordinatorKeyFile.read(config.tls().key()));
    DestinationSecrets secrets = new DestinationSecrets(state, () -> keyFile.get().cipher());
    Backend backend =
        new Backend(
            config,
            state,
            log,
            submitter,
            confirmer,
            fleet,
            reports.switchCertificates(),
            secrets,
            admission,
            history,
            metrics);
    owned(ApiServer.start(backend));
    BooleanSupplier mayAlert =
        () -> reports.fleet().hasClusterTimePassed() && proposals.takesAnswers();
    Alerter alerter =
        owned(
            Alerter.start(
                config.name(), state, secrets, log, this::clusterTimeMs, mayAlert, fleet, metrics));
    fleet.onEarlyNotice(notice -> alert(notice, state, alerter));
    owned(IncidentRecorder.start(config.name(), state, log, fleet, admission, alerter));

    owned(new PeriodicGc());
    CertificateMeters.register(config, metrics);

    RevokedClaims revokedClaims = new RevokedClaims(state, admission, reports.fleet());
    Runnable followTraffic =
        () -> {
          long epoch = Epochs.at(clusterTimeMs());
          if (log.recovered()) {
            revokedClaims.follow(epoch);
          }
          if (periodicCommands.leads()) {
            revokedClaims.dueEdits(epoch).forEach(periodicCommands::propose);
            admission
                .earlyForAlerts(state.alerts().queriesAlertingAtOnce(), state.catalog())
                .or(() -> admission.raise(state.catalog()))
                .map(AdmissionCodec::raise)
                .ifPresent(periodicCommands::propose);
            if (epoch % OverviewThresholds.EVERY_EPOCHS == 0) {
              OverviewThresholds.dueEdits(state, admission).forEach(periodicCommands::propose);
            }
          }
        };
    owned(
        Monitor.start(
            state,
            log::recovered,
            fleet,
            admission,
            Health.missingSwitches(backend),
            followTraffic,
            metrics));
    Supplier<MemberCertificate> certificate = config.tls().following(this::ownCertificate);
    var repeating =
        PeriodicTask.start(
            timer,
            MAINTENANCE_MS,
            () ->
                maintain(
                    periodicCommands, certificate.get(), keyFile, secrets, confirmer, state, log));
    parts.push(() -> repeating.cancel(false));
    Supplier<Instant> ownExpiry =
        config.tls().following(() -> NodeCertificate.read(config.tls().certificate()).expires());
    Runnable noteExpiries =
        () ->
            periodicCommands.expect(
                Stream.concat(Stream.of(ownExpiry.get()), reports.switchCertificates().expiries()));
    var noting = PeriodicTask.start(timer, Epochs.LENGTH_MS, noteExpiries);
    parts.push(() -> noting.cancel(false));
  }

  /** A top N fires no more alerts early than its answer could. */
  private static void alert(EarlyNotice notice, ClusterState state, Alerter alerter) {
    if (state
        .queries()
        .findAskerOf(notice)
        .filter(query -> !query.hasLimit() || notice.rank() <= query.limit())
        .isPresent()) {
      List<String> key = notice.key().stream().map(String::valueOf).toList();
      alerter.notice(
          notice.query(), notice.epoch(), key, (double) notice.lower(), notice.threshold());
    }
  }

  /** As a crash would, which leaves the disk fit for the right build. No restart would help. */
  private static void halt(String why) {
    new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8)
        .println("highwater: " + why);
    Runtime.getRuntime().halt(2);
  }

  /** On a full disk it waits for room, as it would had the disk filled a moment later. */
  private Store openStore() throws IOException {
    for (boolean said = false; ; said = true) {
      try {
        return new Store(config.storeDir(), metrics);
      } catch (IOException e) {
        if (!String.valueOf(e.getMessage()).contains("No space left")
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (!said) {
          LOG.error("Waiting for room on the disk: {} is full", config.dataDir());
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
      }
    }
  }

  private void maintain(
      PeriodicCommands periodicCommands,
      MemberCertificate certificate,
      Supplier<CoordinatorKeyFile> keyFile,
      DestinationSecrets secrets,
      DeliveryConfirmer confirmer,
      ClusterState state,
      RatisLog log) {
    try {

      if (log.recovered() && state.isFormed() && state.wireVersion() < WireVersion.oldest()) {
        halt(
            "the cluster still writes wire version %d: finalize the last upgrade before this one"
                .formatted(state.wireVersion()));
      }
      periodicCommands.run();
      confirmer.run();
      periodicCommands.carry(log.revocations().all(), keyFile.get().predecessors());
      periodicCommands.noteSite();
      periodicCommands.note(certificate);
      periodicCommands.reseal(secrets);
      List<Member> members = state.catalog().members();
      // While the log is being replayed, these are the members of long ago.
      if (log.recovered() && !members.isEmpty() && !members.equals(membersGivenToLog)) {
        log.reconcile(members);
        membersGivenToLog = members;
      }
    } catch (RuntimeException e) {
      RepeatedFailures.OF_THIS_PROCESS.note("Periodic maintenance", e);
    }
  }

  private MemberCertificate ownCertificate() throws IOException {
    return MemberCertificate.newBuilder()
        .setName(config.name())
        .setSerial(
            NodeCertificate.read(config.tls().certificate()).identity().serial().toString(16))
        .setLog(config.self().logAddress())
        .setDecryptsSecrets(CoordinatorKeyFile.read(config.tls().key()).cipher().isPresent())
        .build();
  }

  /** The report path may propose before it has returned its fleet. */
  private long clusterTimeMs() {
    return fleet == null ? clock.unixMs() : fleet.clusterTimeMs();
  }

  private ReportPath.Settings reportSettings() {
    return new ReportPath.Settings(
        config.name(),
        config.bindAddress(config.self().peerAddress()),
        config.bindAddress(config.self().switchAddress()),
        config.reportsDir(),
        config.tls(),
        config.admission().timeBudget());
  }

  private <T extends AutoCloseable> T owned(T part) {
    parts.push(part);
    return part;
  }
}
