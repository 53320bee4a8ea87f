package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.UUID;
import org.highwater.coordinator.ledger.message.AlertRule;
import org.highwater.coordinator.ledger.message.AlertTrack;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;

/**
 * News that an alert is firing or is resolved.
 *
 * @param epoch whose answer brought the news
 */
record Alert(AlertRule rule, Query query, AlertTrack track, boolean firing, long epoch) {
  /** The same when it fires and when it is resolved, whichever coordinator says so. */
  String incident() {
    String identity =
        rule.getNumber() + " " + kind() + " " + track.getSinceEpoch() + " " + track.getKey();
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
  }

  /** The same in every repeat of this news, and in no other. */
  String id() {
    return incident() + "-" + state();
  }

  String state() {
    return firing ? "firing" : "resolved";
  }

  String kind() {
    return track.getKind().name().toLowerCase(Locale.ROOT);
  }

  boolean isAboutKey() {
    return track.getKind() == AlertTrack.Kind.KEY;
  }

  String queryId() {
    return QueryIds.of(rule.getQuery());
  }

  /** One line for a person. */
  String summary() {
    String name = query.name().isEmpty() ? queryId() : query.name() + " (" + queryId() + ")";
    if (isAboutKey()) {
      return firing
          ? String.format(
              Locale.ROOT,
              "%s is in %s: %,.0f (%,.0f to %,.0f) against a threshold of %,.0f",
              track.getKey(),
              name,
              track.getEstimate(),
              track.getLower(),
              track.getUpper(),
              track.getThreshold())
          : track.getKey() + " is no longer reported in " + name;
    }
    if (track.getKind() == AlertTrack.Kind.DEGRADED) {
      return name + (firing ? " is degraded: " + track.getReason() : " is no longer degraded");
    }
    return name + (firing ? " lists " + track.getReason() : " no longer lists too many keys");
  }
}
