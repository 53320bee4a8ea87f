package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.kept.KeptCounts;
import org.highwater.aggregation.kept.RowMark;
import org.highwater.aggregation.kept.SentCounts;
import org.highwater.aggregation.kept.SentSketch;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.sketch.Shards;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.message.Declaration;
import org.highwater.wire.message.Declarations;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Parts;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A participant's reading of the switches that a merge has given it. It fixes once which of them it
 * counts, so that all three readings cover exactly the same reports, and each switch is in an
 * answer wholly or not at all.
 */
final class Scanner {

  private static final Logger LOG = LoggerFactory.getLogger(Scanner.class);

  private final Merge merge;
  private final Precombiner precombiner;
  private final KeptCounts kept;

  /** The part of the merge's switches that it was given. */
  private final double share;

  /** For the debug log, from the close. */
  private final long joinedMs;

  private long decodeByMs = Long.MAX_VALUE;

  private final List<Contribution> given = new ArrayList<>();

  /** By query. Workers add to it, each before the assembler can ask about that query. */
  private final Map<Long, RowScan> scans = new ConcurrentHashMap<>();

  /** The same with the outdated reports that are in no answer yet, where there are any. */
  private final Map<Long, RowScan> scansWithOutdated = new ConcurrentHashMap<>();

  /** By group. */
  private final Map<Integer, Scans> requests = new HashMap<>();

  private final List<Runnable> awaitingScans = new ArrayList<>();

  /** Each completes, on the owning thread, when that shard's early counts have been sent. */
  private final Map<Shard, CompletableFuture<Void>> earlyShards = new HashMap<>();

  private final Map<ScanPartition, SentCounts> earlyCounts = new ConcurrentHashMap<>();

  private record Shard(int group, int index) {}

  private record ScanPartition(int group, int scan, int partition) {}

  private int waitingFor;

  private boolean declared;

  Scanner(Merge merge, Precombiner precombiner, KeptCounts kept) {
    this.kept = kept;
    this.precombiner = precombiner;
    this.merge = merge;
    joinedMs = merge.sinceCloseMs();
    decodeWithin(merge.request.getWithinMs());
    Predicate<Contribution> mayContribute = merge.mayContribute();
    int place = merge.participants().indexOf(merge.host.name());
    BitSet assigned = SwitchSets.read(merge.request.getSwitches(place));
    assigned.stream()
        .mapToObj(merge.rows.frames()::wholeContribution)
        .filter(contribution -> contribution != null && mayContribute.test(contribution))
        .forEach(given::add);
    share = given.size() / Math.max(1.0, merge.switches());
    // The busiest first, since time may run out for decoding them.
    merge.rows.queueFirst(
        given.stream().filter(merge.rows::isPending).sorted(Contribution.BUSIEST_FIRST).toList());
    List<Contribution> second = merge.secondReports(given);
    if (!second.isEmpty()) {
      // The next merge gives these switches to another holder.
      second.forEach(each -> merge.host.decoder().markDamaged(merge.rows, each));
      merge.fail();
    }
    assigned.andNot(merge.rows.frames().whole());
    failIfARevisionLacks(!assigned.isEmpty());
  }

  /**
   * A revision that went on without a report for lack of memory would improve nothing, and its
   * initiator would never try those reports again.
   */
  private void failIfARevisionLacks(boolean lacksAReport) {
    if (lacksAReport && merge.request.getRevision()) {
      merge.fail();
    }
  }

  /** Leaves out the switches that are not decoded so many ms from now. 0 sets no limit. */
  void decodeWithin(int ms) {
    decodeByMs = ms == 0 ? Long.MAX_VALUE : merge.host.clock().monotonicMs() + ms;
  }

  /** Declares as soon as its switches are decoded, or no time is left to decode more. */
  void poll() {
    if (declared || merge.isStopped()) {
      return;
    }
    while (waitingFor < given.size() && !merge.rows.isPending(given.get(waitingFor))) {
      waitingFor++;
    }
    if (waitingFor == given.size()
        || (merge.host.clock().monotonicMs() >= decodeByMs && isAQuarterDecoded())) {
      failIfARevisionLacks(given.stream().anyMatch(each -> !merge.rows.isDecoded(each)));
      if (!merge.isStopped()) {
        declare(choose());
      }
    }
  }

  /** Going on with fewer would give answers that are on time, but of no use. */
  private boolean isAQuarterDecoded() {
    return 4 * given.stream().filter(merge.rows::isDecoded).count() >= given.size();
  }

  /** Those that it leaves out come in a revision. */
  private List<Contribution> choose() {
    List<Contribution> chosen = new ArrayList<>();
    long reports = 0;
    for (Contribution each : given) {
      if (merge.rows.isDecoded(each)) {
        reports += merge.rows.reports(each);
        chosen.add(each);
      }
    }
    merge.host.meters().reports.increment(reports);
    merge.host.meters().deferred.increment(given.size() - chosen.size());
    return chosen;
  }

