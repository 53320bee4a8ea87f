package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.highwater.aggregation.kept.EarlierLayout;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.window.Windows;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.jspecify.annotations.Nullable;

/**
 * The real merge of one epoch among several participants, all in this process, with no sockets and
 * no log. A coordinator runs it to warm up, and the lab to study accuracy and speed.
 */
public final class LocalMerge implements AutoCloseable {
  private final long epoch;
  private final Catalog catalog;
  private final SplittableRandom random;
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final List<ReportStore> stores = new ArrayList<>();
  private final List<Decoder> decoders = new ArrayList<>();
  private final List<MergeDispatcher> participants = new ArrayList<>();
  private final LocalLog log;
  private final Executor workers;
  private final int threads;
  private final List<Windows> windows = new ArrayList<>();
  private final Map<MergeMessage.StepCase, Long> sentBytes =
      new EnumMap<>(MergeMessage.StepCase.class);
  private final List<Workers> allWorkers = new ArrayList<>();
  private volatile int sinceCloseMs;
  private int groupsLeft;
  private MergeRequest firstRequest = MergeRequest.getDefaultInstance();

  /** Runs everything on the calling thread. */
  public LocalMerge(long epoch, Catalog catalog, int participantCount, long seed) {
    this(epoch, catalog, participantCount, seed, new ChunkPool(Long.MAX_VALUE), Runnable::run, 1);
  }

  /** With one participant, which uses the common pool. */
  public static LocalMerge onAllCores(long epoch, Catalog catalog, long seed) {
    ForkJoinPool workers = ForkJoinPool.commonPool();
    return new LocalMerge(
        epoch, catalog, 1, seed, new ChunkPool(Long.MAX_VALUE), workers, workers.getParallelism());
  }

  /**
   * @param workers with {@code threads} threads, which the participants share
   */
  public LocalMerge(
      long epoch,
      Catalog catalog,
      int participantCount,
      long seed,
      ChunkPool pool,
      Executor workers,
      int threads) {
    this(epoch, catalog, participantCount, seed, pool, workers, threads, null);
  }

  /** The merge of the next epoch, on the same threads. Its windows carry on from this one's. */
  public LocalMerge next(Catalog then) {
    return new LocalMerge(
        epoch + 1,
        then,
        participants.size(),
        random.nextLong(),
        new ChunkPool(Long.MAX_VALUE),
        workers,
        threads,
        this);
  }

  private LocalMerge(
      long epoch,
      Catalog catalog,
      int participantCount,
      long seed,
      ChunkPool pool,
      Executor workers,
      int threads,
      @Nullable LocalMerge before) {
    log = before == null ? new LocalLog() : before.log;
    log.open(epoch, catalog);
    this.epoch = epoch;
    this.catalog = catalog;
    this.workers = workers;
    this.threads = threads;
    random = new SplittableRandom(seed);
    Clock clock = Clock.of(() -> Epochs.closeMs(epoch) + sinceCloseMs);
    for (int i = 0; i < participantCount; i++) {
      ReportStore store = new ReportStore(pool, () -> epoch, new SimpleMeterRegistry());
      store.setFirstEpoch(epoch);
      Workers own = new Workers(workers, threads, events::add);
      Decoder decoder = new Decoder(store, pool, own, clock::unixMs, metrics);
      stores.add(store);
      allWorkers.add(own);
      decoders.add(decoder);
      windows.add(before == null ? new Windows(log) : before.windows.get(i));
      participants.add(
          new MergeDispatcher(
              new MergeDispatcher.Host(
                  Integer.toString(i),
                  log,
                  decoder,
                  own,
                  (to, message) -> events.add(() -> deliver(to, message)),
                  events::add,
                  clock,
                  clock::unixMs,
                  new MergeDispatcher.Meters(metrics),
                  windows.get(i))));
    }
  }

  /** Takes a frame as its switch sent it. Switches are dealt over the participants by their id. */
  public void add(int device, byte[] frame) {
    stores.get(device % stores.size()).add(device, 1, frame, true);
  }

  /** Sets {@link AnswerLog#keysOnDisk} for later merges. */
  void setKeysOnDisk(long keys) {
    log.keysOnDisk = keys;
  }

  /**
   * Decodes the frames so far, as a coordinator does when they arrive. A merge does not need it.
   */
  public void decode() {
    // Less than a full batch waits for a heartbeat after the last task.
    workAt(TimeBudget.HEARTBEAT_MS);
    workAt(2 * TimeBudget.HEARTBEAT_MS);
  }

  /**
   * Also sorts their rows, as a coordinator does ahead of a merge, and combines the coupons that
   * the last merge counted. That changes no answer.
   */
  public void sortAhead() {
    decode();
    workAt(Epochs.DEADLINE_MS);
    participants.forEach(each -> each.precombiner.start(epoch));
    workAt(Epochs.DEADLINE_MS);
  }

