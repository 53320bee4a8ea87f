package org.highwater.coordinator.incident;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.message.IncidentRoute;
import org.highwater.state.message.IncidentRule;
import org.highwater.state.message.IncidentSeries;
import org.highwater.state.message.IncidentStage;

/** An incident that may still change. Nothing is counted, so any step may be repeated. */
final class LiveIncident {
  /**
   * A carpet-bombed /20 raises 16 for each rule. Every alert that asks for routes is kept beyond
   * this, since operators approve and withdraw by incident. A rule has at most 100 of those.
   */
  static final int MAX_ALERTS = 40;

  /** Three states for each route that {@code mitigate} announces by default. */
  private static final int MAX_ROUTES = 60;

  /** The newest are kept. A range's keys may change in every epoch that can still be revised. */
  private static final int MAX_STAGES = 24;

  final Incident.Builder record;
  private Target target;

  LiveIncident(Incident saved) {
    record = saved.toBuilder();
    target = Target.of(saved.getTargetFieldsList(), saved.getTargetValuesList());
  }

  static LiveIncident opening(long number, Attack attack, long epoch) {
    return new LiveIncident(
        Incident.newBuilder()
            .setNumber(number)
            .setQuery(attack.direct().getFirst().queryNumber())
            .addAllTargetFields(attack.target().fields())
            .addAllTargetValues(attack.target().values())
            .setFirstEpoch(epoch)
            .setLastEpoch(epoch)
            .build());
  }

  long number() {
    return record.getNumber();
  }

  Target target() {
    return target;
  }

  boolean isOpen() {
    return record.getClosedEpoch() == 0;
  }

  /** The most that its alerts' keys have had in one epoch, in each measure. */
  Stream<Sighting.Bound> peaks() {
    return record.getSeriesList().stream()
        .map(
            series ->
                new Sighting.Bound(
                    Measure.Kind.valueOf(series.getMeasure()), series.getPeak().getUpper(), 1));
  }

  void add(Attack attack, long epoch, KnownAlerts known) {
    Collection<Sighting> totals = attack.totals();
    Map<String, Amount> amounts = amountsOf(attack, epoch);
    if (epoch >= record.getLastEpoch() && record.getSeriesCount() > 0) {
      followTarget(attack.target(), amounts);
    }
    addStage(
        IncidentStage.newBuilder()
            .addAllTargetFields(attack.target().fields())
            .addAllTargetValues(attack.target().values())
            .setFirstEpoch(epoch)
            .setLastEpoch(epoch)
            .build());
    boolean isPart = !attack.target().equals(target);
    amounts.forEach(
        (measure, amount) ->
            addAmount(measure, isPart ? amount.toBuilder().setPartial(true).build() : amount));
    for (Sighting total : totals) {
      record.setExcess((float) Math.max(record.getExcess(), total.estimate() / total.threshold()));
    }
    if (epoch >= record.getLastEpoch() && !isPart) {
      totals.stream()
          .filter(
              total ->
                  total.query().measure().kind().name().equals(record.getSeries(0).getMeasure()))
          .min(Comparator.comparing(total -> total.queryNumber() != record.getLeadQuery()))
          .ifPresent(total -> record.setLeadQuery(total.queryNumber()));
    }
    record.setFirstEpoch(Math.min(record.getFirstEpoch(), epoch));
    record.setLastEpoch(Math.max(record.getLastEpoch(), epoch));
    boolean isNewest = epoch == record.getLastEpoch();
    attack.alerts().forEach(alert -> addAlert(alert, known.rule(alert.getRule()), isNewest, known));
  }

  private void addStage(IncidentStage stage) {
    for (int i = 0; i < record.getStagesCount(); i++) {
      IncidentStage held = record.getStages(i);
      if (held.getTargetValuesList().equals(stage.getTargetValuesList())
          && held.getTargetFieldsList().equals(stage.getTargetFieldsList())) {
        record.setStages(
            i,
            held.toBuilder()
                .setFirstEpoch(Math.min(held.getFirstEpoch(), stage.getFirstEpoch()))
                .setLastEpoch(Math.max(held.getLastEpoch(), stage.getLastEpoch())));
        return;
      }
    }
    record.addStages(stage);
    if (record.getStagesCount() > MAX_STAGES) {
      record.removeStages(
          IntStream.range(0, record.getStagesCount())
              .boxed()
              .min(Comparator.comparingLong(i -> record.getStages(i).getLastEpoch()))
              .orElseThrow());
    }
  }

  /** The targets that its attack had in this epoch, or both before and after it. */
  Stream<Target> targetsIn(long epoch) {
    return record.getStagesList().stream()
        .filter(stage -> stage.getFirstEpoch() <= epoch && epoch <= stage.getLastEpoch())
        .map(stage -> Target.of(stage.getTargetFieldsList(), stage.getTargetValuesList()));
  }

