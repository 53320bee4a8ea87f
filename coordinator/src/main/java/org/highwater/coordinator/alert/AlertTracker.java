package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.coordinator.route.RangeListing;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertTrack.Kind;
import org.highwater.state.message.EndedIncident;
import org.jspecify.annotations.Nullable;

/**
 * Works out one rule's alerts from each epoch's final answer, taken in order, and from previews of
 * epochs that may still be revised. It reads no clock and keeps nothing outside {@link #progress},
 * so that any coordinator can carry on with the same result.
 */
final class AlertTracker {
  /**
   * A spread attack can list thousands of keys. Beyond this many, one alert stands for the rest. It
   * is about as many as a person can act on.
   */
  static final int MAX_KEYS = 100;

  /** Bounds a rule's saved progress. Chosen by hand: every key of the rule and the rest, twice. */
  private static final int MAX_ENDED = 2 * (MAX_KEYS + 1);

  private record Condition(Kind kind, String key) {
    static Condition of(AlertTrack track) {
      return new Condition(track.getKind(), track.getKey());
    }
  }

  /** What the query's other answers show. */
  interface Evidence {
    /** Whether the key passes its threshold with the switches that the answer lacks, too. */
    boolean holdsForWholeNetwork(ListedKey key, Answer answer);

    /** Whether an answer that is not final yet lists the key. */
    boolean isListedLater(String key);

    /** A final epoch's latest revision, or null if the rule has none. */
    @Nullable Answer latestFinal(long epoch);
  }

  private static final Condition TOO_MANY = new Condition(Kind.TOO_MANY_KEYS, "");

  private final AlertRule rule;
  private final Query query;
  private final AlertKeys keys;
  private final Evidence evidence;
  private final Map<Condition, AlertTrack> tracks = new LinkedHashMap<>();
  private final List<EndedIncident> ended;
  private DeviceSet suspects;
  private long nextEpoch;
  private boolean finished;

  /** In which the last final answer was published, if it was late; otherwise 0. */
  private long latePublicationEpoch;

  AlertTracker(AlertRule rule, Query query, AlertProgress from, Evidence evidence) {
    this.evidence = evidence;
    this.rule = rule;
    this.query = query;
    keys = new AlertKeys(query);
    ended = new ArrayList<>(from.getEndedList());
    nextEpoch = from.getNextEpoch();
    suspects = DeviceSet.parse(from.getSuspects());
    from.getTracksList().forEach(track -> tracks.put(Condition.of(track), track));
  }

  long nextEpoch() {
    return nextEpoch;
  }

  AlertProgress progress() {
    return AlertProgress.newBuilder()
        .setRule(rule.getNumber())
        .setNextEpoch(nextEpoch)
        .addAllTracks(tracks.values())
        .addAllEnded(ended)
        .setSuspects(suspects.toString())
        .setFinished(finished)
        .build();
  }

