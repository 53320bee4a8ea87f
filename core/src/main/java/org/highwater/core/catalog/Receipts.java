package org.highwater.core.catalog;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The log's side of the exchange of {@link Receipt}s with switches. No method blocks. */
public interface Receipts {
  /** Of a log that neither gives nor needs any. */
  Receipts NONE = new Receipts() {};

  /** For the last entry that this node knows to be committed. */
  default Receipt latest() {
    return Receipt.NONE;
  }

  /** Whether that receipt is for an entry of this cluster that this node has not committed. */
  default boolean lacks(Receipt shown) {
    return shown.isBeyond(latest());
  }

  /** Whether this log's key made that receipt. A switch may have made up any other. */
  default boolean isGenuine(Receipt shown) {
    return false;
  }

  default Optional<Receipt> lackedAmong(List<Receipt> shown) {
    return shown.stream().filter(this::lacks).findFirst();
  }

  /** Completes when {@link #latest} covers all that was committed before the call. */
  default CompletableFuture<Void> catchUp() {
    return CompletableFuture.completedFuture(null);
  }

  /** Call it often, from when the switches can connect. */
  default void onListening() {}

  /** That switch, with that certificate, holds these receipts, which may be none. */
  default void onShown(int device, BigInteger serial, List<Receipt> held) {}

  /** That switch holds a receipt for what this log lacks, so this process must serve no more. */
  default void onOutrun(int device) {}
}
