package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.PrefixSums;
import org.highwater.aggregation.answer.Totals;
import org.highwater.aggregation.kept.KeptCounts;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.window.UnsavedPanes;
import org.highwater.aggregation.window.Windows;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.KeyAllowance;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Premises;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Parts;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's part in one merge: what its three roles share. Every participant is a {@link
 * Scanner} of its own switches, the {@link Assembler} of some groups of measurements, and a {@link
 * Reducer} of some shards. Used by one thread, which hands tasks to the workers.
 */
final class Merge {
  private static final Logger LOG = LoggerFactory.getLogger(Merge.class);

  /** Parts are sent in messages of about this size, so that a link's progress can be seen. */
  private static final int MESSAGE_BYTES = 1 << 18;

  final MergeRequest request;
  final Catalog catalog;
  final AnswerBuilder answers;
  final EpochRows rows;
  final MergeDispatcher.Host host;

  /** The request's queries by number, less any that this node does not know. */
  final Map<Long, PlannedQuery> queries = new LinkedHashMap<>();

  /** The sum of those queries' digests, by this node's catalog. */
  final long premises;

  private final Map<Long, Integer> envelopeKeys = new HashMap<>();
  private final Map<Long, Long> paneBytes = new HashMap<>();
  private final long id;
  private final boolean isUrgent;
  private final WeightedTurns turns;

  /** Completes when its answers may be proposed, which is at once unless it is provisional. */
  final CompletableFuture<Void> released = new CompletableFuture<>();

  /** Whether it has come to its last steps here, so that its answers are near. */
  boolean isNearlyDone;

  private int tasksRunning;
  private volatile boolean stopped;

  private final LongPredicate awaitsCopies;
  private final List<Runnable> afterCopies = new ArrayList<>();

  /** For a merge that waits for no copies. */
  Merge(long id, MergeRequest request, MergeDispatcher.Host host) {
    this(id, request, host, _ -> false);
  }

  Merge(long id, MergeRequest request, MergeDispatcher.Host host, LongPredicate awaitsCopies) {
    this.awaitsCopies = awaitsCopies;
    this.id = id;
    this.request = request;
    this.host = host;
    turns = new WeightedTurns(request.getParticipantsList(), request.getWeightsList());
    catalog = host.log().catalog();
    answers = new AnswerBuilder(request.getEpoch(), catalog, host.clusterTimeMs());
    rows = host.decoder().acquire(request.getEpoch(), catalog.plan());
    isUrgent = request.getUrgent() || (!request.getRevision() && sinceCloseMs() < Epochs.LENGTH_MS);
    if (isUrgent) {
      rows.keepUrgent();
    }
    catalog.plan().activeIn(request.getEpoch()).forEach(each -> queries.put(each.number(), each));
    queries.keySet().retainAll(new HashSet<>(request.getQueriesList()));
    long ofMeasurements = 0;
    if (request.getEarlierMeasurementsCount() > 0) {
      for (PlannedQuery each : catalog.plan().asMeasuredEarlier(request.getEpoch())) {
        if (each.measurement().id() == request.getEarlierMeasurementsOrDefault(each.number(), -1)) {
          queries.put(each.number(), each);
          ofMeasurements += each.measurement().id();
        }
      }
    }
    premises =
        queries.values().stream()
            .mapToLong(query -> Premises.digest(catalog.plan(), query, request.getEpoch()))
            .reduce(ofMeasurements, Long::sum);
    if (!request.getProvisional()) {
      released.complete(null);
    }
  }

  /** Takes a group's last step, which is at once unless the merge has overtaken spare copies. */
  void whenCopied(Runnable step) {
    afterCopies.add(step);
    resumeIfCopied();
  }

  void resumeIfCopied() {
    if (!afterCopies.isEmpty() && !awaitsCopies.test(request.getEpoch())) {
      afterCopies.forEach(Runnable::run);
      afterCopies.clear();
    }
  }

  long sinceCloseMs() {
    return host.clusterTimeMs().getAsLong() - Epochs.closeMs(request.getEpoch());
  }

  List<String> participants() {
    return request.getParticipantsList();
  }

  /** How many it was given, at all participants together. */
  int switches() {
    return request.getSwitchesList().stream()
        .mapToInt(ids -> SwitchSets.read(ids).cardinality())
        .sum();
  }

  /** The last change of the fleet before the close, which all participants must know of. */
  long fleetChangedMs() {
    return catalog.fleetChanges().lastBeforeCloseMs(request.getEpoch());
  }