  private void declare(List<Contribution> chosen) {
    declared = true;
    LOG.debug(
        "Epoch {}, {} switches: joined {} decoded {}",
        merge.request.getEpoch(),
        chosen.size(),
        joinedMs,
        merge.sinceCloseMs());
    Senders senders = new Senders(merge.rows, chosen);
    List<Contributor> contributors = chosen.stream().map(Contributor::of).toList();
    ByteSink seals = new ByteSink();
    contributors.forEach(each -> Frame.writeSeal(seals.varint(each.device()), each.seal()));
    ByteString allSeals = seals.toByteString();
    long words = merge.rows.words();
    for (int each = 0; each < merge.request.getGroups(); each++) {
      int group = each;
      List<PlannedQuery> queries =
          merge.queries.values().stream().filter(query -> merge.groupOf(query) == group).toList();
      merge.run(
          () ->
              declarations(queries, contributors, senders)
                  .setSeals(allSeals)
                  .setWords(words)
                  .setPremises(merge.premises)
                  .setFleetChangedMs(merge.fleetChangedMs())
                  .setPartitionSeed(merge.rows.schema().partitioner().seed()),
          declarations -> {
            merge.send(
                merge.assemblerOf(group), merge.message(group, 0).setDeclarations(declarations));
            sendSketches(group, merge.guessFor(group), 0);
          });
    }
  }

  private Declarations.Builder declarations(
      List<PlannedQuery> queries, List<Contributor> contributors, Senders all) {
    Declarations.Builder message = Declarations.newBuilder();
    Map<Long, Integer> current = new HashMap<>();
    var groups = merge.answers.byContributors(queries, contributors, _ -> _ -> false);
    groups.forEach(
        (eligible, alike) -> alike.forEach(query -> current.put(query.number(), eligible.size())));
    Map<Long, Integer> counted = new HashMap<>();
    boolean allAreCurrent = withFewer(queries, current, contributors).isEmpty();
    (allAreCurrent
            ? groups
            : merge.answers.byContributors(queries, contributors, this::countedAlready))
        .forEach(
            (eligible, alike) -> {
              for (Declaration each : declareSet(alike, eligible, all, scans, message)) {
                counted.put(each.getQuery(), eligible.size());
                message.addDeclarations(
                    each.toBuilder()
                        .setHasOutdated(
                            eligible.size() > requireNonNull(current.get(each.getQuery()))));
              }
            });
    merge
        .answers
        .byContributors(withFewer(queries, counted, contributors), contributors, _ -> _ -> true)
        .forEach(
            (eligible, alike) ->
                message.addAllWithOutdated(
                    declareSet(
                        withFewer(alike, counted, eligible),
                        eligible,
                        all,
                        scansWithOutdated,
                        message)));
    return message;
  }

  /** A revision needs every earlier contributor, outdated or not. */
  private IntPredicate countedAlready(PlannedQuery query) {
    AnswerLog.Published latest = merge.host.log().latest(query.number(), merge.request.getEpoch());
    return device -> latest != null && latest.contributors().contains(device);
  }

  /**
   * @param counts by query, how many contributors it has
   */
  private static List<PlannedQuery> withFewer(
      List<PlannedQuery> queries, Map<Long, Integer> counts, List<Contributor> than) {
    return queries.stream()
        .filter(query -> requireNonNull(counts.get(query.number())) < than.size())
        .toList();
  }

  /**
   * Prepares the scans of queries that have these contributors, and adds that set to the message.
   */
  private List<Declaration> declareSet(
      List<PlannedQuery> queries,
      List<Contributor> eligible,
      Senders all,
      Map<Long, RowScan> prepared,
      Declarations.Builder message) {
    BitSet ids = new BitSet();
    eligible.forEach(each -> ids.set(each.device()));
    Senders senders = all.only(ids::get);
    int set = message.getContributorsCount();
    message.addContributors(SwitchSets.write(ids));
    Map<Long, RowScan> byMeasurement = new HashMap<>();
    List<Declaration> declarations = new ArrayList<>();
    for (PlannedQuery query : queries) {
      RowScan rows =
          byMeasurement.computeIfAbsent(
              query.measurement().id(), _ -> merge.scanOf(query, senders));
      prepared.put(query.number(), rows);
      declarations.add(
          Declaration.newBuilder()
              .setQuery(query.number())
              .setContributors(set)
              .setDeclared(rows.declared().toBytes())
              .setWords(rows.words())
              .setUnsampledPairs(rows.unsampledPairs())
              .build());
    }
    return declarations;
  }

