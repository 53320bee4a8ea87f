package org.highwater.consensus.recovery;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;

/**
 * Keeps the receipt that each switch last showed. It goes by their median, so one stolen key among
 * three switches neither stops a start nor hides an old log. No I/O. Safe for any thread.
 */
public final class SwitchWitnesses implements Witnesses, Receipts {
  private record Shown(int device, BigInteger serial, List<Receipt> held) {}

  private record Saved(int device, LogPosition entry) {}

  private final Receipts log;
  private final IntSupplier nonce;
  private final Predicate<BigInteger> revoked;
  private final Clock clock;
  private final Map<Integer, Shown> byDevice = new HashMap<>();
  private volatile boolean isOutrun;
  private long listenedMs;
  private long listenedAtMs;

  /**
   * @param log answers the questions about this node's log
   * @param nonce completes a {@linkplain ClusterIdentity#derived derived} id, or is 0
   */
  public SwitchWitnesses(
      Receipts log, IntSupplier nonce, Predicate<BigInteger> revoked, Clock clock) {
    this.log = log;
    this.nonce = nonce;
    this.revoked = revoked;
    this.clock = clock;
    listenedAtMs = clock.monotonicMs();
  }

  @Override
  public Receipt latest() {
    return log.latest();
  }

  @Override
  public boolean lacks(Receipt shown) {
    return log.lacks(shown);
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return log.catchUp();
  }

  /** Time in which this process stood still does not count. */
  @Override
  public synchronized void onListening() {
    long nowMs = clock.monotonicMs();
    listenedMs += Math.clamp(nowMs - listenedAtMs, 0, TimeBudget.SWITCH_HEARTBEAT_MS);
    listenedAtMs = nowMs;
  }

  @Override
  public synchronized void onShown(int device, BigInteger serial, List<Receipt> held) {
    byDevice.put(device, new Shown(device, serial, held));
  }

  @Override
  public void onOutrun() {
    isOutrun = true;
  }

  public boolean isOutrun() {
    return isOutrun;
  }

  @Override
  public Optional<Testimony> about(ClusterIdentity cluster) {
    long id = cluster.shownId(nonce.getAsInt());
    if (id == 0 && cluster.isDerived()) {
      // A log that has yet to draw its id has given no receipts.
      return Optional.of(Testimony.NO_OBJECTION);
    }
    if (!hasListened()) {
      return Optional.empty();
    }
    List<Shown> believed = shown().stream().filter(one -> !revoked.test(one.serial())).toList();
    List<Saved> receipts =
        believed.stream()
            .flatMap(
                one ->
                    one.held().stream()
                        .filter(held -> held.cluster() == id)
                        .limit(1)
                        .map(
                            held ->
                                new Saved(
                                    one.device(), new LogPosition(held.term(), held.index()))))
            .sorted(Comparator.comparing(Saved::entry))
            .toList();
    if (receipts.isEmpty()) {
      return Optional.of(believed.isEmpty() ? Testimony.SILENCE : Testimony.NO_OBJECTION);
    }
    Saved median = receipts.get((receipts.size() - 1) / 2);
    return Optional.of(new Testimony(true, receipts.size(), median.entry(), median.device()));
  }

  private synchronized boolean hasListened() {
    return listenedMs >= TimeBudget.SWITCH_WAIT_MS;
  }

  private synchronized List<Shown> shown() {
    return List.copyOf(byDevice.values());
  }
}
