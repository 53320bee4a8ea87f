package org.highwater.aggregation.publish;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.kept.EarlierLayout;
import org.highwater.aggregation.merge.MergeDispatcher;
import org.highwater.aggregation.publish.OwedRevision.Reports;
import org.highwater.aggregation.window.Windows;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Placement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Release;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts merges, when this node is the first of the view. An epoch is merged as soon as the view
 * has every expected switch whole, and at the cutoff at the latest. It is merged again, as a
 * revision, when the view has more switches than its answers.
 *
 * <p>The first merge is requested before the close, and <em>stands</em> at each participant until
 * that one's own expected switches are whole. So no message to or from this node lies between the
 * last seal and the answers. This node only watches: it releases the merge from waiting for a
 * switch that will not come in time, and withdraws it if it would lack a switch that does. A few
 * {@link MovedReports} are brought to it instead.
 *
 * <p>A merge that goes on only at the cutoff has no time for a stall or for starved processors. So
 * while an epoch waits for its last switches, a <em>provisional</em> merge makes answers over the
 * others and holds them back. They are proposed when the wait ends if no switch has come since.
 * Otherwise the next merge builds on their counts, and only the {@link LastResort} proposes them.
 *
 * <p>There is one rule for recovery: if a participant fails or leaves the view, another merge is
 * started for the answers that are still missing. The first is left to run. It costs nothing while
 * it waits for a dead participant, and after a false suspicion it ends sooner than the second. The
 * log keeps the first answer that it is offered, so repeated merges cost work and nothing else.
 */
