package org.highwater.state.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.route.KeyTraffic;
import org.highwater.state.alert.AlertIdentity;
import org.highwater.state.alert.AlertQueues;
import org.highwater.state.alert.Destination;
import org.highwater.state.alert.FormerWebhooks;
import org.highwater.state.alert.RuleIds;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.ChangeAlertRule;
import org.highwater.state.message.FormerWebhook;
import org.highwater.state.message.OpenEpoch;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.Reseal;
import org.highwater.state.message.Role;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.message.SentAlert;
import org.highwater.state.message.Token;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Tables;

/** Alert rules, their destinations and how far delivery got. Any thread may call what is public. */
public final class AlertState {
  /**
   * From this wire version on, every coordinator checks rules in the log, can change them, and
   * keeps long queues on disk.
   */
  public static final int CHANGES_FROM_WIRE_VERSION = 10;

  private static final long PAUSED = Long.MAX_VALUE;

  /** Five minutes, for switches to return after a restore and routers to export. Chosen by hand. */
  private static final int EPOCHS_TO_RESTART = 60;

  /** At most, for an item of a message and the growth of that message's own length. */
  private static final int TAG_AND_LENGTH_BYTES = 10;

  private final Map<String, AlertDestination> destinations = new ConcurrentSkipListMap<>();
  private final Map<Long, AlertRule> rules = new ConcurrentSkipListMap<>();
  private final Map<Long, AlertProgress> progress = new ConcurrentSkipListMap<>();
  private final Map<Long, List<SentAlert>> sent = new ConcurrentSkipListMap<>();
  private final Map<Long, List<RouteDecision>> decisions = new ConcurrentSkipListMap<>();
  private final AlertQueues queues;
  private final Set<String> owedRestart = new ConcurrentSkipListSet<>();
  private final FormerWebhooks formerWebhooks;
  private long lastNumber;

  AlertState(SavedAlerts saved, Tables store) {
    formerWebhooks = new FormerWebhooks(saved.getFormerWebhooksList());
    queues = new AlertQueues(saved, store);
    owedRestart.addAll(saved.getOwedRestartList());
    lastNumber = saved.getLastNumber();
    saved.getDestinationsList().forEach(one -> destinations.put(one.getName(), one));
    saved.getRulesList().forEach(rule -> rules.put(rule.getNumber(), rule));
    saved.getProgressList().forEach(one -> progress.put(one.getRule(), one));
    noteSent(saved.getSentList());
    decisions.putAll(
        saved.getDecisionsList().stream().collect(Collectors.groupingBy(RouteDecision::getRule)));
  }

  public static String idOf(long ruleNumber) {
    return RuleIds.of(ruleNumber);
  }

  public static boolean isStanding(AlertRule rule) {
    return rule.getLastEpoch() == PlannedQuery.STANDING;
  }

  /** Whether it keeps its firing alerts, but raises no other key. */
  public static boolean isPaused(AlertRule rule) {
    return rule.getRaisesFromEpoch() == PAUSED;
  }

  public static boolean isBehind(AlertProgress one, AlertProgress other) {
    return one.getNextEpoch() < other.getNextEpoch()
        || one.getPosition() < other.getPosition()
        || one.getRaised() < other.getRaised();
  }

  /** Whether it takes Alertmanager's format, in which an alert lapses unless it is renewed. */
  public static boolean holdsLeases(AlertDestination destination) {
    return Destination.of(destination).holdsLeases();
  }

  /** Whether it is declared to be {@code highwater mitigate}. */
  public static boolean announcesRoutes(AlertDestination destination) {
    return Destination.of(destination).routes().isPresent();
  }

  /** The first epoch whose answer an alert stands for. */
  public static long firstEpochOf(AlertTrack track) {
    return track.getEarlierEpoch() == 0 ? track.getSinceEpoch() : track.getEarlierEpoch();
  }