  /**
   * Returns the alerts that fire or are resolved with this final answer.
   *
   * @param lost the switches that it lacks, and that the answers just before it had
   */
  List<Alert> accept(Answer answer, DeviceSet lost) {
    List<Alert> news = new ArrayList<>();
    latePublicationEpoch = answer.late() ? Epochs.at(answer.publishedAtMs()) : 0;
    giveRoomToLastingKeys(answer);
    Map<Condition, AlertTrack.Builder> holding = conditionsIn(answer);
    DeviceSet stillAway =
        suspects.intersect(
            answer.gaps().values().stream().reduce(answer.missing(), DeviceSet::plus));
    // A window loses a switch's traffic bit by bit, so a key may go with it at any time until then.
    suspects = answer.gaps().getOrDefault(answer.epoch(), DeviceSet.EMPTY);
    DeviceSet justGone = query.hasWindow() ? lost.plus(suspects).plus(stillAway) : lost;
    boolean isFilling =
        answer.coveredEpochs() < query.windowEpochs()
            && query.threshold() instanceof Threshold.Absolute;
    for (AlertTrack track : List.copyOf(tracks.values())) {
      boolean raisedByLaterEpoch = track.getSinceEpoch() > answer.epoch();
      if (raisedByLaterEpoch || holding.containsKey(Condition.of(track))) {
        continue;
      }
      if (track.getRelistedEpoch() != 0) {
        track = track.toBuilder().clearRelistedEpoch().build();
        tracks.put(Condition.of(track), track);
      }
      if (track.getInDoubt() && lists(answer, track)) {
        // It is too uncertain to raise the key again, but no sign that the key has gone.
        tracks.put(Condition.of(track), track.toBuilder().clearUnknownEpochs().build());
        continue;
      }
      boolean isOfKeys = track.getFiring() && track.getKind() != Kind.DEGRADED;
      DeviceSet away = track.getUnknownEpochs() == 0 ? justGone : stillAway.plus(lost);
      if (isOfKeys && mayEnterAt(away, track)) {
        suspects = suspects.plus(away);
        // The backlog of an outage comes all at once, and gives a switch no time to return.
        int unknownEpochs = Math.max(1, track.getUnknownEpochs() + (answer.late() ? 0 : 1));
        tracks.put(Condition.of(track), track.toBuilder().setUnknownEpochs(unknownEpochs).build());
      } else if (!isOfKeys || (answer.status() != Answer.Status.NO_DATA && !isFilling)) {
        // An answer without contributors is no evidence that a key has gone. Nor is a window that
        // has restarted, and is still filling towards its threshold.
        absent(track, answer.epoch(), news);
      }
    }
    holding.forEach((condition, seen) -> present(condition, seen, answer.epoch(), news));
    nextEpoch = answer.epoch() + 1;
    forgetOldestEnded();
    return news;
  }

  /**
   * An alert's age counts from when its end was published. A backlog is read within seconds, and
   * incidents must still learn of the alerts at its start.
   */
  private void forgetOldestEnded() {
    while (ended.size() > MAX_ENDED || (!ended.isEmpty() && isLongPast(ended.getFirst()))) {
      ended.removeFirst();
    }
  }

  private boolean isLongPast(EndedIncident alert) {
    long knownEpoch = Math.max(alert.getResolvedEpoch(), alert.getPublishedEpoch());
    return knownEpoch + RevisionFollower.REVISED_EPOCHS < nextEpoch;
  }

  /** Fires the alert that the epoch's answer would, with the same id. */
  Optional<Alert> accept(Notices.Notice notice) {
    Condition condition = new Condition(Kind.KEY, keys.of(notice.keyParts()));
    if (!rule.getOnKeys()
        || !hasLasted(notice.epoch(), notice.epoch())
        || notice.epoch() < nextEpoch
        || isPausedIn(notice.epoch())
        || tracks.containsKey(condition)
        || room() <= 0) {
      return Optional.empty();
    }
    AlertTrack track =
        AlertTrack.newBuilder()
            .setKey(condition.key())
            .addAllKeyParts(notice.keyParts())
            .setSinceEpoch(notice.epoch())
            .setListedEpoch(notice.epoch())
            .setFiring(true)
            .setEarly(true)
            .setQueryName(query.name())
            .setEstimate(notice.lower())
            .setLower(notice.lower())
            .setUpper(notice.lower())
            .setThreshold(notice.threshold())
            .build();
    tracks.put(condition, track);
    return Optional.of(new Alert(rule, query, track, true, notice.epoch()));
  }

