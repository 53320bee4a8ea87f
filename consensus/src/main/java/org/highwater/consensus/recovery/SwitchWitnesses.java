package org.highwater.consensus.recovery;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;

/**
 * Keeps the receipts that each switch last showed, for roll calls. Only the cluster can make a
 * genuine one, so the furthest genuine receipt counts, whichever switch shows it. No I/O. Safe for
 * any thread.
 */
public final class SwitchWitnesses implements Witnesses, Receipts {
  private record Shown(int device, BigInteger serial, List<Receipt> held) {}

  private final Receipts log;
  private final IntSupplier nonce;
  private final Supplier<Optional<ReceiptKey>> key;
  private final Predicate<BigInteger> revoked;
  private final Clock clock;
  private final Map<Integer, Shown> byDevice = new HashMap<>();
  private volatile Optional<Integer> outrunBy = Optional.empty();
  private long listenedMs;
  private long listenedAtMs;

  /**
   * @param log answers the questions about this node's log
   * @param nonce completes a {@linkplain ClusterIdentity#derived derived} id, or is 0
   * @param key gives the key of the log on this disk, if that has one
   */
  public SwitchWitnesses(
      Receipts log,
      IntSupplier nonce,
      Supplier<Optional<ReceiptKey>> key,
      Predicate<BigInteger> revoked,
      Clock clock) {
    this.log = log;
    this.nonce = nonce;
    this.key = key;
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
  public boolean isGenuine(Receipt shown) {
    return key.get().filter(own -> own.hasSealed(shown)).isPresent();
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
  public void onOutrun(int device) {
    outrunBy = Optional.of(device);
  }

  /** A switch that has shown the running log to be an old one. */
  public Optional<Integer> outrunBy() {
    return outrunBy;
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
    // A log that has no key yet heeds every receipt, since a needless wait is better than a loss.
    boolean isBeingUpgraded = key.get().isEmpty();
    Testimony furthest = believed.isEmpty() ? Testimony.SILENCE : Testimony.NO_OBJECTION;
    for (Shown one : believed) {
      for (Receipt held : one.held()) {
        LogPosition entry = new LogPosition(held.term(), held.index());
        if (held.cluster() == id
            && !furthest.saved().reaches(entry)
            && (isBeingUpgraded || isGenuine(held))) {
          furthest = new Testimony(true, entry, one.device());
        }
      }
    }
    return Optional.of(furthest);
  }

  private synchronized boolean hasListened() {
    return listenedMs >= TimeBudget.SWITCH_WAIT_MS;
  }

  private synchronized List<Shown> shown() {
    return List.copyOf(byDevice.values());
  }
}
