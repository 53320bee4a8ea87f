package org.highwater.coordinator.log.recovery;

import java.util.concurrent.CompletableFuture;
import org.highwater.coordinator.log.link.Links;

/**
 * Tells the other coordinators of each promise before anyone can rely on it. That costs a write to
 * a socket, not a round trip, and it lets them speak for this process after they see it die.
 */
public final class Promises {
  private final Links links;
  private Promise latest = Promise.NONE;
  private boolean whole;
  private CompletableFuture<Void> told = CompletableFuture.completedFuture(null);

  public Promises(Links links) {
    this.links = links;
  }

  /** Act on the promise only once this completes. */
  public synchronized CompletableFuture<Void> make(long era, long term, Position entry) {
    Promise next =
        era == latest.era()
            ? new Promise(era, Math.max(term, latest.term()), entry.max(latest.entry()))
            : new Promise(era, term, entry);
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
  public synchronized void inherit(long era, long term, Position entry) {
    make(era, term, entry);
    if (!whole) {
      whole = true;
      told = links.promise(latest.encode());
    }
  }

  public synchronized Promise latest() {
    return latest;
  }
}