  /** The alerts that are firing, whether or not their destination has accepted them. */
  public static List<AlertTrack> firingIn(AlertProgress progress) {
    return progress.hasPresent()
        ? progress.getPresent().getTracksList()
        : progress.getTracksList().stream().filter(AlertTrack::getFiring).toList();
  }

  /** The first epoch of which the rule has read no answer, or 0 if that is unknown. */
  public static long firstUnreadIn(AlertProgress progress) {
    if (progress.hasPresent()) {
      return progress.getPresent().getUnreadEpoch();
    }
    long epoch = progress.getNextEpoch();
    for (OpenEpoch open : progress.getOpenEpochsList()) {
      epoch += open.getEpoch() == epoch ? 1 : 0;
    }
    return epoch;
  }

  /**
   * What is known to be firing never goes back. A new leader begins where delivery is stuck, so its
   * news says nothing of the alerts that the last one had read ahead to, until it has read as far.
   */
  public static AlertProgress keepingPresentOf(AlertProgress saved, AlertProgress news) {
    long position = Math.max(news.getPosition(), news.getPresent().getPosition());
    return position < saved.getPresent().getPosition() && !news.getFinished()
        ? news.toBuilder().setPresent(saved.getPresent()).build()
        : news;
  }

  public Optional<AlertDestination> destination(String name) {
    return Optional.ofNullable(destinations.get(name));
  }

  /** By name. */
  public List<AlertDestination> destinations() {
    return List.copyOf(destinations.values());
  }

  /** By number, with removed ones that still have alerts to resolve. */
  public List<AlertRule> rules() {
    return List.copyOf(rules.values());
  }

  /** The numbers of the queries that have a rule which fires in a key's first epoch. */
  public Set<Long> queriesAlertingAtOnce() {
    return rules().stream()
        .filter(rule -> isStanding(rule) && rule.getOnKeys() && rule.getForEpochs() <= 1)
        .map(AlertRule::getQuery)
        .collect(Collectors.toSet());
  }

  /** The number, owner and destination of each rule on this query that has not been removed. */
  List<AlertRule> standingOn(long query) {
    return rules.values().stream()
        .filter(rule -> rule.getQuery() == query && isStanding(rule))
        .map(
            rule ->
                AlertRule.newBuilder()
                    .setNumber(rule.getNumber())
                    .setOwner(rule.getOwner())
                    .setDestination(rule.getDestination())
                    .build())
        .toList();
  }

  public Optional<AlertRule> find(long number) {
    return Optional.ofNullable(rules.get(number));
  }

  public long firingCount() {
    return progress.values().stream().mapToLong(one -> firingIn(one).size()).sum();
  }

  public AlertProgress progressOf(AlertRule rule) {
    AlertProgress saved = progress.get(rule.getNumber());
    return saved != null
        ? saved
        : AlertProgress.newBuilder()
            .setRule(rule.getNumber())
            .setNextEpoch(rule.getFirstEpoch())
            .build();
  }

  public AlertQueue queueOf(AlertRule rule) {
    return queues.of(rule.getNumber());
  }

  /** Whether this webhook has yet to hear that the alerts of a former cluster are over. */
  public boolean isOwedRestart(AlertDestination webhook) {
    return owedRestart.contains(webhook.getName());
  }

  /** Has the webhooks among these told that a former cluster's alerts are over. */
  void noteRestart(List<AlertDestination> former) {
    former.stream().filter(one -> !holdsLeases(one)).forEach(one -> owedRestart.add(one.getName()));
  }

  /** The rule's alerts from a backup or an earlier release that its progress does not cover. */
  public List<SentAlert> sentOf(AlertRule rule) {
    return sent.getOrDefault(rule.getNumber(), List.of());
  }

  /** What operators have decided about the routes of the rule's firing alerts. */
  public List<RouteDecision> decisionsOf(AlertRule rule) {
    return decisions.getOrDefault(rule.getNumber(), List.of());
  }

  /**
   * For a backup. An approval is left out, since it may have been taken back before the restore.
   */
  List<RouteDecision> withdrawals() {
    return decisions.values().stream()
        .flatMap(List::stream)
        .filter(one -> !one.getApproved())
        .toList();
  }