  /**
   * A key that is only waiting for the rule's duration gives way to one that has lasted. The
   * answers show the run of a key that had no room, so it loses nothing by that.
   */
  private void giveRoomToLastingKeys(Answer answer) {
    if (!rule.getOnKeys() || rule.getForEpochs() <= 1) {
      return;
    }
    Set<String> lasting = new LinkedHashSet<>(alarmingKeys(answer));
    Predicate<AlertTrack> isWaiting = track -> track.getKind() == Kind.KEY && !track.getFiring();
    long earliest = answer.epoch() - rule.getForEpochs() + 1;
    // A range's key may have a longer run than its own, which the answers show while they are kept.
    boolean goesByAnswers =
        query.isRange() && !lasting.isEmpty() && evidence.latestFinal(earliest) != null;
    tracks
        .values()
        .removeIf(isWaiting.and(track -> goesByAnswers || !lasting.contains(track.getKey())));
    lasting.removeIf(key -> tracks.containsKey(new Condition(Kind.KEY, key)));
    List<AlertTrack> yielding =
        tracks.values().stream()
            .filter(isWaiting.and(track -> !hasLasted(track.getSinceEpoch(), answer.epoch())))
            .sorted(Comparator.comparingLong(AlertTrack::getSinceEpoch))
            .collect(Collectors.toCollection(ArrayList::new));
    long places = Math.max(0, room() + yielding.size());
    for (long epoch = earliest;
        epoch < answer.epoch() && places > 0 && !lasting.isEmpty();
        epoch++) {
      Set<String> listed = alarmingKeys(evidence.latestFinal(epoch));
      Predicate<String> goesOn =
          query.isRange() ? new RangeListing(listed)::isContinuedBy : listed::contains;
      lasting.removeIf(goesOn.negate());
    }
    for (String key : lasting.stream().limit(places).toList()) {
      if (room() <= 0) {
        tracks.remove(Condition.of(yielding.removeLast()));
      }
      AlertTrack track = AlertTrack.newBuilder().setKey(key).setSinceEpoch(earliest).build();
      tracks.put(Condition.of(track), track);
    }
  }

  private long forgottenThrough() {
    return ended.size() < MAX_ENDED ? Long.MIN_VALUE : ended.getFirst().getResolvedEpoch();
  }

  private long room() {
    return MAX_KEYS - tracks.keySet().stream().filter(c -> c.kind() == Kind.KEY).count();
  }

  private boolean lists(Answer answer, AlertTrack track) {
    return track.getKind() == Kind.KEY
        && answer.keys().stream().anyMatch(listed -> keyOf(listed).equals(track.getKey()));
  }

  /**
   * A key that goes together with some switches probably enters there, so only an answer that has
   * them can show that it has gone. A switch that stays away is in the end taken to carry nothing,
   * as admission takes it, or a dead switch would keep an alert and its route for ever.
   */
  private static boolean mayEnterAt(DeviceSet away, AlertTrack track) {
    return !away.isEmpty()
        && track.getAbsentEpochs() == 0
        && track.getUnknownEpochs() < TrafficStats.SILENT_EPOCHS;
  }

  /**
   * Returns the keys' alerts that fire with an answer that may still be revised. What it proves
   * needs no more switches, so there is no need to wait for them.
   *
   * @param open an epoch's answer if it is not final yet, and otherwise null
   */
  List<Alert> preview(Answer answer, LongFunction<Answer> open) {
    Map<Long, Set<String>> listed = new HashMap<>();
    LongFunction<Set<String>> keysAt =
        epoch -> listed.computeIfAbsent(epoch, unread -> alarmingKeys(open.apply(epoch)));
    List<Alert> news = new ArrayList<>();
    keysIn(answer)
        .forEach(
            (condition, seen) -> {
              AlertTrack before = tracks.get(condition);
              if (before != null && isSurelyFiring(before)) {
                tracks.put(
                    condition, reachingBack(before.toBuilder(), before, answer.epoch()).build());
                return;
              }
              long since = answer.epoch();
              long until = answer.epoch();
              while (!hasLasted(since, until)
                  && keysAt.apply(since - 1).contains(condition.key())) {
                since--;
              }
              since = since == nextEpoch ? startOfRun(before, since) : since;
              while (!hasLasted(since, until)
                  && keysAt.apply(until + 1).contains(condition.key())) {
                until++;
              }
              if (hasLasted(since, until)) {
                resolveIfInDoubt(before, until, news);
                tracks.put(condition, seen.setSinceEpoch(since).setFiring(true).build());
                news.add(new Alert(rule, query, tracks.get(condition), true, until));
              }
            });
    return news;
  }

