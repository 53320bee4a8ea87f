package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerExtension;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.ReportFit;
import org.highwater.aggregation.answer.Totals;
import org.highwater.aggregation.rows.Partitioner;
import org.highwater.aggregation.sketch.ScanGuesses;
import org.highwater.aggregation.sketch.Shards;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.aggregation.window.Panes;
import org.highwater.aggregation.window.UnsavedPanes;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.KeyAllowance;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.Declaration;
import org.highwater.wire.message.Declarations;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Parts;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the answers of one group of measurements. From the participants' declarations it computes
 * each query's bound and cutoff. It divides the search for keys at the cutoff into shards, and from
 * their reducers' totals it makes the answers, and proposes them. Nothing is approximated on the
 * way: the answers are those that one machine would make.
 */
final class Assembler {
  private static final Logger LOG = LoggerFactory.getLogger(Assembler.class);

  /** A task of so many words takes some 50 microseconds, about as long as its messages do. */
  private static final int MIN_TASK_WORDS = 1 << 14;

  /**
   * With up to twice so many pairs in a partition, a scanner's keys and coupons stay in its core's
   * cache.
   */
  private static final int PARTITION_PAIRS = 40_000;

  /** What all participants have declared for one query. */
  private static final class Total {
    /** For each participant, which of its sets of contributors the query has. */
    final List<Integer> sets = new ArrayList<>();

    final ErrorSummary declared = new ErrorSummary();
    long words;
    double unsampledPairs;
    boolean hasOutdated;

    /** The lowest sampling level of any participant that has rows. */
    int lowestLevel = Integer.MAX_VALUE;

    /** Whether it also has the outdated reports that are in no answer yet. */
    boolean isWider;

    void add(Declaration more) {
      sets.add(more.getContributors());
      ErrorSummary theirs = ErrorSummary.parse(more.getDeclared());
      declared.add(theirs);
      lowestLevel = more.getWords() > 0 ? Math.min(lowestLevel, theirs.level()) : lowestLevel;
      hasOutdated |= isWider || more.getHasOutdated();
      words += more.getWords();
      unsampledPairs += more.getUnsampledPairs();
    }
  }

  /** Queries with the same measurement and contributors share a scan, unless one has a window. */
  private record ScanKey(
      long measurement, List<Integer> sets, DeviceSet excluded, long queryWithWindow) {}

  /**
   * @param scan the index of the scan that finds its keys; -1 if it needs none
   */
  private record Asked(AnswerBuilder.Question question, int scan) {
    PlannedQuery query() {
      return question.wanted().query();
    }
  }

  private final Merge merge;
  private final int group;
  private final LongFunction<WindowQueue> queues;
  private final List<Declarations> declarations = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();

  private final List<Asked> questions = new ArrayList<>();

  /** These take longer to answer, and their panes longer to save, so they go after the others. */
  private final List<Asked> ofWindows = new ArrayList<>();

  /** For the debug log: when each step ended, in milliseconds from the epoch's close. */
  private final StringBuilder steps = new StringBuilder();

  @SuppressWarnings("NullAway.Init")
  private Scans scans;

  private int awaited;

  /**
   * For a scan that found more keys than any answer may list, the sum of the first that none can.
   */
  private final Map<Integer, Long> leastRanked = new HashMap<>();

  /** By the answers that have no window. */
  private int listedKeys;

  Assembler(Merge merge, int group, LongFunction<WindowQueue> queues) {
    this.queues = queues;
    this.merge = merge;
    this.group = group;
  }

  void onDeclarations(Declarations more) {
    if (more.getPartitionSeed() != merge.rows.schema().partitioner().seed()
        || more.getPremises() != merge.premises
        || more.getFleetChangedMs() != merge.fleetChangedMs()) {
      // One of the two logs is behind, and lacks a secret, a list or a change of the fleet.
      merge.fail();
      return;
    }
    declarations.add(more);
    if (declarations.size() == merge.participants().size()) {
      start();
    }
  }

