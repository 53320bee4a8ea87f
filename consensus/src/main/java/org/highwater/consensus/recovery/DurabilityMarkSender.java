package org.highwater.consensus.recovery;

import java.util.concurrent.CompletableFuture;
import org.highwater.consensus.transport.Links;

/**
 * Tells the other coordinators of each promise before anyone can rely on it. That costs a write to
 * a socket, not a round trip, and it lets them speak for this process after they see it die.
 */
public final class DurabilityMarkSender {
  private final Links links;
  private DurabilityMark latest = DurabilityMark.NONE;
  private boolean whole;
  private CompletableFuture<Void> told = CompletableFuture.completedFuture(null);

  public DurabilityMarkSender(Links links) {
    this.links = links;
  }

  /** Act on the promise only once this completes. */
  public synchronized CompletableFuture<Void> make(long era, long term, LogPosition entry) {
    DurabilityMark next =
        era == latest.era()
            ? new DurabilityMark(era, Math.max(term, latest.term()), entry.max(latest.entry()))
            : new DurabilityMark(era, term, entry);
    if (!next.equals(latest)) {
      latest = next;
      if (whole) {
        told = links.promise(next.encode());
      }
    }
    return told;
  }

  /**
   * Takes on what earlier incarnations may have promised. Until then nothing is told, since it
   * would pass for the whole of this node's promises.
   */
  public synchronized void inherit(long era, long term, LogPosition entry) {
    make(era, term, entry);
    if (!whole) {
      whole = true;
      told = links.promise(latest.encode());
    }
  }

  public synchronized DurabilityMark latest() {
    return latest;
  }
}