  /** The alert's own, or else the one that it inherits. */
  public Optional<RouteDecision> decisionOn(AlertRule rule, AlertTrack track) {
    return decisionsOf(rule).stream()
        .filter(decision -> isAbout(decision, track))
        .findAny()
        .or(() -> inheritedDecision(rule, track));
  }

  /** A withdrawal holds for any of the same traffic, and an approval only for just the same. */
  private Optional<RouteDecision> inheritedDecision(AlertRule rule, AlertTrack track) {
    return decisions.getOrDefault(rule.getSucceeds(), List.of()).stream()
        .filter(
            earlier ->
                earlier.getApproved()
                    ? earlier.getTraffic().equals(track.getTraffic())
                    : earlier.getKey().equals(track.getKey())
                        || KeyTraffic.mayOverlap(earlier.getTraffic(), track.getTraffic()))
        .min(Comparator.comparing(RouteDecision::getApproved))
        .map(
            earlier ->
                earlier.toBuilder()
                    .setRule(rule.getNumber())
                    .setKey(track.getKey())
                    .setSinceEpoch(track.getSinceEpoch())
                    .build());
  }

  private static boolean isAbout(RouteDecision decision, AlertTrack track) {
    return decision.getKey().equals(track.getKey())
        && (decision.getSinceEpoch() == track.getSinceEpoch()
            || track.getSinceEpoch() < decision.getRestartsByEpoch());
  }

  private boolean isFiring(AlertRule rule, RouteDecision decision) {
    AlertProgress saved = progressOf(rule);
    return Stream.concat(
            saved.getTracksList().stream(), saved.getPresent().getTracksList().stream())
        .anyMatch(track -> isAbout(decision, track));
  }

  void decide(RouteDecision decision, Token token) {
    AlertRule rule = rules.get(decision.getRule());
    if (rule == null || !isFiring(rule, decision)) {
      throw new CommandRejectedException(Code.NOT_FOUND, "that alert is no longer firing");
    }
    requireOwner(rule, token);
    if (decision.getUnlessOpposed()
        && decisionsOf(rule).stream()
            .anyMatch(
                other ->
                    other.getKey().equals(decision.getKey())
                        && other.getApproved() != decision.getApproved())) {
      throw new CommandRejectedException(Code.CONFLICT, "somebody has just decided otherwise");
    }
    decisions.put(
        rule.getNumber(),
        Stream.concat(
                decisionsOf(rule).stream()
                    .filter(other -> !other.getKey().equals(decision.getKey())),
                Stream.of(
                    decision.toBuilder()
                        .clearUnlessOpposed()
                        .setDecidedBy(token.getOwner())
                        .build()))
            .toList());
    rules.values().stream()
        .filter(other -> other.getSucceeds() == rule.getNumber())
        .forEach(this::adoptDecisions);
  }

  private static void requireOwner(AlertRule rule, Token token) {
    if (token.getRole() != Role.ADMINISTRATOR && !token.getOwner().equals(rule.getOwner())) {
      throw new CommandRejectedException(
          Code.FORBIDDEN, idOf(rule.getNumber()) + " belongs to " + rule.getOwner());
    }
  }

  /**
   * Sets a destination. If it changes between events and leases, its rules go on from their saved
   * progress. A webhook is first told what is firing by then, and an Alertmanager what ended
   * unheard.
   */
  void put(AlertDestination destination) {
    String name = destination.getName();
    boolean toLeases = holdsLeases(destination);
    List<AlertRule> users =
        rules.values().stream().filter(rule -> rule.getDestination().equals(name)).toList();

    if (toLeases != sendsLeasesTo(name)) {
      AlertQueues.Changes changes = queues.change(rules.values(), true);
      for (AlertRule rule : users) {
        AlertProgress saved = progressOf(rule);
        if (toLeases) {
          changes.keepOnlyEnded(rule);
        } else {
          changes.append(rule, firingsOf(saved));
        }
        // News that was worked out for the former kind no longer follows on.
        progress.put(rule.getNumber(), saved.toBuilder().setRaised(saved.getRaised() + 1).build());
        forgetIfDone(rule);
      }
    }
    destinations.put(name, destination);
    if (toLeases) {
      owedRestart.remove(name);
    }
  }