  private void start() {
    note("declared");
    Map<Long, AnswerBuilder.Wanted> wanted = new HashMap<>();
    AnswerLog log = merge.host.log();
    long epoch = merge.request.getEpoch();
    for (PlannedQuery query : merge.queries.values()) {
      AnswerLog.Published latest =
          merge.groupOf(query) == group ? log.latest(query.number(), epoch) : null;
      if (latest != null) {
        wanted.put(
            query.number(),
            new AnswerBuilder.Wanted(query, latest.revision() + 1, latest.contributors()));
      } else if (merge.groupOf(query) == group
          && epoch >= log.firstUnpublishedEpoch(query.number())) {
        wanted.put(query.number(), new AnswerBuilder.Wanted(query, 0, null));
      }
    }
    if (wanted.isEmpty()) {
      report(0);
      return;
    }
    merge.run(
        () -> plan(wanted),
        planned -> {
          scans = planned;
          note("bounded");
          if (scans.getScansCount() == 0) {
            answer();
          } else {
            awaited = scans.getShards();
            merge.sendToAll(merge.message(group, 0).setScans(scans));
          }
        });
  }

  private Scans plan(Map<Long, AnswerBuilder.Wanted> wanted) {
    Map<Long, Total> totals = new TreeMap<>();
    Map<Long, Total> withOutdated = new HashMap<>();
    declarations.forEach(
        from ->
            from.getWithOutdatedList()
                .forEach(
                    each ->
                        withOutdated.computeIfAbsent(each.getQuery(), _ -> new Total()).isWider =
                            true));
    for (Declarations from : declarations) {
      Map<Long, Declaration> wider = new HashMap<>();
      from.getWithOutdatedList().forEach(each -> wider.put(each.getQuery(), each));
      for (Declaration each : from.getDeclarationsList()) {
        long query = each.getQuery();
        if (wanted.containsKey(query)) {
          totals.computeIfAbsent(query, _ -> new Total()).add(each);
        }
        if (withOutdated.containsKey(query)) {
          withOutdated.get(query).add(wider.getOrDefault(query, each));
        }
      }
    }
    Map<List<Integer>, AnswerBuilder.Basis> bases = new HashMap<>();
    Map<ScanKey, Integer> indexes = new HashMap<>();
    List<Scan.Builder> planned = new ArrayList<>();
    List<Total> scanned = new ArrayList<>();
    for (Map.Entry<Long, Total> entry : totals.entrySet()) {
      AnswerBuilder.Wanted each = withBase(requireNonNull(wanted.get(entry.getKey())));
      Total total = entry.getValue();
      AnswerBuilder.Basis basis =
          bases.computeIfAbsent(
              total.sets, sets -> AnswerBuilder.Basis.of(contributors(declarations, sets)));
      basis = allowingForOutdated(each, basis, total);
      Total wider = withOutdated.get(entry.getKey());
      if (wider != null) {
        AnswerBuilder.Basis ofAll =
            allowingForOutdated(
                each, AnswerBuilder.Basis.of(contributors(declarations, wider.sets)), wider);
        if (takesOutdated(each, basis, total, ofAll, wider)) {
          total = wider;
          basis = ofAll;
        }
      }
      if (!AnswerBuilder.improves(each, basis.devices())) {
        continue;
      }
      AnswerBuilder.Question question = ask(each, basis, total, declarations);
      if (!AnswerBuilder.improves(each, question.basis().devices())) {
        continue;
      }
      boolean hasPanes = each.query().query().hasPanes();
      int index = -1;
      if (question.needsKeys() && total.words > 0) {
        DeviceSet excluded = basis.devices().minus(question.basis().devices());
        ScanKey key =
            new ScanKey(
                each.query().measurement().id(),
                total.sets,
                excluded,
                hasPanes ? entry.getKey() : 0);
        index = indexes.computeIfAbsent(key, unused -> planned.size());
        if (index == planned.size()) {
          planned.add(
              Scan.newBuilder()
                  .setQuery(entry.getKey())
                  .setWithOutdated(total.isWider)
                  .setCutoff(Long.MAX_VALUE));
          scanned.add(total);
        }
        Scan.Builder scan = planned.get(index).setLevel(question.declared().level());
        scan.setPaneBytes(merge.paneBytes(each.query()));
        scan.setExcluded(SwitchSets.write(excluded.toBitSet()));
        scan.setCutoff(Math.min(scan.getCutoff(), question.cutoff()));
      }
      (hasPanes ? ofWindows : questions).add(new Asked(question, index));
    }
    return divide(planned, scanned);
  }

