package org.highwater.agent.report;

import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;

/** A switch's way to one coordinator, and what it last heard from there. */
final class Route {
  /** A home speaks four times a second, and a standby once. */
  private static final int HOME_SILENCE_MS = 800;

  /** A new home answers at once. If it does not, it has probably failed with the old one. */
  private static final int WELCOME_MS = 500;

  private static final int STANDBY_SILENCE_MS = 2_500;

  /** Past this, a new connection will heal sooner than TCP's backed-off retries. */
  private static final int GIVE_UP_MS = 5_000;

  private static final int FIRST_WORD_MS = 35_000;
  private static final int SHUN_MS = 2_000;
  private static final int FEW_BYTES = 30_000;

  final String address;
  Connection connection;
  boolean open;
  boolean heard;
  boolean serving;
  boolean strained;

  /** It has been made the home, and has not spoken since. */
  private boolean unconfirmed;

  long dialedMs;
  long heardMs;
  long servingSinceMs;
  long statusSentMs;
  long neededMs;
  long retryAtMs = Long.MIN_VALUE;
  private long shunnedUntilMs = Long.MIN_VALUE;
  int failures;

  /** Frames on this connection. */
  long framesSent;

  Route(String address) {
    this.address = address;
  }

  boolean isUsable(boolean asHome, long nowMs) {
    int homeSilenceMs = unconfirmed ? WELCOME_MS : HOME_SILENCE_MS;
    return heard
        && serving
        && nowMs >= shunnedUntilMs
        && nowMs - heardMs < (asHome ? homeSilenceMs : STANDBY_SILENCE_MS);
  }

  /**
   * Whether the switch should leave this home. A standby that is behind would do no better than a
   * slow home, so for that the home must be as good as gone.
   */
  boolean shouldYieldTo(Route standby, boolean unacknowledged, long nowMs) {
    return standby.strained ? !isUsable(false, nowMs) : unacknowledged || !isUsable(true, nowMs);
  }

  void becomeHome(long nowMs) {
    heardMs = nowMs;
    unconfirmed = true;
  }

  /** Frames for a home that turns out to be dead would use up the pacer's second. */
  boolean takesFrames() {
    return serving && !unconfirmed;
  }

  /**
   * Bytes that are stuck in a silent home's socket must not leave later, on top of the resends. A
   * few are made room for, which saves the fleet a handshake each whenever a coordinator stumbles.
   */
  void abandon(int bytesInFlight, Pacer pacer, long nowMs) {
    int stuckBytes = isUsable(true, nowMs) ? 0 : bytesInFlight;
    if (stuckBytes > FEW_BYTES) {
      hangUp();
      // Or the next dial would pass for a standby, and no other would be sought.
      failures++;
    } else if (stuckBytes > 0) {
      pacer.withhold(stuckBytes, nowMs, nowMs + GIVE_UP_MS);
    }
    shunnedUntilMs = nowMs + SHUN_MS;
  }

  void hear(Downstream news, long nowMs) {
    servingSinceMs = serving ? servingSinceMs : nowMs;
    serving = news.getServing();
    strained = news.getStrained();
    unconfirmed = false;
    heard = true;
    heardMs = nowMs;
    failures = 0;
  }

  /** A first attempt that may well succeed, so that there is no need to try another yet. */
  boolean isPromising(long nowMs) {
    return connection != null && !heard && failures == 0 && nowMs - dialedMs < GIVE_UP_MS;
  }

  boolean isHopeless(long nowMs) {
    return connection != null
        && (heard ? nowMs - heardMs > GIVE_UP_MS : nowMs - dialedMs > FIRST_WORD_MS);
  }

  void hangUp() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    open = false;
    heard = false;
    serving = false;
    strained = false;
    framesSent = 0;
  }
}
