package org.highwater.agent.uplink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.highwater.wire.message.HeardIncarnation;

/**
 * The other processes that have run as this switch beside this one, as coordinators have told of
 * them. A coordinator that has restarted knows of them only from here.
 */
final class Rivals {
  /** As many as a coordinator keeps. */
  private static final int KEPT = 32;

  private record Rival(HeardIncarnation told, long heardMs) {
    long incarnation() {
      return told.getStatus().getIncarnation();
    }
  }

  /** The one that was heard last is at the end. */
  private final List<Rival> all = new ArrayList<>();

  void hear(List<HeardIncarnation> news, long nowMs) {
    for (HeardIncarnation told : news) {
      Rival rival = new Rival(told, nowMs - told.getAgoMs());
      all.removeIf(old -> old.incarnation() == rival.incarnation() && old.heardMs < rival.heardMs);
      if (all.stream().noneMatch(old -> old.incarnation() == rival.incarnation())) {
        all.add(rival);
        all.sort(Comparator.comparingLong(Rival::heardMs));
        all.subList(0, Math.max(0, all.size() - KEPT)).clear();
      }
    }
  }

  List<HeardIncarnation> describe(long nowMs) {
    return all.stream()
        .map(rival -> rival.told.toBuilder().setAgoMs(nowMs - rival.heardMs).build())
        .toList();
  }

  void clear() {
    all.clear();
  }
}