  private static List<QueuedAlert> firingsOf(AlertProgress saved) {
    return saved.getTracksList().stream()
        .filter(AlertTrack::getFiring)
        .map(
            track ->
                QueuedAlert.newBuilder()
                    .setFiring(true)
                    .setEpoch(Math.max(saved.getNextEpoch() - 1, track.getSinceEpoch()))
                    .setTrack(track)
                    .build())
        .toList();
  }

  /** As {@link #put} was for the commands of earlier releases, which must keep their outcomes. */
  void putDroppingQueues(AlertDestination destination) {
    destinations.put(destination.getName(), destination);
    if (holdsLeases(destination)) {
      owedRestart.remove(destination.getName());
      for (AlertRule rule : rules()) {
        if (rule.getDestination().equals(destination.getName())) {
          queues.clear(rule.getNumber());
          forgetIfDone(rule);
        }
      }
    }
  }

  /** Refuses a destination that would take the waiting alerts and show them to nobody. */
  void requireHearerFor(AlertDestination next) {
    if (announcesRoutes(next)
        && rules.values().stream()
            .filter(rule -> rule.getDestination().equals(next.getName()))
            .anyMatch(rule -> queues.hasEnded(rule.getNumber()))) {
      throw new CommandRejectedException(
          Code.CONFLICT,
          "alerts that have ended still wait for %s, and mitigate would tell nobody of them: give it another name"
              .formatted(next.getName()));
    }
  }

  /** Notes what a webhook may hold as firing, if this is about to take its place. */
  void retireWebhookFor(AlertDestination next) {
    AlertDestination old = destinations.get(next.getName());
    if (old == null
        || holdsLeases(old)
        || (!holdsLeases(next) && old.getUrl().equals(next.getUrl()))) {
      return;
    }
    FormerWebhook.Builder former = FormerWebhook.newBuilder().setDestination(old);
    for (AlertRule rule : rules.values()) {
      if (rule.getDestination().equals(old.getName()) && !unresolvedOf(rule).isEmpty()) {
        former.addRules(rule).addAllFiring(unresolvedOf(rule));
      }
    }
    formerWebhooks.add(former.build());
  }

  /** Puts secrets in another form, of which no receiver learns. */
  void reseal(Reseal forms) {
    UnaryOperator<AlertDestination> change =
        one ->
            one.toBuilder()
                .setUrl(forms.getUrlsOrDefault(one.getUrl(), one.getUrl()))
                .setCredential(
                    forms.getCredentialsOrDefault(one.getCredential(), one.getCredential()))
                .build();
    destinations.replaceAll((_, one) -> change.apply(one));
    formerWebhooks.changeDestinations(change);
  }

  public List<FormerWebhook> formerWebhooks() {
    return formerWebhooks.all();
  }

  /** Takes with it the ended rules whose last alerts it does not accept. */
  void removeDestination(String name, QueryState queries) {
    List<AlertRule> users =
        rules.values().stream().filter(rule -> rule.getDestination().equals(name)).toList();
    for (AlertRule rule : users) {
      if (isStanding(rule)
          && queries.find(rule.getQuery()).filter(StoredQuery::isStanding).isPresent()) {
        throw new CommandRejectedException(
            Code.CONFLICT, "the alert rule " + idOf(rule.getNumber()) + " still sends to " + name);
      }
    }
    boolean isFailing =
        users.stream().anyMatch(rule -> !progressOf(rule).getDeliveryError().isEmpty());
    for (AlertRule rule : users) {
      // A lease is given without being saved first, so any such rule may have one.
      boolean isFiring =
          sendsLeasesTo(name)
              || !sentOf(rule).isEmpty()
              || queueOf(rule).getAlertsCount() > 0
              || progressOf(rule).getTracksList().stream().anyMatch(AlertTrack::getFiring);
      if (isFiring && !isFailing) {
        throw new CommandRejectedException(
            Code.CONFLICT,
            "the alerts of "
                + idOf(rule.getNumber())
                + " are still being resolved at "
                + name
                + "; try again shortly");
      }
    }
    users.forEach(rule -> forget(rule.getNumber()));
    destinations.remove(name);
    owedRestart.remove(name);
    formerWebhooks.removeAllOf(name);
  }