  private AnswerBuilder.Basis allowingForOutdated(
      AnswerBuilder.Wanted wanted, AnswerBuilder.Basis basis, Total total) {
    if (!total.hasOutdated) {
      return basis;
    }
    ReportFit fit = new ReportFit(wanted.query(), merge.catalog.plan(), merge.request.getEpoch());
    return basis.with(fit.outdatedAmong(contributors(declarations, total.sets)));
  }

  /**
   * Outdated reports may widen a bound, so they follow in a revision of their own, once the others
   * have had their answer. But a pane goes into the first answers of later windows, so it takes
   * them only if that costs those nothing.
   */
  private boolean takesOutdated(
      AnswerBuilder.Wanted wanted,
      AnswerBuilder.Basis current,
      Total ofCurrent,
      AnswerBuilder.Basis all,
      Total ofAll) {
    if (!wanted.query().query().hasWindow()) {
      return current.devices().isEmpty()
          || !AnswerBuilder.improves(
              wanted, ask(wanted, current, ofCurrent, declarations).basis().devices());
    }
    if (wanted.base() != null) {
      // The pane's other pairs may be by the new secret.
      return !all.outdated().hasReplacedSecret() && Panes.wouldBeOk(wanted, all, ofAll.declared);
    }
    DeviceSet previous = wanted.previous();
    if (previous != null && !current.devices().containsAll(previous.intersect(all.devices()))) {
      throw new IllegalStateException("a scanner had yet to hear of the last revision");
    }
    return Panes.wouldBeOk(wanted, all, ofAll.declared)
        || (!all.outdated().widenBound()
            && (current.devices().isEmpty()
                || !Panes.wouldBeOk(wanted, current, ofCurrent.declared)));
  }

  private AnswerBuilder.Wanted withBase(AnswerBuilder.Wanted wanted) {
    if (!merge.request.getExtension()) {
      return wanted;
    }
    PlannedQuery query = wanted.query();
    Answer base =
        merge.host.log().answer(query.number(), merge.request.getEpoch(), wanted.revision() - 1);
    return new AnswerBuilder.Wanted(query, wanted.revision(), wanted.previous(), base);
  }

  /**
   * Gives each scan the place and shape of its guess if that suits it, and otherwise new ones after
   * all the guesses.
   */
  private Scans divide(List<Scan.Builder> planned, List<Total> totals) {
    if (planned.isEmpty()) {
      return Scans.getDefaultInstance();
    }
    Scans guess = merge.guessFor(group);
    Scans.Builder divided = Scans.newBuilder().setGuessedShards(guess.getShards());
    Map<Long, Integer> guessed = new HashMap<>();
    for (Scan each : guess.getScansList()) {
      guessed.put(each.getQuery(), divided.getScansCount());
      divided.addScans(each.toBuilder().setUnused(true));
    }
    int[] places = new int[planned.size()];
    List<Scan> fresh = new ArrayList<>();
    long freshWords = 0;
    for (int i = 0; i < places.length; i++) {
      Total total = totals.get(i);
      Scan scan = shaped(planned.get(i), total);
      Integer place = guessed.get(scan.getQuery());
      if (place != null
          && ScanGuesses.suits(
              guess.getScans(place),
              scan,
              total.words,
              total.lowestLevel,
              total.declared.level())) {
        Scan made = guess.getScans(place);
        places[i] = place;
        divided.setScans(
            place,
            scan.toBuilder()
                .setGuessedCutoff(made.getGuessedCutoff())
                .setFirstShard(made.getFirstShard())
                .setPartitions(made.getPartitions())
                .setBuckets(made.getBuckets()));
      } else {
        places[i] = guess.getScansCount() + fresh.size();
        fresh.add(scan);
        freshWords += total.words;
      }
    }
    for (List<Asked> all : List.of(questions, ofWindows)) {
      all.replaceAll(
          each -> each.scan() < 0 ? each : new Asked(each.question(), places[each.scan()]));
    }
    int freshShards = Shards.countFor(fresh, partitionsFor(freshWords));
    return divided
        .addAllScans(Shards.deal(fresh, freshShards))
        .setShards(guess.getShards() + freshShards)
        .setLacksSwitches(lacksSwitches())
        .setBestShards(partitionsFor(totals.stream().mapToLong(total -> total.words).sum()))
        .build();
  }

