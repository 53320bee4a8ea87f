package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.coordinator.ledger.message.AlertProgress;
import org.highwater.coordinator.ledger.message.AlertRule;
import org.highwater.coordinator.ledger.message.AlertTrack;
import org.highwater.coordinator.ledger.message.AlertTrack.Kind;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.Query;

/**
 * Works out one rule's alerts from its query's answers, taken in order. It reads no clock and keeps
 * nothing outside {@link #progress}, so that any coordinator can carry on with the same result.
 */
final class Tracker {
  /**
   * A spread attack can list thousands of keys. Beyond this many, one alert stands for the rest.
   */
  static final int MAX_KEYS = 100;

  private record Condition(Kind kind, String key) {
    static Condition of(AlertTrack track) {
      return new Condition(track.getKind(), track.getKey());
    }
  }

  private final AlertRule rule;
  private final Query query;
  private final Map<Condition, AlertTrack> tracks = new LinkedHashMap<>();
  private long nextEpoch;
  private boolean finished;

  Tracker(AlertRule rule, Query query, AlertProgress from) {
    this.rule = rule;
    this.query = query;
    nextEpoch = from.getNextEpoch();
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
        .setFinished(finished)
        .build();
  }

  /** Returns the alerts that fire or are resolved with this answer. */
  List<Alert> accept(Answer answer) {
    List<Alert> news = new ArrayList<>();
    Map<Condition, AlertTrack.Builder> holding = conditionsIn(answer);
    for (AlertTrack track : List.copyOf(tracks.values())) {
      // An answer without contributors is no evidence that a key has gone.
      boolean unknown =
          track.getFiring()
              && track.getKind() != Kind.DEGRADED
              && answer.status() == Answer.Status.NO_DATA;
      if (!unknown && !holding.containsKey(Condition.of(track))) {
        absent(track, answer.epoch(), news);
      }
    }
    holding.forEach((condition, seen) -> present(condition, seen, answer.epoch(), news));
    nextEpoch = answer.epoch() + 1;
    return news;
  }

  /** Passes over answers that can no longer be read. */
  void skipTo(long epoch) {
    nextEpoch = epoch;
    tracks.values().removeIf(track -> !track.getFiring());
  }

  /** Resolves everything, since there will be no more answers to do it. */
  List<Alert> finish() {
    List<Alert> news = all(false);
    tracks.clear();
    finished = true;
    return news;
  }

  List<Alert> firing() {
    return all(true);
  }

  private List<Alert> all(boolean firing) {
    return tracks.values().stream()
        .filter(AlertTrack::getFiring)
        .map(track -> new Alert(rule, query, track, firing, nextEpoch - 1))
        .toList();
  }

  private void absent(AlertTrack track, long epoch, List<Alert> news) {
    int absentEpochs = track.getAbsentEpochs() + 1;
    if (track.getFiring() && absentEpochs < rule.getHoldDownEpochs()) {
      tracks.put(Condition.of(track), track.toBuilder().setAbsentEpochs(absentEpochs).build());
      return;
    }
    tracks.remove(Condition.of(track));
    if (track.getFiring()) {
      news.add(new Alert(rule, query, track, false, epoch));
    }
  }

  private void present(Condition condition, AlertTrack.Builder seen, long epoch, List<Alert> news) {
    AlertTrack before = tracks.get(condition);
    boolean wasFiring = before != null && before.getFiring();
    long sinceEpoch = before == null ? epoch : before.getSinceEpoch();
    AlertTrack track =
        seen.setKind(condition.kind())
            .setKey(condition.key())
            .setSinceEpoch(sinceEpoch)
            .setFiring(wasFiring || epoch - sinceEpoch + 1 >= rule.getForEpochs())
            .build();
    tracks.put(condition, track);
    if (track.getFiring() && !wasFiring) {
      news.add(new Alert(rule, query, track, true, epoch));
    }
  }

  private Map<Condition, AlertTrack.Builder> conditionsIn(Answer answer) {
    Map<Condition, AlertTrack.Builder> holding = new LinkedHashMap<>();
    if (rule.getOnDegraded() && answer.status() != Answer.Status.OK) {
      String reason = answer.reason() == null ? "no switch contributed" : answer.reason();
      holding.put(new Condition(Kind.DEGRADED, ""), AlertTrack.newBuilder().setReason(reason));
    }
    if (!rule.getOnKeys()) {
      return holding;
    }
    long room = MAX_KEYS - tracks.keySet().stream().filter(c -> c.kind() == Kind.KEY).count();
    int leftOut = 0;
    for (ListedKey listed : answer.keys()) {
      String key = listed.key().stream().map(String::valueOf).collect(Collectors.joining(" "));
      Condition condition = new Condition(Kind.KEY, key);
      if (tracks.containsKey(condition) || room-- > 0) {
        holding.put(
            condition,
            AlertTrack.newBuilder()
                .setEstimate(listed.estimate())
                .setLower(listed.lower())
                .setUpper(listed.upper())
                .setThreshold(answer.threshold()));
      } else {
        leftOut++;
      }
    }
    if (leftOut > 0) {
      holding.put(
          new Condition(Kind.TOO_MANY_KEYS, ""),
          AlertTrack.newBuilder()
              .setReason(answer.keys().size() + " keys, " + leftOut + " without their own alert"));
    }
    return holding;
  }
}
