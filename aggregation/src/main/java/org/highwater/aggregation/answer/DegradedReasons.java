package org.highwater.aggregation.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Threshold;

/** Says why an answer is degraded: what was exceeded, with the measured figure. */
public final class DegradedReasons {
  static final String NOT_COMPUTED =
      "this answer could not be computed, so it lists no key and has no bound: see the coordinators' logs";

  private static final PairLevels LEVELS = new PairLevels();

  private DegradedReasons() {}

  /**
   * @param missing how many switches did not contribute
   */
  public static String why(PlannedQuery planned, ErrorSummary declared, int missing) {
    return planned.query().measure().isDistinct()
        ? ofDistinctCount(planned, declared)
        : ofSum(planned, declared, missing);
  }

  static String tooManyKeys(PlannedQuery planned) {
    return format(
        "more than %d keys are above the %s, so only the largest are listed",
        ListingCutoff.MAX_KEYS,
        planned.query().threshold().byLabel() == null ? "threshold" : "least threshold");
  }

  /** The figures alone, for an answer that has another cause. */
  static String traffic(PlannedQuery planned, ErrorSummary declared) {
    return format(
        "its traffic was %d against an envelope of %.0f",
        AnswerBuilder.traffic(planned, declared).total(), envelopeOf(planned));
  }

  static String beyondAllowance(int allowed) {
    return format(
        "the budget of listed keys was exceeded: more than %d keys are above the threshold, which is"
            + " this query's reservation and its share of what was spare, so only the largest are listed",
        allowed);
  }

  static String ofExtension(Answer base, OutdatedReports outdated) {
    if (!outdated.devices().isEmpty()) {
      return format(
          "%s, so the late switches were added to the bounds of revision %d",
          outdated.describe(), base.revision());
    }
    return format(
        "a report of the %d contributors to revision %d was no longer held, so the late switches were"
            + " added to the bounds of that revision",
        base.contributors().size(), base.revision());
  }

  private static String ofDistinctCount(PlannedQuery planned, ErrorSummary declared) {
    PairSampling sampling = PairSampling.of(planned.measurement());
    int needed =
        LEVELS.thrifty(planned.query(), planned.envelope(), (int) declared.noise().slack());
    if (declared.level() <= needed) {
      double pairs = (double) declared.pairs();
      return format(
          "%s: about %.0f pairs against an envelope of %.0f",
          declared.level() == 0 && pairs <= envelopeOf(planned)
              ? "the accuracy that reporting every pair gives was exceeded"
              : "the envelope was exceeded",
          pairs,
          envelopeOf(planned));
    }
    // The fleet follows the second highest level, so a switch that is alone at the top chose it.
    String cause =
        declared.coarsestDevice() >= 0
            ? format(
                "the processor or uplink budget of switch %d was exceeded: it",
                declared.coarsestDevice())
            : "the switches' processors or uplinks, or the coordinators' capacity, were exceeded: switches";
    return format(
        "%s reported %.3g%% of pairs, not %.3g%%, with %d pairs reported in all",
        cause,
        100 * sampling.reportedPart(declared.level()),
        100 * sampling.reportedPart(needed),
        declared.mass());
  }

  private static String ofSum(PlannedQuery planned, ErrorSummary declared, int missing) {
    String unit = planned.query().measure().kind().name().toLowerCase(Locale.ROOT);
    return format(
        "%s: %d matching %s against an envelope of %.0f; local thresholds dropped up to %.0f %s of a key%s",
        causeOfSum(planned, declared, missing),
        declared.mass(),
        unit,
        envelopeOf(planned),
        declared.noise().slack(),
        unit,
        disproportion(declared));
  }

  private static String causeOfSum(PlannedQuery planned, ErrorSummary declared, int missing) {
    if (declared.mass() > envelopeOf(planned)) {
      return "the envelope was exceeded";
    }
    if (declared.busiestMass() > planned.envelope().busiestSwitch()) {
      return format(
          "the envelope was exceeded at the busiest switch, with %d against %.0f",
          declared.busiestMass(), planned.envelope().busiestSwitch());
    }
    List<String> causes = new ArrayList<>();
    switch (declared.strain()) {
      case BEYOND_ENVELOPE ->
          causes.add(
              planned.query().hasWindow()
                  ? "the envelope was exceeded in an epoch"
                  : "the envelope was exceeded by the traffic that all switches told of");
      case SHORT_OF_TIME -> causes.add("a switch's processor budget was exceeded");
      case SHORT_OF_COUNTERS_OR_UPLINK ->
          causes.add("a switch's counter or uplink budget was exceeded");
      case TRAFFIC_FELL ->
          causes.add(
              "a fast link's traffic fell to under a twentieth of the last epoch's, or in a flood to under half");
      case NONE -> {}
    }
    if (missing > 0 && planned.query().threshold() instanceof Threshold.Share) {
      causes.add(format("the share's total lacks the missing switches, %d in all", missing));
    }
    return causes.isEmpty()
        ? "switches divided the allowed error by a forecast that the traffic did not follow"
        : String.join(", and ", causes);
  }

  /**
   * Some switch is always the coarsest, most often the busiest. It is named only if it has most of
   * the error, and twice its part of the traffic.
   */
  private static String disproportion(ErrorSummary declared) {
    double trafficPart = declared.coarsestTrafficPart();
    return declared.coarsestDevice() >= 0
            && declared.coarsestPart() > Math.max(0.5, 2 * trafficPart)
        ? format(
            "; switch %d declared %.0f%% of the error, with at most %.0f%% of the traffic",
            declared.coarsestDevice(), 100 * declared.coarsestPart(), Math.ceil(100 * trafficPart))
        : "";
  }

  /** For the whole of its window. */
  private static double envelopeOf(PlannedQuery planned) {
    return planned.envelope().total() * planned.query().windowEpochs();
  }

  private static String format(String pattern, Object... figures) {
    return String.format(Locale.ROOT, pattern, figures);
  }
}