  private boolean lacksSwitches() {
    int enrolled = merge.catalog.enrolled().size();
    return !merge.request.getExtension()
        && Stream.concat(questions.stream(), ofWindows.stream())
            .anyMatch(each -> each.question().basis().devices().size() < enrolled);
  }

  private Scan shaped(Scan.Builder scan, Total total) {
    int partitions = partitionsOf(total);
    double mass = total.declared.countedMass(total.unsampledPairs) / partitions;
    int buckets = Sketch.sizeFor(mass, scan.getCutoff(), total.words / partitions);
    scan.setBestPartitions(partitions).setBestBuckets(buckets);
    return scan.setPartitions(partitions).setBuckets(buckets).build();
  }

  private int partitionsOf(Total total) {
    double pairs =
        total.unsampledPairs == 0
            ? 0
            : Math.min((double) total.words, total.declared.countedMass(total.unsampledPairs));
    return Math.max(
        partitionsFor(total.words),
        Partitioner.atMost((long) (pairs / declarations.size() / PARTITION_PAIRS)));
  }

  private int partitionsFor(long words) {
    long allWords = declarations.stream().mapToLong(Declarations::getWords).sum();
    return Partitioner.atMost(
        Math.min(
            Partitioner.MAX_PARTITIONS * words / Math.max(1, allWords),
            words / declarations.size() / MIN_TASK_WORDS));
  }

  private AnswerBuilder.Question ask(
      AnswerBuilder.Wanted wanted, AnswerBuilder.Basis basis, Total total, List<Declarations> all) {
    if (wanted.query().query().hasPanes()) {
      return Panes.ask(wanted, basis, total.declared);
    }
    Function<DeviceSet, AnswerBuilder.Basis> without =
        excluded ->
            AnswerBuilder.Basis.of(
                contributors(all, total.sets).stream()
                    .filter(each -> !excluded.contains(each.device()))
                    .toList());
    try {
      if (wanted.base() != null) {
        return AnswerExtension.ask(wanted, basis, total.declared);
      }
      AnswerBuilder.Question question = AnswerBuilder.ask(wanted, basis, total.declared);
      return merge.host.meters().exclusions.apply(question, without);
    } catch (RuntimeException e) {
      LOG.error("No bound could be computed for query {}", wanted.query().number(), e);
      return AnswerBuilder.unanswerable(wanted, basis, total.declared);
    }
  }

  private static List<Contributor> contributors(List<Declarations> all, List<Integer> sets) {
    List<Contributor> contributors = new ArrayList<>();
    for (int participant = 0; participant < all.size(); participant++) {
      Declarations from = all.get(participant);
      BitSet ids = SwitchSets.read(from.getContributors(sets.get(participant)));
      sealsOf(from).stream().filter(each -> ids.get(each.device())).forEach(contributors::add);
    }
    return contributors;
  }

  private static List<Contributor> sealsOf(Declarations from) {
    List<Contributor> all = new ArrayList<>();
    for (ByteSource seals = new ByteSource(from.getSeals().toByteArray());
        seals.remaining() > 0; ) {
      all.add(new Contributor((int) seals.varint(), Frame.readSeal(seals)));
    }
    return all;
  }

