package org.highwater.lab.bench.scenario;

import java.util.List;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;

/** What a run adds to the standard mix, and what it must show. An instance serves one run. */
public interface Scenario {
  List<String> NAMES =
      List.of(
          "standard",
          "before-traffic",
          "spread",
          "spread-even",
          "spread-proportional",
          "spread-scan",
          "storm-up",
          "storm-down",
          "storm-tenfold",
          "botnet",
          "churn",
          "dense",
          "dense-distinct",
          "live",
          "soak");

  /** What a scenario runs with unless told otherwise. */
  record Defaults(Profile profile, int epochs, double headroom, int retentionSeconds) {
    static Defaults wide(int epochs) {
      return new Defaults(Profile.WIDE, epochs, 2, 3_600);
    }
  }

  static Scenario named(String name) {
    return switch (name) {
      case "standard" -> new Standard();
      case "before-traffic" -> new BeforeTraffic();
      case "spread" -> new SpreadAttack(SpreadAttack.FORMS);
      case "spread-even" -> new SpreadAttack(List.of(Event.Kind.SPREAD_EVEN));
      case "spread-proportional" -> new SpreadAttack(List.of(Event.Kind.SPREAD_PROPORTIONAL));
      case "spread-scan" -> new SpreadAttack(List.of(Event.Kind.SPREAD_SCAN));
      case "storm-up" -> new Storm(Event.Kind.STORM_UP);
      case "storm-down" -> new Storm(Event.Kind.STORM_DOWN);
      case "storm-tenfold" -> new Storm(Event.Kind.STORM_TENFOLD);
      case "botnet" -> new BotnetAttack();
      case "churn" -> new ChurnThenGreed();
      case "dense" -> new Dense(0.5);
      case "dense-distinct" -> new Dense(Examples.SUPERSPREADERS.epsilon());
      case "live" -> new Live();
      case "soak" -> new Soak();
      default ->
          throw new IllegalArgumentException(
              "no scenario \"" + name + "\": choose " + String.join(", ", NAMES));
    };
  }

  Defaults defaults();

  /** In a workload's text form. */
  default String defaultWorkload() {
    return defaults().profile().toString();
  }

  /** Whether traffic reaches the switches through pipes and sockets, and some only in revisions. */
  default boolean isLive() {
    return false;
  }

  /**
   * Adds its events. A cluster that is already running must have them in its workload.
   *
   * @param epoch the first in which the cluster is expected to be warm
   */
  default Workload plant(Workload workload, long epoch) {
    return workload;
  }

  /** The run goes on at least until this epoch. */
  default long lastEpochNeeded(Workload workload) {
    return 0;
  }

  /** Whether the mix has its two example queries, and churns. */
  default boolean wantsWholeMix() {
    return true;
  }

  default void beforeMix(Operators operators, Workload workload) throws InterruptedException {}

  /** Churn has stopped. The epochs that this takes are measured too. */
  default void afterChurn(Operators operators, Workload workload) throws InterruptedException {}

  List<Check> criteria(Outcome outcome, Figures figures);
}
