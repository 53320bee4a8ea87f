package org.highwater.aggregation.cluster;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.message.Holding;
import org.highwater.wire.message.PeerHeartbeat;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the heartbeats to and from one peer down to what is new. A home's switches are scattered
 * over the fleet's ids, so a set of them takes kilobytes, and seldom changes. A connection loses no
 * message and keeps their order, so both ends know what it carried last.
 */
final class HeartbeatNews {
  private record Switches(ByteString atHome, ByteString keepingUp) {
    static Switches in(PeerHeartbeat heartbeat) {
      return new Switches(heartbeat.getSwitches(), heartbeat.getKeepingUp());
    }
  }

  /** By epoch. A holding replaces the one before, but tells each gap only once. */
  private final Map<Long, Holding> putOff = new LinkedHashMap<>();

  private @Nullable Switches sent;
  private @Nullable Switches heard;

  /** Keeps these for the next heartbeat that is sent. */
  void putOff(List<Holding> holdings) {
    for (Holding holding : holdings) {
      putOff.merge(
          holding.getEpoch(),
          holding,
          (old, next) -> next.toBuilder().addAllGaps(old.getGapsList()).build());
    }
  }

  /** Call it for every heartbeat that is sent. It also adds the holdings that were put off. */
  void shorten(PeerHeartbeat.Builder heartbeat) {
    if (!putOff.isEmpty()) {
      putOff(heartbeat.getHoldingsList());
      heartbeat.clearHoldings().addAllHoldings(putOff.values());
      putOff.clear();
    }
    if (heartbeat.getHasSwitches()) {
      Switches now = new Switches(heartbeat.getSwitches(), heartbeat.getKeepingUp());
      if (now.equals(sent)) {
        heartbeat.clearSwitches().clearKeepingUp().setSameSwitches(true);
      }
      sent = now;
    }
  }

  /** Call it for every heartbeat that comes. */
  PeerHeartbeat complete(PeerHeartbeat heartbeat) {
    if (!heartbeat.getSameSwitches()) {
      heard = heartbeat.getHasSwitches() ? Switches.in(heartbeat) : heard;
      return heartbeat;
    }
    if (heard == null) {
      throw new BadFrameException("a heartbeat repeats switches that were never named");
    }
    return heartbeat.toBuilder()
        .setSwitches(heard.atHome())
        .setKeepingUp(heard.keepingUp())
        .build();
  }

  /** The next connection begins anew, and all holdings are announced again on it. */
  void onDisconnect() {
    sent = null;
    putOff.clear();
  }
}