  private boolean sendsLeasesTo(String name) {
    return destination(name).filter(AlertState::holdsLeases).isPresent();
  }

  /** Asking for the same rule again gives the same one. */
  AlertRule add(
      AlertRule asked, Token token, QueryState queries, SizeLimits limits, long nextEpoch) {
    StoredQuery query =
        queries
            .find(asked.getQuery())
            .filter(StoredQuery::isStanding)
            .orElseThrow(
                () ->
                    new CommandRejectedException(
                        Code.NOT_FOUND, "no standing query " + QueryIds.of(asked.getQuery())));
    if (!destinations.containsKey(asked.getDestination())) {
      throw new CommandRejectedException(
          Code.NOT_FOUND,
          "no destination " + asked.getDestination() + "; an administrator sets those up");
    }
    AlertRule wanted =
        asked.toBuilder().setOwner(token.getOwner()).setLastEpoch(PlannedQuery.STANDING).build();
    List<AlertRule> owned =
        rules.values().stream().filter(rule -> rule.getOwner().equals(token.getOwner())).toList();
    for (AlertRule rule : owned) {
      if (isRepeatOf(rule, wanted)) {
        return rule;
      }
    }
    limits.requireRoomForRule(rules.size(), owned.size(), token);
    find(asked.getSucceeds()).ifPresent(predecessor -> requireOwner(predecessor, token));
    long firstEpoch =
        Math.max(asked.getFirstEpoch(), Math.max(nextEpoch, query.planned().firstEpoch()));
    lastNumber++;
    rules.put(
        lastNumber,
        wanted.toBuilder()
            .setNumber(lastNumber)
            .setFirstEpoch(firstEpoch)
            .setQueryOutline(outline(query.planned().query()))
            .build());
    return rules.get(lastNumber);
  }

  /**
   * What a rule notes of the fleet is no part of the request, except in logs from before {@code
   * absent}.
   */
  private static boolean isRepeatOf(AlertRule rule, AlertRule wanted) {
    return asAsked(rule).equals(asAsked(wanted))
        && (wanted.hasAbsent() || rule.getAwaitsExports() == wanted.getAwaitsExports());
  }

  private static AlertRule asAsked(AlertRule rule) {
    return rule.toBuilder()
        .clearNumber()
        .clearFirstEpoch()
        .clearQueryOutline()
        .clearAwaitsExports()
        .clearAbsent()
        .clearSucceeds()
        .clearRaisesFromEpoch()
        .clearKnownAs()
        .build();
  }

  private static String outline(Query query) {
    return QueryJson.write(query.withFilter(Filter.ALL)).toString();
  }

  /**
   * The id that a new rule's alerts share with those of an equal rule at another Alertmanager, or
   * 0. The members of a group of Alertmanagers page once only for alerts with equal labels.
   */
  long twinOf(AlertRule rule) {
    AlertDestination own = destinations.get(rule.getDestination());
    if (own == null || own.getKind() != AlertDestination.Kind.ALERTMANAGER) {
      return 0;
    }
    Map<Boolean, List<AlertRule>> bySameServer =
        rules.values().stream()
            .filter(other -> other.getQuery() == rule.getQuery())
            .filter(other -> destinationOf(other).getKind() == own.getKind())
            .collect(
                Collectors.partitioningBy(
                    other -> destinationOf(other).getUrl().equals(own.getUrl())));
    Set<Long> taken =
        bySameServer.getOrDefault(true, List.of()).stream()
            .map(AlertState::labelledNumberOf)
            .collect(Collectors.toSet());
    return bySameServer.getOrDefault(false, List.of()).stream()
        .filter(
            other ->
                asAsked(other.toBuilder().setDestination(own.getName()).build())
                    .equals(asAsked(rule)))
        .map(AlertState::labelledNumberOf)
        .filter(number -> !taken.contains(number))
        .findFirst()
        .orElse(0L);
  }