  void onTotals(Parts totals) {
    parts.addAll(totals.getPartsList());
    if (totals.getLast() && --awaited == 0) {
      answer();
    }
  }

  private void answer() {
    note("counted");
    merge.isNearlyDone = true;
    merge.whenCopied(this::proposeAndReport);
  }

  private void proposeAndReport() {
    merge.run(
        this::propose,
        decided -> {
          note("proposed");
          if (!merge.released.isDone()) {
            merge.send(merge.request.getInitiator(), merge.message(group, 0).setPrepared(true));
          }
          decided
              .thenCombine(proposeWindows(), Integer::sum)
              .whenCompleteAsync(
                  (count, failure) -> {
                    if (failure == null) {
                      note("committed");
                      LOG.debug(
                          "Epoch {}, group {} in {} shards, {} of them guessed:{}",
                          merge.request.getEpoch(),
                          group,
                          scans.getShards(),
                          scans.getGuessedShards(),
                          steps);
                      report(count);
                    } else {
                      merge.fail();
                    }
                  },
                  merge.host.owner());
        });
  }

  /** Completes with the number of answers, once the log has decided. */
  private CompletableFuture<Integer> propose() {
    Map<Integer, List<Part>> totals = parts.stream().collect(groupingBy(Part::getScan));
    int[] allowed = allowedKeys(totals);
    Answer[] made = new Answer[questions.size()];
    // One scan's keys at a time, since all of them together may be far more than can be listed.
    for (List<Integer> ofScan : placesByScan().values()) {
      Map<Integer, Totals> table = new HashMap<>();
      for (int place : ofScan) {
        Asked asked = questions.get(place);
        made[place] =
            answer(asked, totals.getOrDefault(asked.scan(), List.of()), table, allowed[place]);
      }
    }
    List<Answer> answers = List.of(made);
    listedKeys = IntStream.of(allowed).sum();
    return merge.released.thenCompose(_ -> merge.offer(answers));
  }

  /** The same for the windows, each of which is a task of its own. */
  private CompletableFuture<Integer> proposeWindows() {
    CompletableFuture<Integer> queued = CompletableFuture.completedFuture(0);
    List<Asked> due = new ArrayList<>();
    for (Asked asked : ofWindows) {
      long query = asked.query().number();
      if (merge.request.containsFollowsRevisions(query)) {
        int revision = asked.question().wanted().revision();
        queued =
            queued.thenCombine(
                queues.apply(query).add(merge, revision, unsaved -> answerOfWindow(asked, unsaved)),
                Integer::sum);
      } else {
        due.add(asked);
      }
    }
    return due.isEmpty() ? queued : queued.thenCombine(proposeAtOnce(due), Integer::sum);
  }

  private CompletableFuture<Integer> proposeAtOnce(List<Asked> windows) {
    CompletableFuture<List<Answer>> all = new CompletableFuture<>();
    List<Optional<Answer>> made = new ArrayList<>();
    for (Asked asked : windows) {
      merge.run(
          () -> answerOfWindow(asked, new UnsavedPanes()),
          answer -> {
            made.add(answer);
            if (made.size() == windows.size()) {
              // Proposing encodes them, which is work for a worker.
              merge.run(
                  () -> all.complete(made.stream().flatMap(Optional::stream).toList()), _ -> {});
            }
          });
    }
    return all.thenCompose(answers -> merge.released.thenCompose(_ -> merge.offer(answers)));
  }

  private Optional<Answer> answerOfWindow(Asked asked, UnsavedPanes unsaved) {
    long spareKeys = Math.max(0, merge.spareKeys(group) - listedKeys) / ofWindows.size();
    return merge.answerOfWindow(
        asked.question(),
        parts.stream().filter(part -> part.getScan() == asked.scan()).toList(),
        unsaved,
        wanted -> (int) Math.min(wanted, merge.assuredKeys(asked.query(), wanted) + spareKeys));
  }