  /**
   * A switch that is retired or revoked counts only where an answer has it already, since a
   * revision needs every earlier contributor. The initiator and the store leave such switches out
   * too, but may hear of the change a moment after this merge has.
   */
  Predicate<Contribution> mayContribute() {
    LongSet revoked = ReportStore.certificates(catalog.revokedSerials());
    boolean changedSinceClose = catalog.fleetChangedMs() >= Epochs.closeMs(request.getEpoch());
    return from ->
        from.wasSentWith(revoked)
            ? changedSinceClose && isInAnAnswer(from.device())
            : catalog.enrolled().contains(from.device()) || isInAnAnswer(from.device());
  }

  /**
   * Those that cannot count for some query whose answer has their switch. That answer was therefore
   * made from another report of the switch, and no revision could improve on it with this one.
   */
  List<Contribution> secondReports(List<Contribution> whole) {
    Map<Long, DeviceSet> published = new HashMap<>();
    for (long query : queries.keySet()) {
      AnswerLog.Published latest = host.log().latest(query, request.getEpoch());
      if (latest != null) {
        published.put(query, latest.contributors());
      }
    }
    // A catalog that is older than an answer could condemn the very reports that made it.
    if (published.isEmpty() || !host.log().catalog().plan().equals(catalog.plan())) {
      return List.of();
    }
    List<Contributor> reports = whole.stream().map(Contributor::of).toList();
    answers
        .byContributors(
            catalog.plan().asMeasuredEarlier(request.getEpoch()), reports, _ -> _ -> true)
        .forEach(
            (eligible, alike) -> {
              DeviceSet added = AnswerBuilder.Basis.of(eligible).devices();
              alike.forEach(
                  query ->
                      published.computeIfPresent(query.number(), (_, ids) -> ids.minus(added)));
            });
    BitSet misfits = new BitSet();
    answers
        .byContributors(List.copyOf(queries.values()), reports, _ -> _ -> true)
        .forEach(
            (eligible, alike) -> {
              BitSet counted = new BitSet();
              alike.stream()
                  // If no report counts, the plan may have forgotten the epoch's lists.
                  .filter(query -> !eligible.isEmpty() || query.listNames().isEmpty())
                  .map(query -> published.getOrDefault(query.number(), DeviceSet.EMPTY))
                  .distinct()
                  .forEach(ids -> counted.or(ids.toBitSet()));
              eligible.forEach(each -> counted.clear(each.device()));
              misfits.or(counted);
            });
    return whole.stream().filter(each -> misfits.get(each.device())).toList();
  }

  private boolean isInAnAnswer(int device) {
    return catalog.plan().activeIn(request.getEpoch()).stream()
        .map(query -> host.log().latest(query.number(), request.getEpoch()))
        .anyMatch(latest -> latest != null && latest.contributors().contains(device));
  }

  int groupOf(PlannedQuery query) {
    return groupOf(query, request.getGroups());
  }

  static int groupOf(PlannedQuery query, int groups) {
    return (int) (query.measurement().id() % groups);
  }

  /** The scans that the participants sketch as soon as they have declared. There may be none. */
  Scans guessFor(int group) {
    return group < request.getGuessesCount()
        ? request.getGuesses(group)
        : Scans.getDefaultInstance();
  }

  /**
   * What an answer may list whatever the others do: its query's reservation, and if traffic inside
   * its envelope could bring so many keys, its part of those that are kept for envelopes.
   */
  int assuredKeys(PlannedQuery query, int wanted) {
    int reserved = reservedKeys(query);
    return wanted <= reserved || wanted > roomFor(query)
        ? reserved
        : Math.min(wanted, envelopeKeysOf(query));
  }

  /** At least its reservation. Workers call it. */
  private synchronized int envelopeKeysOf(PlannedQuery query) {
    if (envelopeKeys.isEmpty()) {
      shareEnvelopeKeys(catalog.plan().activeIn(request.getEpoch()));
    }
    return requireNonNull(envelopeKeys.get(query.number()));
  }

  /** It goes by the catalog alone, so that groups need not wait for each other. */
  private void shareEnvelopeKeys(List<PlannedQuery> all) {
    int[] reserved = all.stream().mapToInt(this::reservedKeys).toArray();
    int[] room =
        all.stream().mapToInt(each -> Math.max(reservedKeys(each), roomFor(each))).toArray();
    int[] shares = KeyAllowance.share(room, reserved, KeyAllowance.KEYS_OF_ENVELOPES);
    for (int i = 0; i < shares.length; i++) {
      envelopeKeys.put(all.get(i).number(), shares[i]);
    }
  }

  private static int roomFor(PlannedQuery query) {
    return (int) Math.min(ListingCutoff.MAX_KEYS, query.envelope().mostKeys(query.query()));
  }

  private int reservedKeys(PlannedQuery query) {
    long reserved = catalog.reservedFor(query.number()).answerKeys();
    return (int) Math.max(0, Math.min(ListingCutoff.MAX_KEYS, reserved));
  }