  private AlertDestination destinationOf(AlertRule rule) {
    return destinations.getOrDefault(rule.getDestination(), AlertDestination.getDefaultInstance());
  }

  /** The number by which Alertmanager knows the rule. */
  public static long labelledNumberOf(AlertRule rule) {
    return rule.getKnownAs() == 0 ? rule.getNumber() : rule.getKnownAs();
  }

  /**
   * @param settledEpoch gives the first epoch that raises a rule's keys, if this ends its pause
   */
  AlertRule change(ChangeAlertRule change, Token token, ToLongFunction<AlertRule> settledEpoch) {
    AlertRule asked = change.getRule();
    AlertRule rule =
        find(asked.getNumber())
            .filter(AlertState::isStanding)
            .orElseThrow(
                () ->
                    new CommandRejectedException(
                        Code.NOT_FOUND, "no standing alert rule " + idOf(asked.getNumber())));
    requireOwner(rule, token);
    if (asked.getQuery() != rule.getQuery()
        || !asked.getDestination().equals(rule.getDestination())
        || asked.getOnKeys() != rule.getOnKeys()) {
      throw new CommandRejectedException(
          Code.CONFLICT,
          "the query, destination and on_keys of %s cannot change: add another rule, and remove this one"
              .formatted(idOf(rule.getNumber())));
    }
    AlertRule.Builder changed =
        rule.toBuilder()
            .setOnDegraded(asked.getOnDegraded())
            .setForEpochs(asked.getForEpochs())
            .setHoldDownEpochs(asked.getHoldDownEpochs());
    if (change.getPaused()) {
      changed.setRaisesFromEpoch(PAUSED);
    } else if (change.hasPaused() && isPaused(rule)) {
      changed.setRaisesFromEpoch(settledEpoch.applyAsLong(rule));
    }
    rules.put(rule.getNumber(), changed.build());
    return changed.build();
  }

  /**
   * After a forced start the firing alerts begin anew, and their withdrawals must hold for those.
   */
  void expectRestartsFrom(long firstEpoch) {
    decisions.replaceAll(
        (rule, all) ->
            all.stream()
                .map(
                    one ->
                        one.getApproved()
                            ? one
                            : one.toBuilder()
                                .setRestartsByEpoch(firstEpoch + EPOCHS_TO_RESTART)
                                .build())
                .toList());
  }

  /** The rule stays until its alerts have been resolved. */
  void remove(long number, Token token, long lastEpoch) {
    AlertRule rule = rules.get(number);
    if (rule == null && number > lastNumber) {
      throw new CommandRejectedException(Code.NOT_FOUND, "no alert rule " + idOf(number));
    }
    if (rule == null) {
      return;
    }
    requireOwner(rule, token);
    if (isStanding(rule)) {
      rules.put(number, rule.toBuilder().setLastEpoch(lastEpoch).build());
    }
  }

  void delivered(AlertsDelivered news, int wireVersion) {
    AlertQueues.Changes changes =
        queues.change(rules.values(), wireVersion >= CHANGES_FROM_WIRE_VERSION);
    news.getProgressList().forEach(one -> advance(one, List.of(), changes));
    news.getRaisedList().forEach(one -> advance(one.getProgress(), one.getAlertsList(), changes));
    news.getAcceptedMap()
        .forEach(
            (number, sequence) ->
                find(number)
                    .ifPresent(
                        rule -> {
                          changes.accept(rule, sequence);
                          forgetIfDone(rule);
                        }));
    owedRestart.remove(news.getToldOfRestart());
    noteSent(news.getSendingList());
    news.getSettledList().forEach(formerWebhooks::settle);
  }