  /** Whether the attack is large enough to account for the whole peak. */
  boolean mayBeDueTo(Attack attack, long epoch) {
    return record.getSeriesCount() == 0 || reachThePeak(amountsOf(attack, epoch));
  }

  /** Whether it went on after this epoch, and has a peak that may account for all of the attack. */
  boolean laterAccountsFor(Attack attack, long epoch) {
    if (epoch >= record.getLastEpoch()) {
      return false;
    }
    IncidentSeries lead = record.getSeries(0);
    Amount then = amountsOf(attack, epoch).get(lead.getMeasure());
    return then != null && then.getLower() <= lead.getPeak().getUpper();
  }

  private boolean reachThePeak(Map<String, Amount> amounts) {
    IncidentSeries lead = record.getSeries(0);
    Amount now = amounts.get(lead.getMeasure());
    return now != null && now.getUpper() >= lead.getPeak().getLower();
  }

  /** By measure, beginning with what most exceeds its threshold. */
  private static Map<String, Amount> amountsOf(Attack attack, long epoch) {
    return attack.totals().stream()
        .sorted(Comparator.comparingDouble(one -> one.threshold() / one.estimate()))
        .collect(
            Collectors.toMap(
                one -> one.query().measure().kind().name(),
                one ->
                    one.amountIn(epoch).toBuilder()
                        .setPartial(one.isMean() || !attack.isMeasuredWholeBy(one.queryNumber()))
                        .build(),
                LiveIncident::better,
                LinkedHashMap::new));
  }

  /**
   * One with an upper bound, unless the other contradicts that. Among the rest, the highest
   * estimate would be that of the least accurate query.
   */
  private static Amount better(Amount one, Amount other) {
    Amount higher = one.getLower() >= other.getLower() ? one : other;
    Amount lower = higher.equals(one) ? other : one;
    return higher.getPartial() && !lower.getPartial() && lower.getUpper() >= higher.getLower()
        ? lower
        : higher;
  }

  /**
   * The target widens with the attack. Otherwise it moves only to what may account for the whole
   * leading peak. The peaks stay, since they and the series are the attack's.
   */
  private void followTarget(Target other, Map<String, Amount> amounts) {
    if (other.covers(target) || reachThePeak(amounts)) {
      aimAt(other);
    }
  }

  private void aimAt(Target other) {
    target = other;
    record
        .clearTargetFields()
        .clearTargetValues()
        .addAllTargetFields(other.fields())
        .addAllTargetValues(other.values());
  }

  private void addAmount(String measure, Amount amount) {
    int i =
        record.getSeriesList().stream().map(IncidentSeries::getMeasure).toList().indexOf(measure);
    if (i < 0) {
      record.addSeries(PeakSeries.add(IncidentSeries.newBuilder().setMeasure(measure), amount));
    } else {
      record.setSeries(i, PeakSeries.add(record.getSeries(i).toBuilder(), amount));
    }
  }

  private void addAlert(
      IncidentAlert alert, IncidentRule rule, boolean isNewest, KnownAlerts known) {
    KnownAlerts.Name name = KnownAlerts.Name.of(alert);
    for (int i = 0; i < record.getAlertsCount(); i++) {
      IncidentAlert held = record.getAlerts(i);
      if (KnownAlerts.Name.of(held).equals(name)) {
        record.setAlerts(
            i,
            held.toBuilder()
                .setSinceEpoch(Math.min(held.getSinceEpoch(), alert.getSinceEpoch()))
                .setIndirect(isNewest ? alert.getIndirect() : held.getIndirect()));
        return;
      }
    }
    boolean isOfNewRule =
        record.getRulesList().stream().noneMatch(held -> held.getNumber() == rule.getNumber());
    if (known.asksForRoutes(name)) {
      makeRoom();
    } else if (record.getAlertsCount() >= (isOfNewRule ? 2 : 1) * MAX_ALERTS) {
      record.setMoreAlerts(true);
      return;
    }
    record.addAlerts(alert);
    if (isOfNewRule) {
      record.addRules(rule);
    }
  }

  /** An attack that keeps moving to other keys must not grow its record without end. */
  private void makeRoom() {
    if (record.getAlertsCount() >= 2 * MAX_ALERTS) {
      IntStream.range(0, record.getAlertsCount())
          .filter(i -> record.getAlerts(i).getResolvedEpoch() != 0)
          .findFirst()
          .ifPresent(i -> record.removeAlerts(i).setMoreAlerts(true));
    }
  }

