package org.highwater.aggregation.publish;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.aggregation.cluster.Load;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.MergeMessage;

/**
 * Keeps TCP's window open on the merge's connections to other sites. Only those to the leader's
 * site carry megabytes, so the first merge after a start or in another site would spend five round
 * trips of its wait in slow start. While epochs are large, each such connection gets a burst of
 * padding when it is new, and then once a minute. Before each close it is told to expect a burst.
 * See journal/warm-links.md.
 */
public final class WarmLinks {
  /** Together about what one aggregator sends to one reducer at once in a calm epoch of kestrel. */
  private static final int MESSAGES = 12;

  private static final MergeMessage PADDING =
      MergeMessage.newBuilder().setPadding(ByteString.copyFrom(new byte[1 << 18])).build();

  /** By judgement. A loss narrows the window, and only use widens it again. */
  private static final int EVERY_EPOCHS = 12;

  /** Before the close: no large revision begins any more, and slow start ends before the close. */
  private static final int FROM_MS = 1_500;

  private static final int UNTIL_MS = 1_000;

  /**
   * Before the close: after the padding, and before the first counts leave. On a new link the
   * receiver's window holds the padding back, and BBR would keep that rate for the merge.
   */
  private static final int EXPECT_MS = 300;

  private final String name;
  private final PeerMesh mesh;
  private final ReportLocations locations;

  /** By peer, the epoch in which it was last sent padding. */
  private final Map<String, Long> warmed = new HashMap<>();

  private long preparedEpoch;

  public WarmLinks(String name, PeerMesh mesh, ReportLocations locations) {
    this.name = name;
    this.mesh = mesh;
    this.locations = locations;
  }

  public void tick(Catalog catalog) {
    long nowMs = mesh.time().nowMs();
    long epoch = Epochs.at(nowMs);
    long untilCloseMs = Epochs.closeMs(epoch) - nowMs;
    if (untilCloseMs > FROM_MS
        || epoch == preparedEpoch
        || !locations.isLargeHere(epoch, /* part= */ 0.5)
        || mesh.load() != Load.NORMAL
        || mesh.link().isPaced()) {
      return;
    }
    List<String> far =
        mesh.view().members().stream()
            .filter(peer -> !catalog.siteOf(peer).equals(catalog.siteOf(name)))
            .toList();
    if (untilCloseMs <= EXPECT_MS) {
      preparedEpoch = epoch;
      far.forEach(mesh::expectMerge);
    }
    for (String peer : far) {
      if (untilCloseMs >= UNTIL_MS && epoch - warmed.getOrDefault(peer, 0L) >= EVERY_EPOCHS) {
        warmed.put(peer, epoch);
        for (int sent = 0; sent < MESSAGES; sent++) {
          mesh.send(peer, PADDING);
        }
      }
    }
  }

  /** The connections to that peer are new. */
  public void onReset(String peer) {
    warmed.remove(peer);
  }
}
