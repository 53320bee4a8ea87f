package org.highwater.aggregation.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.jspecify.annotations.Nullable;

/**
 * A merge that this coordinator has heard of and not begun, with the messages that have come for
 * it. Either another participant's message has overtaken the request, or the merge is standing and
 * waits for this coordinator's switches. It holds no rows, so those are still sorted meanwhile.
 */
final class PendingMerge {
  private final MergeDispatcher.Host host;
  private final List<MergeMessage> messages = new ArrayList<>();
  private final Set<String> resetPeers = new HashSet<>();
  private BitSet awaitedHere = new BitSet();
  private @Nullable MergeRequest request;
  private boolean isReleased;

  PendingMerge(MergeDispatcher.Host host) {
    this.host = host;
  }

  void add(MergeMessage message) {
    if (message.hasRequest()) {
      request = message.getRequest();
      isReleased = !request.hasAwaited();
      int place = request.getParticipantsList().indexOf(host.name());
      awaitedHere = SwitchSets.read(request.getAwaited());
      awaitedHere.and(SwitchSets.read(request.getSwitches(place)));
    } else {
      isReleased |= message.hasRelease();
      messages.add(message);
    }
  }

  /** Null until it has come. */
  @Nullable MergeRequest request() {
    return request;
  }

  /** All but the request, in the order of their arrival. */
  List<MergeMessage> messages() {
    return messages;
  }

  void onReset(String peer) {
    resetPeers.add(peer);
  }

  /** A switch with a fast clock seals early, and no answer may be made before the close. */
  boolean isReady() {
    if (request == null || isReleased) {
      return request != null;
    }
    if (sinceCloseMs(request) < 0) {
      return false;
    }
    EpochRows rows = host.decoder().decoded(request.getEpoch());
    BitSet lacking = (BitSet) awaitedHere.clone();
    if (rows != null) {
      lacking.andNot(rows.frames().whole());
    }
    return lacking.isEmpty();
  }

  /** Whether some of its messages may have been lost, or it still stands at the deadline. */
  boolean hasFailed() {
    return request != null
        && (request.getParticipantsList().stream().anyMatch(resetPeers::contains)
            || (!isReleased && sinceCloseMs(request) >= Epochs.DEADLINE_MS));
  }

  private long sinceCloseMs(MergeRequest of) {
    return host.clusterTimeMs().getAsLong() - Epochs.closeMs(of.getEpoch());
  }
}