  /** Sends those coupons to their reducers, for a standing merge that is then withdrawn. */
  public void sendSetsAhead() {
    MergeRequest.Builder request =
        MergeRequest.newBuilder().setEpoch(epoch).setAwaited(ByteString.EMPTY);
    request.addAllGuesses(
        participants.getFirst().guessScans(epoch, catalog.plan().activeIn(epoch)));
    for (int i = 0; i < participants.size(); i++) {
      request.addParticipants(Integer.toString(i)).addSwitches(ByteString.EMPTY);
    }
    MergeMessage.Builder message = MergeMessage.newBuilder().setMerge(random.nextLong());
    sinceCloseMs = -1;
    for (MergeDispatcher each : participants) {
      each.onMessage(message.setRequest(request).build());
      each.sendSetsAhead();
      each.onMessage(message.setEnd(true).build());
    }
    sinceCloseMs = 0;
    while (!events.isEmpty()) {
      nextEvent().run();
    }
  }

  /** As if they had been lost on the way to that participant. */
  void loseSetsAhead(int participant) {
    participants.get(participant).setsAhead.expire(Long.MAX_VALUE);
  }

  private void workAt(int ms) {
    sinceCloseMs = ms;
    decoders.forEach(decoder -> decoder.tick(catalog.plan(), _ -> true));
    while (!allWorkers.stream().allMatch(Workers::isIdle)) {
      nextEvent().run();
    }
    sinceCloseMs = 0;
  }

  /** Merges every enrolled switch that is whole. */
  public List<Answer> merge() {
    return merge(catalog.enrolled());
  }

  /**
   * Merges those of these switches that are whole, and returns the new answers by query: the first
   * time revision 0, and after that the next revision wherever it has more contributors.
   */
  public List<Answer> merge(DeviceSet switches) {
    return merge(switches, catalog.plan().activeIn(epoch), /* isExtension= */ false);
  }

  /**
   * Forgets its own answers, and adds these switches to the given ones without reading any other
   * report, as coordinators do once the earlier contributors' reports are no longer held.
   *
   * @param published of different queries without windows
   */
  public List<Answer> extend(List<Answer> published, DeviceSet added) {
    forgetAnswers();
    var unused = log.propose(published, catalog);
    Set<Long> numbers = published.stream().map(Answer::query).collect(Collectors.toSet());
    List<PlannedQuery> queries =
        catalog.plan().activeIn(epoch).stream()
            .filter(query -> numbers.contains(query.number()))
            .toList();
    return merge(added, queries, /* isExtension= */ true);
  }

  private List<Answer> merge(DeviceSet switches, List<PlannedQuery> queries, boolean isExtension) {
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setEpoch(epoch)
            .setInitiator("0")
            .setSeed(random.nextLong())
            .setGroups(MergeDispatcher.GROUPS);
    queries.forEach(query -> request.addQueries(query.number()));
    if (isExtension) {
      request.setExtension(true);
    } else {
      request.addAllGuesses(participants.getFirst().guessScans(epoch, queries));
    }
    for (int i = 0; i < participants.size(); i++) {
      EpochReports held = stores.get(i).epochs().get(epoch);
      DeviceSet whole = held == null ? DeviceSet.EMPTY : DeviceSet.copyOf(held.whole());
      request.addParticipants(Integer.toString(i));
      request.addSwitches(SwitchSets.write(whole.intersect(switches).toBitSet()));
    }
    Map<Long, Answer> before = log.newestAnswers();
    if (before.isEmpty()) {
      firstRequest = request.build();
    } else {
      EarlierLayout.copy(firstRequest, request.setRevision(true));
    }
    sentBytes.clear();
    MergeMessage.Builder message = MergeMessage.newBuilder().setMerge(random.nextLong());
    groupsLeft = request.getGroups();
    participants.forEach(each -> each.onMessage(message.setRequest(request).build()));
    while (groupsLeft > 0) {
      nextEvent().run();
    }
    participants.forEach(each -> each.onMessage(message.setEnd(true).build()));
    return log.newestAnswers().values().stream()
        .filter(answer -> !answer.equals(before.get(answer.query())))
        .sorted(Comparator.comparingLong(Answer::query))
        .toList();
  }

  private Runnable nextEvent() {
    try {
      return events.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the merge was interrupted", e);
    }
  }

  private void deliver(String to, MergeMessage message) {
    sentBytes.merge(message.getStepCase(), (long) message.getSerializedSize(), Long::sum);
    if (message.hasFailed()) {
      throw new IllegalStateException("the merge failed");
    } else if (message.hasProposed()) {
      groupsLeft--;
    } else {
      participants.get(Integer.parseInt(to)).onMessage(message);
    }
  }

  /** Makes the next merge give revision 0 again, from the decoded rows and no kept counts. */
  public void forgetAnswers() {
    log.open(epoch, catalog);
    participants.forEach(each -> each.kept.expire(Long.MAX_VALUE));
  }

  /** Of all different frames that were added. */
  public long bytes() {
    return stores.stream()
        .flatMap(store -> store.epochs().values().stream())
        .mapToLong(EpochReports::bytes)
        .sum();
  }

  /** The bytes of the last merge's messages by step, a participant's to itself included. */
  public Map<MergeMessage.StepCase, Long> sentBytes() {
    return new EnumMap<>(sentBytes);
  }

  /** How many reports all merges so far have covered. */
  public long reports() {
    return (long) metrics.counter("highwater.reports.merged").count();
  }

  /** Gives the chunks back to their pool. */
  @Override
  public void close() {
    stores.forEach(store -> store.close(epoch));
    decoders.forEach(decoder -> decoder.tick(catalog.plan(), _ -> false));
  }
}
