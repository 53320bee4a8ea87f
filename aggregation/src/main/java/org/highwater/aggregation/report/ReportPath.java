package org.highwater.aggregation.report;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.build.Build;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.link.CertificateExpiry;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.DroppedConnections;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.link.PeerCertificates;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.link.TlsPort;
import org.highwater.wire.process.FatalErrors;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.tls.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ReportNode} on real threads and sockets. */
public final class ReportPath implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReportPath.class);

  /** Each keeps arrays for sorting coupons and for decoding, of up to 40 MB together. */
  private static final int MAX_WORKERS = 16;

  /** Who this coordinator is, where it listens, and where it saves reports. */
  public record Settings(
      String name,
      InetSocketAddress peerListen,
      InetSocketAddress switchListen,
      Path folder,
      Credentials credentials,
      TimeBudget budget) {}

  private final EventExecutor thread =
      new DefaultEventExecutor(new DefaultThreadFactory("reports", Thread.MAX_PRIORITY));
  private final EventLoopGroup switchThreads;

  /** Apart from the switches', so that a rush of handshakes cannot delay heartbeats. */
  private final EventLoopGroup peerThreads;

  private final ExecutorService workers;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("report-files", true));
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("report-reads", true));
  private final SwitchInbox inbox;
  private final Clock clock;
  private final ReportNode node;
  private final AnswerLog log;
  private final String name;
  private final ChunkPool pool;
  private boolean knowsFleet;
  private final TlsPort switchPort;

  private ReportPath(Settings settings, AnswerLog log, MeterRegistry metrics, Clock clock)
      throws IOException {
    this.clock = clock;
    int cores = Runtime.getRuntime().availableProcessors();
    // A merge has many threads and there is one for all reports, so equal shares would starve it.
    switchThreads = sockets("switches", Math.min(6, cores / 2), Thread.NORM_PRIORITY + 2);
    KernelSockets.pollEvery(ReportNode.TICK_MS, switchThreads);
    inbox = new SwitchInbox(this::run);
    peerThreads = sockets("peers", Math.min(4, cores / 2), Thread.MAX_PRIORITY);
    workers =
        Executors.newFixedThreadPool(workerThreads(), new DefaultThreadFactory("merge", true));
    this.log = log;
    name = settings.name();
    pool = ChunkPool.offHeap(Runtime.getRuntime().maxMemory() / 2);
    MergeWarmUp.run(pool, workers, workerThreads(), clock);
    Supplier<SslContext> tls = settings.credentials().clientContexts();
    Connection.Dialer dialer =
        (address, listener) ->
            new TlsConnection(listener, this::run)
                .dial(
                    address,
                    tls.get(),
                    peerThreads,
                    each -> KernelSockets.chooseBbr(each.channel()));
    ReportNode.Environment environment =
        new ReportNode.Environment(
            clock,
            dialer,
            this::run,
            workers,
            workerThreads(),
            new SplittableRandom(new SecureRandom().nextLong()),
            pool,
            new ReportFiles(
                settings.folder(),
                SavedReports.POOLS_ON_DISK * pool.limitBytes(),
                SavedReports::headLength,
                new ReportFiles.Threads(writer, reader, this::run),
                metrics),
            settings.budget());
    node = new ReportNode(settings.name(), log, environment, metrics);
    node.describeAs(Build.software());
    node.keepStatsIn(new StatsFile(settings.folder(), writer));
    switchPort =
        new TlsPort(
            TlsPort.Limits.SWITCHES,
            node.switches(),
            inbox,
            DroppedConnections.of("switches", metrics));
  }

  public static ReportPath start(
      Settings settings, AnswerLog log, MeterRegistry metrics, Clock clock) throws IOException {
    ReportPath path = new ReportPath(settings, log, metrics, clock);
    try {
      Supplier<SslContext> tls = settings.credentials().serverContexts();
      ReportNode node = path.node;
      new TlsPort(
              TlsPort.Limits.COORDINATORS,
              node.peers(),
              path::run,
              DroppedConnections.of("peer", metrics))
          .listen(settings.peerListen(), path.peerThreads, tls);
      path.switchPort.listen(settings.switchListen(), path.switchThreads, tls);
      CertificateExpiry.register("switch", path.switchCertificates()::earliestExpiry, metrics);
    } catch (IOException | RuntimeException e) {
      path.close();
      throw e;
    }
    PeriodicTask.start(path.thread, ReportNode.TICK_MS, FatalErrors.essential(path::tick));
    return path;
  }

  /** How many threads decode and merge. */
  public static int workerThreads() {
    return Math.min(MAX_WORKERS, Runtime.getRuntime().availableProcessors());
  }

  private static EventLoopGroup sockets(String name, int threads, int priority) {
    return new MultiThreadIoEventLoopGroup(
        Math.max(1, threads), new DefaultThreadFactory(name, priority), KernelSockets.handlers());
  }

  private void run(Runnable task) {
    try {
      thread.execute(FatalErrors.essential(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task while closing");
    }
  }

  private void tick() {
    node.setInboxWaitMs(inbox.waitMs(clock.monotonicMs()));
    inbox.drain();
    node.tick();
    // A new cluster enrols its switches a moment after it has formed.
    if (!knowsFleet && log.caughtUp() && !log.catalog().enrolled().isEmpty()) {
      knowsFleet = true;
      pool.expect(MergeWarmUp.firstEpochsBytes(log.catalog(), name));
      MergeWarmUp.continueFor(log.catalog(), pool, clock);
    }
  }

  public PeerCertificates switchCertificates() {
    return switchPort.certificates();
  }

  public Fleet fleet() {
    return node.fleet();
  }

  @Override
  public void close() {
    // The node first, or its next tick would use sockets whose threads are gone.
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    switchThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    peerThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.shutdownNow();
    writer.shutdownNow();
    reader.shutdownNow();
  }

  /** Whether the reports in this folder name their cluster, so that no other will take them. */
  public static boolean namesItsCluster(Path reportsDir) throws IOException {
    return Files.isDirectory(reportsDir)
        && DurableFiles.children(reportsDir).stream()
            .anyMatch(file -> file.getFileName().toString().startsWith(ReportFiles.CLUSTER_PREFIX));
  }
}
