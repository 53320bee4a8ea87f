package org.highwater.lab.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Submit;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;

/** Adds and cancels queries throughout a run, trying one coordinator after another. */
public final class Operator {
  private static final int RETRY_MS = 700;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<Long> cancellable = new ArrayList<>();
  private final Set<String> answered = new HashSet<>();
  private int requests;
  private long assessedVersion = Timeline.START_MS;
  private boolean awaitsSwitches = true;
  private boolean keepsSums;
  private boolean asksForRanges;

  public Operator(SimulatedCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** If not, its queries get their first epochs as they are saved, like those of a restore. */
  public Operator awaitingSwitches(boolean awaits) {
    awaitsSwitches = awaits;
    return this;
  }

  /** Has each of its sums without a window keep a series. */
  Operator keepingSums() {
    keepsSums = true;
    return this;
  }

  /** Has ranges of prefixes among its standing queries. */
  Operator askingForRanges() {
    asksForRanges = true;
    return this;
  }

  public void workUntil(long endMs) {
    Timeline timeline = cluster.timeline;
    if (cluster.scenario.hasFloods()) {
      timeline.after(1_500, () -> submit(Question.FLOODED, false));
      return;
    }
    for (Question standing : List.of(Question.SOURCES, Question.UDP_PORTS, distinctCount())) {
      timeline.after(1_500, () -> submit(standing, false));
    }
    if (cluster.scenario == Scenario.WINDOWS) {
      for (Question standing :
          List.of(
              Question.SOURCES_OVER_A_WINDOW,
              Question.PAIRS_OVER_A_WINDOW,
              Question.THREE_SOURCES)) {
        timeline.after(1_500, () -> submit(standing, false));
      }
      timeline.after(1_500, this::saveListAndItsQuery);
    }
    if (cluster.scenario == Scenario.TOTALS_AND_RANKS) {
      for (Question standing :
          List.of(Question.TOTAL, Question.TOTAL_OVER_A_WINDOW, Question.RANKS_OVER_A_WINDOW)) {
        timeline.after(1_500, () -> submit(standing, false));
      }
    }
    if (asksForRanges) {
      for (Question standing :
          List.of(Question.RANGE, Question.ABSOLUTE_RANGE, Question.RANGE_OVER_A_WINDOW)) {
        timeline.after(1_500, () -> submit(standing, false));
      }
    }
    if (cluster.scenario == Scenario.CHANGES) {
      timeline.after(1_500, () -> submit(Question.SOURCES_OVER_A_WINDOW, false));
      timeline.after(1_500, this::saveListAndItsQuery);
    }
    for (long atMs = timeline.nowMs() + 2_000; atMs < endMs; atMs += random.nextInt(12_000)) {
      timeline.at(atMs, this::change);
    }
  }

  /** Makes one more change close to each of these moments, when a plan is most easily lost. */
  public void aimAt(List<Long> momentsMs) {
    momentsMs.forEach(atMs -> cluster.timeline.at(atMs + random.nextInt(-400, 100), this::change));
  }

  /** Renames the first query close to each of these moments, or loosens its epsilon a little. */
  public void editAt(List<Long> momentsMs) {
    momentsMs.forEach(atMs -> cluster.timeline.at(atMs + random.nextInt(-400, 3_000), this::edit));
  }

  private void edit() {
    Plan plan = cluster.seen.plan();
    plan.queries().stream()
        .filter(each -> each.number() == 1 && each.lastEpoch() == Long.MAX_VALUE)
        .forEach(base -> edit(base, plan));
  }

  private void edit(PlannedQuery base, Plan plan) {
    String id = "edit-" + requests++;
    Query query = base.query();
    Query edited =
        random.nextBoolean() ? query.withName(id) : query.withEpsilon(1.01 * query.epsilon());
    cluster
        .coordinators
        .get(random.nextInt(cluster.coordinators.size()))
        .append(
            signed(AdmissionCodec.editKeepingReservation(base, edited, plan.version()), id)
                .setAwaitsSwitches(awaitsSwitches),
            _ -> {});
  }

  private void change() {
    if (cluster.scenario == Scenario.CHANGES) {
      // The log refuses a query that was assessed before its list changed.
      if (cluster.seen.queries.values().stream()
          .anyMatch(each -> each.question() == Question.LABELS)) {
        new PlanChanges(cluster, random, command -> signed(command, "request-" + requests++))
            .makeOne();
      }
    } else if (cancellable.size() > random.nextInt(3)) {
      long number = cancellable.remove(random.nextInt(cancellable.size()));
      request(Command.newBuilder().setCancel(number), cluster.seen::cancelled);
    } else {
      List<Question> all =
          List.of(
              Question.SOURCES,
              Question.TOP_SOURCES,
              Question.UDP_PORTS,
              Question.TCP_PORTS,
              distinctCount());
      submit(all.get(random.nextInt(all.size())), true);
    }
  }

  private Question distinctCount() {
    return cluster.scenario.hasStandardLoad() ? Question.PAIRS : Question.VICTIMS;
  }

  private void submit(Question question, boolean temporary) {
    boolean hasList = cluster.scenario == Scenario.WINDOWS || cluster.scenario == Scenario.CHANGES;
    if (hasList && !answered.contains(Question.LIST)) {
      // The log refuses a query that was assessed before a list changed.
      cluster.timeline.after(RETRY_MS / 10, () -> submit(question, temporary));
      return;
    }

    Query query = QueryJson.parse(question.json().getBytes(UTF_8));
    boolean isKept = keepsSums && !query.hasWindow() && !query.measure().isDistinct();
    ByteString json =
        ByteString.copyFromUtf8(
            isKept ? QueryJson.write(query.withKeepDays(1)).toString() : question.json());
    Submit.Builder submit =
        Submit.newBuilder()
            .setQueryJson(json)
            .setLossyFilter(Planner.wantsLossyFilter(query))
            .setAssessedPlanVersion(assessedVersion)
            .setEnvelopeTotal(question.envelope(cluster.traffic.mostRecords()))
            .setEnvelopeBusiestSwitch(question.envelope(cluster.traffic.mostRecordsAtOneSwitch()));
    request(
        Command.newBuilder().setSubmit(submit).setAwaitsSwitches(awaitsSwitches),
        planned -> {
          cluster.seen.acknowledged(question, planned);
          if (temporary) {
            cancellable.add(planned.number());
          }
        });
  }

  private void saveListAndItsQuery() {
    if (answered.contains(Question.LIST)) {
      return;
    }
    boolean changes = cluster.scenario == Scenario.CHANGES;
    PrefixList list = changes ? PlanChanges.randomList(new SplittableRandom(1)) : Question.list();
    cluster
        .coordinators
        .get(random.nextInt(cluster.coordinators.size()))
        .append(
            signed(PlanChanges.put(list), Question.LIST),
            reply -> {
              if (answered.add(Question.LIST)) {
                assessedVersion = cluster.seen.plan().version();
                submit(changes ? Question.LABELS : Question.SOURCES_BY_LABEL, false);
              }
            });
    cluster.timeline.after(RETRY_MS, this::saveListAndItsQuery);
  }

  private void request(Command.Builder command, Consumer<PlannedQuery> onSaved) {
    String id = "request-" + requests++;
    attempt(id, signed(command, id), onSaved);
  }

  private Command.Builder signed(Command.Builder command, String id) {
    return command.setCaller(
        Caller.newBuilder()
            .setRules(ClusterState.RULES)
            .setRequest(id)
            .setToken(cluster.seen.tokenId()));
  }

  private void attempt(String id, Command.Builder command, Consumer<PlannedQuery> onSaved) {
    if (answered.contains(id)) {
      return;
    }
    CoordinatorProcess asked =
        cluster.coordinators.get(random.nextInt(cluster.coordinators.size()));
    Consumer<PlannedQuery> answer =
        planned -> {
          if (answered.add(id)) {
            onSaved.accept(planned);
          }
        };
    asked.append(
        command,
        reply -> {
          if (cluster.seen.isSealed()) {
            return;
          }
          if (command.getAwaitsSwitches()) {
            asked.awaitSwitches(savedIn(reply).number(), answer);
          } else {
            answer.accept(savedIn(reply));
          }
        });
    cluster.timeline.after(RETRY_MS, () -> attempt(id, command, onSaved));
  }

  private static PlannedQuery savedIn(byte[] reply) {
    try {
      Outcome outcome = Outcome.parseFrom(reply);
      if (!outcome.hasQuery()) {
        throw new IllegalStateException("a request was refused: " + outcome.getDetail());
      }
      return StoredQuery.load(outcome.getQuery()).planned();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