  /**
   * Returns the alerts of keys that a revision adds to an epoch that was already final. They are
   * resolved by the hold-down, counted from the present. For a key that is firing already, it
   * counts from that epoch at the earliest.
   *
   * @param previous the epoch's answer before this revision
   * @param latest a final epoch's latest revision, or null if it has none
   */
  List<Alert> acceptLate(Answer revision, @Nullable Answer previous, LongFunction<Answer> latest) {
    Map<Long, Set<String>> listed = new HashMap<>();
    LongFunction<Set<String>> keysAt =
        epoch -> listed.computeIfAbsent(epoch, unread -> keysAndRestIn(latest.apply(epoch)));
    Set<String> old = new HashSet<>(alarmingKeys(previous));
    if (revision.keys().size() > MAX_KEYS
        && wasToldSince(TOO_MANY.key(), revision.epoch(), keysAt)) {
      // In time, these would have had no alerts of their own either.
      revision.keys().stream().skip(MAX_KEYS).map(this::keyOf).forEach(old::add);
    }
    Predicate<String> isNews =
        key ->
            !old.contains(key) && (isFiring(key) || !wasToldSince(key, revision.epoch(), keysAt));
    Map<Condition, AlertTrack.Builder> added = keysAndRestIn(revision, isNews);
    if (added.containsKey(TOO_MANY) && !isNews.test(TOO_MANY.key())) {
      added.remove(TOO_MANY);
    }
    List<Alert> news = new ArrayList<>();
    added.forEach(
        (condition, seen) -> {
          AlertTrack before = tracks.get(condition);
          if (before != null && before.getFiring()) {
            long absentEpochs =
                Math.min(before.getAbsentEpochs(), nextEpoch - 1 - revision.epoch());
            AlertTrack.Builder held = before.toBuilder().setAbsentEpochs((int) absentEpochs);
            tracks.put(condition, reachingBack(held, before, revision.epoch()).build());
            return;
          }
          long since = revision.epoch();
          long until = revision.epoch();
          while (!hasLasted(since, until) && keysAt.apply(since - 1).contains(condition.key())) {
            since--;
          }
          while (!hasLasted(since, until)
              && until + 1 < nextEpoch
              && keysAt.apply(until + 1).contains(condition.key())) {
            until++;
          }
          AlertTrack track = seen.setSinceEpoch(since).setFiring(hasLasted(since, until)).build();
          if (track.getFiring() || until + 1 == nextEpoch) {
            tracks.put(condition, track);
          }
          if (track.getFiring()) {
            news.add(new Alert(rule, query, track, true, until));
          }
        });
    return news;
  }

  private boolean isFiring(String key) {
    AlertTrack track = tracks.get(key.isEmpty() ? TOO_MANY : new Condition(Kind.KEY, key));
    return track != null && track.getFiring();
  }

