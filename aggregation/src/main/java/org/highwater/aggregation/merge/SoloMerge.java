package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.Totals;
import org.highwater.aggregation.kept.KeptCounts;
import org.highwater.aggregation.kept.SetsAhead;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.aggregation.window.Panes;
import org.highwater.aggregation.window.UnsavedPanes;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.KeyAllowance;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * First answers of one epoch over some of the switches that this coordinator has decoded, the
 * busiest first. It takes the steps of a {@link Merge} with a single participant, so its answers
 * are as true. But it passes no message, and it proposes nothing. An answer needs only one turn of
 * one worker, unless it has so many rows that all workers share them. Used by one thread.
 */
public final class SoloMerge {
  private static final Logger LOG = LoggerFactory.getLogger(SoloMerge.class);

  /** The answers that a worker has made, and the work in several pieces that it has left. */
  private record Outcome(List<Answer> made, List<DividedTask<Outcome>> left) {
    static final Outcome NOTHING = new Outcome(List.of(), List.of());

    static Outcome of(List<Outcome> some) {
      return new Outcome(
          some.stream().flatMap(each -> each.made().stream()).toList(),
          some.stream().flatMap(each -> each.left().stream()).toList());
    }

    /** Goes on at once, unless the task is in several pieces. */
    static <T> Outcome after(DividedTask<T> task, Function<T, Outcome> next) {
      return task.pieces().size() > 1
          ? new Outcome(List.of(), List.of(task.then(next)))
          : next.apply(task.runHere());
    }
  }

  private final Merge merge;
  private final List<Contribution> busiestFirst;

  private final long maxBytes;
  private final Map<Long, Answer> answers = new HashMap<>();
  private boolean scanning;

  /** What is left for answers to list beyond their reservations. Workers share it. */
  private long spareKeys;

  /**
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
            .setGroups(MergeDispatcher.GROUPS);
    queries.forEach(query -> request.addQueries(query.number()));
    merge = new Merge(seed, request.build(), host);
    spareKeys = merge.spareKeys();
    busiestFirst =
        merge.rows.frames().whole().stream()
            .filter(merge.catalog.enrolled()::contains)
            .mapToObj(id -> requireNonNull(merge.rows.frames().wholeContribution(id)))
            .filter(merge.mayContribute())
            .sorted(Contribution.BUSIEST_FIRST)
            .toList();
    if (busiestFirst.stream().noneMatch(merge.rows::isDecoded)) {
      merge.rows.queueFirst(thatFit(busiestFirst));
      host.decoder().startTasks();
    }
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

  /**
   * Begins to make the answers, over the switches that are decoded by now, if any. It does so once.
   */
  public void scan() {
    if (scanning) {
      return;
    }
    List<Contribution> chosen =
        thatFit(busiestFirst.stream().filter(merge.rows::isDecoded).toList());
    if (chosen.isEmpty()) {
      return;
    }
    scanning = true;
    Senders senders = new Senders(merge.rows, chosen);
    List<Contributor> contributors = chosen.stream().map(Contributor::of).toList();
    for (List<PlannedQuery> group :
        merge.queries.values().stream().collect(Collectors.groupingBy(merge::groupOf)).values()) {
      merge.run(() -> answersTo(group, contributors, senders), this::take);
    }
  }

  private void take(Outcome outcome) {
    outcome.made().forEach(answer -> answers.put(answer.query(), answer));
    for (DividedTask<Outcome> task : outcome.left()) {
      AtomicInteger left = new AtomicInteger(task.pieces().size());
      for (Runnable piece : task.pieces()) {
        merge.run(
            () -> attempt(() -> Merge.ran(piece), false),
            ran -> {
              if (ran && left.decrementAndGet() == 0) {
                merge.run(() -> attempt(task.join(), Outcome.NOTHING), this::take);
              }
            });
      }
    }
  }

