package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

/** One of a merge's two participants has another catalog until 1 s after the close. */
class StaleParticipantTest {
  private static final Catalog USUAL = ReportNodeFixture.CATALOG;

  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void noAnswerComesUntilTheyHaveTheSamePremises() {
    Plan plan = USUAL.plan();
    Plan rebased = new Plan(3, 3, 0, plan.secrets(), 2, plan.queries(), plan.lists());

    mergeWith(new Catalog(rebased, USUAL.enrolled(), USUAL.members(), Set.of()));

    assertThat(cluster.answers).isEmpty();
    cluster.catalogOfSecond = null;
    cluster.finish();
  }

  @Test
  void noAnswerComesUntilBothParticipantsKnowOfAChangeOfTheFleetBeforeTheClose() {
    mergeWith(fleetChangedAt(Epochs.closeMs(FuzzTargets.EPOCH) - 1));

    assertThat(cluster.answers).isEmpty();
    cluster.catalogOfSecond = null;
    cluster.finish();
  }

  @Test
  void noAnswerComesUntilBothKnowOfAChangeOfTheFleetThoughAnotherFollowedTheClose() {
    long closeMs = Epochs.closeMs(FuzzTargets.EPOCH);
    mergeWith(fleetChangedAt(closeMs - 1, closeMs));
    assertThat(cluster.answers).isEmpty();

    cluster.catalogOfSecond = null;
    cluster.finish();
  }

  @Test
  void aSwitchWhoseRetirementOnlyTheMergeHasHeardOfIsLeftOut() {
    Catalog retired = new Catalog(USUAL.plan(), DeviceSet.parse("0"), List.of(), Set.of());
    LocalMerge merge = new LocalMerge(FuzzTargets.EPOCH, retired, 1, 1);
    merge.add(0, FuzzTargets.HONEST_FRAME);
    merge.add(1, FuzzTargets.HONEST_FRAME);

    assertThat(merge.merge(USUAL.enrolled()))
        .isNotEmpty()
        .allMatch(answer -> answer.contributors().equals(retired.enrolled()));
  }

  @Test
  void aLaterChangeDelaysNothing() {
    mergeWith(fleetChangedAt(Epochs.closeMs(FuzzTargets.EPOCH)));

    FuzzTargets.check(cluster.answers);
  }

  private static Catalog fleetChangedAt(Long... ms) {
    FleetChanges changes = new FleetChanges(List.of(ms));
    return new Catalog(
        USUAL.plan(), USUAL.enrolled(), USUAL.members(), Set.of(), changes, Map.of());
  }

  private void mergeWith(Catalog ofSecond) {
    cluster.catalogOfSecond = ofSecond;
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(1_900);
  }
}