  /**
   * A command may come twice, and a former leader's may come after its successor's. So news counts
   * only if it follows on from the alerts that have been queued, and goes back on nothing.
   */
  private void advance(AlertProgress news, List<QueuedAlert> raised, AlertQueues.Changes changes) {
    AlertRule rule = rules.get(news.getRule());
    if (rule != null
        && news.getRaised() == progressOf(rule).getRaised() + raised.size()
        && (news.getFinished()
            || (!progressOf(rule).getFinished() && !isBehind(news, progressOf(rule))))) {
      if (!raised.isEmpty() && !sendsLeasesTo(rule.getDestination())) {
        changes.append(rule, raised);
      }
      progress.put(news.getRule(), keepingPresentOf(progressOf(rule), news));
      noteSent(rule, List.of());
      decisions.computeIfPresent(
          rule.getNumber(),
          (number, all) ->
              all.stream()
                  .filter(
                      one -> isFiring(rule, one) || news.getNextEpoch() < one.getRestartsByEpoch())
                  .toList());
      adoptDecisions(rule);
      forgetIfDone(rule);
    }
  }

  private void forgetIfDone(AlertRule rule) {
    if (progressOf(rule).getFinished() && queueOf(rule).getAlertsCount() == 0) {
      forget(rule.getNumber());
    }
  }

  /** Makes what the rule inherits its own, so that it outlasts the predecessor's alerts. */
  private void adoptDecisions(AlertRule rule) {
    if (decisions.containsKey(rule.getSucceeds())) {
      Stream<RouteDecision> inForce =
          firingIn(progressOf(rule)).stream()
              .filter(track -> track.getKind() == AlertTrack.Kind.KEY)
              .flatMap(track -> decisionOn(rule, track).stream());
      decisions.put(
          rule.getNumber(), Stream.concat(decisionsOf(rule).stream(), inForce).distinct().toList());
    }
  }

  private void noteSent(List<SentAlert> alerts) {
    alerts.stream()
        .filter(alert -> rules.containsKey(alert.getRule()))
        .collect(Collectors.groupingBy(alert -> rules.get(alert.getRule())))
        .forEach(this::noteSent);
  }

  /** Adds these, and drops whatever the saved progress covers. */
  private void noteSent(AlertRule rule, List<SentAlert> more) {
    Set<SentAlert> all = new LinkedHashSet<>(sentOf(rule));
    all.addAll(more);
    long position = progressOf(rule).getPosition();
    all.removeIf(alert -> alert.getPosition() <= position);
    sent.put(rule.getNumber(), List.copyOf(all));
  }

  /** The rule's alerts that may have been sent as firing, and are not known to be resolved. */
  public List<SentAlert> unresolvedOf(AlertRule rule) {
    // An alert passes from these to the progress, and its end is queued before it leaves that.
    List<SentAlert> unsaved = sentOf(rule);
    AlertProgress saved = progressOf(rule);
    AlertQueue queue = queueOf(rule);
    List<QueuedAlert> queued = AlertQueues.outlineOf(queue);
    SentAlert.Builder alert =
        SentAlert.newBuilder().setRule(rule.getNumber()).setEpoch(saved.getNextEpoch() - 1);
    Map<AlertIdentity, SentAlert> heard = new LinkedHashMap<>();
    Stream.concat(
            saved.getTracksList().stream().filter(AlertTrack::getFiring),
            queued.stream().map(QueuedAlert::getTrack))
        .filter(track -> track.getKind() != AlertTrack.Kind.FOLDED)
        .forEach(
            track ->
                heard.put(
                    AlertIdentity.of(track), alert.setTrack(track).setAccepted(true).build()));
    for (int i = 0; i < queued.size(); i++) {
      AlertTrack track = queued.get(i).getTrack();
      if (queued.get(i).getFiring() && i < queue.getSendable()) {
        heard.put(AlertIdentity.of(track), alert.setTrack(track).setAccepted(false).build());
      } else if (queued.get(i).getFiring()) {
        heard.remove(AlertIdentity.of(track));
      }
    }
    return Stream.concat(heard.values().stream(), unsaved.stream()).toList();
  }

