package org.highwater.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Submission.Purpose;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.bench.score.Quantiles;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/** Full links: the two example queries first, and then as much of the mix as fits beside them. */
final class Dense implements Scenario {
  private static final int EPOCHS_TO_RELEASE = 3;

  private final double spreadersEpsilon;
  private final List<Submission> watches = new ArrayList<>();

  @SuppressWarnings("NullAway.Init")
  private Submission tooTight;

  private @Nullable Submission offered;

  /**
   * @param spreadersEpsilon for "over 2,000 destinations". At 0.25 it takes most of an uplink
   */
  Dense(double spreadersEpsilon) {
    this.spreadersEpsilon = spreadersEpsilon;
  }

  @Override
  public Defaults defaults() {
    return new Defaults(Profile.DENSE, 12, 1.25, 3_600);
  }

  @Override
  public boolean wantsWholeMix() {
    return false;
  }

  @Override
  public void beforeMix(Operators operators, Workload workload) throws InterruptedException {
    watches.add(operators.submit(Purpose.WATCH, 0, Examples.HEAVY_PREFIXES));
    tooTight = operators.submit(Purpose.PROBE, 1, Examples.SUPERSPREADERS.withEpsilon(0.05));
    operators.cancel(tooTight);
    JsonNode offer =
        tooTight.isRefused() ? requireNonNull(tooTight.problem()).at("/offer/with_epsilon") : null;
    if (offer != null && offer.has("query")) {
      offered = operators.submit(Purpose.PROBE, 1, QueryJson.parse(offer.get("query")));
      WallClock.epochs(offered.isAdmitted() ? 4 : 0);
      operators.cancel(offered);
    }
    WallClock.epochs(EPOCHS_TO_RELEASE);
    watches.add(
        operators.submit(Purpose.WATCH, 1, Examples.SUPERSPREADERS.withEpsilon(spreadersEpsilon)));
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    List<Check> checks = new ArrayList<>();
    for (Submission watch : watches) {
      String what = watch.query().name() + " at " + watch.query().epsilon() + " admitted and ok";
      checks.add(admittedAndOk(what, watch, outcome.measured()));
    }
    checks.add(
        new Check(
            "superspreaders at 0.05 refused with an offer",
            offered != null,
            tooTight.isAdmitted()
                ? "admitted"
                : requireNonNull(tooTight.problem()).path("detail").asText()));
    if (offered != null) {
      String what = "the offer, epsilon " + offered.query().epsilon() + ", admitted and ok";
      checks.add(admittedAndOk(what, offered, outcome.dues()));
    }
    checks.add(Criteria.nearlyAllOk(figures));
    checks.add(Criteria.nearlyAllContribute(figures));
    checks.add(Criteria.onTime(figures));
    return checks;
  }

  private static Check admittedAndOk(String what, Submission submission, List<ExpectedAnswer> all) {
    if (!submission.isAdmitted()) {
      return new Check(what, false, requireNonNull(submission.problem()).path("detail").asText());
    }
    List<ExpectedAnswer> dues = all.stream().filter(due -> due.submission() == submission).toList();
    Quantiles achieved =
        Quantiles.of(
            dues.stream().filter(d -> !d.isMissing()).mapToDouble(d -> d.answer().epsilon()));
    return Check.of(
        what,
        Outcome.shareOk(dues) == 1,
        "%.0f%% of %d answers ok; epsilon achieved %.3f, at worst %.3f",
        100 * Outcome.shareOk(dues),
        dues.size(),
        achieved.p50(),
        achieved.max());
  }
}
