package org.highwater.consensus.supervisor;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.raft.LogMeters;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.recovery.CrashObserver;
import org.highwater.consensus.recovery.DurabilityMarkSender;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StatusPoll;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.transport.LinkServer;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.consensus.transport.PeerAuthorizer;
import org.highwater.core.catalog.Member;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.link.DroppedConnections;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log, on Apache Ratis. Ratis elects, commits and stores; around it are the links
 * between coordinators, and the recovery that makes a start safe whatever the disk holds.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
  /** The largest command that {@link #append} takes. */
  public static final int MAX_COMMAND_BYTES = LogDisk.MAX_ENTRY_BYTES - 1_024;

  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final int STEP_MS = 25;
  private static final int AFTER_FAILURE_MS = 500;
  private static final long REPORT_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext host;
  private final RaftSupervisor keeper;
  private final LinkServer port;
  private final Thread keeping = new Thread(this::keep, "log-keeper");
  private final CountDownLatch closing = new CountDownLatch(1);

  /** Callers' continuations must not run on the threads that apply entries or read sockets. */
  private final Executor callbacks =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("log-callback", true));

  /**
   * Returns once the port is open. Recovery goes on in the background, for as long as it must, and
   * the state may be called before this returns.
   */
  public static RatisLog start(LogSettings settings, ReplicatedState state, MeterRegistry meters)
      throws IOException {
    RatisLog log = new RatisLog(settings, state, meters);
    log.registerGauges(meters);
    log.keeping.setDaemon(true);
    log.keeping.start();
    return log;
  }

  private RatisLog(LogSettings settings, ReplicatedState state, MeterRegistry meters)
      throws IOException {
    PeerAuthorizer trust = PeerAuthorizer.of(settings.credentials(), settings.revoked());
    Links links = new Links(trust);
    host =
        new NodeContext(
            settings,
            new LogDisk(settings.dataDir()),
            new BootstrapRequests(settings.dataDir()),
            new Replica(state),
            links,
            new DurabilityMarkSender(links),
            new CrashObserver(),
            LogMeters.in(meters));
    keeper = new RaftSupervisor(host);
    String own = settings.self().logAddress();
    InetSocketAddress address =
        settings
            .listen()
            .map(listen -> new InetSocketAddress(listen, Addresses.hostAndPort(own).getPort()))
            .orElseGet(() -> Addresses.resolve(own));
    try {
      port =
          new LinkServer(
              address, trust, this::serve, host.witness(), DroppedConnections.of("log", meters));
    } catch (IOException e) {
      links.close();
      throw e;
    }
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command, Duration timeout) {
    if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("a command of " + command.length + " bytes"));
    }
    long started = System.nanoTime();
    return handBack(
        keeper
            .requests()
            .send(MessageKind.PROPOSE, command, timeout)
            .thenApply(
                outcome -> {
                  host.meters().appends().record(System.nanoTime() - started, TimeUnit.NANOSECONDS);
                  return Arrays.copyOfRange(outcome, Long.BYTES, outcome.length);
                }));
  }

  @Override
  public CompletableFuture<Void> catchUp(Duration timeout) {
    return handBack(
        keeper
            .requests()
            .send(MessageKind.READ_INDEX, new byte[0], timeout)
            .thenCompose(index -> host.replica().reach(ByteBuffer.wrap(index).getLong()))
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  /**
   * Sets the members that the log should have. Call it on every node whenever the catalog's list
   * changes: whichever leads takes the steps, as the nodes concerned become reachable.
   */
  public void reconcile(List<Member> members) {
    keeper.want(MembershipChanges.rosterOf(members));
  }

  /** The names of those that vote now, as far as this node knows. */
  public Set<String> voters() {
    return node().map(RaftNode::roster).orElse(RaftMembers.NONE).voters().keySet();
  }

  @Override
  public boolean recovered() {
    return keeper.recovered();
  }

  @Override
  public boolean inTouch() {
    return keeper.inTouch();
  }

  @Override
  public void yieldLead() {
    keeper.yieldLead();
  }

  @Override
  public Optional<String> leader() {
    return node().flatMap(RaftNode::leader);
  }

  @Override
  public Optional<String> waitingFor() {
    return keeper.waitingFor();
  }

  /** Hands over the lead first, which spares the others an election timeout. */
  @Override
  public void close() {
    if (closing.getCount() == 0) {
      return;
    }
    closing.countDown();
    try {
      keeping.join(10_000);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    keeper.requests().close();
    port.close();
    host.links().close();
  }

  private void keep() {
    Optional<String> reported = Optional.empty();
    long quietUntil = System.nanoTime();
    try {
      for (int pause = 0; !closing.await(pause, TimeUnit.MILLISECONDS); ) {
        pause = step() ? STEP_MS : AFTER_FAILURE_MS;
        Optional<String> now = waitingFor();
        if (!now.equals(reported) && (now.isEmpty() || System.nanoTime() - quietUntil > 0)) {
          LOG.info("The log is {}", now.orElse("in touch with a majority"));
          reported = now;
          quietUntil = System.nanoTime() + REPORT_GAP_NANOS;
        }
      }
      handOver();
      keeper.stop();
    } catch (InterruptedException | IOException e) {
      LOG.warn("The log did not stop cleanly", e);
    }
  }

  private boolean step() {
    try {
      keeper.step();
      return true;
    } catch (Throwable failure) {
      LOG.error("The log failed, and will restart", failure);
      try {
        keeper.giveUp(failure);
      } catch (IOException | RuntimeException e) {
        LOG.error("The Raft server did not close", e);
      }
      return false;
    }
  }

  private void handOver() throws InterruptedException {
    try {
      if (keeper.node() != null) {
        keeper.node().handOver().get(1, TimeUnit.SECONDS);
      }
    } catch (IOException | ExecutionException | TimeoutException e) {
      LOG.warn("Could not hand over the lead: {}", e.toString());
    }
  }

  private CompletableFuture<byte[]> serve(MessageKind kind, long era, byte[] body) {
    RaftNode node = keeper.node();
    if (kind == MessageKind.STANDING) {
      // Not on the socket's thread: the log's lock may be held while it waits for the disk.
      return CompletableFuture.supplyAsync(keeper::standing, callbacks).thenCompose(this::answer);
    }
    return node != null && node.era() == era
        ? node.call(node.name(), kind, body)
        : CompletableFuture.failedFuture(new IOException("not taking part in that history"));
  }

  private CompletableFuture<byte[]> answer(NodeStatus standing) {
    return standing == null
        ? CompletableFuture.failedFuture(new IOException("still checking its disk"))
        : CompletableFuture.completedFuture(StatusPoll.answer(standing));
  }

  private <T> CompletableFuture<T> handBack(CompletableFuture<T> result) {
    return result.whenCompleteAsync(
        (value, failure) -> {
          if (failure != null) {
            host.meters().timeouts().increment();
          }
        },
        callbacks);
  }

  private Optional<RaftNode> node() {
    return Optional.ofNullable(keeper.node());
  }

  private void registerGauges(MeterRegistry meters) {
    gauge(
        meters,
        "quorum.contact",
        "1 while caught up and in contact with a majority",
        () -> inTouch() ? 1 : 0);
    gauge(
        meters,
        "leader",
        "1 on the leader",
        () -> leader().filter(host.settings().name()::equals).isPresent() ? 1 : 0);
    gauge(
        meters,
        "term",
        "Rises with each election",
        () -> node().map(node -> node.info().getCurrentTerm()).orElse(0L));
    gauge(meters, "voters", "How many coordinators vote", () -> voters().size());
    gauge(meters, "applied.index", "The last entry applied here", host.replica()::applied);
    gauge(
        meters,
        "disk.free.bytes",
        "Room left in the data directory",
        () -> host.settings().dataDir().toFile().getUsableSpace());
  }

  private static void gauge(
      MeterRegistry meters, String name, String description, Supplier<Number> value) {
    Gauge.builder("highwater.log." + name, value).description(description).register(meters);
  }
}
