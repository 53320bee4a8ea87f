package org.highwater.aggregation.window;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.message.Pane;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * One query's window at one coordinator: a cache of the log's panes, and the running totals over
 * them. It can be moved to any epoch, at a cost that goes by the panes that differ. Safe for any
 * thread.
 */
final class SlidingWindow {
  /** In place of the revision of a pane that this node has made, and the log may not keep. */
  private static final int PROPOSED = -2;

  /**
   * @param isFinal whether the log takes no more revisions of its epoch
   */
  record Held(Pane pane, DeviceSet contributors, int revision, boolean isFinal) {
    Held(Pane pane, int revision) {
      this(pane, DeviceSet.parse(pane.getContributors()), revision, false);
    }

    Held asProposed() {
      return new Held(pane, contributors, PROPOSED, false);
    }
  }

  private final AnswerLog log;
  private final long query;
  private final int epochs;
  private NavigableMap<Long, Held> held = new TreeMap<>();
  private RunningTotals totals = new RunningTotals(false);
  private volatile long newestPaneBytes;
  private volatile long memoryBytes;

  SlidingWindow(AnswerLog log, PlannedQuery planned) {
    this.log = log;
    query = planned.number();
    epochs = planned.query().windowEpochs();
  }

  long newestPaneBytes() {
    return newestPaneBytes;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** Takes in the panes before this epoch, so that its answer has only its own to add. */
  synchronized void prepareFor(long epoch) {
    NavigableMap<Long, Held> earlier = panesBefore(epoch, Map.of());
    if (!earlier.isEmpty()) {
      moveTo(earlier);
      totals.narrowWatch();
    }
  }

  /**
   * The answer of the window that ends with this pane, which it carries. Every earlier epoch must
   * be published.
   *
   * @param ofEpoch what the pane was made for
   * @param allowedKeys how many keys it may list, given how many it would
   */
  synchronized Answer answer(
      Question ofEpoch,
      Pane.Builder pane,
      UnsavedPanes unsaved,
      AnswerBuilder answers,
      IntUnaryOperator allowedKeys) {
    long epoch = answers.epoch();
    PlannedQuery planned = ofEpoch.wanted().query();
    NavigableMap<Long, Held> panes = panesBefore(epoch, unsaved.byEpoch);
    WindowRestarts.decide(
        pane,
        panes.isEmpty() ? null : panes.lastEntry().getValue().pane(),
        planned,
        answers.catalog().plan(),
        epoch);
    Held made = new Held(pane.build(), ofEpoch.wanted().revision());
    unsaved.byEpoch.put(epoch, made);
    panes.put(epoch, made.asProposed());
    moveTo(panes);

    SortedMap<Long, Pane> counted = new TreeMap<>();
    held.forEach((at, each) -> counted.put(at, each.pane()));
    DeviceSet contributors = union(held.values().stream().map(Held::contributors));
    WindowQuestion window =
        new WindowQuestion(
            new Wanted(planned, ofEpoch.wanted().revision(), ofEpoch.wanted().previous()),
            contributors,
            counted,
            totals,
            log.wireVersion() == WireVersion.FIRST);
    int maxKeys =
        allowedKeys.applyAsInt(
            (int) planned.query().listedOf(Math.min(ListingCutoff.MAX_KEYS, window.candidates())));
    Answer answer = answers.answerOfWindow(window.question, window, maxKeys);

    long start = Math.max(pane.getRestartEpoch(), epoch - epochs + 1);
    List<Integer> revisions =
        LongStream.range(start, epoch)
            .mapToObj(at -> unsaved.byEpoch.getOrDefault(at, held.get(at)))
            .map(each -> each == null ? SavedPane.NONE : each.revision())
            .toList();
    return answer
        .withWindow(start, gaps(contributors, start, epoch))
        .withPane(
            new SavedPane(pane.build().toByteArray(), revisions),
            answer.status() == Answer.Status.DEGRADED
                ? window.explain(requireNonNull(answer.reason()))
                : answer.reason(),
            AnswerBuilder.traffic(planned, ofEpoch.declared()),
            union(
                counted.values().stream().map(Pane::getInexact).distinct().map(DeviceSet::parse)));
  }

  private static DeviceSet union(Stream<DeviceSet> sets) {
    return sets.distinct().reduce(DeviceSet.EMPTY, DeviceSet::plus);
  }

  private Map<Long, DeviceSet> gaps(DeviceSet contributors, long first, long last) {
    Map<Long, DeviceSet> gaps = new TreeMap<>();
    for (long epoch = first; epoch <= last; epoch++) {
      Held pane = held.get(epoch);
      DeviceSet lacking = pane == null ? contributors : contributors.minus(pane.contributors());
      if (!lacking.isEmpty()) {
        gaps.put(epoch, lacking);
      }
    }
    return gaps;
  }

  /** The newest revision of each. Only an epoch that was lost with its cluster has none. */
  private NavigableMap<Long, Held> panesBefore(long last, Map<Long, Held> unsaved) {
    NavigableMap<Long, Held> panes = new TreeMap<>();
    long first = Math.max(0, last - epochs + 1);
    for (long epoch = last - 1; epoch >= first; epoch--) {
      Held newest = unsaved.containsKey(epoch) ? unsaved.get(epoch).asProposed() : newest(epoch);
      if (newest != null) {
        panes.put(epoch, newest);
        first = Math.max(first, newest.pane().getRestartEpoch());
      }
    }
    return panes;
  }

  private @Nullable Held newest(long epoch) {
    Held known = held.get(epoch);
    AnswerLog.Published latest = log.latest(query, epoch);
    if (known != null
        && (latest == null ? known.isFinal() : latest.revision() == known.revision())) {
      return known;
    }
    if (latest != null) {
      return new Held(savedPane(epoch, latest.revision()), latest.revision());
    }
    Held last = known == null || known.revision() == PROPOSED ? read(epoch, 0) : known;
    for (Held next = last; next != null; next = read(epoch, next.revision() + 1)) {
      last = next;
    }
    return last == null ? null : new Held(last.pane(), last.contributors(), last.revision(), true);
  }

  Pane savedPane(long epoch, int revision) {
    return requireNonNull(read(epoch, revision), "the log lacks the pane of an answer").pane();
  }

  private @Nullable Held read(long epoch, int revision) {
    byte[] saved = log.pane(query, epoch, revision);
    return saved == null
        ? null
        : new Held(Panes.parse(Pane.parser(), UnsafeByteOperations.unsafeWrap(saved)), revision);
  }

  /** Makes the totals those of these panes, from the last one's restart on. */
  private void moveTo(NavigableMap<Long, Held> panes) {
    Pane newest = panes.lastEntry().getValue().pane();
    panes.headMap(newest.getRestartEpoch()).clear();
    boolean exactPairs = newest.getTerms().getExactPairs();
    Map<Long, Held> before = totals.exactPairs == exactPairs ? held : Map.of();
    RunningTotals moved = totals.exactPairs == exactPairs ? totals : new RunningTotals(exactPairs);
    // If anything below throws, totals that are half changed must not be used again.
    held = new TreeMap<>();
    totals = new RunningTotals(exactPairs);
    forEachNotIn(before, panes, moved::add);
    forEachNotIn(panes, before, moved::remove);
    held = panes;
    totals = moved;
    newestPaneBytes = newest.getMemoryBytes();
    memoryBytes = panes.values().stream().mapToLong(each -> each.pane().getMemoryBytes()).sum();
  }

  private static void forEachNotIn(
      Map<Long, Held> others, Map<Long, Held> some, Consumer<Pane> action) {
    some.forEach(
        (epoch, each) -> {
          Held other = others.get(epoch);
          if (other == null || !other.pane().equals(each.pane())) {
            action.accept(each.pane());
          }
        });
  }
}