  /** The keys that the answer would raise, largest first. */
  Set<String> alarmingKeys(@Nullable Answer answer) {
    return answer == null
        ? Set.of()
        : answer.keys().stream()
            .filter(listed -> isProved(listed, answer))
            .map(this::keyOf)
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Whether the key has had an alert since an epoch. That epoch is then a part of the same flood,
   * and a new alert would only repeat older news. If the flood goes on, the next open epoch raises
   * it.
   */
  private boolean wasToldSince(String key, long epoch, LongFunction<Set<String>> keysAt) {
    if (joinEndedAlert(key, epoch)) {
      return true;
    }
    // The answers still show the alerts that there was no room to remember.
    long forgottenThrough = forgottenThrough();
    int forEpochs = rule.getForEpochs();
    long reach = (long) rule.getHoldDownEpochs() + forEpochs - 1;
    long from = epoch - Math.min(reach, RevisionFollower.REVISED_EPOCHS);
    int run = 0;
    for (long other = from; other <= forgottenThrough && run < forEpochs; other++) {
      run = other != epoch && keysAt.apply(other).contains(key) ? run + 1 : 0;
    }
    return run >= forEpochs;
  }

  private boolean joinEndedAlert(String key, long epoch) {
    long heldThrough = Math.min(epoch + rule.getHoldDownEpochs(), nextEpoch - 1);
    for (int i = 0; i < ended.size(); i++) {
      EndedIncident alert = ended.get(i);
      if (alert.getKey().equals(key) && epoch <= alert.getResolvedEpoch()) {
        ended.set(
            i,
            alert.toBuilder()
                .setSinceEpoch(Math.min(alert.getSinceEpoch(), epoch))
                .setResolvedEpoch(Math.max(alert.getResolvedEpoch(), heldThrough))
                .build());
        return true;
      }
    }
    return false;
  }

  private Map<Condition, AlertTrack.Builder> keysIn(Answer answer) {
    Map<Condition, AlertTrack.Builder> held = keysAndRestIn(answer, key -> true);
    held.remove(TOO_MANY);
    return held;
  }

  /** The answer's keys, and the empty one if there is no room for them all now. */
  private Set<String> keysAndRestIn(@Nullable Answer answer) {
    Set<String> all = new HashSet<>(alarmingKeys(answer));
    if (answer != null && keysAndRestIn(answer, key -> true).containsKey(TOO_MANY)) {
      all.add(TOO_MANY.key());
    }
    return all;
  }

  private boolean hasLasted(long sinceEpoch, long epoch) {
    return epoch - sinceEpoch + 1 >= rule.getForEpochs();
  }

  /**
   * Passes over answers that can no longer be read. An alert that they could have resolved is in
   * doubt. It ends at the first answer without its key, or when the key raises a new one.
   */
  void skipTo(long epoch) {
    long skipped = epoch - nextEpoch;
    nextEpoch = epoch;
    tracks.values().removeIf(track -> !track.getFiring());
    tracks.replaceAll(
        (condition, track) ->
            track.getInDoubt() || track.getAbsentEpochs() + skipped >= rule.getHoldDownEpochs()
                ? track.toBuilder().setInDoubt(true).clearRelistedEpoch().build()
                : track);
  }

  /** Resolves everything, since there will be no more answers to do it. */
  List<Alert> finish() {
    finished = true;
    return resolveAll();
  }

  /** A later revision can still raise a key that has had no alert. */
  List<Alert> resolveAll() {
    List<Alert> news = all(false);
    news.forEach(alert -> noteEnded(alert.track(), alert.epoch()));
    tracks.clear();
    forgetOldestEnded();
    return news;
  }

  List<Alert> firing() {
    return all(true);
  }

  private List<Alert> all(boolean firing) {
    return tracks.values().stream()
        .filter(AlertTrack::getFiring)
        .map(
            track ->
                new Alert(
                    rule, query, track, firing, Math.max(nextEpoch - 1, track.getSinceEpoch())))
        .toList();
  }

  private void absent(AlertTrack track, long epoch, List<Alert> news) {
    int absentEpochs = track.getAbsentEpochs() + 1;
    if (isSurelyFiring(track)
        && (absentEpochs < rule.getHoldDownEpochs()
            || (track.getKind() == Kind.KEY && evidence.isListedLater(track.getKey())))) {
      tracks.put(Condition.of(track), track.toBuilder().setAbsentEpochs(absentEpochs).build());
      return;
    }
    tracks.remove(Condition.of(track));
    if (track.getFiring()) {
      news.add(new Alert(rule, query, track, false, epoch));
      noteEnded(track, epoch);
    }
  }

  private void noteEnded(AlertTrack track, long epoch) {
    if (track.getKind() != Kind.DEGRADED) {
      ended.add(
          EndedIncident.newBuilder()
              .setKey(track.getKey())
              .setSinceEpoch(AlertState.firstEpochOf(track))
              .setResolvedEpoch(epoch)
              .setPublishedEpoch(latePublicationEpoch)
              .build());
    }
  }

  private void present(Condition condition, AlertTrack.Builder seen, long epoch, List<Alert> news) {
    AlertTrack before = tracks.get(condition);
    boolean wasFiring = isSurelyFiring(before);
    long sinceEpoch = startOfRun(before, epoch);
    if (before != null && before.getInDoubt() && !hasLasted(sinceEpoch, epoch)) {
      // To resolve it now would withdraw the route of an attack that may never have stopped.
      tracks.put(
          condition, before.toBuilder().setRelistedEpoch(sinceEpoch).clearUnknownEpochs().build());
      return;
    }
    resolveIfInDoubt(before, epoch, news);
    if (before != null && wasFiring && before.hasQueryName()) {
      seen.setQueryName(before.getQueryName());
    }
    if (before != null && wasFiring) {
      reachingBack(seen, before, epoch);
    }
    AlertTrack track =
        seen.setSinceEpoch(sinceEpoch).setFiring(wasFiring || hasLasted(sinceEpoch, epoch)).build();
    tracks.put(condition, track);
    if (track.getFiring() && !wasFiring) {
      news.add(new Alert(rule, query, track, true, epoch));
    }
  }

  /**
   * Epochs are not published in order, so a firing alert may turn out to stand for earlier ones.
   */
  private static AlertTrack.Builder reachingBack(
      AlertTrack.Builder track, AlertTrack before, long listedEpoch) {
    long first = Math.min(AlertState.firstEpochOf(before), listedEpoch);
    return track.setEarlierEpoch(first < before.getSinceEpoch() ? first : 0);
  }

  private static boolean isSurelyFiring(@Nullable AlertTrack track) {
    return track != null && track.getFiring() && !track.getInDoubt();
  }

  /** The first epoch of the run of answers that this one continues. */
  private static long startOfRun(@Nullable AlertTrack before, long epoch) {
    if (before != null && before.getInDoubt()) {
      return before.getRelistedEpoch() == 0 ? epoch : before.getRelistedEpoch();
    }
    return before == null ? epoch : before.getSinceEpoch();
  }

  private void resolveIfInDoubt(@Nullable AlertTrack track, long epoch, List<Alert> news) {
    if (track != null && track.getInDoubt()) {
      news.add(new Alert(rule, query, track, false, epoch));
    }
  }

  private Map<Condition, AlertTrack.Builder> conditionsIn(Answer answer) {
    Map<Condition, AlertTrack.Builder> holding = new LinkedHashMap<>();
    if (rule.getOnDegraded() && answer.status() != Answer.Status.OK) {
      String reason = answer.reason() == null ? "no switch contributed" : answer.reason();
      holding.put(new Condition(Kind.DEGRADED, ""), newTrack(Kind.DEGRADED).setReason(reason));
    }
    holding.putAll(keysAndRestIn(answer, key -> true));
    return holding;
  }

  /** Gives the room to the wanted keys, largest first. */
  private Map<Condition, AlertTrack.Builder> keysAndRestIn(
      Answer answer, Predicate<String> wanted) {
    Map<Condition, AlertTrack.Builder> holding = new LinkedHashMap<>();
    if (!rule.getOnKeys()) {
      return holding;
    }
    long room = room();
    int leftOut = 0;
    for (ListedKey listed : answer.keys()) {
      Condition condition = new Condition(Kind.KEY, keyOf(listed));
      AlertTrack track = tracks.get(condition);
      if ((!isSurelyFiring(track) && !isProved(listed, answer)) || !wanted.test(condition.key())) {
        continue;
      }
      if (track != null || room-- > 0) {
        holding.put(
            condition,
            newTrack(Kind.KEY)
                .setKey(condition.key())
                .addAllKeyParts(listed.key().stream().map(String::valueOf).toList())
                .setListedEpoch(answer.epoch())
                .setUnfilledEpochs(query.windowEpochs() - answer.coveredEpochs())
                .setEstimate(listed.estimate())
                .setLower(listed.lower())
                .setUpper(listed.upper())
                .setThreshold(AlertKeys.thresholdOf(listed, answer)));
      } else {
        leftOut++;
      }
    }
    if (leftOut > 0) {
      holding.put(
          TOO_MANY,
          newTrack(Kind.TOO_MANY_KEYS)
              .setReason(answer.keys().size() + " keys, " + leftOut + " without their own alert"));
    }
    return holding;
  }

  private AlertTrack.Builder newTrack(Kind kind) {
    return AlertTrack.newBuilder().setKind(kind).setQueryName(query.name());
  }

  String keyOf(ListedKey listed) {
    return keys.of(listed.key());
  }

  private boolean isPausedIn(long epoch) {
    return rule.getRaisesFromEpoch() != 0 && epoch < rule.getRaisesFromEpoch();
  }

  private boolean isProved(ListedKey listed, Answer answer) {
    return !isPausedIn(answer.epoch())
        && !mayBeFarBelowThreshold(listed, answer)
        && evidence.holdsForWholeNetwork(listed, answer);
  }

  /** A degraded answer also lists keys that the query, at the accuracy it asked for, rules out. */
  private boolean mayBeFarBelowThreshold(ListedKey listed, Answer answer) {
    return answer.status() == Answer.Status.DEGRADED
        && listed.lower() < (1 - query.epsilon()) * AlertKeys.thresholdOf(listed, answer);
  }
}
