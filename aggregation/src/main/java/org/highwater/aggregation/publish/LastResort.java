package org.highwater.aggregation.publish;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.merge.MergeDispatcher;
import org.highwater.aggregation.merge.SoloMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the deadline rest on one commit of the log. While an epoch's merge is overdue, every
 * coordinator prepares answers over the switches that it holds itself, in a {@link SoloMerge}. At
 * the last safe moment it proposes those of them that are still lacking. That needs no peer and no
 * view. The log keeps the first answer that it is offered, and revisions add the other switches.
 *
 * <p>A provisional merge has more switches, so its answers go ahead of all these, the fullest
 * first. A {@linkplain ReportLocations#isLarge large} epoch has only those: the others would have a
 * few percent of the switches, delay the merge, and make a revision necessary, whose load then
 * makes the next epoch late too.
 *
 * <p>As a rule the log's leader goes first, since its proposal has the shortest way, and then the
 * others seldom need to add theirs to a full link. Last comes {@code no_data}, from a coordinator
 * that holds nothing or whose workers have made nothing. journal/deadline.md has the measurements.
 */
public final class LastResort {
  private static final Logger LOG = LoggerFactory.getLogger(LastResort.class);

  /** Where the last closed epoch stands. It only moves on, in the order below. */
  private sealed interface State {}

  /** Its merge still has time. */
  private record Watching() implements State {}

  /**
   * Its merge is overdue, so this node makes answers alone, and proposes them in its turn.
   *
   * @param proposed the queries whose answer it has proposed
   * @param provisionalWasReady whether provisional answers were all but made when it began. They
   *     get two turns, which is a whole commit
   */
  private record Preparing(
      SoloMerge solo, long sinceMs, Set<Long> proposed, boolean provisionalWasReady)
      implements State {}

  /** It has its answers, or is better left to a whole merge. */
  private record Done() implements State {}

  private final MergeDispatcher.Host host;
  private final Supplier<EpochSchedule> schedules;
  private final PeerMesh mesh;
  private final MergeDispatcher merges;
  private final ReportLocations locations;
  private final SplittableRandom random;
  private final Counter partial;
  private final Counter empty;

  private long epoch;
  private State state = new Done();

  /** The last epoch around whose close this node's log was current. */
  private long owedEpoch;

  private long outOfTouchMs;
  private long inTouchMs = Long.MIN_VALUE / 2;

  /** When the log was first current after a start, or after a gap of over an epoch. Monotonic. */
  private long backAtMs;

  /**
   * @param random secret
   */
  public LastResort(
      MergeDispatcher.Host host,
      Supplier<EpochSchedule> schedules,
      PeerMesh mesh,
      MergeDispatcher merges,
      ReportLocations locations,
      SplittableRandom random,
      MeterRegistry metrics) {
    this.host = host;
    this.schedules = schedules;
    this.mesh = mesh;
    this.merges = merges;
    this.locations = locations;
    this.random = random;
    partial = proposals("some", metrics);
    empty = proposals("none", metrics);
    outOfTouchMs = host.clock().monotonicMs();
  }

  private static Counter proposals(String contributors, MeterRegistry metrics) {
    return Counter.builder("highwater.answers.last.resort")
        .description("Answers proposed over this coordinator's switches alone, as a merge was late")
        .tag("contributors", contributors)
        .register(metrics);
  }

  /**
   * Call it every few milliseconds.
   *
   * @param inTouch whether the log was current just before the catalog was read
   */
  public void tick(Catalog catalog, boolean inTouch) {
    boolean overloaded = mesh.isOverloaded();
    long now = host.clock().monotonicMs();
    long clusterMs = host.clusterTimeMs().getAsLong();
    follow(clusterMs, inTouch, now);
    long sinceCloseMs = clusterMs - Epochs.closeMs(epoch);
    EpochSchedule schedule = schedules.get();
    int momentMs = schedule.lastResortMs() - mesh.commitAllowanceMs();

    // An epoch that closed in an outage has no deadline, and is better answered whole. Nor could a
    // node that was out of touch be sure to know the epoch's queries and lists.
    if (state instanceof Done
        || owedEpoch < epoch
        || (state instanceof Watching && sinceCloseMs < momentMs - TimeBudget.SOLO_MERGE_MS)) {
      return;
    }
    Predicate<PlannedQuery> lacks = query -> EpochWatermark.lacks(host.log(), query, epoch);
    // Once the deadline has passed, only an overload is a reason not to wait for a whole answer.
    if (catalog.plan().entriesIn(epoch).noneMatch(lacks)
        || (sinceCloseMs >= Epochs.DEADLINE_MS && !overloaded)) {
      moveTo(new Done());
      return;
    }
    if (state instanceof Watching && locations.isLarge(epoch)) {
      if (sinceCloseMs >= momentMs) {
        boolean isLastTurn =
            sinceCloseMs - momentMs >= schedule.lastProposalMs() - schedule.lastResortMs();
        merges.releaseProvisional(epoch, isLastTurn);
      }
      return;
    }
    List<PlannedQuery> lacking = catalog.plan().activeIn(epoch).stream().filter(lacks).toList();
    if (state instanceof Watching) {
      long maxBytes = TimeBudget.soloMergeBytes(host.workers().threads());
      SoloMerge solo = new SoloMerge(host, epoch, lacking, maxBytes, random.nextLong());
      moveTo(new Preparing(solo, now, new HashSet<>(), merges.hasProvisionalAnswers(epoch)));
    }
    if (state instanceof Preparing preparing) {
      preparing.solo().scan();
      // After an election, the answers of a merge that waited for the log go first.
      if (now - outOfTouchMs > schedule.commitMs()) {
        long workedMs = now - preparing.sinceMs();
        long overdueMs = Math.min(sinceCloseMs - momentMs, workedMs - TimeBudget.SOLO_MERGE_MS / 3);
        propose(preparing, lacking, overdueMs, clusterMs);
      }
    }
  }

  private void follow(long clusterMs, boolean inTouch, long now) {
    long lastClosed = Epochs.at(clusterMs) - 1;
    if (lastClosed != epoch) {
      epoch = lastClosed;
      moveTo(new Watching());
    }
    long nearest = Epochs.at(clusterMs + Epochs.LENGTH_MS / 2) - 1;
    if (inTouch) {
      backAtMs = now - inTouchMs > Epochs.LENGTH_MS ? now : backAtMs;
      inTouchMs = now;
      // An election may span the close, but an outage may not.
      long sinceCloseMs = clusterMs - Epochs.closeMs(nearest);
      // In an overload the log waits longer for its leader, so it is out of touch for longer.
      int earlyMs =
          TimeBudget.SILENCE_MS + (mesh.isOverloaded() ? TimeBudget.OVERLOADED_ELECTION_MS : 0);
      if (now - backAtMs >= sinceCloseMs
          && sinceCloseMs >= -earlyMs
          && sinceCloseMs <= TimeBudget.SILENCE_MS) {
        // Owing the next epoch does not make this one owed.
        if (owedEpoch < epoch && nearest > epoch) {
          moveTo(new Done());
        }
        owedEpoch = nearest;
      }
    }
    outOfTouchMs = inTouch ? outOfTouchMs : now;
  }

  private void propose(
      Preparing preparing, List<PlannedQuery> lacking, long overdueMs, long clusterMs) {
    SoloMerge from = preparing.solo();
    if (overdueMs < 0) {
      return;
    }
    boolean isLastTurn = overdueMs >= TimeBudget.LAST_RESORT_TURN_MS;
    int turnsOfProvisional =
        !merges.releaseProvisional(epoch, isLastTurn) ? 0 : preparing.provisionalWasReady() ? 2 : 1;
    int waitMs =
        Math.max(turn(from.catalog()), turnsOfProvisional) * TimeBudget.LAST_RESORT_TURN_MS;
    // The leader's proposal needs no trip to the leader, so a merge's last steps can have that
    // time.
    if (host.log().isLeader(host.name()) && merges.isNearlyDone(epoch, mesh.view().members())) {
      waitMs += schedules.get().roundTripMs() / 2;
    }
    if (overdueMs < waitMs) {
      return;
    }
    // Amid stalls the others' turns take longer, and no_data must not overtake their answers.
    int stallMs = Math.max(0, mesh.commitAllowanceMs() - TimeBudget.PAUSE_TOLERANCE_MS);
    // If a provisional merge has had both turns, the others' answers leave only now.
    int lastTurnMs =
        turnsOfProvisional == 2
            ? waitMs + TimeBudget.HEARTBEAT_MS
            : 2 * TimeBudget.LAST_RESORT_TURN_MS;
    long emptyAfterMs = (long) lastTurnMs + stallMs / 2;
    List<Answer> answers = new ArrayList<>();
    for (PlannedQuery query : lacking) {
      Answer answer = from.answerTo(query);
      boolean ready = answer != null || overdueMs >= emptyAfterMs;
      if (ready && preparing.proposed().add(query.number())) {
        (answer == null ? empty : partial).increment();
        Optional.ofNullable(answer)
            .or(() -> from.emptyAnswerTo(query))
            .map(from::explained)
            .ifPresent(answers::add);
      }
    }
    if (answers.isEmpty()) {
      return;
    }
    LOG.info(
        "The merge of epoch {} is late: proposing {} answers over {} switches after {} ms",
        epoch,
        answers.size(),
        answers.get(0).contributors().size(),
        clusterMs - Epochs.closeMs(epoch));
    // If the log does not decide, the scheduler's merges still owe these answers.
    var unused = host.log().propose(answers, from.catalog());
  }

  /** From 0. One that holds under half as many switches as another lets that one go first. */
  private int turn(Catalog catalog) {
    List<String> reached =
        catalog.aggregators().stream().map(Member::name).filter(mesh::reaches).toList();
    String fullest =
        reached.stream().max(Comparator.comparingInt(this::switchesAt)).orElse(host.name());
    Predicate<String> holdsEnough = name -> 2 * switchesAt(name) >= switchesAt(fullest);
    String first =
        reached.stream().filter(host.log()::isLeader).filter(holdsEnough).findAny().orElse(fullest);
    return first.equals(host.name()) ? 0 : holdsEnough.test(host.name()) && !isLeftOut() ? 1 : 2;
  }

  /** It then cannot know whether the view has provisional answers. */
  private boolean isLeftOut() {
    return !mesh.view().members().isEmpty() && !mesh.view().members().contains(host.name());
  }

  private int switchesAt(String coordinator) {
    return locations.whole(epoch, List.of(coordinator)).cardinality();
  }

  private void moveTo(State next) {
    if (state instanceof Preparing preparing) {
      preparing.solo().stop();
    }
    state = next;
  }
}