  private RowScan rowsOf(Scan scan) {
    RowScan current = requireNonNull(scans.get(scan.getQuery()));
    RowScan rows =
        scan.getWithOutdated() ? scansWithOutdated.getOrDefault(scan.getQuery(), current) : current;
    BitSet excluded = SwitchSets.read(scan.getExcluded());
    return excluded.isEmpty()
        ? rows
        : merge.scanOf(
            requireNonNull(merge.queries.get(scan.getQuery())),
            rows.senders().only(id -> !excluded.get(id)));
  }

  /** Sketches the shards that no guess has covered. */
  void onScans(int group, Scans request) {
    requests.put(group, request);
    precombiner.onScans(merge, request, share);
    sendSketches(group, request, request.getGuessedShards());
    List<Runnable> waited = List.copyOf(awaitingScans);
    awaitingScans.clear();
    waited.forEach(Runnable::run);
  }

  private void sendSketches(int group, Scans request, int firstShard) {
    for (int each = firstShard; each < request.getShards(); each++) {
      int shard = each;
      merge.runScans(
          request.getShards(),
          () -> sketch(request, shard),
          parts -> {
            merge.sendParts(
                merge.reducerOf(group, shard), parts, merge.message(group, shard)::setSketches);
            if (shard < request.getGuessedShards()
                && !merge.request.getRevision()
                && precombiner.hasSetsOf(merge.rows)) {
              sendEarlyCounts(group, request, shard);
            }
          });
    }
  }

  /**
   * Counts the buckets that are heavy here while the sketch is on its way. What has not left before
   * the close then crosses the links while the reducer finds the candidates.
   */
  private void sendEarlyCounts(int group, Scans guess, int shard) {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    earlyShards.put(new Shard(group, shard), sent);
    // Every sketch goes first.
    merge.runScans(
        0,
        () -> countEarly(group, guess, shard),
        parts -> {
          if (!parts.isEmpty()) {
            merge.sendParts(
                merge.reducerOf(group, shard), parts, merge.message(group, shard)::setEarlyCounts);
          }
          sent.complete(null);
        });
  }

  private List<DividedTask<List<Part>>> countEarly(int group, Scans guess, int shard) {
    List<DividedTask<List<Part>>> parts = new ArrayList<>();
    for (int index = 0; index < guess.getScansCount(); index++) {
      int partition = Shards.partitionIn(guess, guess.getScans(index), shard);
      if (partition < guess.getScans(index).getPartitions()) {
        Scan scan = guess.getScans(index);
        ScanPartition place = new ScanPartition(group, index, partition);
        parts.add(
            merge.builtPartsOf(
                index,
                () -> countEarly(atOwnLevelIfGuessed(scan), place, merge.reducerOf(group, shard))));
      }
    }
    return parts;
  }

  private DividedTask<List<Part.Builder>> countEarly(
      Scan scan, ScanPartition place, String reducer) {
    Measurement measurement = requireNonNull(merge.queries.get(scan.getQuery())).measurement();
    RowScan rows = rowsOf(scan);
    ReadySets ready = precombiner.setsOf(merge.rows, measurement, place.partition());
    if (ready == null
        || !ready.suit(scan, rows.senders())
        || kept.sent(merge.rows, merge.placeOf(scan, place.partition())) != null) {
      return DividedTask.done(List.of());
    }
    RowMark mark = RowMark.set(merge.rows, measurement);
    BitSet likely = ready.buckets();
    long[] bits = Arrays.copyOf(likely.toLongArray(), scan.getBuckets() / Long.SIZE);
    Map<Long, List<ByteString>> ahead = ready.batchesSentTo(reducer);
    return (ahead.isEmpty()
            ? rows.count(scan, place.partition(), bits, ready)
            : rows.countBeyond(scan, place.partition(), bits, ready))
        .then(
            sets -> {
              Map<Long, List<ByteString>> batches = new LinkedHashMap<>(ahead);
              if (!sets.isEmpty()) {
                batches.put(merge.ownEarlyBatch(), sets);
              }
              if (!batches.isEmpty()) {
                earlyCounts.put(
                    place,
                    new SentCounts(scan, rows.senders(), likely, new BitSet(), mark, batches));
              }
              return SentCounts.partsOf(merge.ownEarlyBatch(), sets);
            });
  }

  private List<DividedTask<List<Part>>> sketch(Scans request, int shard) {
    List<DividedTask<List<Part>>> parts = new ArrayList<>();
    for (int index = 0; index < request.getScansCount(); index++) {
      int partition = Shards.partitionIn(request, request.getScans(index), shard);
      if (partition < request.getScans(index).getPartitions()) {
        Scan scan = atOwnLevelIfGuessed(request.getScans(index));
        parts.add(merge.partsOf(index, () -> DividedTask.done(List.of(sketch(scan, partition)))));
      }
    }
    return parts;
  }

