package org.highwater.aggregation.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;

/**
 * Tells an old log from a node that merely lags. A receipt shows the log to be old only if that
 * still lacks its entry after a read of the log's end that began once the receipt had been shown.
 */
final class LaterReceipts {
  private final Receipts log;

  // Each is by switch.
  private Map<Integer, Receipt> unchecked = new HashMap<>();
  private Map<Integer, Receipt> beingChecked = Map.of();
  private final Map<Integer, Receipt> confirmed = new HashMap<>();

  private CompletableFuture<Void> read = CompletableFuture.completedFuture(null);

  LaterReceipts(Receipts log) {
    this.log = log;
  }

  /** That switch's receipt is for an entry that this node lacks. */
  void suspect(int device, Receipt shown) {
    unchecked.put(device, shown);
  }

  /**
   * Call it often. Returns a switch whose genuine receipt shows the log to be old, if there is one.
   */
  OptionalInt check() {
    if (read.isDone()) {
      if (!read.isCompletedExceptionally()) {
        confirmed.putAll(beingChecked);
      }
      beingChecked = unchecked;
      unchecked = new HashMap<>();
      if (!beingChecked.isEmpty()) {
        read = log.catchUp();
      }
    }
    confirmed.values().removeIf(shown -> !log.lacks(shown));
    return confirmed.entrySet().stream()
        .filter(one -> log.isGenuine(one.getValue()))
        .mapToInt(Map.Entry::getKey)
        .findAny();
  }

  boolean isConfirmed(int device) {
    return confirmed.containsKey(device);
  }
}
