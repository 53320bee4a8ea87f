package org.highwater.lab.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A faultless simulation's observations are spoiled in one way at a time. */
class SpoiledRunTest {
  private SimulatedCluster cluster;
  private Faults faults;

  /** Of the first query's first answer, which comes before any fault. */
  private List<Observations.Revision> revisions;

  @BeforeEach
  void run() {
    SplittableRandom random = new SplittableRandom(1);
    Timeline timeline = new Timeline(null);
    cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
    faults = new Faults(cluster, List.of(FaultKind.KILL_COORDINATOR), random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(faults.endMs() + 19_000);
    assertThat(broken()).isEmpty();
    Observations.Asked sources =
        cluster.seen.queries.values().stream()
            .filter(asked -> asked.question() == Question.SOURCES)
            .findAny()
            .orElseThrow();
    revisions = cluster.seen.revisions(sources.planned().number(), sources.planned().firstEpoch());
  }

  @Test
  void anAnswerThatLeavesOutAHealthySwitchIsCaught() {
    String others = "1-" + (cluster.switches.size() - 1);
    spoil(answer -> answer.put("contributors", others).put("missing", "0"));
    assertThat(broken())
        .contains(
            Promise.CONTRIBUTORS, Promise.NOT_LOST, Promise.LATE_REPORTS, Promise.EXACT_TOTAL);
  }

  @Test
  void anAnswerThatLeavesOutItsLargestKeyIsCaught() {
    spoil(answer -> ((ArrayNode) answer.get("keys")).remove(0));
    assertThat(broken()).containsOnly(Promise.BOUND);
  }

  @Test
  void anAnswerThatIsDegradedInsideItsEnvelopeIsCaught() {
    spoil(answer -> answer.put("status", "degraded").put("reason", "no room"));
    assertThat(broken()).containsOnly(Promise.ENVELOPE, Promise.EXPLAINED);
  }

  @Test
  void aRevisionThatIsPublishedTwiceIsCaught() {
    revisions.add(revisions.getFirst());
    assertThat(broken()).containsOnly(Promise.FINAL, Promise.REVISIONS);
  }

  @Test
  void anAnswerThatOneCoordinatorNeverShowsIsCaught() {
    revisions.getFirst().readMs().remove(cluster.coordinatorHosts().getFirst());
    assertThat(broken()).containsOnly(Promise.DEADLINE, Promise.EVERY_EPOCH);
  }

  private void spoil(Consumer<ObjectNode> change) {
    Observations.Revision first = revisions.getFirst();
    ObjectNode json = (ObjectNode) QueryJson.readTree(first.json());
    change.accept(json);
    byte[] text = json.toString().getBytes(UTF_8);
    revisions.set(
        0,
        new Observations.Revision(
            AnswerJson.parse(text), text, first.committedMs(), first.readMs()));
  }

  private Set<Promise> broken() {
    return new Evidence(cluster, faults).check(Invariant.all()).broken().keySet();
  }
}