  /** Sketches one partition, or only what is new in it if an earlier merge's sketch is kept. */
  private ByteString sketch(Scan scan, int partition) {
    RowScan rows = rowsOf(scan);
    RowMark mark =
        RowMark.set(merge.rows, requireNonNull(merge.queries.get(scan.getQuery())).measurement());
    KeptCounts.Place place = merge.placeOf(scan, partition);
    SentSketch earlier = kept.sketch(merge.rows, place);
    ByteString buckets =
        earlier != null && earlier.suits(scan, rows.senders())
            ? rows.sketchRest(scan, partition, earlier)
            : rows.sketch(scan, partition);
    kept.keepSketch(merge.rows, place, new SentSketch(scan, rows.senders(), mark, buckets));
    return buckets;
  }

  /** The merge's level will be the highest of any participant, so this one's leaves out nothing. */
  private Scan atOwnLevelIfGuessed(Scan scan) {
    return scan.getGuessedCutoff() == 0
        ? scan
        : scan.toBuilder().setLevel(rowsOf(scan).declared().level()).build();
  }

  /** Counts one shard's candidate keys for its reducer. */
  void onCandidates(int group, int shard, Parts candidates) {
    merge.isNearlyDone = true;
    Scans request = requests.get(group);
    if (request == null) {
      // After a guess, a reducer's candidates can overtake the assembler's scans.
      awaitingScans.add(() -> onCandidates(group, shard, candidates));
      return;
    }
    CompletableFuture<Void> early = earlyShards.remove(new Shard(group, shard));
    if (early != null) {
      var unused = early.thenRun(() -> onCandidates(group, shard, candidates));
      return;
    }
    merge.runScans(
        request.getShards(),
        () -> count(group, request, shard, candidates),
        parts ->
            merge.sendParts(
                merge.reducerOf(group, shard), parts, merge.message(group, shard)::setCounts));
  }

  private List<DividedTask<List<Part>>> count(
      int group, Scans request, int shard, Parts candidates) {
    List<DividedTask<List<Part>>> parts = new ArrayList<>();
    for (Part each : candidates.getPartsList()) {
      Scan scan = request.getScans(each.getScan());
      int partition = Shards.partitionIn(request, scan, shard);
      ScanPartition place = new ScanPartition(group, each.getScan(), partition);
      parts.add(
          each.getFailed()
              ? DividedTask.done(List.of(each))
              : merge.builtPartsOf(
                  each.getScan(), () -> count(scan, place, each, request.getLacksSwitches())));
    }
    return parts;
  }

  /** Counts one partition, or only what is new in it if an earlier merge's counts are kept. */
  private DividedTask<List<Part.Builder>> count(
      Scan scan, ScanPartition inMerge, Part candidates, boolean keeps) {
    int partition = inMerge.partition();
    Measurement measurement = requireNonNull(merge.queries.get(scan.getQuery())).measurement();
    RowScan rows = rowsOf(scan);
    long[] bits = Sketch.bitsOf(candidates.getData());
    BitSet chosen = BitSet.valueOf(bits);
    if (chosen.isEmpty()) {
      return DividedTask.done(List.of());
    }
    RowMark mark = RowMark.set(merge.rows, measurement);
    KeptCounts.Place place = merge.placeOf(scan, partition);
    SentCounts earlier = earlyCounts.getOrDefault(inMerge, kept.sent(merge.rows, place));
    List<Long> held = new ArrayList<>(candidates.getHeldBatchesList());
    held.add(merge.ownEarlyBatch());
    Map<Long, List<ByteString>> batches = new LinkedHashMap<>();
    List<Part.Builder> parts = new ArrayList<>();
    BitSet partBuckets = new BitSet();
    DividedTask<List<ByteString>> counting;
    if (earlier != null && earlier.suit(scan, rows.senders(), chosen)) {
      chosen.or(earlier.buckets());
      partBuckets.or(earlier.partBuckets());
      batches.putAll(earlier.batches());
      parts.addAll(earlier.partsFor(held));
      counting = rows.countRest(scan, partition, chosen, earlier);
    } else {
      ReadySets ready = precombiner.setsOf(merge.rows, measurement, partition);
      partBuckets.or(ready == null ? partBuckets : ready.buckets());
      partBuckets.andNot(chosen);
      counting = rows.count(scan, partition, bits, ready);
    }
    return counting.then(
        fresh -> {
          parts.addAll(SentCounts.partsOf(merge.ownBatch(), fresh));
          if (keeps) {
            batches.put(merge.ownBatch(), fresh);
            kept.keepSent(
                merge.rows,
                place,
                new SentCounts(scan, rows.senders(), chosen, partBuckets, mark, batches));
          }
          return parts;
        });
  }
}
