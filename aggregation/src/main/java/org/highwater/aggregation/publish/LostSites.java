package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.highwater.aggregation.cluster.Load;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;

/**
 * Tells a site that is cut off from one that has only lost its aggregators. Switches are normally
 * awaited for {@link TimeBudget#EXPIRY_MS} after they were last heard, in case they are changing
 * homes. But the other sites ask them for a status when their homes are suspected, and one that is
 * alive replies at once. If not one of a site's switches has replied in time, the site is gone. See
 * journal/sites.md.
 */
public final class LostSites {
  /** A coordinator names the switches that it hears in every second heartbeat. */
  private static final int NAMED_WITHIN_MS = 3 * TimeBudget.HEARTBEAT_MS;

  /** When all aggregators of a site were found to be suspected, and whose homes they were. */
  private record Loss(long sinceMs, BitSet switches) {}

  private final PeerMesh mesh;
  private final Function<String, BitSet> lastHomedAt;
  private final IntFunction<BitSet> keepingUp;
  private final Consumer<BitSet> askForStatus;
  private final Map<String, Loss> losses = new HashMap<>();
  private final BitSet gone = new BitSet();
  private List<Member> suspected = List.of();

  /**
   * @param lastHomedAt the switches that a coordinator last called its own
   * @param keepingUp the switches that were named as alive in the last so many ms
   * @param askForStatus asks those of the switches that are connected to this node
   */
  public LostSites(
      PeerMesh mesh,
      Function<String, BitSet> lastHomedAt,
      IntFunction<BitSet> keepingUp,
      Consumer<BitSet> askForStatus) {
    this.askForStatus = askForStatus;
    this.mesh = mesh;
    this.lastHomedAt = lastHomedAt;
    this.keepingUp = keepingUp;
  }

  /** Call it after each tick of the mesh. */
  public void tick(Catalog catalog, long nowMs) {
    if (!suspected.equals(mesh.suspected())) {
      suspected = mesh.suspected();
      catalog.sites().forEach(site -> review(site, catalog, nowMs));
    }
    gone.clear();
    for (Loss loss : losses.values()) {
      long passedMs = nowMs - loss.sinceMs();
      if (!loss.switches().isEmpty() && passedMs >= replyMs()) {
        if (passedMs >= TimeBudget.EXPIRY_MS
            || mesh.load() != Load.NORMAL
            || loss.switches().intersects(keepingUp.apply(NAMED_WITHIN_MS))) {
          // From now on each of its switches is judged by itself, until the site is lost anew.
          loss.switches().clear();
        }
        gone.or(loss.switches());
      }
    }
  }

  /** The caller must not change it. */
  BitSet switches() {
    return gone;
  }

  private void review(String site, Catalog catalog, long nowMs) {
    List<Member> aggregators =
        catalog.aggregators().stream().filter(member -> member.site().equals(site)).toList();
    if (!suspected.containsAll(aggregators)) {
      losses.remove(site);
    } else if (!losses.containsKey(site)) {
      BitSet switches = new BitSet();
      aggregators.forEach(member -> switches.or(lastHomedAt.apply(member.name())));
      losses.put(site, new Loss(nowMs, switches));
      askForStatus.accept(switches);
    }
  }

  /**
   * Four trips: the news to another coordinator and on to a switch, and its reply back to this
   * node.
   */
  private int replyMs() {
    return 2 * mesh.roundTrips().longestMs() + NAMED_WITHIN_MS + TimeBudget.PAUSE_TOLERANCE_MS;
  }
}