  /** The alerts that a destination may hold as firing, as far as they fit, for a backup. */
  List<SentAlert> unresolved(long roomBytes) {
    List<SentAlert> all = new ArrayList<>();
    for (AlertRule rule : rules.values()) {
      // Leases lapse by themselves, and ending one would withdraw its route in mid-attack.
      if (!sendsLeasesTo(rule.getDestination())) {
        all.addAll(unresolvedOf(rule));
      }
    }
    int fitting = 0;
    for (long left = roomBytes; fitting < all.size(); fitting++) {
      left -= all.get(fitting).getSerializedSize() + TAG_AND_LENGTH_BYTES;
      if (left < 0) {
        break;
      }
    }
    return all.subList(0, fitting);
  }

  /**
   * Restored rules start afresh. What was firing is resolved, since the backup may be old, and
   * fires again as a new incident if it still holds.
   */
  void restore(SavedAlerts backup, long firstEpoch) {
    backup.getDestinationsList().forEach(one -> destinations.putIfAbsent(one.getName(), one));
    lastNumber = Math.max(lastNumber, backup.getLastNumber());
    Set<Long> unresolved =
        backup.getSentList().stream().map(SentAlert::getRule).collect(Collectors.toSet());
    backup.getRulesList().stream()
        .filter(rule -> isStanding(rule) || unresolved.contains(rule.getNumber()))
        .forEach(
            rule ->
                rules.put(rule.getNumber(), rule.toBuilder().setFirstEpoch(firstEpoch).build()));
    decisions.putAll(
        backup.getDecisionsList().stream()
            .filter(one -> rules.containsKey(one.getRule()))
            .map(one -> one.toBuilder().setRestartsByEpoch(firstEpoch + EPOCHS_TO_RESTART).build())
            .collect(Collectors.groupingBy(RouteDecision::getRule)));
    // No answer of this cluster raised them, so they go before its first.
    noteSent(
        backup.getSentList().stream().map(one -> one.toBuilder().setPosition(1).build()).toList());
  }

  /** Has the standing rules that were to begin later begin with this epoch, or their query's. */
  void bringForward(long epoch) {
    for (AlertRule rule : rules()) {
      if (isStanding(rule) && rule.getFirstEpoch() > epoch) {
        rules.put(rule.getNumber(), rule.toBuilder().setFirstEpoch(epoch).build());
        progress.remove(rule.getNumber());
      }
    }
    rules.replaceAll(
        (number, rule) ->
            isPaused(rule) || rule.getRaisesFromEpoch() <= epoch
                ? rule
                : rule.toBuilder().setRaisesFromEpoch(epoch).build());
  }

  void skipNumbers(LongUnaryOperator skip) {
    lastNumber = skip.applyAsLong(lastNumber);
  }

  SavedAlerts save() {
    return SavedAlerts.newBuilder()
        .setLastNumber(lastNumber)
        .addAllDestinations(destinations.values())
        .addAllRules(rules.values())
        .addAllFormerWebhooks(formerWebhooks.all())
        .addAllProgress(progress.values())
        .addAllQueues(queues.all())
        .setLastPage(queues.lastPage())
        .addAllOwedRestart(owedRestart)
        .addAllDecisions(decisions.values().stream().flatMap(List::stream).toList())
        .addAllSent(sent.values().stream().flatMap(List::stream).toList())
        .build();
  }

  private void forget(long number) {
    rules.remove(number);
    progress.remove(number);
    sent.remove(number);
    decisions.remove(number);
    queues.remove(number);
  }
}
