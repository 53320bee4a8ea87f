package org.highwater.state.submit;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.core.answer.Answer;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.TimeMemory;
import org.highwater.state.machine.AnswerBatchCodec;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.Command;
import org.highwater.state.message.Publish;
import org.jspecify.annotations.Nullable;

/**
 * Proposes answers to the log, with group commit. A proposal goes out at once unless several
 * commands are in flight. Those that must wait go out together, so a burst costs few writes and a
 * lone proposal is not delayed.
 */
public final class AnswerProposer implements AnswerLog {

  /**
   * On loopback, 1 did as well (journal/answer-delivery.md). More keep a proposal from waiting for
   * the round trips of the one before. One coordinator may assemble all twelve groups of an epoch,
   * and some of those have windows too.
   */
  private static final int MAX_IN_FLIGHT = 16;

  /** Batches that have waited share a command up to this size. Chosen by hand. */
  private static final int MAX_COMMAND_BYTES = 1 << 20;

  /** Bounds the memory while the log commits nothing, to some tens of epochs. Chosen by hand. */
  private static final int MAX_WAITING_BYTES = 32 << 20;

  /** Longer than a failover of the log takes (journal/log-elections.md). */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Waiting(AnswerBatch batch, CompletableFuture<Void> decided) {
    int bytes() {
      return batch.getSerializedSize();
    }
  }

  private final ClusterState state;
  private final ReplicatedLog log;
  private final LongSupplier clusterTimeMs;
  private final Executor sender;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final CatalogInForce inForce = new CatalogInForce();
  private final Timer commits;
  private final Counter sentBytes;
  private final Counter unknown;
  private final Counter dropped;
  private volatile long waitingBytes;
  private volatile DiskRoom diskRoom = DiskRoom.AMPLE;
  private int inFlight;

  /**
   * @param sender sends what had to wait, and completes the futures
   */
  public AnswerProposer(
      ClusterState state,
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      Executor sender,
      MeterRegistry metrics) {
    this.state = state;
    this.log = log;
    this.sender = sender;
    sender.execute(AnswerBatchCodec::warmUp);
    this.clusterTimeMs = clusterTimeMs;
    commits =
        Timer.builder("highwater.proposals.commit")
            .description("From sending answers to the log until it has decided")
            .register(metrics);
    sentBytes =
        Counter.builder("highwater.proposals.sent")
            .description("Compressed answers sent to the log")
            .baseUnit("bytes")
            .register(metrics);
    unknown =
        Counter.builder("highwater.proposals.undecided")
            .description("Proposals that the log did not decide in time")
            .register(metrics);
    dropped =
        Counter.builder("highwater.proposals.dropped")
            .description("Proposals given up because too many were waiting")
            .register(metrics);
    Gauge.builder("highwater.proposals.waiting", () -> waitingBytes)
        .description("Compressed answers waiting to be sent to the log")
        .baseUnit("bytes")
        .register(metrics);
  }

  @Override
  public Catalog catalog() {
    return inForce.of(state.catalog(), state.removedMembers(), log.voters());
  }

  @Override
  public boolean caughtUp() {
    return log.recovered() && state.isFormed();
  }

  @Override
  public boolean inTouch() {
    return log.inTouch();
  }

  public void setDiskRoom(DiskRoom room) {
    diskRoom = room;
  }

  @Override
  public DiskRoom diskRoom() {
    return diskRoom;
  }

  @Override
  public long keysOnDisk() {
    return state.keysOnDisk();
  }

  @Override
  public boolean takesAnswers() {
    return !state.awaitsBegin() && !state.isSealed();
  }

  @Override
  public String cluster() {
    return log.cluster().orElse("");
  }

  @Override
  public List<String> predecessors() {
    return state.predecessors();
  }

  @Override
  public int wireVersion() {
    return state.wireVersion();
  }

  @Override
  public boolean isLeader(String name) {
    return log.leader().filter(name::equals).isPresent();
  }

  @Override
  public Receipts receipts() {
    return log.receipts();
  }

  @Override
  public Revocations revocations() {
    return log.revocations();
  }

  @Override
  public TimeMemory timeMemory() {
    return log.timeMemory();
  }

