package org.highwater.traffic.local;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.traffic.capture.CardTotals;
import org.highwater.traffic.capture.MiscountedFrames;
import org.highwater.traffic.decode.Counter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches each softflowd or pmacct that exports from this host for packets that it loses before it
 * counts them, which its exports need not show. Its thread runs only while there is work for it.
 */
public final class LocalProbes {
  static final long LOOK_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(LocalProbes.class);

  /** Is told about the probe behind one sender. */
  public interface Observer {
    /** If it is not softflowd, it is pmacct. */
    void found(boolean isSoftflowd);

    void lost(Counter why);

    /**
     * These frames have passed its cards since the last call. It comes only while they are watched.
     */
    void miscounted(InetSocketAddress sender, Map<MiscountedFrames.Kind, Long> frames);
  }

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          0, Thread.ofPlatform().name("traffic-probes").daemon().factory());

  /** New senders are sought together, since listing the host's processes is slow. */
  private final Map<InetSocketAddress, Observer> unsought = new HashMap<>();

  /** A source that is opened again takes over the watch of the one that it replaces. */
  private final Map<InetSocketAddress, AtomicReference<Observer>> watched =
      new ConcurrentHashMap<>();

  /** If a probe on this host sends from that address, reports its losses until it ends. */
  public synchronized void watch(InetSocketAddress sender, Observer observer) {
    if (unsought.isEmpty()) {
      soon(this::seekSenders);
    }
    unsought.put(sender, observer);
  }

  private synchronized Map<InetSocketAddress, Observer> takeUnsought() {
    Map<InetSocketAddress, Observer> senders = Map.copyOf(unsought);
    unsought.clear();
    return senders;
  }

  private void seekSenders() {
    Map<InetSocketAddress, Observer> senders = takeUnsought();
    for (LocalProcess process : LocalProcess.named("softflowd", "pmacctd")) {
      senders.forEach((sender, observer) -> watchIfSending(process, sender, observer));
    }
  }

  private void watchIfSending(LocalProcess process, InetSocketAddress sender, Observer observer) {
    try {
      if (!sendsFrom(process, sender)) {
        return;
      }
      boolean isSoftflowd = process.read("comm").startsWith("softflowd");
      observer.found(isSoftflowd);
      AtomicReference<Observer> latest =
          watched.computeIfAbsent(sender, unused -> new AtomicReference<>());
      if (latest.getAndSet(observer) == null) {
        Consumer<Counter> onLoss = why -> requireNonNull(latest.get()).lost(why);
        List<Probe> parts = new ArrayList<>(List.of(new Probe(process, CardTotals::of)));
        // pmacct exports from a child of the process that captures, and either may be held up.
        if (process.parent().read("comm").startsWith("pmacctd")) {
          parts.add(new Probe(process.parent(), CardTotals::of));
        }
        parts.forEach(part -> look(part, sender, onLoss));
        Probe capturing = parts.getLast();
        count(
            new MiscountedFrames(capturing.cardIndexes(), isSoftflowd),
            capturing,
            frames -> requireNonNull(latest.get()).miscounted(sender, frames));
      }
    } catch (IOException e) {
      LOG.warn("cannot watch the probe that sends from {}: {}", sender, e.toString());
    }
  }

  private static boolean sendsFrom(LocalProcess process, InetSocketAddress sender)
      throws IOException {
    if (!sender.getAddress().isLoopbackAddress()
        && NetworkInterface.getByInetAddress(sender.getAddress()) == null) {
      return false;
    }
    List<String> sockets =
        Stream.of("net/udp", "net/udp6")
            .flatMap(table -> LocalProcess.SELF.rows(table, 1))
            .filter(socket -> Integer.parseInt(socket[2], 16) == sender.getPort())
            .map(socket -> "socket:[" + socket[13] + "]")
            .toList();
    return process.hasOpen(file -> sockets.contains(Files.readSymbolicLink(file).toString()));
  }

  private void look(Probe probe, InetSocketAddress sender, Consumer<Counter> onLoss) {
    if (!probe.isCapturing()) {
      watched.remove(sender);
      return;
    }
    try {
      Counter loss = probe.look();
      if (loss != null) {
        onLoss.accept(loss);
      }
    } catch (IOException cardIsGone) {
      onLoss.accept(Counter.CARD_DOWN);
    }
    soon(() -> look(probe, sender, onLoss));
  }

  private void count(
      MiscountedFrames frames, Probe probe, Consumer<Map<MiscountedFrames.Kind, Long>> onCount) {
    try {
      if (probe.isCapturing()) {
        onCount.accept(frames.take());
        soon(() -> count(frames, probe, onCount));
        return;
      }
    } catch (IOException e) {
      LOG.warn("cannot watch a probe's card any longer: {}", e.toString());
    }
    frames.close();
  }

  private void soon(Runnable task) {
    var unused = thread.schedule(task, LOOK_MS, MILLISECONDS);
  }
}
