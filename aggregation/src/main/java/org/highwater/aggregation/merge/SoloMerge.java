package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.aggregation.rows.RowBatch;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.KeyAllowance;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * First answers of one epoch over some of the switches that this coordinator holds whole, the
 * busiest first. It takes the steps of a {@link Merge} with a single participant, so its answers
 * are as true. But it passes no message, each answer needs only one turn of one worker, and it
 * proposes nothing. Used by one thread.
 */
public final class SoloMerge {
  private static final Logger LOG = LoggerFactory.getLogger(SoloMerge.class);

  private final Merge merge;
  private final List<Contribution> busiestFirst;
  private final long maxBytes;
  private final Map<Long, Answer> answers = new HashMap<>();
  private boolean scanning;

  /** What is left for answers to list beyond their reservations. Workers share it. */
  private long spareKeys;

  /**
   * Has the switches decoded that it would like to merge, which its own are already.
   *
   * @param maxBytes of the frames that it may merge. The busiest switch may have more
   * @param seed secret
   */
  public SoloMerge(
      MergeDispatcher.Host host, long epoch, List<PlannedQuery> queries, long maxBytes, long seed) {
    this.maxBytes = maxBytes;
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setEpoch(epoch)
            .setInitiator(host.name())
            .setSeed(seed)
            .addParticipants(host.name())
            .setGroups(MergeDispatcher.groupsFor(host.workers().threads()));
    queries.forEach(query -> request.addQueries(query.number()));
    merge = new Merge(seed, request.build(), host);
    spareKeys = Math.max(ListingCutoff.MAX_KEYS, merge.spareKeys());
    busiestFirst =
        merge.rows.frames().whole().stream()
            .filter(merge.catalog.enrolled()::contains)
            .mapToObj(id -> requireNonNull(merge.rows.frames().wholeContribution(id)))
            .filter(merge.mayContribute())
            .sorted(
                Comparator.<Contribution>comparingLong(each -> requireNonNull(each.seal()).bytes())
                    .reversed())
            .toList();
    List<Contribution> wanted = thatFit(busiestFirst);
    for (int i = wanted.size() - 1; i >= 0; i--) {
      merge.rows.queueFirst(wanted.get(i));
    }
    host.decoder().startTasks();
  }

  private List<Contribution> thatFit(List<Contribution> some) {
    List<Contribution> chosen = new ArrayList<>();
    long bytes = 0;
    for (Contribution each : some) {
      bytes += each.frames().stream().mapToLong(StoredFrame::length).sum();
      if (bytes > maxBytes && !chosen.isEmpty()) {
        break;
      }
      chosen.add(each);
    }
    return chosen;
  }

  /** Begins to make the answers, over the switches that are decoded by now. It does so once. */
  public void scan() {
    if (scanning) {
      return;
    }
    scanning = true;
    List<Contribution> chosen =
        thatFit(busiestFirst.stream().filter(merge.rows::isDecoded).toList());
    if (chosen.isEmpty()) {
      return;
    }
    List<RowBatch> batches = merge.rows.batches();
    Map<Integer, Integer> indexes = new HashMap<>();
    List<Contributor> contributors = new ArrayList<>();
    for (Contribution each : chosen) {
      indexes.put(each.device(), each.index());
      contributors.add(new Contributor(each.device(), requireNonNull(each.seal())));
    }
    for (List<PlannedQuery> group :
        merge.queries.values().stream().collect(Collectors.groupingBy(merge::groupOf)).values()) {
      merge.run(
          () -> answersTo(group, contributors, indexes, batches),
          made -> made.forEach(answer -> answers.put(answer.query(), answer)));
    }
  }

  private List<Answer> answersTo(
      List<PlannedQuery> queries,
      List<Contributor> contributors,
      Map<Integer, Integer> indexes,
      List<RowBatch> batches) {
    int slots = 1 + indexes.values().stream().mapToInt(index -> index).max().orElseThrow();
    int[] devices = new int[slots];
    int[] rates = new int[slots];
    Arrays.fill(devices, RowScan.LEFT_OUT);
    for (Contributor each : contributors) {
      int index = requireNonNull(indexes.get(each.device()));
      devices[index] = each.device();
      rates[index] = each.seal().samplingRate();
    }
    List<Answer> made = new ArrayList<>();
    merge
        .answers
        .byContributors(queries, contributors)
        .forEach(
            (eligible, alike) -> {
              for (List<PlannedQuery> ofMeasurement :
                  alike.stream()
                      .collect(Collectors.groupingBy(query -> query.measurement().id()))
                      .values()) {
                try {
                  RowScan all =
                      new RowScan(
                          merge.rows.schema(),
                          ofMeasurement.get(0).measurement(),
                          devices,
                          rates,
                          merge.request.getSeed());
                  made.addAll(answersTo(ofMeasurement, eligible, all, batches));
                } catch (RuntimeException e) {
                  // The other measurements are still answered.
                  LOG.error("A measurement could not be merged", e);
                }
              }
            });
    return made;
  }