  @Override
  public int installedSwitches() {
    return state.installedSwitches().size();
  }

  @Override
  public void yieldLead() {
    log.yieldLead();
  }

  @Override
  public void handLeadTo(String voter) {
    log.handLeadTo(voter);
  }

  @Override
  public void setPatience(int ms) {
    log.setPatience(ms);
  }

  @Override
  public long finalizedBelowEpoch() {
    return state.answers().finalizedBelowEpoch();
  }

  @Override
  public long settledBelowEpoch() {
    return state.answers().settledBelowEpoch();
  }

  @Override
  public long firstUnpublishedEpoch(long query) {
    return state.firstUnpublishedEpoch(query);
  }

  @Override
  public @Nullable Published latest(long query, long epoch) {
    return state.latest(query, epoch);
  }

  @Override
  public @Nullable Answer answer(long query, long epoch, int revision) {
    byte[] json = state.answers().read(query, epoch, revision);
    return json == null ? null : AnswerJson.parse(json);
  }

  @Override
  public byte @Nullable [] pane(long query, long epoch, int revision) {
    return state.answers().panes.read(query, epoch, revision);
  }

  @Override
  public CompletableFuture<Void> propose(List<Answer> answers, Catalog madeBy) {
    List<Waiting> parts =
        AnswerBatchCodec.pack(answers, madeBy, cluster()).stream()
            .map(batch -> new Waiting(batch, new CompletableFuture<>()))
            .toList();
    synchronized (this) {
      if (waitingBytes > MAX_WAITING_BYTES) {
        dropped.increment();
        return CompletableFuture.failedFuture(
            new RejectedExecutionException("too many answers are waiting for the log"));
      }
      waiting.addAll(parts);
      waitingBytes += parts.stream().mapToLong(Waiting::bytes).sum();
    }
    sendWhatFits();
    return CompletableFuture.allOf(
        parts.stream().map(Waiting::decided).toArray(CompletableFuture<?>[]::new));
  }

  private void sendWhatFits() {
    for (List<Waiting> group = takeGroup(); !group.isEmpty(); group = takeGroup()) {
      send(group);
    }
  }

  private synchronized List<Waiting> takeGroup() {
    List<Waiting> group = new ArrayList<>();
    if (inFlight < MAX_IN_FLIGHT && !waiting.isEmpty()) {
      inFlight++;
      long bytes = 0;
      do {
        bytes += waiting.element().bytes();
        group.add(waiting.remove());
      } while (!waiting.isEmpty() && bytes + waiting.element().bytes() <= MAX_COMMAND_BYTES);
      waitingBytes -= bytes;
    }
    return group;
  }

  private void send(List<Waiting> group) {
    Publish.Builder publish = Publish.newBuilder();
    group.stream().map(Waiting::batch).filter(this::hasNewAnswer).forEach(publish::addBatches);
    CompletableFuture<byte[]> appended =
        publish.getBatchesCount() == 0 ? CompletableFuture.completedFuture(null) : append(publish);
    // On another thread, so that neither the log's thread nor this stack carries the next group.
    appended.whenCompleteAsync(
        (reply, failure) -> {
          synchronized (this) {
            inFlight--;
          }
          sendWhatFits();
          for (Waiting part : group) {
            if (failure == null) {
              part.decided().complete(null);
            } else {
              unknown.increment();
              part.decided().completeExceptionally(failure);
            }
          }
        },
        sender);
  }

  private CompletableFuture<byte[]> append(Publish.Builder publish) {
    byte[] command =
        Command.newBuilder()
            .setTimestampMs(clusterTimeMs.getAsLong())
            .setPublish(publish)
            .build()
            .toByteArray();
    sentBytes.increment(command.length);
    Timer.Sample sample = Timer.start();
    return log.append(command, TIMEOUT).whenComplete((reply, failure) -> sample.stop(commits));
  }

  /** False if another merge got there while this batch waited. */
  private boolean hasNewAnswer(AnswerBatch batch) {
    return batch.getHeadsList().stream()
        .anyMatch(
            head -> {
              Published latest = state.latest(head.getQuery(), head.getEpoch());
              return latest == null || latest.revision() < head.getRevision();
            });
  }
}
