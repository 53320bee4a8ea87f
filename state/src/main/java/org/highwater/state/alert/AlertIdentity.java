package org.highwater.state.alert;

import org.highwater.state.message.AlertTrack;

/** What an alert's firing and its end have in common, and no other alert of that rule has. */
public record AlertIdentity(AlertTrack.Kind kind, String key, long sinceEpoch) {
  public static AlertIdentity of(AlertTrack track) {
    return new AlertIdentity(track.getKind(), track.getKey(), track.getSinceEpoch());
  }
}
