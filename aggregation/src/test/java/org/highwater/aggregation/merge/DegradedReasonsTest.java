package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.aggregation.answer.DegradedReasons;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.api.Test;

/** A degraded answer names a switch only if that switch is the cause. */
class DegradedReasonsTest {
  private static final Measure DISTINCT = Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)));

  private final ErrorSummary declared = new ErrorSummary();

  @Test
  void aSwitchIsNotNamedForBeingTheBusiest() {
    declared.add(new Summary(9_000, 900, 0, 0, 0), 1, 1);
    declared.add(new Summary(1_000, 100, 0, 0, 0), 2, 1);

    assertThat(why(Measure.BYTES)).doesNotContain("switch 1", "switch 2");
  }

  @Test
  void aSwitchWithFarMoreOfTheErrorThanOfTheTrafficIsNamed() {
    for (int device = 0; device < 10; device++) {
      declared.add(new Summary(1_000, device == 7 ? 9_000 : 100, 0, 0, 0), device, 1);
    }

    assertThat(why(Measure.BYTES)).contains("switch 7 declared 91% of the error");
  }

  @Test
  void aSwitchWithMostOfTheErrorIsNamedBesideOneWithNearlyAllTheTraffic() {
    ErrorSummary atAnotherCoordinator = new ErrorSummary();
    atAnotherCoordinator.add(new Summary(10, 1 << 20, 0, 0, 0), 2, 1);
    declared.add(new Summary(9_990, 900, 0, 0, 0), 1, 1);
    declared.add(ErrorSummary.parse(atAnotherCoordinator.toBytes()));

    assertThat(why(Measure.BYTES)).contains("switch 2 declared 100% of the error, with at most 1%");
  }

  @Test
  void noSwitchIsNamedForFollowingTheFleetsLevel() {
    declared.raiseLevel(PairSampling.MAX_LEVEL - 8, 1);
    declared.raiseLevel(PairSampling.MAX_LEVEL - 8, 2);
    assertThat(why(DISTINCT)).doesNotContain("switch 1", "switch 2");

    declared.raiseLevel(PairSampling.MAX_LEVEL, 3);
    declared.raiseLevel(PairSampling.MAX_LEVEL, 3);
    assertThat(why(DISTINCT)).contains("switch 3");
  }

  @Test
  void theEnvelopeOfTheBusiestSwitchIsNamedIfOnlyThatWasExceeded() {
    declared.add(new Summary(600_000, 9_000, 0, 0, 0), 1, 1);

    assertThat(why(Measure.BYTES))
        .startsWith("the envelope was exceeded at the busiest switch, with 600000 against 500000:");
  }

  @Test
  void theWorstStrainOfAnySwitchIsNamed() {
    ErrorSummary elsewhere = new ErrorSummary();
    elsewhere.add(new Summary(10, 0, 0, 90, 0).with(Summary.Strain.SHORT_OF_TIME), 2, 1);
    declared.add(new Summary(10, 0, 0, 0, 0).with(Summary.Strain.TRAFFIC_FELL), 1, 1);
    declared.add(ErrorSummary.parse(elsewhere.toBytes()));

    assertThat(why(Measure.BYTES)).startsWith("a switch's processor budget was exceeded:");
  }

  private String why(Measure measure) {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Query query = new Query("q", key, measure, Filter.ALL, Threshold.absolute(9_000), 0.3, 1e-6);
    Measurement measurement = new Measurement(1, Filter.ALL, key, measure, false);
    Envelope envelope = new Envelope(1e6, 5e5);
    return DegradedReasons.why(
        new PlannedQuery(1, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1),
        declared,
        0);
  }
}
