package org.highwater.consensus.supervisor;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.raft.LogMeters;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.raft.RatisServer;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.MachineGeneration;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.ReceiptKey;
import org.highwater.consensus.recovery.SwitchWitnesses;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.recovery.Witnesses;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.Seats;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.MarkFile;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.consensus.transport.LinkServer;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.consensus.transport.PeerAuthorizer;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeMemory;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.link.DroppedConnections;
import org.highwater.wire.process.FatalErrors;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.RevocationSignatures;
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

  /**
   * The most that the supervisor adds to a leader's resignation. These three were chosen by hand.
   */
  private static final int STEP_MS = 25;

  private static final int AFTER_FAILURE_MS = 500;
  private static final int MIN_REPORT_GAP_MS = 2_000;

  private volatile UnaryOperator<byte[]> answerer = _ -> new byte[0];
  private final NodeContext context;
  private final RaftSupervisor supervisor;
  private final SwitchWitnesses switches;
  private final LinkServer port;
  private final Closeable lock;
  private final MarkFile markFile;
  private final Thread supervising = new Thread(this::supervise, "log-supervisor");
  private final CountDownLatch closing = new CountDownLatch(1);

  /** Callers' continuations must not run on the threads that apply entries or read sockets. */
  private final Executor callbacks =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("log-callback", true, Thread.MAX_PRIORITY));

  /**
   * Returns once the port is open. Recovery goes on in the background, for as long as it must, and
   * the state may be called before this returns.
   *
   * @param clock times every decision of the log's own. Ratis, sockets and timeouts of calls use
   *     real time
   * @throws IOException also if the data directory was written by an incompatible release
   */
  public static RatisLog start(
      LogSettings settings, ReplicatedState state, MeterRegistry meters, Clock clock)
      throws IOException {
    return start(
        settings,
        state,
        meters,
        clock,
        new MachineGeneration(MachineGeneration.DEVICE),
        /* hasSwitches= */ true);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the deadline in a shortage rests on it.
  static RatisLog start(
      LogSettings settings,
      ReplicatedState state,
      MeterRegistry meters,
      Clock clock,
      MachineGeneration machine,
      boolean hasSwitches)
      throws IOException {
    if (machine.isWatched()) {
      LOG.info("The hypervisor will tell this node if its machine is loaded from a snapshot");
    }
    RatisLog log = new RatisLog(settings, state, meters, clock, machine, hasSwitches);
    log.registerGauges(meters);
    log.supervising.setDaemon(true);
    // Ratis's threads inherit it.
    log.supervising.setPriority(Thread.MAX_PRIORITY);
    log.supervising.start();
    return log;
  }

  private RatisLog(
      LogSettings settings,
      ReplicatedState state,
      MeterRegistry meters,
      Clock clock,
      MachineGeneration machine,
      boolean hasSwitches)
      throws IOException {
    LogDisk disk = new LogDisk(settings.dataDir(), clock, state::verify);
    Seats seats = new Seats(settings.name(), clock);
    Replica replica = new Replica(state);
    StoredRevocations revoked =
        new StoredRevocations(
            settings.dataDir(),
            RevocationSignatures.verifier(settings.credentials().authority()),
            replica::signedRevocations,
            state::onRevoked);
    Predicate<BigInteger> isRevoked =
        settings
            .revoked()
            .or(revoked.all()::contains)
            .or(serial -> replica.revoked().contains(serial));
    PeerAuthorizer authorizer = PeerAuthorizer.of(settings.credentials(), isRevoked);
    switches =
        new SwitchWitnesses(
            new OwnReceipts(),
            () -> replica.nonce() != 0 ? replica.nonce() : disk.nonce(),
            () -> replica.receiptKey().or(disk::receiptKey),
            isRevoked,
            clock);
    lock = disk.lock();
    markFile =
        MarkFile.open(
            LogSettings.markFile(settings.markDir(), settings.name(), settings.dataDir()), machine);
    Links links = new Links(authorizer, seats, clock);
    context =
        new NodeContext(
            settings,
            disk,
            new BootstrapRequests(settings.dataDir()),
            replica,
            links,
            seats,
            new DurabilityMark(markFile),
            revoked,
            LogMeters.in(meters),
            clock);
    supervisor = new RaftSupervisor(context, machine, hasSwitches ? switches : Witnesses.NONE);
    InetSocketAddress own = Addresses.hostAndPort(settings.self().logAddress());
    try {
      InetSocketAddress address =
          Addresses.resolve(settings.listen().orElse(own.getHostString()), own.getPort());
      disk.upgrade(settings.name());
      port =
          new LinkServer(
              address, authorizer, seats, clock, this::serve, DroppedConnections.of("log", meters));
    } catch (IOException | RuntimeException e) {
      release();
      throw e;
    }
  }

  private void release() {
    supervisor.requests().close();
    try (lock;
        markFile) {
      context.links().close();
    } catch (IOException e) {
      LOG.warn("The log's files did not close cleanly", e);
    }
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command, Duration timeout) {
    if (LogDigest.isBarrier(command) || command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("a command of " + command.length + " bytes"));
    }
    long started = context.clock().monotonicNanos();
    return completeOnCallbackThread(
        supervisor
            .requests()
            .send(MessageKind.PROPOSE, command, timeout)
            .thenApply(
                outcome -> {
                  context
                      .meters()
                      .appends()
                      .record(context.clock().monotonicNanos() - started, TimeUnit.NANOSECONDS);
                  return Arrays.copyOfRange(outcome, Long.BYTES, outcome.length);
                }));
  }

  @Override
  public CompletableFuture<Void> catchUp(Duration timeout) {
    return completeOnCallbackThread(
        supervisor
            .requests()
            .send(MessageKind.READ_INDEX, new byte[0], timeout)
            .thenCompose(index -> context.replica().reach(ByteBuffer.wrap(index).getLong()))
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  /**
   * Sets the members that the log should have: each one without a seat is a non-voter. Call it on
   * every node whenever the catalog's list changes: whichever leads takes the steps, as the nodes
   * concerned become reachable.
   */
  public void reconcile(List<Member> members) {
    supervisor.want(MembershipChanges.membersOf(members));
  }

  @Override
  public CompletableFuture<byte[]> ask(String member, byte[] request, Duration timeout) {
    RaftNode node = supervisor.node();
    return node == null
        ? CompletableFuture.failedFuture(new IOException("not taking part"))
        : node.call(member, MessageKind.ASK, request)
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void answerWith(UnaryOperator<byte[]> other) {
    answerer = other;
  }

  @Override
  public Revocations revocations() {
    return context.revoked().all();
  }

  @Override
  public Optional<String> cluster() {
    return Optional.of(supervisor.clusterId()).filter(id -> id != 0).map(ClusterIdentity::format);
  }

  @Override
  public Receipts receipts() {
    return switches;
  }

  @Override
  public TimeMemory timeMemory() {
    return context.mark().time();
  }

  private final class OwnReceipts implements Receipts {
    private record Sealed(Receipt plain, Receipt withTag) {}

    /** Thousands of switches are given the same receipt, which is sealed once. */
    private volatile Sealed last = new Sealed(Receipt.NONE, Receipt.NONE);

    @Override
    public Receipt latest() {
      Optional<ReceiptKey> key = context.replica().receiptKey();
      if (!supervisor.recovered() || key.isEmpty()) {
        return Receipt.NONE;
      }
      LogPosition committed = context.mark().committed();
      List<Long> trail =
          context.replica().trail().claim().map(Trail.Claim::numbers).orElse(List.of());
      Receipt plain =
          new Receipt(supervisor.clusterId(), committed.term(), committed.index(), trail);
      Sealed sealed = last;
      if (!sealed.plain().equals(plain)) {
        sealed = new Sealed(plain, key.get().seal(plain));
        last = sealed;
      }
      return sealed.withTag();
    }

    @Override
    public boolean lacks(Receipt shown) {
      return supervisor.recovered()
          && shown.cluster() == supervisor.clusterId()
          && context.replica().trail().lacks(shown);
    }

    @Override
    public CompletableFuture<Void> catchUp() {
      return RatisLog.this.catchUp(Duration.ofSeconds(2));
    }
  }

  @Override
  public Set<String> voters() {
    return server().map(RatisServer::members).orElse(RaftMembers.NONE).voters().keySet();
  }

  @Override
  public boolean recovered() {
    return supervisor.recovered() && switches.outrunBy().isEmpty();
  }

  @Override
  public boolean inTouch() {
    return supervisor.inTouch() && switches.outrunBy().isEmpty();
  }

  @Override
  public void yieldLead() {
    supervisor.yieldLead();
  }

  @Override
  public void handLeadTo(String voter) {
    supervisor.handLeadTo(voter);
  }

  @Override
  public void setPatience(int ms) {
    supervisor.setPatience(ms);
  }

  @Override
  public Optional<String> leader() {
    return server().flatMap(RatisServer::leader);
  }

  @Override
  public Optional<String> waitingFor() {
    return switches
        .outrunBy()
        .map(
            device ->
                "waiting for an operator: switch %d knows of saved entries that this log lacks. See \"A switch knows more than the log\" in the runbook"
                    .formatted(device))
        .or(supervisor::waitingFor);
  }

  /** Transfers the lead first, which spares the others an election timeout. */
  @Override
  public void close() {
    if (closing.getCount() == 0) {
      return;
    }
    closing.countDown();
    try {
      supervising.join(10_000);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    port.close();
    release();
  }

  private void supervise() {
    Optional<String> reported = Optional.empty();
    long quietUntil = context.clock().monotonicMs();
    try {
      for (int pause = 0; !closing.await(pause, TimeUnit.MILLISECONDS); ) {
        pause = step() ? STEP_MS : AFTER_FAILURE_MS;
        Optional<String> now = waitingFor();
        if (!now.equals(reported)
            && (now.isEmpty() || context.clock().monotonicMs() > quietUntil)) {
          LOG.info("The log is {}", now.orElse("in touch with a majority"));
          reported = now;
          quietUntil = context.clock().monotonicMs() + MIN_REPORT_GAP_MS;
        }
      }
      transferLeadership();
      supervisor.stop();
    } catch (InterruptedException | IOException e) {
      LOG.warn("The log did not stop cleanly", e);
    }
  }

  private boolean step() {
    try {
      supervisor.step();
      return true;
    } catch (Throwable failure) {
      FatalErrors.check(failure);
      LOG.error("The log failed, and will restart", failure);
      try {
        supervisor.onFailure(failure);
      } catch (IOException | RuntimeException e) {
        LOG.error("The Raft server did not close", e);
      }
      return false;
    }
  }

  private void transferLeadership() throws InterruptedException {
    try {
      if (supervisor.node() != null) {
        supervisor.node().transferLeadership().get(1, TimeUnit.SECONDS);
      }
    } catch (IOException | ExecutionException | TimeoutException e) {
      LOG.warn("Could not transfer the lead: {}", e.toString());
    }
  }

  private CompletableFuture<byte[]> serve(Identity peer, MessageKind kind, byte[] body) {
    if (kind == MessageKind.STATUS) {
      // Not on the socket's thread, since it may wait for the disk.
      return CompletableFuture.supplyAsync(() -> answerPoll(peer.name(), body), callbacks);
    }
    RaftNode node = supervisor.node();
    if (node == null || !supervisor.mayTalkTo(peer.name())) {
      return CompletableFuture.failedFuture(new IOException("not taking part"));
    }
    return kind == MessageKind.ASK
        ? CompletableFuture.supplyAsync(() -> answerer.apply(body), callbacks)
        : node.call(node.server().name(), kind, body);
  }

  private byte[] answerPoll(String peer, byte[] request) {
    try {
      return supervisor.polls().answer(peer, request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> CompletableFuture<T> completeOnCallbackThread(CompletableFuture<T> result) {
    return result.whenCompleteAsync(
        (value, failure) -> {
          if (failure != null) {
            context.meters().timeouts().increment();
          }
        },
        callbacks);
  }

  private Optional<RatisServer> server() {
    return Optional.ofNullable(supervisor.node()).map(RaftNode::server);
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
        () -> leader().filter(context.settings().name()::equals).isPresent() ? 1 : 0);
    gauge(
        meters,
        "term",
        "Rises with each election",
        () -> server().map(server -> server.info().getCurrentTerm()).orElse(0L));
    gauge(meters, "voters", "How many coordinators vote", () -> voters().size());
    gauge(meters, "applied.index", "The last entry applied here", context.replica()::applied);
    gauge(
        meters,
        "disk.free.bytes",
        "Room left in the data directory",
        () -> context.settings().dataDir().toFile().getUsableSpace());
  }

  private static void gauge(
      MeterRegistry meters, String name, String description, Supplier<Number> value) {
    Gauge.builder("highwater.log." + name, value).description(description).register(meters);
  }
}