  /** Takes over the history of an incident that has turned out to be a part of this one. */
  void absorb(LiveIncident part, long epoch, KnownAlerts known) {
    Incident other = part.record.build();
    record.setFirstEpoch(Math.min(record.getFirstEpoch(), other.getFirstEpoch()));
    other.getSeriesList().forEach(series -> addAmount(series.getMeasure(), series.getPeak()));
    for (IncidentRule rule : other.getRulesList()) {
      other.getAlertsList().stream()
          .filter(alert -> alert.getRule() == rule.getNumber())
          .forEach(alert -> addAlert(alert, rule, false, known));
    }
    other.getRoutesList().forEach(this::addRoute);
    other.getStagesList().forEach(this::addStage);
    record.putAllMissingSwitches(other.getMissingSwitchesMap());
    part.record
        .setMergedInto(number())
        .setClosedEpoch(epoch)
        .clearSeries()
        .clearRules()
        .clearAlerts()
        .clearRoutes()
        .clearMissingSwitches()
        .clearStages()
        .clearRound()
        .clearBreakdowns();
  }

  /**
   * Follows its alerts and their routes. It is open while an alert about the target is firing. An
   * indirect one keeps it open only while the attack is seen, since another may be its cause by
   * now.
   */
  void follow(KnownAlerts known, long nowMs) {
    long epoch = Epochs.at(nowMs);
    boolean isSeen = record.getLastEpoch() >= epoch - Epochs.revisableEpochs(0);
    boolean open = false;
    Map<IncidentRoute, IncidentRoute> routes = new LinkedHashMap<>();
    for (int i = 0; i < record.getAlertsCount(); i++) {
      IncidentAlert alert = record.getAlerts(i);
      KnownAlerts.Name name = KnownAlerts.Name.of(alert);
      long resolvedEpoch =
          known
              .resolvedEpoch(name)
              .orElse(alert.getResolvedEpoch() == 0 ? epoch : alert.getResolvedEpoch());
      // If it fires again, that is this incident's business only once the target is seen again.
      if (alert.getResolvedEpoch() <= record.getLastEpoch()) {
        alert = alert.toBuilder().setResolvedEpoch(resolvedEpoch).build();
        record.setAlerts(i, alert);
      }
      open |= alert.getResolvedEpoch() == 0 && (isSeen || !alert.getIndirect());
      if (alert.getResolvedEpoch() == resolvedEpoch) {
        known.routesOf(name).stream()
            .filter(route -> !hasLapsed(route, nowMs))
            .forEach(
                route ->
                    routes.merge(
                        textAndStateOf(route),
                        route,
                        BinaryOperator.maxBy(
                            Comparator.comparingLong(IncidentRoute::getLeaseEndMs))));
      }
    }
    if (open != isOpen()) {
      record.setClosedEpoch(open ? 0 : epoch);
    }
    if (open) {
      record.setLacksRoutes(
          record.getAlertsList().stream()
              .filter(alert -> !alert.getIndirect() && alert.getResolvedEpoch() == 0)
              .anyMatch(alert -> known.isLeftOut(KnownAlerts.Name.of(alert))));
    }
    for (int i = 0; i < record.getRoutesCount(); i++) {
      IncidentRoute held = record.getRoutes(i);
      if (held.getUntilMs() == 0 && hasLapsed(held, nowMs)) {
        record.setRoutes(i, held.toBuilder().setUntilMs(held.getLeaseEndMs()));
      } else if (held.getUntilMs() == 0) {
        IncidentRoute present = routes.remove(textAndStateOf(held));
        record.setRoutes(
            i,
            present == null
                ? held.toBuilder().setUntilMs(nowMs)
                : held.toBuilder().setLeaseEndMs(present.getLeaseEndMs()));
      }
    }
    routes.values().forEach(route -> addRoute(route.toBuilder().setFromMs(nowMs).build()));
  }

  private static boolean hasLapsed(IncidentRoute route, long nowMs) {
    return route.getLeaseEndMs() != 0 && route.getLeaseEndMs() <= nowMs;
  }

  private static IncidentRoute textAndStateOf(IncidentRoute route) {
    return route.toBuilder().clearFromMs().clearDecidedBy().clearLeaseEndMs().build();
  }

  /** The present state of a route matters more than its oldest, which makes room for it. */
  private void addRoute(IncidentRoute route) {
    if (record.getRoutesCount() >= MAX_ROUTES) {
      IntStream.range(0, record.getRoutesCount())
          .filter(i -> record.getRoutes(i).getUntilMs() != 0)
          .findFirst()
          .ifPresent(i -> record.removeRoutes(i).setMoreAlerts(true));
    }
    if (record.getRoutesCount() < MAX_ROUTES) {
      record.addRoutes(route);
    } else {
      record.setMoreAlerts(true);
    }
  }

  /** Whether its alerts and routes have all ended, so that there is nothing more to follow. */
  boolean isSettled() {
    return record.getAlertsList().stream()
            .allMatch(alert -> alert.getResolvedEpoch() != 0 || alert.getIndirect())
        && record.getRoutesList().stream().allMatch(route -> route.getUntilMs() != 0);
  }
}