  /** If the work throws, the other measurements are still answered. */
  private static <T> T attempt(Supplier<T> work, T otherwise) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      LOG.error("A measurement could not be merged", e);
      return otherwise;
    }
  }

  private Outcome answersTo(
      List<PlannedQuery> queries, List<Contributor> contributors, Senders senders) {
    List<Outcome> outcomes = new ArrayList<>();
    merge
        .answers
        .byContributors(queries, contributors, _ -> _ -> false)
        .forEach(
            (eligible, alike) -> {
              for (List<PlannedQuery> ofMeasurement :
                  alike.stream()
                      .collect(Collectors.groupingBy(query -> query.measurement().id()))
                      .values()) {

                outcomes.add(
                    attempt(
                        () -> answersOfMeasurement(ofMeasurement, eligible, senders),
                        Outcome.NOTHING));
              }
            });
    return Outcome.of(outcomes);
  }

  /** All the queries have one measurement, and could have the same contributors. */
  private Outcome answersOfMeasurement(
      List<PlannedQuery> queries, List<Contributor> eligible, Senders all) {
    AnswerBuilder.Basis basis = AnswerBuilder.Basis.of(eligible);
    ErrorSummary declared =
        merge.scanOf(queries.getFirst(), all.only(basis.devices()::contains)).declared();
    Map<DeviceSet, List<AnswerBuilder.Question>> byContributors = new LinkedHashMap<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (PlannedQuery query : queries) {
      if (query.query().hasPanes()) {
        AnswerBuilder.Question ofPane =
            Panes.ask(new AnswerBuilder.Wanted(query, 0, null), basis, declared);
        outcomes.add(
            scan(List.of(ofPane), merge.scanOf(query, all.only(basis.devices()::contains))));
        continue;
      }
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
    byContributors.forEach(
        (devices, questions) ->
            outcomes.add(
                scan(questions, merge.scanOf(queries.getFirst(), all.only(devices::contains)))));
    return Outcome.of(outcomes);
  }

  private Outcome answersFrom(List<AnswerBuilder.Question> questions, Totals keys) {
    List<Answer> made = new ArrayList<>();
    int[] allowed = takeKeys(questions, keys);
    for (int i = 0; i < allowed.length; i++) {
      made.add(merge.answers.answer(questions.get(i), keys, allowed[i]));
    }
    return new Outcome(made, List.of());
  }

  /** How many keys each may list. Measurements are served in turn, since none waits for another. */
  private int[] takeKeys(List<AnswerBuilder.Question> questions, Totals keys) {
    int[] wanted = new int[questions.size()];
    int[] reserved = new int[questions.size()];
    for (int i = 0; i < wanted.length; i++) {
      long count = keys.listedFrom(questions.get(i).cutoff());
      wanted[i] =
          (int)
              Math.min(
                  ListingCutoff.MAX_KEYS,
                  questions.get(i).wanted().query().query().listedOf(count));
      reserved[i] = merge.assuredKeys(questions.get(i).wanted().query(), wanted[i]);
    }
    return takeKeys(wanted, reserved);
  }

  private synchronized int[] takeKeys(int[] wanted, int[] reserved) {
    int[] allowed = KeyAllowance.share(wanted, reserved, spareKeys);
    spareKeys += IntStream.of(reserved).sum() - IntStream.of(allowed).sum();
    return allowed;
  }

  private Optional<Answer> answerOfWindow(AnswerBuilder.Question ofEpoch, ByteString totals) {
    PlannedQuery query = ofEpoch.wanted().query();
    return merge.answerOfWindow(
        ofEpoch,
        List.of(Part.newBuilder().setData(totals).build()),
        new UnsavedPanes(),
        wanted -> takeKeys(new int[] {wanted}, new int[] {merge.assuredKeys(query, wanted)})[0]);
  }

  private Outcome scan(List<AnswerBuilder.Question> questions, RowScan rows) {
    long query = questions.get(0).wanted().query().number();
    ErrorSummary declared = questions.get(0).declared();
    Totals keys = merge.newTotals(questions.get(0).wanted().query());
    long words = rows.words();
    long paneBytes = merge.paneBytes(questions.get(0).wanted().query());
    Function<ByteString, Outcome> answer =
        found -> {
          if (paneBytes > 0) {
            return new Outcome(
                answerOfWindow(questions.get(0), found).stream().toList(), List.of());
          }
          keys.addSums(found.toByteArray());
          return answersFrom(questions, keys);
        };
    if (words == 0 || questions.stream().noneMatch(AnswerBuilder.Question::needsKeys)) {
      return answer.apply(ByteString.EMPTY);
    }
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
            .setPaneBytes(paneBytes)
            .setBuckets(Sketch.sizeFor(declared.countedMass(rows.unsampledPairs()), cutoff, words))
            .build();

    Function<List<ByteString>, Outcome> reduce =
        counts ->
            Outcome.after(
                new Reducer(merge, 0, 0, new KeptCounts(), new SetsAhead())
                    .totals(scan, counts.stream().map(ByteString::toByteArray).toList()),
                answer);
    byte[] sketch = rows.sketch(scan, 0).toByteArray();
    long[] candidates = Sketch.bitsOf(Sketch.candidates(List.of(sketch), scan.getBuckets()));
    return Outcome.after(rows.count(scan, 0, candidates), reduce);
  }

  /** Null unless it has been made, and has some contributor. */
  public @Nullable Answer answerTo(PlannedQuery query) {
    Answer answer = answers.get(query.number());
    return answer == null || answer.contributorsOfLastEpoch().isEmpty() ? null : answer;
  }

  /** The answer with no report of this epoch, which needs no worker. */
  public Optional<Answer> emptyAnswerTo(PlannedQuery query) {
    AnswerBuilder.Wanted wanted = new AnswerBuilder.Wanted(query, 0, null);
    AnswerBuilder.Basis nobody = AnswerBuilder.Basis.of(List.of());
    return query.query().hasPanes()
        ? answerOfWindow(Panes.ask(wanted, nobody, new ErrorSummary()), ByteString.EMPTY)
        : Optional.of(
            merge.answers.answer(
                AnswerBuilder.ask(wanted, nobody, new ErrorSummary()), merge.newTotals(query)));
  }

  /** One of its answers for a proposal now, with the reason why it lacks switches. */
  public Answer explained(Answer answer) {
    long nowMs = merge.host.clusterTimeMs().getAsLong();
    String why =
        String.format(
            Locale.ROOT,
            "the coordinators' merge had not ended %d ms after the close, so this has only the %d"
                + " switches that %s could merge alone; revisions add the others that have reported",
            nowMs - Epochs.closeMs(answer.epoch()),
            answer.contributorsOfLastEpoch().size(),
            merge.host.name());
    String reason = answer.reason() == null ? why : answer.reason() + "; " + why;
    return AnswerBuilder.proposedAt(
        nowMs,
        answer,
        answer.missing().isEmpty() && !answer.gaps().containsKey(answer.epoch())
            ? answer.reason()
            : reason);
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