  /** By scan, the places in {@link #questions} of those that it serves. */
  private Map<Integer, List<Integer>> placesByScan() {
    return IntStream.range(0, questions.size())
        .boxed()
        .collect(groupingBy(place -> questions.get(place).scan()));
  }

  /** How many keys each of the questions' answers may list. */
  private int[] allowedKeys(Map<Integer, List<Part>> totals) {
    int[] wanted = new int[questions.size()];
    int[] reserved = new int[questions.size()];
    placesByScan()
        .forEach(
            (scan, places) -> {
              LongToIntFunction listedFrom =
                  counterOf(
                      scan,
                      questions.get(places.get(0)).query(),
                      totals.getOrDefault(scan, List.of()));
              for (int place : places) {
                Asked asked = questions.get(place);
                Answer base = asked.question().wanted().base();
                int count =
                    listedFrom.applyAsInt(asked.question().cutoff())
                        + (base == null ? 0 : base.keys().size());
                wanted[place] =
                    (int) Math.min(ListingCutoff.MAX_KEYS, asked.query().query().listedOf(count));
                reserved[place] = merge.assuredKeys(asked.query(), wanted[place]);
              }
            });
    return KeyAllowance.share(wanted, reserved, merge.spareKeys(group));
  }

  /** Tells how many of a scan's keys would be listed from a cutoff. */
  private LongToIntFunction counterOf(int scan, PlannedQuery query, List<Part> totals) {
    if (query.query().isRange()) {
      return table(query, totals)::listedFrom;
    }
    LongArrayList sums = new LongArrayList();
    for (Part part : totals) {
      KeyLayout layout = merge.layoutOf(query);
      KeyTable.readSums(layout, part.getData().toByteArray(), sums::add);
    }
    long[] rising = sums.toLongArray();
    Arrays.sort(rising);
    if (rising.length > ListingCutoff.MAX_KEYS) {
      leastRanked.put(scan, rising[rising.length - ListingCutoff.MAX_KEYS - 1]);
    }
    return cutoff -> countFrom(cutoff, rising);
  }

  private static int countFrom(long least, long[] rising) {
    int low = 0;
    for (int high = rising.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rising[middle] < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return rising.length - low;
  }

  /** An answer that cannot be computed says so, and leaves the group's others as they are. */
  private Answer answer(Asked asked, List<Part> totals, Map<Integer, Totals> tables, int maxKeys) {
    AnswerBuilder.Question question = asked.question();
    long query = asked.query().number();
    try {
      if (question.isAnswerable() && totals.stream().noneMatch(Part::getFailed)) {
        return merge.answers.answer(
            question,
            tables.computeIfAbsent(asked.scan(), unused -> table(asked.query(), totals)),
            maxKeys);
      }
    } catch (RuntimeException e) {
      LOG.error("No answer could be computed for query {}", query, e);
    }
    merge.host.meters().unbounded.increment();
    return merge.answers.withoutBound(question);
  }

  private Totals table(PlannedQuery query, List<Part> totals) {
    if (query.query().isRange()) {
      Totals prefixes = merge.newTotals(query);
      totals.forEach(part -> prefixes.addSums(part.getData().toByteArray()));
      return prefixes;
    }
    KeyTable keys = merge.newTable(query.number());
    totals.forEach(
        part ->
            keys.addSumsFrom(
                leastRanked.getOrDefault(part.getScan(), 0L), part.getData().toByteArray()));
    return keys;
  }

  private void note(String step) {
    steps.append(' ').append(step).append(' ').append(merge.sinceCloseMs());
  }

  private void report(int answers) {
    MergeMessage.Builder outcome = merge.message(group, 0).setProposed(answers);
    if (group == 0 && merge.request.getRevision()) {
      declarations.stream()
          .flatMap(from -> sealsOf(from).stream())
          .mapToLong(each -> each.seal().planVersion())
          .distinct()
          .forEach(outcome::addPlanVersions);
    }
    merge.send(merge.request.getInitiator(), outcome);
  }
}
