package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.Rates;
import org.highwater.core.query.Threshold;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.jspecify.annotations.Nullable;

/**
 * News that an alert is firing or is resolved.
 *
 * @param epoch whose answer brought the news
 */
record Alert(AlertRule rule, Query query, AlertTrack track, boolean firing, long epoch) {
  /** The same when it fires and when it is resolved, whichever coordinator says so. */
  String incident() {
    return incident(rule, track);
  }

  static String incident(AlertRule rule, AlertTrack track) {
    String identity =
        rule.getNumber() + " " + kindOf(track) + " " + track.getSinceEpoch() + " " + track.getKey();
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
  }

  /** The same in every repeat of this news, and in no other. */
  String id() {
    return incident() + "-" + state();
  }

  /** Alertmanager takes alerts to be one if they have this in common. */
  String subject() {
    return String.join("\n", kind(), nameWhenFired(), track.getKey());
  }

  String nameWhenFired() {
    return track.hasQueryName() ? track.getQueryName() : query.name();
  }

  Alert resolvedAt(long resolvedEpoch) {
    return new Alert(rule, query, track, false, Math.max(epoch, resolvedEpoch));
  }

  Alert with(AlertTrack other) {
    return new Alert(rule, query, other, firing, epoch);
  }

  /** Takes over what {@code RouteEvidence} has noted in the key's present track, if anything. */
  Alert withVerdictOf(@Nullable AlertTrack judged) {
    AlertTrack verdict = firing && judged != null ? judged : AlertTrack.getDefaultInstance();
    return with(
        track.toBuilder()
            .setProvedEpoch(verdict.getProvedEpoch())
            .setUnproved(verdict.getUnproved())
            .build());
  }

  /** Whether an operator has withdrawn its routes. */
  boolean isWithdrawn() {
    return track.hasApproved() && !track.getApproved();
  }

  String state() {
    return firing ? "firing" : "resolved";
  }

  String kind() {
    return kindOf(track);
  }

  private static String kindOf(AlertTrack track) {
    return track.getKind().name().toLowerCase(Locale.ROOT);
  }

  boolean isAboutKey() {
    return track.getKind() == AlertTrack.Kind.KEY;
  }

  String queryId() {
    return QueryIds.of(rule.getQuery());
  }

  /** Tracks that version 0.1.0 saved have only the joined key. */
  List<String> keyParts() {
    return track.getKeyPartsCount() > 0 || query.key().isEmpty()
        ? track.getKeyPartsList()
        : List.of(track.getKey().split(" "));
  }

  /** The query with a window as long as what the figures cover, for their rates. */
  Query covered() {
    return query.withWindowEpochs(query.windowEpochs() - track.getUnfilledEpochs());
  }

  /** An absolute threshold is for the whole window, even while that fills. */
  private String thresholdRate() {
    return switch (query.threshold()) {
      case Threshold.Absolute _ -> Rates.format(query, track.getThreshold());
      case Threshold.Share _ -> rate(track.getThreshold());
    };
  }

  private String rate(double value) {
    return Rates.format(covered(), value);
  }

  /** One line for a person. */
  String summary(Map<Integer, String> deviceNames) {
    String name = query.name().isEmpty() ? queryId() : query.name() + " (" + queryId() + ")";
    if (isAboutKey()) {
      String key = QueryText.printKey(query, keyParts(), deviceNames);
      if (firing && track.getEarly()) {
        return "%s is in %s: already over its threshold of %s"
            .formatted(key, name, thresholdRate());
      }
      return firing
          ? "%s is in %s: %s (%s to %s) against a threshold of %s"
              .formatted(
                  key,
                  name,
                  rate(track.getEstimate()),
                  rate(track.getLower()),
                  rate(track.getUpper()),
                  thresholdRate())
          : key + " is no longer reported in " + name;
    }
    if (track.getKind() == AlertTrack.Kind.FOLDED) {
      return name + ": " + track.getReason();
    }
    if (track.getKind() == AlertTrack.Kind.DEGRADED) {
      return name + (firing ? " is degraded: " + track.getReason() : " is no longer degraded");
    }
    return name + (firing ? " lists " + track.getReason() : " no longer lists too many keys");
  }
}
