package org.highwater.aggregation.publish;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.merge.MergeDispatcher;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Placement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.PeerHeartbeat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts merges, when this node is the first of the view. An epoch is merged as soon as the view
 * has every expected switch whole, and at the cutoff at the latest. It is merged again, as a
 * revision, when the view has more switches than its answers.
 *
 * <p>There is one rule for recovery: if a participant fails or leaves the view, another merge is
 * started for the answers that are still missing. The first is left to run. It costs nothing while
 * it waits for a dead participant, and after a false suspicion it ends sooner than the second. The
 * log keeps the first answer that it is offered, so repeated merges cost work and nothing else.
 */
public final class MergeScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);

  /**
   * After an outage, switches need this long to come back before their absence means anything. It
   * is about their longest pause between two dials.
   */
  private static final int RECONNECT_MS = 2_000;

  /**
   * After an outage, switches get this long to send what they kept of the overdue epochs. A full
   * uplink sends one epoch in that time.
   */
  private static final int BACKLOG_MS = 5_000;

  /**
   * Late switches tend to come together, so a revision waits this long for more of them. Chosen by
   * judgement, as a tenth of the 10 s in which it is due.
   */
  private static final int REVISION_DELAY_MS = 1_000;

  /**
   * The most epochs that are merged at once, and the most merges of one epoch: the first, and one
   * for each tolerated failure.
   */
  private static final int MAX_MERGES = 1 + Placement.MAX_FAILURES;

  /**
   * After so many epochs without a merge of first answers, one is tried. A revision can take far
   * longer than that would, since it decodes too and is held back. Chosen by judgement.
   */
  private static final int MAX_SKIPPED_EPOCHS = 6;

  /** Why a merge was started. */
  private enum Trigger {
    COMPLETE,
    CUTOFF,
    OVERDUE,
    REVISION
  }

  /** A merge that this node has started. */
  private static final class Attempt {
    long id;
    long startedMs;
    boolean isRevision;

    /** Whether it is for first answers, and began before their deadline. */
    boolean isTimely;

    @SuppressWarnings("NullAway.Init")
    List<String> participants;

    @SuppressWarnings("NullAway.Init")
    BitSet switches;

    int groupsLeft;
    int answers;
  }

  private static final class EpochState {
    /** The oldest first. */
    final List<Attempt> attempts = new ArrayList<>();

    long restUntilMs = Long.MIN_VALUE;
    long revisableSinceMs = Long.MAX_VALUE;

    /** Switches that improved no answer. One with an old plan is missing from some for good. */
    @Nullable BitSet switchesThatImprovedNothing;
  }

  private final MergeDispatcher.Host host;
  private final TimeBudget budget;
  private final PeerMesh mesh;
  private final MergeDispatcher merges;
  private final ReportLocations locations;
  private final EpochWatermark watermark;
  private final IntFunction<BitSet> keepingUp;
  private final SplittableRandom random;
  private final MeterRegistry metrics;
  private final Counter failures;
  private final Timer durations;
  private final NavigableMap<Long, EpochState> epochs = new TreeMap<>();
  private final MergeTimes times;

  /** The epoch that was open when the last revision began, and how long the last to end took. */
  private long revisedInEpoch;

  private long lastRevisionMs;

  /** The last epoch that had no merge of first answers. A revision's time stands in for that. */
  private long skippedEpoch;

  /** How many epochs in a row, up to that one, had none. */
  private int skippedInARow;

  private long revisionEndedInEpoch;

  /**
   * @param keepingUp a new set of the switches that were alive and keeping up in the last so many
   *     ms
   * @param random secret
   */
  public MergeScheduler(
      MergeDispatcher.Host host,
      TimeBudget budget,
      PeerMesh mesh,
      MergeDispatcher merges,
      ReportLocations locations,
      EpochWatermark watermark,
      IntFunction<BitSet> keepingUp,
      SplittableRandom random,
      MeterRegistry metrics) {
    this.host = host;
    this.budget = budget;
    this.mesh = mesh;
    this.merges = merges;
    this.locations = locations;
    this.watermark = watermark;
    this.keepingUp = keepingUp;
    this.random = random;
    this.metrics = metrics;
    times = new MergeTimes(budget);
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
    times.judge(lastClosed, mesh.commitAllowanceMs());
    if (mesh.isServing() && sinceCloseMs(lastClosed) >= budget.cutoffMs()) {
      times.onUsualCutoff(
          lastClosed,
          () ->
              awaited(lastClosed, catalog, available(lastClosed, mesh.view().members(), catalog)));
    }
    if (!isFirst()) {
      return;
    }
    noteFirstMerges(lastClosed, now);
    if (!hasDiskForNewestEpoch()) {
      if (mesh.disks().room() != DiskRoom.NO_ANSWERS) {
        consider(watermark.firstOpenEpoch(), catalog, now);
      }
      return;
    }
    consider(lastClosed, catalog, now);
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
   * Whether the last closed epoch may be answered. Answers expire in the order of their epochs, so
   * the last room goes to the oldest: a disk that filled with later ones would never be freed.
   */
  public boolean hasDiskForNewestEpoch() {
    DiskRoom room = mesh.disks().room();
    boolean hasBacklog = watermark.firstOpenEpoch() < Epochs.at(mesh.time().nowMs()) - 1;
    return room == DiskRoom.AMPLE || (room != DiskRoom.NO_ANSWERS && !hasBacklog);
  }

  /** When the merge of the last closed epoch is expected to begin, if links are paced. */
  public int pacedCutoffMs() {
    return Math.min(budget.pacedCutoffMs(), times.cutoffMs());
  }

  /**
   * Whether the last closed epoch's first answers are left to the last resort. In an overload, a
   * merge that cannot be on time would only take the processors from it. A revision follows anyway.
   */
  public boolean leavesFirstAnswersToLastResort() {
    return mesh.isShortOfProcessors() && times.isHopeless();
  }

  /**
   * Whether the time until the deadline goes to making and delivering the last resort's answers.
   * Stalls alone are no reason for that, since revisions have a deadline too.
   */
  public boolean suspendsOlderEpochs() {
    long now = mesh.time().nowMs();
    return leavesFirstAnswersToLastResort()
        && now - Epochs.startMs(Epochs.at(now)) < Epochs.DEADLINE_MS;
  }

  private boolean isFirst() {
    return mesh.isServing() && mesh.view().members().get(0).equals(host.name());
  }

  /** Adds how long the last merge took, if this node starts the merges. */
  public void describe(PeerHeartbeat.Builder heartbeat) {
    if (isFirst()) {
      times.describe(heartbeat);
    }
  }

  public void hear(PeerHeartbeat heartbeat) {
    boolean closed = heartbeat.getMergedEpoch() < Epochs.at(mesh.time().nowMs());
    if (heartbeat.getMergeMs() > 0 && closed && !isFirst()) {
      times.onFirstMerge(heartbeat.getMergedEpoch(), heartbeat.getMergeMs());
    }
  }

  private void noteFirstMerges(long lastClosed, long now) {
    epochs
        .tailMap(lastClosed - 1)
        .forEach(
            (epoch, state) ->
                state.attempts.stream()
                    .filter(attempt -> attempt.isTimely)
                    .forEach(attempt -> times.onFirstMerge(epoch, now - attempt.startedMs)));
    if (skippedEpoch == lastClosed) {
      long expectedMs = revisionEndedInEpoch > lastClosed ? lastRevisionMs : Epochs.LENGTH_MS;
      if (skippedInARow >= MAX_SKIPPED_EPOCHS) {
        // The peers judge by this figure too, so all expect the next epoch's merge.
        expectedMs = Math.min(expectedMs, budget.lastResortMs(0) - budget.earliestCutoffMs());
      }
      times.onFirstMerge(lastClosed, expectedMs);
    }
  }

  /**
   * In a shortage, whether a revision would be out of the next epoch's way, if it took as long as
   * the last one. One may start between any two closes, so that slow revisions are still made.
   */
  private boolean hasTimeForRevision() {
    long now = mesh.time().nowMs();
    long leftMs = Epochs.closeMs(Epochs.at(now)) - now - TimeBudget.PAUSE_TOLERANCE_MS;
    return isQuiet()
        && (!mesh.isShortOfProcessors() || hasRoom())
        && (!isShort() || revisedInEpoch != Epochs.at(now) || lastRevisionMs < leftMs);
  }

  /** Whether the links are not needed for an epoch's last reports or its first answers. */
  private boolean isQuiet() {
    long now = mesh.time().nowMs();
    return !watermark.isClosing(now)
        && Epochs.closeMs(Epochs.at(now)) - now > TimeBudget.UPLINK_WINDOW_MS;
  }

  private boolean hasRoom() {
    long merging = epochs.values().stream().filter(this::isMerging).count();
    return merging < (isShort() ? 1 : MAX_MERGES);
  }

  /** Slow merges alone are no reason to ration revisions, which have a deadline too. */
  private boolean isShort() {
    return mesh.view().congested() || mesh.isOverloaded() || mesh.isBehindSwitches();
  }

  private boolean isMerging(EpochState state) {
    return state.attempts.stream()
        .anyMatch(attempt -> mesh.view().members().containsAll(attempt.participants));
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }

  private void consider(long epoch, Catalog catalog, long now) {
    EpochState state = epochs.computeIfAbsent(epoch, unused -> new EpochState());
    List<String> view = mesh.view().members();
    if (isMerging(state) || now < state.restUntilMs || merges.isMerging(epoch, view)) {
      return;
    }
    BitSet available = available(epoch, view, catalog);
    List<PlannedQuery> active = catalog.plan().activeIn(epoch);
    List<PlannedQuery> unanswered =
        active.stream().filter(query -> EpochWatermark.lacks(host.log(), query, epoch)).toList();
    if (!unanswered.isEmpty()) {
      Trigger trigger = triggerOfFirstAnswers(epoch, catalog, available);
      if (trigger != null) {
        start(epoch, state, trigger, unanswered, available, now);
      }
      return;
    }
    List<PlannedQuery> revisable =
        available.equals(state.switchesThatImprovedNothing)
            ? List.of()
            : revisable(epoch, active, available);
    state.revisableSinceMs =
        revisable.isEmpty() ? Long.MAX_VALUE : Math.min(state.revisableSinceMs, now);
    if (!revisable.isEmpty()
        && now - state.revisableSinceMs >= REVISION_DELAY_MS
        && mesh.disks().room().takesRevisions()
        && hasTimeForRevision()) {
      revisedInEpoch = Epochs.at(mesh.time().nowMs());
      start(epoch, state, Trigger.REVISION, revisable, available, now);
    } else {
      state.restUntilMs = now + TimeBudget.PAUSE_TOLERANCE_MS;
    }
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

  /** Returns null if it is not time yet. */
  private @Nullable Trigger triggerOfFirstAnswers(long epoch, Catalog catalog, BitSet available) {
    if (leavesFirstAnswersToLastResort() && sinceCloseMs(epoch) < Epochs.DEADLINE_MS) {
      if (skippedEpoch != epoch) {
        skippedInARow = skippedEpoch == epoch - 1 ? skippedInARow + 1 : 1;
        skippedEpoch = epoch;
      }
      return null;
    }
    long steadyMs = mesh.sinceOutageMs();
    BitSet awaited = awaited(epoch, catalog, available);
    if (awaited.isEmpty() && !available.isEmpty()) {
      return Trigger.COMPLETE;
    }
    if (sinceCloseMs(epoch) >= Epochs.DEADLINE_MS) {
      return steadyMs >= BACKLOG_MS ? Trigger.OVERDUE : null;
    }
    int cutoffMs = cutoffMs(epoch, catalog, awaited);
    // Beginning sooner gains nothing with fewer switches than the last resort would have.
    if (available.cardinality() * (mesh.view().members().size() - 1L) >= awaited.cardinality()) {
      cutoffMs = Math.min(cutoffMs, times.cutoffMs(awaited));
    }
    return Math.min(steadyMs, sinceCloseMs(epoch)) >= cutoffMs ? Trigger.CUTOFF : null;
  }

  private BitSet awaited(long epoch, Catalog catalog, BitSet available) {
    // Just after an outage nobody has been heard from, which does not mean that nobody is there.
    BitSet awaited = catalog.enrolled().toBitSet();
    if (mesh.sinceOutageMs() >= RECONNECT_MS) {
      awaited.and(keepingUp.apply(TimeBudget.EXPIRY_MS));
    }
    awaited.andNot(locations.excused(epoch));
    awaited.andNot(available);
    return awaited;
  }

  private int cutoffMs(long epoch, Catalog catalog, BitSet awaited) {
    int coordinators = catalog.members().size();
    int working = mesh.view().members().size();
    // This node holds its share of the fleet's frames, with the spare copies.
    long bytes = locations.bytesHeldHere(epoch) * coordinators / mesh.holders();
    long bytesPerCore = bytes / ((long) working * host.workers().threads());
    if (mesh.areLinksPaced()) {
      return Math.min(budget.pacedCutoffMs(), budget.cutoffMs(bytesPerCore));
    }
    int lost = coordinators - working;
    return lost > 0 && awaited.intersects(keepingUp.apply(TimeBudget.PAUSE_TOLERANCE_MS))
        ? budget.extendedCutoffMs(bytesPerCore, lost < mesh.holders() - 1)
        : budget.cutoffMs(bytesPerCore);
  }

  /** Whether this node has yet to make a revision of the epoch, for which the reports are in. */
  public boolean owesRevision(long epoch, Catalog catalog) {
    List<String> view = mesh.view().members();
    if (!mesh.isServing() || !view.get(0).equals(host.name())) {
      return false;
    }
    BitSet available = available(epoch, view, catalog);
    EpochState state = epochs.get(epoch);
    return (state == null || !available.equals(state.switchesThatImprovedNothing))
        && !revisable(epoch, catalog.plan().activeIn(epoch), available).isEmpty();
  }

  private List<PlannedQuery> revisable(long epoch, List<PlannedQuery> active, BitSet available) {
    DeviceSet switches = DeviceSet.copyOf(available);
    return active.stream()
        .filter(
            query -> {
              AnswerLog.Published latest = host.log().latest(query.number(), epoch);
              return latest != null && switches.isStrictSupersetOf(latest.contributors());
            })
        .toList();
  }

  private void start(
      long epoch,
      EpochState state,
      Trigger trigger,
      List<PlannedQuery> queries,
      BitSet switches,
      long now) {
    Attempt attempt = new Attempt();
    attempt.id = random.nextLong();
    attempt.startedMs = now;
    attempt.isRevision = trigger == Trigger.REVISION;
    attempt.isTimely = !attempt.isRevision && sinceCloseMs(epoch) < Epochs.DEADLINE_MS;
    skippedEpoch = attempt.isTimely ? 0 : skippedEpoch;
    attempt.participants = mesh.view().members();
    attempt.switches = switches;
    attempt.groupsLeft = MergeDispatcher.GROUPS;
    if (state.attempts.size() == MAX_MERGES) {
      end(state, state.attempts.get(0));
    }
    state.attempts.add(attempt);
    state.revisableSinceMs = Long.MAX_VALUE;
    // Where no deadline holds, or it is out of reach, a whole answer matters more than a quick one.
    boolean hasDeadline = !attempt.isRevision && mesh.sinceOutageMs() >= sinceCloseMs(epoch);
    long withinMs = hasDeadline ? budget.lastScanMs() - sinceCloseMs(epoch) : 0;
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setEpoch(epoch)
            .setInitiator(host.name())
            .setSeed(random.nextLong())
            .addAllParticipants(attempt.participants)
            .setGroups(attempt.groupsLeft)
            .setWithinMs((int) Math.max(0, withinMs));
    queries.forEach(query -> request.addQueries(query.number()));
    locations
        .assign(epoch, attempt.participants, switches)
        .forEach(share -> request.addSwitches(SwitchSets.write(share)));
    Counter.builder("highwater.merges")
        .description("Merges that this coordinator started, by what set them off")
        .tag("trigger", trigger.name().toLowerCase(Locale.ROOT))
        .register(metrics)
        .increment();
    LOG.debug(
        "Merging epoch {} ({}) {} ms after its close: {} switches on {}",
        epoch,
        trigger,
        sinceCloseMs(epoch),
        switches.cardinality(),
        attempt.participants);
    if (!tellAll(attempt, MergeMessage.newBuilder().setRequest(request))) {
      abandon(each -> each == attempt);
    }
  }

  private boolean tellAll(Attempt attempt, MergeMessage.Builder step) {
    MergeMessage message = step.setMerge(attempt.id).build();
    boolean sent = true;
    for (String participant : attempt.participants) {
      sent &= host.transport().send(participant, message);
    }
    return sent;
  }

  /** Takes a participant's word that it has proposed a group's answers, or has failed. */
  public void onOutcome(MergeMessage message) {
    if (message.hasFailed()) {
      abandon(attempt -> attempt.id == message.getMerge());
      return;
    }
    epochs.forEach(
        (epoch, state) -> {
          for (Attempt attempt : List.copyOf(state.attempts)) {
            if (attempt.id == message.getMerge()) {
              attempt.answers += message.getProposed();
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
    durations.record(now - attempt.startedMs, TimeUnit.MILLISECONDS);
    if (attempt.isRevision) {
      lastRevisionMs = now - attempt.startedMs;
      revisionEndedInEpoch = Epochs.at(mesh.time().nowMs());
    }
    // A merge of first answers may have left switches out for lack of time, and been overtaken.
    boolean inVain = attempt.isRevision && attempt.answers == 0;
    state.switchesThatImprovedNothing = inVain ? attempt.switches : null;
    // The log's decision takes a moment to reach this node's own state.
    state.restUntilMs = now + TimeBudget.PAUSE_TOLERANCE_MS;
    List.copyOf(state.attempts).forEach(each -> end(state, each));
  }

  /** Messages to or from that peer may have been lost. */
  public void onReset(String peer) {
    abandon(attempt -> attempt.participants.contains(peer));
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