  /** All the queries have one measurement, and could have the same contributors. */
  private List<Answer> answersTo(
      List<PlannedQuery> queries, List<Contributor> eligible, RowScan all, List<RowBatch> batches) {
    AnswerBuilder.Basis basis = AnswerBuilder.Basis.of(eligible);
    ErrorSummary declared = all.only(basis.devices()::contains).declared(batches);
    Map<DeviceSet, List<AnswerBuilder.Question>> byContributors = new LinkedHashMap<>();
    for (PlannedQuery query : queries) {
      AnswerBuilder.Question question =
          merge
              .host
              .meters()
              .exclusions
              .apply(
                  AnswerBuilder.ask(new AnswerBuilder.Wanted(query, 0, null), basis, declared),
                  excluded ->
                      AnswerBuilder.Basis.of(
                          eligible.stream()
                              .filter(each -> !excluded.contains(each.device()))
                              .toList()));
      byContributors
          .computeIfAbsent(question.basis().devices(), unused -> new ArrayList<>())
          .add(question);
    }
    List<Answer> made = new ArrayList<>();
    byContributors.forEach(
        (devices, questions) -> {
          KeyTable keys = heavyKeys(questions, all.only(devices::contains), batches);
          int[] allowed = takeKeys(questions, keys);
          for (int i = 0; i < allowed.length; i++) {
            made.add(merge.answers.answer(questions.get(i), keys, allowed[i]));
          }
        });
    return made;
  }

  /** How many keys each may list. Measurements are served in turn, since none waits for another. */
  private int[] takeKeys(List<AnswerBuilder.Question> questions, KeyTable keys) {
    int[] wanted = new int[questions.size()];
    int[] reserved = new int[questions.size()];
    for (int i = 0; i < wanted.length; i++) {
      long cutoff = questions.get(i).cutoff();
      long count = IntStream.range(0, keys.size()).filter(key -> keys.sum(key) >= cutoff).count();
      wanted[i] = (int) Math.min(ListingCutoff.MAX_KEYS, count);
      reserved[i] = merge.assuredKeys(questions.get(i).wanted().query(), wanted[i]);
    }
    synchronized (this) {
      int[] allowed = KeyAllowance.share(wanted, reserved, spareKeys);
      spareKeys += IntStream.of(reserved).sum() - IntStream.of(allowed).sum();
      return allowed;
    }
  }

  private KeyTable heavyKeys(
      List<AnswerBuilder.Question> questions, RowScan rows, List<RowBatch> batches) {
    long query = questions.get(0).wanted().query().number();
    ErrorSummary declared = questions.get(0).declared();
    KeyTable keys = merge.newTable(query);
    long words = batches.stream().mapToLong(rows::words).sum();
    if (words > 0 && questions.stream().anyMatch(AnswerBuilder.Question::needsKeys)) {
      long cutoff =
          questions.stream()
              .filter(AnswerBuilder.Question::needsKeys)
              .mapToLong(AnswerBuilder.Question::cutoff)
              .min()
              .orElseThrow();
      Scan scan =
          Scan.newBuilder()
              .setQuery(query)
              .setLevel(declared.level())
              .setCutoff(cutoff)
              .setPartitions(1)
              .setBuckets(Sketch.sizeFor((double) declared.mass(), cutoff, words))
              .build();
      RowScan.Sketched sketched = rows.sketch(batches, scan, 0).runHere();
      byte[] sketch = sketched.sketch().toBytes().toByteArray();
      long[] candidates = Sketch.bitsOf(Sketch.candidates(List.of(sketch), scan.getBuckets()));
      List<byte[]> counts =
          rows.count(batches, scan, 0, candidates, sketched.slices()).runHere().stream()
              .map(ByteString::toByteArray)
              .toList();
      keys.addSums(new Reducer(merge, 0, 0).totals(scan, counts).runHere().toByteArray());
    }
    return keys;
  }

  /** Null unless it has been made, and has some contributor. */
  public @Nullable Answer answerTo(PlannedQuery query) {
    Answer answer = answers.get(query.number());
    return answer == null || answer.contributors().isEmpty() ? null : answer;
  }

  /** The answer over no switch at all, which needs no worker. */
  public Answer emptyAnswerTo(PlannedQuery query) {
    AnswerBuilder.Question question =
        AnswerBuilder.ask(
            new AnswerBuilder.Wanted(query, 0, null),
            AnswerBuilder.Basis.of(List.of()),
            new ErrorSummary());
    return merge.answers.answer(question, merge.newTable(query.number()));
  }

  /** What its answers are made by. */
  public Catalog catalog() {
    return merge.catalog;
  }

  /** Gives up the tasks that have not begun, and lets go of the epoch's rows. */
  public void stop() {
    merge.stop();
  }
}