  /**
   * A group's part of the keys that no query has reserved. Groups do not wait for each other, so it
   * goes by their numbers of queries.
   */
  long spareKeys(int group) {
    List<PlannedQuery> all = catalog.plan().activeIn(request.getEpoch());
    long ofGroup = all.stream().filter(query -> groupOf(query) == group).count();
    return spareKeys(ofGroup, Math.max(1, all.size()));
  }

  /** The keys of the epoch that no query has reserved. */
  long spareKeys() {
    return spareKeys(1, 1);
  }

  /** Enough for one answer of the largest size, unless the disk has no room for that. */
  private long spareKeys(long part, long whole) {
    long reserved =
        catalog.plan().activeIn(request.getEpoch()).stream().mapToLong(this::reservedKeys).sum();
    long onDisk = host.log().keysOnDisk();
    return onDisk < KeyAllowance.KEYS_PER_EPOCH
        ? Math.max(0, onDisk - reserved) * part / whole
        : Math.max(ListingCutoff.MAX_KEYS, (KeyAllowance.KEYS_PER_EPOCH - reserved) * part / whole);
  }

  /**
   * It changes with the epoch, so that the largest group does not always fall to one node. But
   * merges that follow each other must share a {@link WindowQueue}.
   */
  String assemblerOf(int group) {
    return request.getFollowsEpoch() == 0 ? reducerOf(group, 0) : turns.at(group);
  }

  String reducerOf(int group, int shard) {
    return turns.reducerOf(request.getEpoch(), group, shard);
  }

  /** The memory that a query's pane may take; 0 if it has none. Workers call it. */
  synchronized long paneBytes(PlannedQuery query) {
    if (query.query().hasPanes() && paneBytes.isEmpty()) {
      paneBytes.putAll(host.windows().paneBytes(catalog, request.getEpoch()));
    }
    return paneBytes.getOrDefault(query.number(), 0L);
  }

  /** See {@link Windows#answer}. */
  Optional<Answer> answerOfWindow(
      AnswerBuilder.Question ofEpoch,
      List<Part> totals,
      UnsavedPanes unsaved,
      IntUnaryOperator allowedKeys) {
    return host.windows()
        .answer(
            ofEpoch, totals, paneBytes(ofEpoch.wanted().query()), unsaved, answers, allowedKeys);
  }

  /** Completes with the number of answers, once the log has decided. */
  CompletableFuture<Integer> offer(List<Answer> made) {
    long nowMs = host.clusterTimeMs().getAsLong();
    List<Answer> stamped =
        made.stream().map(each -> AnswerBuilder.proposedAt(nowMs, each, each.reason())).toList();
    return stamped.isEmpty()
        ? CompletableFuture.completedFuture(0)
        : host.log().propose(stamped, catalog).thenApply(_ -> stamped.size());
  }

  KeyLayout layoutOf(PlannedQuery query) {
    return rows.schema().layout(rows.schema().indexOf(query.measurement().id()));
  }

  RowScan scanOf(PlannedQuery query, Senders senders) {
    return new RowScan(rows, query.measurement(), senders, request.getSeed());
  }

  KeyTable newTable(long query) {
    return new KeyTable(layoutOf(requireNonNull(queries.get(query))), request.getSeed());
  }

  /** For what the reducers send. */
  Totals newTotals(PlannedQuery query) {
    return query.query().isRange()
        ? new PrefixSums(query.query().key().getFirst())
        : newTable(query.number());
  }

  /** Runs a task on a worker. Neither it nor {@code onDone} is begun once the merge has stopped. */
  <T> void run(Supplier<T> task, Consumer<T> onDone) {
    run(Integer.MAX_VALUE, task, onDone);
  }

  /**
   * The same for a task of a scan, of which there are many. The largest group ends last, so its
   * tasks go first, and the others' fill the time that it spends on the network.
   *
   * @param weight the size of the task's group
   */
  <T> void run(int weight, Supplier<T> task, Consumer<T> onDone) {
    if (stopped) {
      return;
    }
    tasksRunning++;
    long current = Epochs.at(host.clusterTimeMs().getAsLong());
    host.workers()
        .submit(
            request.getRevision() ? Workers.Priority.OLDER_EPOCHS : rows.priority(current),
            weight,
            () -> isStopped() ? null : task.get(),
            result -> {
              tasksRunning--;
              if (isStopped()) {
                releaseIfIdle();
              } else if (result == null) {
                fail();
              } else {
                onDone.accept(result);
              }
            });
  }

  MergeMessage.Builder message(int group, int shard) {
    return MergeMessage.newBuilder().setMerge(id).setGroup(group).setShard(shard);
  }

  /** The id of the counts that this participant makes in this merge. */
  long ownBatch() {
    return id + participants().indexOf(host.name());
  }

