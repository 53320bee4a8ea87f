package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.alert.ModelRoutes.EPOCH_BYTES_AT_1_GBPS;
import static org.highwater.coordinator.alert.ModelRoutes.prefix;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.coordinator.alert.ModelRoutes.Announcement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.AlertRule;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random floods on hosts and carpets meet random rules, windows, late routers, outages and
 * restarts. Routes are held to the true traffic, which the code under test never sees. {@code
 * -Dhighwater.seeds=N} plays more.
 */
@Tag("slow")
class RandomFloodsTest {
  private static final int LAST_FAULT_EPOCH = 40;
  private static final double PREFIX_GBPS = 20;

  /** It lasts to the end, and nothing else floods its /16. */
  private static final String CLEAR_CARPET = "198.18.4.0/24";

  private final Map<Long, Query> queryOfRule = new HashMap<>();
  private ModelRoutes model;
  private Random random;
  private int hostGbps;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("highwater.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRouteIsJustifiedByTheTrueTrafficAndAClearCarpetGetsOne(
      int seed, @TempDir Path directory) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    try (ModelRoutes opened = new ModelRoutes(directory, seed)) {
      model = opened;
      int window = any(1, 1, 3, 12);
      int forEpochs = any(1, 1, 2, 4);
      boolean hasEvidence = addRules(window, forEpochs);
      addFloods();
      int calmEpoch = addFaults();
      int start = random.nextInt(LAST_FAULT_EPOCH + 10);
      model.flood(CLEAR_CARPET, random.nextDouble(80, 250), random.nextInt(2), start, 1_000);

      int due = Math.max(start, calmEpoch) + window + forEpochs + model.routerDelayEpochs;
      model.runThrough(due);
      if (hasEvidence) {
        assertThat(model.routes())
            .as("the routes in epoch %d, of a carpet since %d", due, start)
            .anyMatch(route -> route.length() < 32 && overlap(route, prefix(CLEAR_CARPET)));
      }
      model.runThrough(LAST_FAULT_EPOCH + 25);
      assertThat(model.announcements).allMatch(this::isJustified);
    }
  }

  private static boolean overlap(Prefix one, Prefix other) {
    return one.covers(other) || other.covers(one);
  }

  private int any(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Returns whether the queries can show a carpet. */
  private boolean addRules(int window, int forEpochs) {
    hostGbps = any(5, 10, 20);
    int hostWindow = random.nextInt(5) == 0 ? any(1, 3, 12) : window;
    boolean hasHosts = random.nextInt(6) > 0;
    if (hasHosts) {
      PlannedQuery hosts = model.query("dst_ip", hostGbps, hostWindow);
      if (random.nextBoolean()) {
        addRule(hosts, any(1, 3));
      }
    }
    String key = List.of("24", "24", "16..24", "16..32").get(random.nextInt(4));
    addRule(model.query("dst_ip/" + key, PREFIX_GBPS, window), forEpochs);
    return key.equals("16..32") || (hasHosts && hostWindow == window);
  }

  private void addRule(PlannedQuery query, int forEpochs) {
    queryOfRule.put(model.rule(query, forEpochs, any(1, 4, 12, 180)).getNumber(), query.query());
  }

  private void addFloods() {
    for (int block = 112; block < 116; block++) {
      model.flood("203.0." + block + ".0/24", any(0, 1, 8, 15), random.nextInt(3), 0, 1_000);
    }
    for (int flood = random.nextInt(2, 10); flood > 0; flood--) {
      String block = "203.0." + random.nextInt(112, 116) + ".";
      // A carpet, a few hosts that look like one in a partial answer, or one host.
      int length = any(24, 26, 29, 30, 32, 32, 32, 32);
      String target = prefix(block + random.nextInt(256)).withLength(length).toString();
      double gbps =
          (length == 29 || length == 30
                  ? (2 * hostGbps) << (32 - length)
                  : any(hostGbps, 20, 40, 160))
              * random.nextDouble(0.9, 1.1);
      int from = random.nextInt(LAST_FAULT_EPOCH);
      int until = from + any(1, 2, 4, 12, 40);
      double part = random.nextDouble();
      model.flood(target, gbps * part, 0, from, until);
      model.flood(target, gbps * (1 - part), random.nextInt(3), from, until);
    }
  }

  /** Returns the first epoch in which no fault holds a route back. */
  private int addFaults() {
    model.routerDelayEpochs = any(0, 0, 2, 6);
    model.isOutage = anyStretch();
    model.isMitigateDown = anyStretch();
    model.changesLeader = anyStretch().and(epoch -> epoch % 2 == 0);
    int calmEpoch = 0;
    for (int epoch = 0; epoch < LAST_FAULT_EPOCH; epoch++) {
      if (model.isOutage.test(epoch)) {
        calmEpoch = Math.max(calmEpoch, epoch + 1);
      }
      if (model.isMitigateDown.test(epoch)) {
        // It has lost its routes, and gets them with the next renewal.
        calmEpoch = epoch + 1 + (int) (RuleOutbox.RENEW_MS / Epochs.LENGTH_MS) + 1;
      }
    }
    if (random.nextInt(4) == 0) {
      model.deathEpoch = random.nextInt(LAST_FAULT_EPOCH / 2);
      calmEpoch = Math.max(calmEpoch, model.deathEpoch + Epochs.MAX_REVISABLE_EPOCHS);
    }
    return calmEpoch;
  }

  private IntPredicate anyStretch() {
    int from = random.nextInt(1, LAST_FAULT_EPOCH / 2);
    int until = from + any(0, 0, 1, 5, 20);
    return epoch -> epoch >= from && epoch < until;
  }

  /** By a run of epochs as long as its rule asks, which ended within a lease's reach. */
  private boolean isJustified(Announcement route) {
    AlertRule rule = route.rule();
    Query query = queryOfRule.get(rule.getNumber());
    boolean isReturn =
        model.announcements.stream()
            .anyMatch(
                other ->
                    other.prefix().equals(route.prefix())
                        && other.rule().equals(rule)
                        && other.epoch() < route.epoch());
    int reach = isReturn ? Math.max(12, rule.getHoldDownEpochs()) : 12;
    int oldest = Math.max(0, route.epoch() - reach - Epochs.MAX_REVISABLE_EPOCHS);
    return IntStream.rangeClosed(oldest, route.epoch())
        .anyMatch(
            last ->
                IntStream.rangeClosed(last - rule.getForEpochs() + 1, last)
                    .allMatch(epoch -> passes(route.prefix(), query, epoch, epoch < last)));
  }

  private boolean passes(Prefix prefix, Query query, int epoch, boolean mayBeAnotherKey) {
    Map<Prefix, Double> truth = model.truth(epoch, query.windowEpochs());
    double threshold = query.threshold().value();
    if (prefix.length() == 32) {
      return truth.getOrDefault(prefix, 0.0) >= 0.95 * threshold;
    }
    if (prefix.length() == query.key().getFirst().longest(false)
        && !(query.isRange() && mayBeAnotherKey)) {
      double hostThreshold = 1.05 * hostGbps * EPOCH_BYTES_AT_1_GBPS * query.windowEpochs();
      return withoutHosts(prefix, truth, hostThreshold) > threshold;
    }
    // A range cuts a carpet up, so a piece is justified by the carpet that it is a piece of.
    double own =
        truth.entrySet().stream()
            .filter(host -> prefix.covers(host.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    return (mayBeAnotherKey || own >= 0.95 * threshold)
        && withoutHosts(prefix.withLength(prefix.length() - 3), truth, Double.POSITIVE_INFINITY)
            > threshold;
  }

  /** Without its largest host, and without every host above that size. */
  private static double withoutHosts(Prefix prefix, Map<Prefix, Double> truth, double large) {
    return truth.entrySet().stream()
        .filter(host -> prefix.covers(host.getKey()))
        .map(Map.Entry::getValue)
        .sorted((one, other) -> Double.compare(other, one))
        .skip(1)
        .filter(bytes -> bytes <= large)
        .reduce(0.0, Double::sum);
  }
}
