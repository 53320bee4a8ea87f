package org.highwater.agent;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.highwater.agent.link.ConnectionLog;
import org.highwater.agent.link.TlsDialer;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.uplink.SpoolFile;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.TraceException;
import org.highwater.wire.build.Build;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.message.Software;
import org.highwater.wire.process.FatalErrors;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.RevocationSignatures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one or many switches in this process, on real sockets. Each stays on one thread; they share
 * only the threads and the compiled plan. One thread may add, change and remove them as the others
 * run.
 */
public final class SwitchHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchHost.class);

  /** Thousands of handshakes at once would only make each other time out. Chosen by judgement. */
  private static final int START_GAP_MS = 8;

  /** Connections are replaced between these times into an epoch, when no answer waits for them. */
  private static final int QUIET_FROM_MS = 1_500;

  private static final int QUIET_UNTIL_MS = 3_500;

  /** Threads that a switch may start beside its own and a capture's gate. */
  public static final int MAX_HELPERS = 3;

  private final EventLoopGroup threads;
  private final List<Loop> loops;
  private final Clock clock = Clock.SYSTEM;
  private final PlanCompiler compiler = new PlanCompiler();
  private final ConnectionLog dials = new ConnectionLog();
  private final SecureRandom secrets = new SecureRandom();
  private final Software software = Build.software();
  private final CompletableFuture<Throwable> allStopped = new CompletableFuture<>();
  private final Map<Integer, Hosted> running = new ConcurrentHashMap<>();
  private final Map<Path, ReceiptFile> receiptFiles = new ConcurrentHashMap<>();
  private final Map<Path, KnownRevocations.Shared> revocations = new HashMap<>();
  private final Executor receiptWriter = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  /** One thread, and the turns of its switches. */
  private final class Loop {
    private final EventLoop thread = threads.next();
    private final PollQueue turns = new PollQueue(clock);
    private Future<?> timer = CompletableFuture.completedFuture(0);

    void add(Hosted hosted, long pauseMs) {
      thread.execute(
          () -> {
            turns.add(hosted, pauseMs);
            timer.cancel(false);
            awaitTurn();
          });
    }

    private void run() {
      try {
        turns.runSlice();
      } finally {
        awaitTurn();
      }
    }

    private void awaitTurn() {
      if (turns.dueNanos() < Long.MAX_VALUE && !thread.isShuttingDown()) {
        // Even with no pause, a scheduled task lets the sockets go first.
        timer =
            thread.schedule(
                this::run, turns.dueNanos() - clock.monotonicNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }

  private KnownRevocations.Shared revocationsBy(Path authority) throws IOException {
    synchronized (revocations) {
      KnownRevocations.Shared shared = revocations.get(authority);
      if (shared == null) {
        shared = new KnownRevocations.Shared(RevocationSignatures.verifier(authority));
        revocations.put(authority, shared);
      }
      return shared;
    }
  }

  /** One switch, with its sockets and its timers. */
  private final class Hosted implements PollQueue.Polled {
    private final int id;
    private final Loop loop;
    private final EventLoop thread;
    private final TlsDialer dialer;
    private final Switch node;
    private final KnownRevocations known;
    private boolean stopped;

    Hosted(SwitchSettings settings) throws IOException {
      id = settings.id();
      loop = loops.get(id % loops.size());
      thread = loop.thread;
      SocketCounter counter = new SocketCounter();
      dialer = new TlsDialer(id, settings.credentials(), thread, counter, dials);
      node =
          new Switch(
              id,
              settings.coordinators(),
              settings.source(),
              dialer,
              counter,
              compiler,
              clock,
              new SplittableRandom(secrets.nextLong()));
      known =
          new KnownRevocations(
              settings.revocationsFile(),
              revocationsBy(settings.credentials().authority()),
              settings.revokedSerials());
      node.keepRevocationsIn(known);
      node.keepReceiptsIn(
          receiptFiles.computeIfAbsent(
              settings.revocationsFile().resolveSibling("switches.receipt"),
              file -> new ReceiptFile(file, receiptWriter)));
      node.spoolTo(SpoolFile.in(settings.revocationsFile().resolveSibling("")));
      node.keepReportsIn(settings.reportsFolder());
      node.configure(settings.coordinators(), settings.site());
      node.describeAs(software);
    }

    void start(long pauseMs) {
      loop.add(this, pauseMs);
      after(pauseMs, this::followCertificate);
    }

    private void after(long pauseMs, Runnable task) {
      if (!thread.isShuttingDown()) {
        thread.schedule(FatalErrors.essential(task), pauseMs, TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public boolean isHeavy() {
      return node.isHeavy();
    }

    @Override
    public long poll() {
      try {
        return stopped ? -1 : Math.max(0, node.poll());
      } catch (RuntimeException | Error e) {
        stop();
        if (running.isEmpty()) {
          allStopped.complete(e);
        } else if (e instanceof TraceException) {
          LOG.error("Switch {} stopped: {}", id, e.getMessage());
        } else {
          LOG.error("Switch {} stopped", id, e);
        }
        return -1;
      }
    }

    private void followCertificate() {
      if (!stopped) {
        dialer.replaceOneSuperseded();
        long nowMs = clock.unixMs();
        int intoEpochMs = ThreadLocalRandom.current().nextInt(QUIET_FROM_MS, QUIET_UNTIL_MS);
        after(Epochs.closeMs(Epochs.at(nowMs)) + intoEpochMs - nowMs, this::followCertificate);
      }
    }

    void stop() {
      if (!stopped) {
        stopped = true;
        node.close();
        known.detach();
        running.remove(id, this);
      }
    }
  }

  /**
   * Switches are dealt to so many threads in turn, by their ids. A thread starts with its first.
   */
  public SwitchHost(int threadCount) {
    threads = new MultiThreadIoEventLoopGroup(threadCount, KernelSockets.handlers());
    loops = Stream.generate(Loop::new).limit(threadCount).toList();
  }

  /** Starts all of these, or none. None may be running. */
  public void add(List<SwitchSettings> switches) throws IOException {
    List<Hosted> added = new ArrayList<>();
    for (SwitchSettings settings : switches) {
      added.add(new Hosted(settings));
    }
    added.forEach(each -> running.put(each.id, each));
    int cores = Runtime.getRuntime().availableProcessors();
    // Packed switches have one another to keep the cores busy.
    if (added.size() == 1 && running.size() == 1 && cores > 1) {
      int gates = switches.getFirst().source().queueBytes() > 0 ? 1 : 0;
      added.getFirst().node.allowHelpers(Math.min(MAX_HELPERS + gates, cores - 1));
    }
    for (int i = 0; i < added.size(); i++) {
      added.get(i).start((long) START_GAP_MS * (i / loops.size()));
    }
  }

  public boolean isRunning(int id) {
    return running.containsKey(id);
  }

  /** Changes whom a switch connects to, and as whom, at the cost of no epoch. */
  public void reconnect(
      int id,
      List<String> coordinators,
      Optional<String> site,
      Credentials credentials,
      List<BigInteger> revokedSerials)
      throws IOException {
    Hosted hosted = running.get(id);
    if (hosted != null) {
      hosted.dialer.use(credentials);
      hosted.thread.execute(
          () -> {
            hosted.node.configure(coordinators, site);
            hosted.node.revoke(revokedSerials);
          });
    }
  }

  /** Returns when the switch has closed its source. */
  public void remove(int id) {
    Hosted hosted = running.get(id);
    if (hosted != null) {
      hosted.thread.submit(hosted::stop).syncUninterruptibly();
    }
  }

  /** Completes when the last switch has failed, with what stopped it. */
  public CompletableFuture<Throwable> failure() {
    return allStopped;
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