  /** The same for those that it sends before it knows the candidates. */
  long ownEarlyBatch() {
    return ownBatch() + participants().size();
  }

  /**
   * The same for those that a participant sends before it has begun a merge.
   *
   * @param number different for each
   */
  static long batchAhead(long merge, MergeRequest request, String participant, long number) {
    List<String> all = request.getParticipantsList();
    return merge + all.indexOf(participant) + (2 + number) * all.size();
  }

  KeptCounts.Place placeOf(Scan scan, int partition) {
    long measurement = requireNonNull(queries.get(scan.getQuery())).measurement().id();
    return new KeptCounts.Place(scan.getQuery(), measurement, partition);
  }

  /**
   * Does one scan's share of a task, unless that is in several pieces, which it leaves for {@link
   * #runScans}. If any of it throws, only the scan's own queries suffer.
   */
  DividedTask<List<Part>> partsOf(int scan, Supplier<DividedTask<List<ByteString>>> work) {
    return builtPartsOf(
        scan,
        () ->
            work.get()
                .then(made -> made.stream().map(data -> Part.newBuilder().setData(data)).toList()));
  }

  /** The same for work whose parts have more than data. */
  DividedTask<List<Part>> builtPartsOf(int scan, Supplier<DividedTask<List<Part.Builder>>> work) {
    AtomicBoolean failed = new AtomicBoolean();
    DividedTask<List<Part.Builder>> task = attempt(work, failed);
    if (task == null) {
      return DividedTask.done(List.of(failedPart(scan)));
    }
    List<Runnable> pieces = new ArrayList<>();
    for (Runnable piece : task.pieces()) {
      pieces.add(() -> attempt(() -> ran(piece), failed));
    }
    DividedTask<List<Part>> parts =
        new DividedTask<>(
            pieces,
            () -> {
              List<Part.Builder> made = failed.get() ? null : attempt(task.join(), failed);
              return made == null
                  ? List.of(failedPart(scan))
                  : made.stream().map(part -> part.setScan(scan).build()).toList();
            });
    return pieces.size() > 1 ? parts : DividedTask.done(parts.runHere());
  }

  static boolean ran(Runnable piece) {
    piece.run();
    return true;
  }

  private <T> @Nullable T attempt(Supplier<T> work, AtomicBoolean failed) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      LOG.error("A scan of epoch {} failed", request.getEpoch(), e);
      failed.set(true);
      return null;
    }
  }

  /** Runs a task that calls {@link #partsOf}, and then each piece that is left as another task. */
  void runScans(
      int weight, Supplier<List<DividedTask<List<Part>>>> task, Consumer<List<Part>> onDone) {
    run(
        weight,
        task,
        scans -> {
          Supplier<List<Part>> join =
              () -> scans.stream().flatMap(scan -> scan.join().get().stream()).toList();
          List<Runnable> pieces = scans.stream().flatMap(scan -> scan.pieces().stream()).toList();
          if (pieces.isEmpty()) {
            onDone.accept(join.get());
          }
          AtomicInteger left = new AtomicInteger(pieces.size());
          for (Runnable piece : pieces) {
            run(
                weight,
                () -> ran(piece),
                unused -> {
                  if (left.decrementAndGet() == 0) {
                    run(join, onDone);
                  }
                });
          }
        });
  }

  static Part failedPart(int scan) {
    return Part.newBuilder().setScan(scan).setFailed(true).build();
  }

  void send(String to, MergeMessage.Builder message) {
    if (!stopped && !host.transport().send(to, message.build())) {
      fail();
    }
  }

  void sendToAll(MergeMessage.Builder message) {
    participants().forEach(participant -> send(participant, message));
  }

  /**
   * Sends all the parts of one shard's step.
   *
   * @param step puts some of the parts into a message
   */
  void sendParts(String to, List<Part> parts, Function<Parts.Builder, MergeMessage.Builder> step) {
    Parts.Builder some = Parts.newBuilder();
    int bytes = 0;
    for (Part part : parts) {
      if (bytes > MESSAGE_BYTES) {
        send(to, step.apply(some));
        some = Parts.newBuilder();
        bytes = 0;
      }
      some.addParts(part);
      bytes += part.getData().size();
    }
    send(to, step.apply(some.setLast(true)));
  }

  /** Stops, and tells the initiator, which will start another merge. */
  void fail() {
    if (!isStopped()) {
      stop();
      host.transport().send(request.getInitiator(), message(0, 0).setFailed(true).build());
    }
  }

  void stop() {
    if (!isStopped()) {
      stopped = true;
      released.cancel(false);
      releaseIfIdle();
    }
  }

  private void releaseIfIdle() {
    if (tasksRunning == 0) {
      rows.endMerge(isUrgent);
    }
  }

  boolean isStopped() {
    return stopped;
  }
}