public final class MergeScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);

  /**
   * The most epochs of full size that are merged at once, and the most merges of one epoch: the
   * first, and one for each tolerated failure.
   */
  private static final int MAX_MERGES = 1 + Placement.MAX_FAILURES;

  /**
   * Checking a standing merge's queries at every tick took a seventh of this thread in a close with
   * 2,000. So a check is followed by a millisecond's rest for every so many, unless the plan
   * changes.
   */
  private static final int QUERIES_A_MS_OF_REST = 20;

  /**
   * An epoch with so many queries, switches or bytes at one node is of full size. A smaller merge
   * mostly waits for messages, so more of them run at once. Chosen by judgement.
   */
  private static final double FULL_QUERIES = 500;

  private static final double FULL_SWITCHES = 10_000;
  private static final double FULL_BYTES = 8 << 20;

  /** Before the close. A request has arrived by then over the longest way, with time to spare. */
  private static final int STAND_AHEAD_MS = 400;

  /** What a merge is waiting for. Its only move is a release, which makes it run. */
  private enum Stage {
    /** The switches that its request names as awaited, or a release. */
    STANDING,

    /** A release, before it proposes its answers. */
    PROVISIONAL,

    /** Only its participants and the log. */
    RUNNING
  }

  /** A merge that this node has started. */
  private static final class Attempt {
    final long id;
    final Shares shares;
    final Reports reports;
    Stage stage = Stage.RUNNING;

    /** The switches that it waits for while it stands. */
    BitSet awaited = new BitSet();

    List<PlannedQuery> queries = List.of();

    /** When it was requested, or released. */
    long startedMs;

    /** While it stands, when no switch was last known to have come to the wrong participant. */
    long deliveredMs;

    /** When its queries were last found to be the right ones, and by which version of the plan. */
    long checkedMs;

    long checkedPlan = -1;

    boolean isRevision;

    /** While it is provisional, the groups whose answers are made. */
    final BitSet preparedGroups = new BitSet();

    /** By query, the revision that it makes of each window. */
    final Map<Long, Integer> windows = new HashMap<>();

    /** As a part of a merge of full size. */
    double size;

    int groupsLeft;
    int answers;

    Attempt(long id, Shares shares, Reports reports) {
      this.id = id;
      this.shares = shares;
      this.reports = reports;
    }

    boolean isPrepared() {
      return preparedGroups.cardinality() == MergeDispatcher.GROUPS;
    }

    boolean hasAll(BitSet switches) {
      return includes(reports.switches(), switches);
    }
  }

  private static final class EpochState {
    /** The oldest first. */
    final List<Attempt> attempts = new ArrayList<>();

    long restUntilMs = Long.MIN_VALUE;
    final RevisionTiming.Wait revisionWait = new RevisionTiming.Wait();

    /** The view in which a standing merge was last requested. */
    List<String> stoodIn = List.of();

    /**
     * The participants that have said that they are slow, and whether their work is being repeated.
     */
    final Set<String> slow = new HashSet<>();

    boolean isRepeated;

    /** The last one for its first answers. */
    MergeRequest firstRequest = MergeRequest.getDefaultInstance();

    /**
     * Whether its last revision may have left out windows, which may yet gain by the same switches.
     */
    boolean windowsWait;

    /** A switch with an old plan is missing from some answers for good. */
    final Set<Reports> reportsThatImprovedNothing = new HashSet<>();

    /** Those that its reports were made by, as far as its revisions have found. */
    final Set<Long> planVersions = new HashSet<>();
  }

  private final MergeDispatcher.Host host;
  private final PeerMesh mesh;
  private final MergeDispatcher merges;
  private final ReportLocations locations;
  private final EpochWatermark watermark;
  private final FirstMergeTiming timing;
  private final MovedReports movedReports;
  private final RevisionTiming revisions;
  private final Function<String, BitSet> homes;
  private final SplittableRandom random;
  private final MeterRegistry metrics;
  private final Counter failures;
  private final Timer durations;
  private final NavigableMap<Long, EpochState> epochs = new TreeMap<>();

  /** The oldest epoch that a window lacked, when last seen. */
  private long epochOfWindows;

  /** The sizes of the epochs that are being merged, added up, and how many of them are large. */
  private double load;

  private int largeMerges;

  /** The last epoch that was large. The next one is expected to be large too. */
  private long lastLargeEpoch;

  /**
   * @param homes by aggregator, the switches whose home it is
   * @param random secret
   */
  public MergeScheduler(
      MergeDispatcher.Host host,
      FirstMergeTiming timing,
      PeerMesh mesh,
      MergeDispatcher merges,
      ReportLocations locations,
      EpochWatermark watermark,
      RevisionTiming revisions,
      Function<String, BitSet> homes,
      SplittableRandom random,
      MeterRegistry metrics) {
    this.host = host;
    this.mesh = mesh;
    this.merges = merges;
    this.locations = locations;
    this.watermark = watermark;
    this.revisions = revisions;
    this.timing = timing;
    movedReports = new MovedReports(host, mesh, locations, merges);
    this.homes = homes;
    this.random = random;
    this.metrics = metrics;

    failures =
        Counter.builder("highwater.merges.abandoned")
            .description("Merges that lost a connection, or that the log did not decide")
            .register(metrics);
    durations =
        Timer.builder("highwater.merge")
            .description("From starting a merge until the log has decided on all its answers")
            .register(metrics);
  }

  /** Call it every few milliseconds. */
  public void tick(Catalog catalog) {
    long now = host.clock().monotonicMs();
    abandon(attempt -> now - attempt.startedMs > MergeDispatcher.TIMEOUT_MS);
    epochs.headMap(watermark.windowStart()).values().removeIf(state -> state.attempts.isEmpty());
    long lastClosed = Epochs.at(mesh.time().nowMs()) - 1;
    // If another node answered in its place, a provisional merge would only hold the rows.
    epochs
        .subMap(lastClosed - 1, lastClosed)
        .values()
        .forEach(state -> provisional(state).forEach(attempt -> end(state, attempt)));
    lastLargeEpoch = timing.isLarge(lastClosed) ? lastClosed : lastLargeEpoch;
    movedReports.passOn(lastClosed, catalog);
    // A node that has ceased to be the first still sees its own merges through.
    epochs
        .subMap(lastClosed, true, lastClosed + 1, true)
        .forEach(
            (epoch, state) -> {
              provisional(state)
                  .forEach(attempt -> watchProvisional(epoch, state, attempt, catalog, now));
              watchStanding(epoch, state, catalog, now);
            });
    if (!isFirst()) {
      return;
    }
    load = 0;
    largeMerges = 0;
    epochs.forEach(
        (epoch, state) ->
            viable(state)
                .filter(attempt -> attempt.stage == Stage.RUNNING)
                .ifPresent(attempt -> addLoad(epoch, attempt)));
    if (!hasDiskForNewestEpoch()) {
      if (mesh.disks().room() != DiskRoom.NO_ANSWERS) {
        consider(watermark.firstOpenEpoch(), catalog, now);
      }
      return;
    }
    consider(lastClosed, catalog, now);
    considerProvisional(lastClosed, catalog, now);
    repeatWithoutTheSlow(lastClosed, catalog, now);
    if (sinceCloseMs(lastClosed + 1) >= -STAND_AHEAD_MS) {
      considerOpenEpoch(lastClosed + 1, catalog, now);
    }
    catchUpWindows(lastClosed, catalog, now);
    if (watermark.firstOpenEpoch() < lastClosed && isOverdue(lastClosed, catalog)) {
      // While each merge lasts until the next close, there is never a quiet moment with room.
      consider(watermark.firstOpenEpoch(), catalog, now);
    }
    if (isQuiet()) {
      // The revisions of recent epochs can still be on time, so they go ahead of a backlog.
      long recent = lastClosed + 1 - EpochWatermark.REVISABLE_EPOCHS;
      if (watermark.firstOpenEpoch() < recent) {
        for (long epoch = recent; epoch < lastClosed && hasRoom(); epoch++) {
          consider(epoch, catalog, now);
        }
      }
      // Otherwise the oldest go first.
      long end = Math.min(lastClosed, watermark.firstOpenEpoch() + EpochWatermark.MAX_EPOCHS);
      for (long epoch = watermark.firstOpenEpoch(); epoch < end && hasRoom(); epoch++) {
        consider(epoch, catalog, now);
      }
      // After a long absence the window spans all of it, and only its two ends are revised.
      long gapStart = watermark.windowStart() + EpochWatermark.MAX_EPOCHS;
      long gapEnd = Math.min(watermark.firstOpenEpoch(), lastClosed - EpochWatermark.MAX_EPOCHS);
      gapEnd = Math.max(gapStart, gapEnd);
      epochs.subMap(gapStart, gapEnd).values().removeIf(state -> state.attempts.isEmpty());
      for (long epoch = watermark.windowStart();
          epoch < end && hasRoom();
          epoch = epoch + 1 == gapStart ? gapEnd : epoch + 1) {
        consider(epoch, catalog, now);
      }
    }
  }

  /**
   * The newest answer of a window waits for all its earlier ones. So their backlog has that
   * answer's deadline: it goes first, through a close too, and then waits for no resent report.
   */
  private void catchUpWindows(long lastClosed, Catalog catalog, long now) {
    long epoch = host.windows().firstUnansweredEpoch(catalog.plan());
    if (epoch > lastClosed) {
      return;
    }
    EpochState state = epochs.computeIfAbsent(epoch, _ -> new EpochState());
    if (epoch != epochOfWindows) {
      epochOfWindows = epoch;
      state.restUntilMs = Long.MIN_VALUE;
    }
    for (long next = epoch; next < lastClosed && (next == epoch || hasRoom()); next++) {
      catchUpWindows(next, lastClosed, catalog, now);
      if (windowsBeingMerged(next).isEmpty()) {
        return;
      }
    }
  }

  private void catchUpWindows(long epoch, long lastClosed, Catalog catalog, long now) {
    EpochState state = epochs.computeIfAbsent(epoch, _ -> new EpochState());
    if (isQuiet()) {
      consider(epoch, catalog, now);
    }
    boolean isPressing = !isQuiet() || sinceCloseMs(lastClosed) < mesh.sinceOutageMs();
    if (isPressing && mayMerge(epoch, state, now)) {
      List<String> view = mesh.view().members();
      BitSet available = available(epoch, view, catalog);
      List<PlannedQuery> windows =
          unanswered(epoch, catalog).stream().filter(each -> each.query().hasWindow()).toList();
      if (!windows.isEmpty()
          && (timing.trigger(epoch, catalog, available, view) != null
              || mesh.sinceOutageMs() >= ExpectedSwitches.RECONNECT_MS)) {
        start(epoch, state, Trigger.OVERDUE, windows, new Reports(available), epoch - 1, now);
      }
    }
  }

  private boolean mayMerge(long epoch, EpochState state, long now) {
    return viable(state).isEmpty()
        && now >= state.restUntilMs
        && !merges.hasMerge(epoch, mesh.view().members())
        && !hasLargeMergeAtWork(epoch);
  }

  /**
   * A participant that was held up for a moment is out of the view, and still does its part. A
   * second merge of a large epoch would lack its switches, and starve the first one. After the
   * cutoff there is no time to find that out.
   */
  private boolean hasLargeMergeAtWork(long epoch) {
    return epoch == lastLargeEpoch
        && sinceCloseMs(epoch) < timing.schedule().cutoffMs()
        && merges.isMerging(epoch, mesh.homes());
  }

  /**
   * Whether the last closed epoch may be answered. Answers expire in the order of their epochs, so
   * the last room goes to the oldest: a disk that filled with later ones would never be freed.
   */
  public boolean hasDiskForNewestEpoch() {
    DiskRoom room = mesh.disks().room();
    boolean hasBacklog = watermark.firstOpenEpoch() < Epochs.at(mesh.time().nowMs()) - 1;
    return room == DiskRoom.AMPLE || (room != DiskRoom.NO_ANSWERS && !hasBacklog);
  }

  private boolean isFirst() {
    return mesh.isServing() && mesh.view().members().get(0).equals(host.name());
  }

  /** Whether the links are not needed for an epoch's last reports or its first answers. */
  private boolean isQuiet() {
    long now = mesh.time().nowMs();
    return !watermark.isClosing(now)
        && Epochs.closeMs(Epochs.at(now)) - now > TimeBudget.UPLINK_WINDOW_MS;
  }

  private boolean hasRoom() {
    return isShort() ? load == 0 : load < (isQuiet() ? MAX_MERGES : 1);
  }

  private void addLoad(long epoch, Attempt attempt) {
    load += attempt.size;
    largeMerges += timing.isLarge(epoch) ? 1 : 0;
  }

  private double sizeOf(long epoch, int queries, int switches) {
    double size =
        Math.max(
            queries / FULL_QUERIES,
            Math.max(switches / FULL_SWITCHES, locations.bytesHere(epoch) / FULL_BYTES));
    return Math.clamp(size, (double) MAX_MERGES / EpochWatermark.MAX_EPOCHS, 1);
  }

  /**
   * Slow merges alone are no reason to ration revisions, which have a deadline too. But the merges
   * of large epochs need all processors.
   */
  private boolean isShort() {
    return mesh.view().congested()
        || mesh.isOverloaded()
        || mesh.isBehindSwitches()
        || host.decoder().isCrowded()
        || largeMerges >= revisions.mostLargeMerges();
  }

  private static List<Attempt> provisional(EpochState state) {
    return state.attempts.stream().filter(each -> each.stage == Stage.PROVISIONAL).toList();
  }

  /** The oldest merge that is to give answers, and whose participants are all in the view. */
  private Optional<Attempt> viable(EpochState state) {
    return state.attempts.stream()
        .filter(each -> each.stage != Stage.PROVISIONAL && isInView(each))
        .findFirst();
  }

  /** By query, the revision that is being made. */
  private Map<Long, Integer> windowsBeingMerged(long epoch) {
    return Optional.ofNullable(epochs.get(epoch))
        .flatMap(this::viable)
        .map(each -> each.windows)
        .orElse(Map.of());
  }

  private boolean isInView(Attempt attempt) {
    return mesh.view().members().containsAll(attempt.shares.participants());
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }

  private void consider(long epoch, Catalog catalog, long now) {
    EpochState state = epochs.computeIfAbsent(epoch, unused -> new EpochState());
    List<String> view = mesh.view().members();
    if (!mayMerge(epoch, state, now)) {
      return;
    }
    BitSet available = available(epoch, view, catalog);
    if (available.isEmpty() && !watermark.awaitsAnswerOrSwitch(epoch)) {
      // Most epochs of the window are complete and dropped, and need no look at each query.
      state.restUntilMs = now + TimeBudget.PAUSE_TOLERANCE_MS;
      return;
    }
    if (lacksAnswers(epoch, catalog)) {
      considerFirstAnswers(epoch, state, catalog, available, now);
      return;
    }
    OwedRevision owed = owedRevision(epoch, catalog, available);
    long earlier = lastOwedInWindows(owed.queries(), epoch, catalog);
    Map<Long, Integer> ahead = windowsBeingMerged(earlier);
    List<PlannedQuery> ready =
        owed.queries().stream()
            .filter(
                each ->
                    each.query().windowEpochs() <= epoch - earlier
                        || ahead.containsKey(each.number()))
            .toList();
    if (revisions.isDue(epoch, state.revisionWait, owed, available, catalog, now)
        && !ready.isEmpty()
        && mesh.disks().room().takesRevisions()
        && isQuiet()
        && (!isShort() || hasRoom())) {
      state.windowsWait = earlier > 0;
      start(epoch, state, owed.trigger(), ready, owed.reports(), earlier, now);
    } else {
      state.restUntilMs = now + TimeBudget.PAUSE_TOLERANCE_MS;
    }
  }

  /**
   * A window's epochs are revised in order. Only a report of its last epoch revises an answer, so
   * one that overtook an earlier epoch's revision would keep that gap for good.
   *
   * @return the last earlier epoch of these windows that is owed a revision; 0 if none is
   */
  private long lastOwedInWindows(List<PlannedQuery> queries, long epoch, Catalog catalog) {
    int longest = queries.stream().mapToInt(each -> each.query().windowEpochs()).max().orElse(1);
    return epochs.subMap(epoch - longest, false, epoch, false).descendingKeySet().stream()
        .filter(earlier -> owesRevision(earlier, catalog))
        .findFirst()
        .orElse(0L);
  }

  private boolean isOverdue(long epoch, Catalog catalog) {
    return sinceCloseMs(epoch) >= Epochs.DEADLINE_MS && lacksAnswers(epoch, catalog);
  }

  private boolean lacksAnswers(long epoch, Catalog catalog) {
    return catalog.plan().queries().stream()
        .anyMatch(query -> query.isActiveIn(epoch) && isAnswerable(query, epoch));
  }

  /** A window may be merged as soon as its epoch before is. */
  private boolean isAnswerable(PlannedQuery query, long epoch) {
    return Windows.awaitsEarlierEpoch(host.log(), query, epoch)
        ? windowsBeingMerged(epoch - 1).containsKey(query.number())
        : EpochWatermark.lacks(host.log(), query, epoch);
  }

  private void considerFirstAnswers(
      long epoch, EpochState state, Catalog catalog, BitSet available, long now) {
    Trigger trigger = timing.trigger(epoch, catalog, available, mesh.view().members());
    if (trigger != null && !isLeftToProvisional(epoch, state, available)) {
      List<PlannedQuery> queries = unanswered(epoch, catalog);
      start(epoch, state, trigger, queries, new Reports(available), epoch - 1, now);
    } else if (trigger == null
        && sinceCloseMs(epoch) < Epochs.DEADLINE_MS
        && !state.stoodIn.equals(mesh.view().members())) {
      // Part of a merge is done in vain when it is withdrawn, so now each view gets only one.
      stand(epoch, state, catalog, available, now);
    }
  }

  /** Whether a provisional merge that can end has all these switches, or needs all processors. */
  private boolean isLeftToProvisional(long epoch, EpochState state, BitSet available) {
    return provisional(state).stream()
        .filter(this::isInView)
        .anyMatch(
            each -> each.hasAll(available) || (epoch == lastLargeEpoch && !each.isPrepared()));
  }

  private void considerProvisional(long epoch, Catalog catalog, long now) {
    EpochState state = epochs.computeIfAbsent(epoch, _ -> new EpochState());
    List<String> view = mesh.view().members();
    if (now < state.restUntilMs
        || !watermark.isClosing(mesh.time().nowMs())
        || merges.isMerging(epoch, view)
        || hasLargeMergeAtWork(epoch)
        || viable(state).filter(each -> each.stage == Stage.RUNNING).isPresent()) {
      return;
    }
    BitSet available = available(epoch, view, catalog);
    List<Attempt> earlier = provisional(state).stream().filter(this::isInView).toList();
    if (timing.isTimeForProvisionalMerge(epoch, available, earlier.isEmpty())
        && earlier.stream().allMatch(each -> each.isPrepared() && !each.hasAll(available))
        && lacksAnswers(epoch, catalog)) {

      List<PlannedQuery> queries = unanswered(epoch, catalog);
      start(epoch, state, Trigger.PROVISIONAL, queries, new Reports(available), epoch - 1, now);
    }
  }

  /**
   * Its participants had its switches whole when it began. So it is released even if one of them is
   * out of the view, which then does its part when it wakes.
   */
  private void watchProvisional(
      long epoch, EpochState state, Attempt attempt, Catalog catalog, long now) {
    List<String> among = viewWith(attempt);
    BitSet available = available(epoch, among, catalog);
    Trigger trigger = timing.trigger(epoch, catalog, available, among);
    EpochSchedule schedule = timing.schedule();
    if (attempt.hasAll(available)) {
      if (trigger != null) {
        viable(state)
            .filter(each -> each.stage == Stage.STANDING && isInView(attempt))
            .ifPresent(each -> end(state, each));
        release(epoch, attempt, trigger, now);
      }
    } else if (provisional(state).stream()
        .anyMatch(
            each ->
                each.isPrepared()
                    && !attempt.hasAll(each.reports.switches())
                    && each.hasAll(attempt.reports.switches()))) {
      end(state, attempt);
    } else if (epoch == lastLargeEpoch
        && isInView(attempt)
        && sinceCloseMs(epoch) >= schedule.lastMergeMs()) {
      // A commit takes up to twice its time after a loss, so these wait for no last resort.
      release(epoch, attempt, Trigger.CUTOFF, now);
    } else if (epoch == lastLargeEpoch && !attempt.isPrepared()) {
      int atParticipants = available(epoch, attempt.shares.participants(), catalog).cardinality();
      boolean hasAnotherWoken =
          MergeDispatcher.isFarFewer(atParticipants, available.cardinality())
              && sinceCloseMs(epoch) + schedule.mergeMs() < schedule.lastMergeMs();
      // A fuller merge then needs the processors.
      if (!isInView(attempt)
          || hasAnotherWoken
          || (trigger == Trigger.COMPLETE && sinceCloseMs(epoch) < schedule.cutoffMs())) {
        end(state, attempt);
      }
    }
  }

  /**
   * A slow participant stays in the view. So from the cutoff, the others repeat a small epoch's
   * merge from their spare copies, if they are most of the view and have every switch.
   */
  private void repeatWithoutTheSlow(long epoch, Catalog catalog, long now) {
    EpochState state = epochs.get(epoch);
    List<String> view = mesh.view().members();
    if (state == null
        || state.isRepeated
        || state.slow.isEmpty()
        || 2 * state.slow.size() >= view.size()
        || epoch == lastLargeEpoch
        || sinceCloseMs(epoch) < timing.schedule().cutoffMs()
        || sinceCloseMs(epoch) > timing.schedule().lastMergeMs()
        || viable(state).filter(each -> each.stage == Stage.RUNNING).isEmpty()) {
      return;
    }
    List<String> quick = view.stream().filter(each -> !state.slow.contains(each)).toList();
    BitSet available = available(epoch, quick, catalog);
    if (includes(available, available(epoch, view, catalog)) && lacksAnswers(epoch, catalog)) {
      state.isRepeated = true;
      start(
          epoch,
          state,
          Trigger.CUTOFF,
          unanswered(epoch, catalog),
          new Reports(available),
          quick,
          epoch - 1,
          now);
    }
  }

  private void considerOpenEpoch(long epoch, Catalog catalog, long now) {
    EpochState state = epochs.computeIfAbsent(epoch, _ -> new EpochState());
    // The last room on a disk goes to older epochs, and the last closed one may yet need it.
    if (mesh.disks().room() == DiskRoom.AMPLE || watermark.firstOpenEpoch() == epoch) {
      if (mayMerge(epoch, state, now) && lacksAnswers(epoch, catalog)) {
        stand(epoch, state, catalog, new BitSet(), now);
      }
    }
  }

  /** Requests a standing merge, if every expected switch is whole or at home in the view. */
  private void stand(long epoch, EpochState state, Catalog catalog, BitSet available, long now) {
    boolean isLarge = lastLargeEpoch >= epoch - 1;
    List<String> view = mesh.view().members();
    BitSet expected = timing.expected(epoch, catalog);
    BitSet placed = (BitSet) available.clone();
    view.forEach(member -> placed.or(homes.apply(member)));
    if (expected.isEmpty() || !includes(placed, expected)) {
      return;
    }
    Shares shares =
        new Shares(locations, epoch, view, available, homes, isLarge, /* isOld= */ false);
    Attempt attempt = new Attempt(random.nextLong(), shares, new Reports(shares.switches()));
    attempt.stage = Stage.STANDING;
    attempt.awaited = expected;
    attempt.deliveredMs = now;
    attempt.queries = unanswered(epoch, catalog);
    state.stoodIn = view;
    MergeRequest.Builder request = MergeRequest.newBuilder().setAwaited(SwitchSets.write(expected));
    request(epoch, state, attempt, request, epoch - 1, now);
  }

  /**
   * A standing merge that has lost a participant cannot end without all its awaited switches, so it
   * gives whole answers or none. If that one wakes, it is released only with all that any has.
   */
  private void watchLeftStanding(long epoch, Attempt attempt, Catalog catalog, long now) {
    List<String> among = viewWith(attempt);
    BitSet available = available(epoch, among, catalog);
    Trigger trigger = timing.trigger(epoch, catalog, available, among);
    if (trigger != null
        && attempt.shares.participants().stream().allMatch(mesh::isAwake)
        && includes(attempt.shares.delivered(), available)) {
      release(epoch, attempt, trigger, now);
    }
  }

  private List<String> viewWith(Attempt attempt) {
    return Stream.concat(mesh.view().members().stream(), attempt.shares.participants().stream())
        .distinct()
        .toList();
  }

  private void watchStanding(long epoch, EpochState state, Catalog catalog, long now) {
    for (Attempt each : List.copyOf(state.attempts)) {
      if (each.stage == Stage.STANDING && !isInView(each) && sinceCloseMs(epoch) >= 0) {
        watchLeftStanding(epoch, each, catalog, now);
      }
    }
    Attempt attempt = viable(state).orElse(null);
    if (attempt == null || attempt.stage != Stage.STANDING) {
      return;
    }
    List<String> view = mesh.view().members();
    BitSet available = available(epoch, view, catalog);
    Trigger trigger =
        sinceCloseMs(epoch) < 0 ? null : timing.trigger(epoch, catalog, available, view);
    BitSet needed = timing.expected(epoch, catalog);
    if (trigger != null) {
      needed.and(available);
    }
    BitSet moved = new BitSet();
    if (trigger != null) {
      moved.or(needed);
      moved.andNot(attempt.shares.delivered());
    }
    boolean isDelivered = moved.isEmpty();
    attempt.deliveredMs = isDelivered ? now : attempt.deliveredMs;
    if (!isDelivered
        && now - attempt.deliveredMs
            < timing.waitForMovedMs(epoch, moved, attempt.awaited, catalog)) {
      return;
    }
    // A switch that had no home at the request is in no share, though its report may be whole.
    boolean hasOldQueries = trigger == null && !asksTheRightQueries(epoch, attempt, catalog);
    boolean suits =
        isDelivered
            && includes(attempt.shares.switches(), available)
            && includes(attempt.awaited, needed);
    if (hasOldQueries || !suits) {
      // A cancel can be committed just after the close, and that does not recur.
      state.stoodIn = hasOldQueries ? List.of() : state.stoodIn;
      LOG.debug(
          "Withdrew the merge of epoch {} at {} ms: {} switches moved, {} awaited of {} needed",
          epoch,
          sinceCloseMs(epoch),
          moved.cardinality(),
          attempt.awaited.cardinality(),
          needed.cardinality());
      end(state, attempt);
    } else if (trigger != null && !isLeftToProvisional(epoch, state, available)) {
      release(epoch, attempt, trigger, now);
    }
  }

  private void release(long epoch, Attempt attempt, Trigger trigger, long now) {
    attempt.stage = Stage.RUNNING;
    attempt.startedMs = now;
    count(trigger);
    Release.Builder release = Release.newBuilder().setWithinMs(timing.timeToDecodeMs(epoch));
    tellAllOrAbandon(attempt, MergeMessage.newBuilder().setRelease(release));
  }

  /** After the close it may have answered some of them already. */
  private boolean asksTheRightQueries(long epoch, Attempt attempt, Catalog catalog) {
    long now = host.clock().monotonicMs();
    if (catalog.plan().version() == attempt.checkedPlan
        && now - attempt.checkedMs < attempt.queries.size() / QUERIES_A_MS_OF_REST) {
      return true;
    }
    attempt.checkedPlan = catalog.plan().version();
    attempt.checkedMs = now;
    List<PlannedQuery> lacking = unanswered(epoch, catalog);
    return lacking.equals(attempt.queries)
        || (sinceCloseMs(epoch) >= 0
            && new HashSet<>(numbersOf(attempt.queries)).containsAll(numbersOf(lacking)));
  }

  private static List<Long> numbersOf(List<PlannedQuery> queries) {
    return queries.stream().map(PlannedQuery::number).toList();
  }

  private static boolean includes(BitSet all, BitSet some) {
    BitSet rest = (BitSet) some.clone();
    rest.andNot(all);
    return rest.isEmpty();
  }

  private List<PlannedQuery> unanswered(long epoch, Catalog catalog) {
    return catalog.plan().activeIn(epoch).stream()
        .filter(query -> isAnswerable(query, epoch))
        .toList();
  }

  /** The switches that the view has whole, less those that are retired and in no answer. */
  private BitSet available(long epoch, List<String> view, Catalog catalog) {
    BitSet available = locations.whole(epoch, view);
    BitSet retired = (BitSet) available.clone();
    retired.andNot(catalog.enrolled().toBitSet());
    if (!retired.isEmpty()) {
      // A revision needs every earlier contributor.
      retired.andNot(watermark.contributors(catalog, epoch));
      available.andNot(retired);
    }
    return available;
  }

  /**
   * The first epoch that this node has yet to revise, and has the reports for, or Long.MAX_VALUE.
   */
  public long firstOwedRevision(Catalog catalog) {
    return locations.epochs().stream()
        .filter(epoch -> isFirst() && owesRevision(epoch, catalog))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private boolean owesRevision(long epoch, Catalog catalog) {
    BitSet available = available(epoch, mesh.view().members(), catalog);
    return !available.isEmpty() && !owedRevision(epoch, catalog, available).queries().isEmpty();
  }

  private OwedRevision owedRevision(long epoch, Catalog catalog, BitSet available) {
    EpochState state = epochs.get(epoch);
    Set<Reports> inVain = state == null ? Set.of() : state.reportsThatImprovedNothing;
    Set<Long> planVersions = state == null ? Set.of() : state.planVersions;
    return OwedRevision.of(host.log(), catalog.plan(), epoch, available, inVain, planVersions);
  }

  /**
   * @param earlier the epoch whose answers of windows come first, if they are being made
   */
  private void start(
      long epoch,
      EpochState state,
      Trigger trigger,
      List<PlannedQuery> queries,
      Reports reports,
      long earlier,
      long now) {
    start(epoch, state, trigger, queries, reports, mesh.view().members(), earlier, now);
  }

  private void start(
      long epoch,
      EpochState state,
      Trigger trigger,
      List<PlannedQuery> queries,
      Reports reports,
      List<String> view,
      long earlier,
      long now) {
    boolean isExtension = trigger == Trigger.EXTENSION || trigger == Trigger.MISSED_EDIT;
    Shares shares =
        new Shares(
            locations,
            epoch,
            view,
            reports.switches(),
            _ -> new BitSet(),
            timing.isLarge(epoch),
            /* isOld= */ sinceCloseMs(epoch) > Epochs.REVISION_MS);
    Attempt attempt = new Attempt(random.nextLong(), shares, reports);
    attempt.queries = queries;
    attempt.stage = trigger == Trigger.PROVISIONAL ? Stage.PROVISIONAL : Stage.RUNNING;
    attempt.isRevision = trigger == Trigger.REVISION || isExtension;
    count(trigger);
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setProvisional(attempt.stage == Stage.PROVISIONAL)
            .setRevision(attempt.isRevision)
            .setExtension(isExtension)
            .putAllEarlierMeasurements(reports.earlierMeasurements())
            .setWithinMs(attempt.isRevision ? 0 : timing.timeToDecodeMs(epoch));
    request(epoch, state, attempt, request, earlier, now);
    addLoad(epoch, attempt);
  }

  private void request(
      long epoch,
      EpochState state,
      Attempt attempt,
      MergeRequest.Builder request,
      long earlier,
      long now) {
    int switches = attempt.reports.switches().cardinality();
    attempt.startedMs = now;
    attempt.groupsLeft = MergeDispatcher.GROUPS;
    attempt.size = sizeOf(epoch, attempt.queries.size(), switches);
    List<Attempt> others =
        state.attempts.stream().filter(each -> each.stage != Stage.PROVISIONAL).toList();
    if (others.size() >= MAX_MERGES) {
      end(state, others.getFirst());
    }
    state.attempts.add(attempt);
    state.revisionWait.end();

    request.setEpoch(epoch).setInitiator(host.name());
    request.setSeed(random.nextLong()).setGroups(attempt.groupsLeft);
    attempt.shares.describe(request, host.log().catalog(), host.log()::isLeader);
    if (!attempt.isRevision) {
      request.addAllGuesses(merges.guessScans(epoch, attempt.queries));
      request.setUrgent(
          epoch == watermark.firstOpenEpoch() && state.firstRequest.getEpoch() == epoch);
    }
    Map<Long, Integer> ahead = windowsBeingMerged(earlier);
    for (PlannedQuery query : attempt.queries) {
      request.addQueries(query.number());
      if (query.query().hasWindow()) {
        AnswerLog.Published latest = host.log().latest(query.number(), epoch);
        attempt.windows.put(query.number(), latest == null ? 0 : latest.revision() + 1);
      }
      Integer awaited = ahead.get(query.number());
      if (awaited != null
          && (attempt.isRevision || Windows.awaitsEarlierEpoch(host.log(), query, epoch))) {
        request.setFollowsEpoch(earlier).putFollowsRevisions(query.number(), awaited);
      }
    }
    EarlierLayout.copy(state.firstRequest, request);
    if (!attempt.isRevision) {
      state.firstRequest = request.build();
    }
    LOG.debug(
        "Merging epoch {} ({}) {} ms after its close: {} switches on {}",
        epoch,
        attempt.stage,
        sinceCloseMs(epoch),
        switches,
        attempt.shares.participants());
    tellAllOrAbandon(attempt, MergeMessage.newBuilder().setRequest(request));
  }

  private void count(Trigger trigger) {
    Counter.builder("highwater.merges")
        .description("Merges that this coordinator started, by what set them off")
        .tag("trigger", trigger.name().toLowerCase(Locale.ROOT))
        .register(metrics)
        .increment();
  }

  private void tellAllOrAbandon(Attempt attempt, MergeMessage.Builder step) {
    if (!tellAll(attempt, step)) {
      abandon(each -> each == attempt);
    }
  }

  private boolean tellAll(Attempt attempt, MergeMessage.Builder step) {
    MergeMessage message = step.setMerge(attempt.id).build();
    boolean sent = true;
    for (String participant : attempt.shares.participants()) {
      sent &= host.transport().send(participant, message);
    }
    return sent;
  }

  /**
   * Takes a participant's word that it is slow, has prepared or proposed a group's answers, or has
   * failed.
   */
  public void onOutcome(MergeMessage message) {
    if (message.hasFailed()) {
      abandon(attempt -> attempt.id == message.getMerge());
      return;
    }
    epochs.forEach(
        (epoch, state) -> {
          for (Attempt attempt : List.copyOf(state.attempts)) {
            if (attempt.id != message.getMerge()) {
              continue;
            }
            if (message.hasSlow()) {
              state.slow.add(message.getSlow());
              continue;
            }
            attempt.preparedGroups.set(message.getGroup());
            if (message.hasProposed()) {
              attempt.answers += message.getProposed();
              state.planVersions.addAll(message.getPlanVersionsList());
              finishIfLast(epoch, state, attempt);
            }
          }
        });
  }

  private void finishIfLast(long epoch, EpochState state, Attempt attempt) {
    if (--attempt.groupsLeft > 0) {
      return;
    }
    long now = host.clock().monotonicMs();
    LOG.debug("Merged epoch {} in {} ms", epoch, now - attempt.startedMs);
    if (attempt.stage == Stage.STANDING) {
      // It ended before this node had heard of its last switch.
      count(Trigger.COMPLETE);
    } else {
      durations.record(now - attempt.startedMs, TimeUnit.MILLISECONDS);
    }
    if (attempt.isRevision) {
      revisions.noteDuration(epoch, now - attempt.startedMs);
    }

    // A merge of first answers may have left switches out for lack of time, and been overtaken.
    boolean inVain = attempt.isRevision && attempt.answers == 0 && !state.windowsWait;
    if (inVain) {
      state.reportsThatImprovedNothing.add(attempt.reports);
    } else {
      state.reportsThatImprovedNothing.clear();
    }
    // The log's decision takes a moment to reach this node's own state.
    state.restUntilMs = now + TimeBudget.PAUSE_TOLERANCE_MS;
    List.copyOf(state.attempts).forEach(each -> end(state, each));
  }

  /** Messages to or from that peer may have been lost. */
  public void onReset(String peer) {
    abandon(attempt -> attempt.shares.participants().contains(peer));
  }

  private void abandon(Predicate<Attempt> which) {
    epochs.forEach(
        (epoch, state) -> {
          for (Attempt attempt : state.attempts.stream().filter(which).toList()) {
            LOG.info("Abandoned a merge of epoch {} at {} ms", epoch, sinceCloseMs(epoch));
            failures.increment();
            // One that fails at once must not be repeated in a tight loop.
            state.restUntilMs = attempt.startedMs + TimeBudget.HEARTBEAT_MS;
            end(state, attempt);
          }
        });
  }

  private void end(EpochState state, Attempt attempt) {
    tellAll(attempt, MergeMessage.newBuilder().setEnd(true));
    state.attempts.remove(attempt);
  }
}
