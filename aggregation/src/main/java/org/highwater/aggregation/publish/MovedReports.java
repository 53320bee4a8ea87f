package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.List;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.merge.MergeDispatcher;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.core.catalog.Catalog;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeRequest;
import org.jspecify.annotations.Nullable;

/**
 * Passes the report of a switch that has moved here on to the participant at which a standing merge
 * awaits it. The merge then goes on with the shares that it has, so no switch can be counted twice,
 * and the other participants do none of their work again. In a large fleet some switch moves in
 * most closes. See journal/moved-switches.md.
 */
final class MovedReports {
  /** If more than one switch in so many has moved, their home is in trouble. By judgement. */
  private static final int FEW_ONE_IN = 200;

  private final MergeDispatcher.Host host;
  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final MergeDispatcher merges;

  /** The last standing request that was seen, and the switches that it awaits at the others. */
  private @Nullable MergeRequest request;

  private BitSet awaitedElsewhere = new BitSet();
  private final BitSet passedOn = new BitSet();

  MovedReports(
      MergeDispatcher.Host host, PeerMesh mesh, ReportLocations locations, MergeDispatcher merges) {
    this.host = host;
    this.mesh = mesh;
    this.locations = locations;
    this.merges = merges;
  }

  /** Whether so many reports are passed on. A new merge is quicker for more. */
  static boolean areFew(int switches, Catalog catalog) {
    return switches <= Math.max(1, catalog.enrolled().size() / FEW_ONE_IN);
  }

  /** Call it every few milliseconds after the epoch's close. */
  void passOn(long epoch, Catalog catalog) {
    EpochRows rows = host.decoder().decoded(epoch);
    MergeRequest standing = merges.standingRequest(epoch, mesh.view().members()).orElse(null);
    if (rows == null || standing == null) {
      return;
    }
    if (!standing.equals(request)) {
      follow(standing);
    }
    EpochReports held = rows.frames();
    BitSet moved = (BitSet) awaitedElsewhere.clone();
    moved.and(held.whole());
    moved.and(held.own());
    if (!areFew(moved.cardinality(), catalog)) {
      return;
    }
    moved.andNot(passedOn);
    passedOn.or(moved);
    for (int place = 0; place < standing.getParticipantsCount() && !moved.isEmpty(); place++) {
      String participant = standing.getParticipants(place);
      BitSet lacking = SwitchSets.read(standing.getSwitches(place));
      lacking.and(moved);
      lacking.andNot(locations.whole(epoch, List.of(participant)));
      lacking.stream().forEach(device -> mesh.sendAhead(participant, held, device));
    }
  }

  private void follow(MergeRequest standing) {
    request = standing;
    passedOn.clear();
    awaitedElsewhere = SwitchSets.read(standing.getAwaited());
    int place = standing.getParticipantsList().indexOf(host.name());
    awaitedElsewhere.andNot(SwitchSets.read(standing.getSwitches(place)));
  }
}
