package org.highwater.aggregation.window;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Scan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sliding windows at one aggregator. They are only a cache of the panes in the log, so a
 * coordinator that has restarted, or was cut off, makes the same answers as any other. One thread
 * calls {@link #tick} and {@link #firstUnansweredEpoch}, and any may call the rest.
 */
public final class Windows {
  private static final Logger LOG = LoggerFactory.getLogger(Windows.class);

  /** How often the log is checked for new panes. They are needed an epoch later. */
  private static final int FOLLOW_MS = 500;

  /** A distinct count gets so many times a sum's part of the spare memory. Chosen by judgement. */
  private static final int DISTINCT_WEIGHT = 8;

  private final AnswerLog log;
  private final Map<Long, SlidingWindow> byQuery = new ConcurrentHashMap<>();

  /** By query, a figure that changes with every answer, as of its last preparation. */
  private final Map<Long, Long> preparedAt = new HashMap<>();

  private long planVersion;

  /** By number, the newest version of each of the plan's queries that has a window. */
  private final Map<Long, PlannedQuery> windowed = new LinkedHashMap<>();

  private int preparing;
  private long followedMs = Long.MIN_VALUE / 2;

  public Windows(AnswerLog log) {
    this.log = log;
  }

  /** Whether the query's answer for this epoch must wait for an earlier epoch's. */
  public static boolean awaitsEarlierEpoch(AnswerLog log, PlannedQuery query, long epoch) {
    return query.query().hasWindow() && epoch > log.firstUnpublishedEpoch(query.number());
  }

  /** What the panes of all windows are charged. */
  public long memoryBytes() {
    return byQuery.values().stream().mapToLong(SlidingWindow::memoryBytes).sum();
  }

  private SlidingWindow of(PlannedQuery query) {
    return byQuery.computeIfAbsent(query.number(), _ -> new SlidingWindow(log, query));
  }

  /** Has the workers take in the panes that the log has gained. Call it between closes. */
  public void tick(Plan plan, Workers workers, long monotonicMs) {
    if (preparing > 0 || monotonicMs - followedMs < FOLLOW_MS) {
      return;
    }
    followedMs = monotonicMs;
    Map<Long, PlannedQuery> queries = windowed(plan);
    byQuery.keySet().retainAll(queries.keySet());
    preparedAt.keySet().retainAll(queries.keySet());
    for (PlannedQuery query : queries.values()) {
      long next = log.firstUnpublishedEpoch(query.number());
      if (next > query.lastEpoch() || next == Long.MAX_VALUE) {
        // Admission has given its memory to others, and it stays in the plan for up to an hour.
        byQuery.remove(query.number());
        continue;
      }
      long state = stateOf(query, next);
      if (!Objects.equals(preparedAt.put(query.number(), state), state)) {
        SlidingWindow window = of(query);
        preparing++;
        workers.submit(
            Workers.Priority.OLDER_EPOCHS,
            () -> {
              window.prepareFor(next);
              return true;
            },
            _ -> preparing--);
      }
    }
  }

  private long stateOf(PlannedQuery query, long nextEpoch) {
    long revisions = 0;
    for (int back = 1; back <= Query.MAX_WINDOW_EPOCHS; back++) {
      AnswerLog.Published latest = log.latest(query.number(), nextEpoch - back);
      if (latest == null) {
        break;
      }
      revisions += latest.revision();
    }
    return Hashing.draw(nextEpoch, revisions);
  }

  /** The oldest epoch that some window has no answer for; {@code Long.MAX_VALUE} if none will. */
  public long firstUnansweredEpoch(Plan plan) {
    long first = Long.MAX_VALUE;
    for (PlannedQuery query : windowed(plan).values()) {
      long next = log.firstUnpublishedEpoch(query.number());
      first = next <= query.lastEpoch() ? Math.min(first, next) : first;
    }
    return first;
  }

  private Map<Long, PlannedQuery> windowed(Plan plan) {
    if (plan.version() != planVersion) {
      planVersion = plan.version();
      windowed.clear();
      plan.queries().stream()
          .filter(each -> each.query().hasWindow())
          .forEach(each -> windowed.put(each.number(), each));
    }
    return windowed;
  }

  /**
   * By query, the memory that its pane of this epoch may take. That is never less than admission
   * reserved. Otherwise each keeps the size of its last pane, and gains its part of what would then
   * be spare, or loses its part of what would be lacking.
   */
  public Map<Long, Long> paneBytes(Catalog catalog, long epoch) {
    List<PlannedQuery> all =
        catalog.plan().activeIn(epoch).stream().filter(each -> each.query().hasPanes()).toList();
    ToLongFunction<PlannedQuery> reserved =
        each -> catalog.reservedFor(each.number()).windowBytes() / WindowMemory.panes(each.query());
    long[] kept =
        all.stream()
            .mapToLong(each -> Math.max(reserved.applyAsLong(each), of(each).newestPaneBytes()))
            .toArray();
    double used =
        IntStream.range(0, kept.length)
            .mapToDouble(i -> (double) kept[i] * WindowMemory.panes(all.get(i).query()))
            .sum();
    // A disk that is filling up has nothing to spare.
    long limit = log.keysOnDisk() == Long.MAX_VALUE ? WindowMemory.LIMIT_BYTES : 0;
    double spare = Math.max(0, limit - used) / WindowMemory.FEWEST_PANES;
    double fitting = Math.min(1, limit / Math.max(1, used));
    int weights = all.stream().mapToInt(Windows::weight).sum();
    Map<Long, Long> allowed = new HashMap<>();
    for (int i = 0; i < kept.length; i++) {
      PlannedQuery each = all.get(i);
      long bytes = (long) (fitting * kept[i] + spare * weight(each) / weights);
      allowed.put(
          each.number(),
          Math.clamp(Math.max(reserved.applyAsLong(each), bytes), 1, WindowMemory.MAX_PANE_BYTES));
    }
    return allowed;
  }

  private static int weight(PlannedQuery query) {
    return query.query().measure().isDistinct() ? DISTINCT_WEIGHT : 1;
  }

  /**
   * The answer of the window that ends with a merged epoch. There is none if this node's log does
   * not have the earlier panes yet, and the epoch is then merged again.
   *
   * @param ofEpoch from {@link Panes#ask}
   * @param partitions the reducers' totals
   * @param allowedKeys how many keys it may list, given how many it would
   */
  public Optional<Answer> answer(
      Question ofEpoch,
      List<Part> partitions,
      long paneBytes,
      UnsavedPanes unsaved,
      AnswerBuilder answers,
      IntUnaryOperator allowedKeys) {
    PlannedQuery query = ofEpoch.wanted().query();
    if (awaitsEarlierEpoch(log, query, answers.epoch())
        && !unsaved.byEpoch.containsKey(answers.epoch() - 1)) {
      return Optional.empty();
    }
    try {
      Pane.Builder pane = Panes.of(ofEpoch, partitions, paneBytes, answers);
      Answer base = ofEpoch.wanted().base();
      if (base != null) {
        Panes.add(
            pane,
            of(query).savedPane(base.epoch(), base.revision()),
            paneBytes,
            new PaneWriter(query, Scan.newBuilder().setCutoff(1).build(), answers));
      }
      DeviceSet missing =
          answers.catalog().enrolled().minus(DeviceSet.parse(pane.getContributors()));
      pane.setMissingSwitches(missing.size());
      return Optional.of(of(query).answer(ofEpoch, pane, unsaved, answers, allowedKeys));
    } catch (RuntimeException e) {
      LOG.error("The window of query {} could not be read", query.number(), e);
      return Optional.empty();
    }
  }
}
