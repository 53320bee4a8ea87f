package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.highwater.core.query.Query;
import org.highwater.core.route.KeyTraffic;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertTrack;

/**
 * Notes in each firing key's track which traffic was counted for it, by the version of the query
 * that last listed the key. The note is saved with the track, so an edit of the filter changes no
 * route until an answer to the new filter lists that key.
 */
final class TrafficNotes {
  private final LongFunction<Query> queryAt;
  private final IdentityHashMap<Query, KeyTraffic> versions = new IdentityHashMap<>();

  /**
   * @param queryAt the version that an epoch's answer answers
   */
  TrafficNotes(LongFunction<Query> queryAt) {
    this.queryAt = queryAt;
  }

  /** Whether a key that both have notes for stands for other traffic now. */
  static boolean differ(AlertProgress before, AlertProgress after) {
    Map<String, String> notes = new HashMap<>();
    before.getTracksList().stream()
        .filter(AlertTrack::hasTraffic)
        .forEach(track -> notes.put(track.getKey(), track.getTraffic()));
    return after.getTracksList().stream()
        .filter(track -> track.hasTraffic() && notes.containsKey(track.getKey()))
        .anyMatch(track -> !track.getTraffic().equals(notes.get(track.getKey())));
  }

  AlertProgress addTo(AlertProgress progress) {
    return progress.toBuilder()
        .clearTracks()
        .addAllTracks(progress.getTracksList().stream().map(this::addTo).toList())
        .build();
  }

  Alert addTo(Alert alert) {
    return alert.with(addTo(alert.track()));
  }

  private AlertTrack addTo(AlertTrack track) {
    if (track.hasTraffic() || !track.getFiring() || track.getKeyPartsCount() == 0) {
      return track;
    }
    String traffic =
        versions
            .computeIfAbsent(queryAt.apply(track.getListedEpoch()), KeyTraffic::new)
            .of(track.getKeyPartsList())
            .toString();
    boolean fits = traffic.getBytes(UTF_8).length <= KeyTraffic.MAX_BYTES;
    return track.toBuilder().setTraffic(fits ? traffic : "").build();
  }
}
