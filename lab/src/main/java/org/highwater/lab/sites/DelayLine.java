package org.highwater.lab.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The process that carries packets between a lab's sites. Each direction between two sites has a
 * TUN device, and what the kernel routes into it is handed back half a round trip later. So TCP's
 * own slow start, pacing and recovery all take part. It does what netem does, on kernels that lack
 * that.
 *
 * <p>Each direction carries 10 Gbit/s behind a queue of 50 ms, which also bounds its memory.
 */
public final class DelayLine {
  /** It prints this once packets can pass. */
  public static final String READY = "The delay line is up.";

  private static final double NANOS_PER_BYTE = 0.8;
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(50);
  private static final int REPORT_MS = 5_000;

  private record Held(long dueNanos, byte[] packet) {}

  private final Sites.Path path;
  private final double lossPercent;
  private final TunDevice device;
  private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
  private final AtomicLong carriedBytes = new AtomicLong();
  private final AtomicLong dropped = new AtomicLong();
  private final AtomicLong mostLateNanos = new AtomicLong();

  private DelayLine(Sites.Path path, double lossPercent) throws IOException {
    this.path = path;
    this.lossPercent = lossPercent;
    device = new TunDevice(deviceOf(path));
  }

  /** The name of the device that must exist for a path. */
  public static String deviceOf(Sites.Path path) {
    return "wan" + path.from() + "-" + path.to();
  }

  /** What {@link #main} takes. */
  public static List<String> arguments(Sites sites) {
    List<String> words = new ArrayList<>(List.of("" + sites.count(), "" + sites.lossPercent()));
    sites.roundTripsMs().forEach(ms -> words.add(ms.toString()));
    return words;
  }

  public static void main(String[] words) throws IOException, InterruptedException {
    Sites sites =
        new Sites(
            Integer.parseInt(words[0]),
            List.of(words).stream().skip(2).map(Integer::valueOf).toList(),
            Double.parseDouble(words[1]),
            false);
    List<DelayLine> lines = new ArrayList<>();
    for (Sites.Path path : sites.paths()) {
      lines.add(new DelayLine(path, sites.lossPercent()));
    }
    for (DelayLine line : lines) {
      runForEver(line::takeIn);
      runForEver(line::handBack);
    }
    System.out.println(READY);
    while (true) {
      Thread.sleep(REPORT_MS);
      lines.forEach(DelayLine::report);
    }
  }

  /** A direction that stopped would pass for a cut, so any failure ends the process. */
  private static void runForEver(Callable<Void> loop) {
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                loop.call();
              } catch (Exception | OutOfMemoryError e) {
                System.err.println("The delay line has failed: " + e);
                Runtime.getRuntime().halt(1);
              }
            });
  }

  private Void takeIn() throws IOException {
    SplittableRandom random =
        new SplittableRandom((long) path.from() * Sites.MAX_COUNT + path.to());
    long oneWayNanos = MILLISECONDS.toNanos(path.roundTripMs()) / 2;
    long idleNanos = System.nanoTime();
    while (true) {
      byte[] burst = device.read();
      long nowNanos = System.nanoTime();
      boolean isFull = idleNanos - nowNanos > QUEUE_NANOS;
      for (byte[] packet :
          PacketLoss.survivors(
              burst, () -> countsAsDropped(isFull || random.nextDouble(100) < lossPercent))) {
        idleNanos = Math.max(idleNanos, nowNanos) + (long) (packet.length * NANOS_PER_BYTE);
        held.add(new Held(idleNanos + oneWayNanos, packet));
      }
    }
  }

  private boolean countsAsDropped(boolean isDropped) {
    if (isDropped) {
      dropped.incrementAndGet();
    }
    return isDropped;
  }

  private Void handBack() throws IOException, InterruptedException {
    while (true) {
      Held next = held.take();
      long earlyNanos;
      while ((earlyNanos = next.dueNanos() - System.nanoTime()) > 0) {
        LockSupport.parkNanos(earlyNanos);
      }
      mostLateNanos.accumulateAndGet(-earlyNanos, Math::max);
      if (device.write(next.packet())) {
        carriedBytes.addAndGet(next.packet().length);
      } else {
        dropped.incrementAndGet();
      }
    }
  }

  /**
   * A line that runs late lengthens the round trip, so a run's figures should be read with this.
   */
  private void report() {
    System.out.printf(
        "%s %s to %s: %.1f MB, %d dropped, at most %.1f ms late%n",
        Instant.now(),
        Sites.name(path.from()),
        Sites.name(path.to()),
        carriedBytes.getAndSet(0) / 1e6,
        dropped.getAndSet(0),
        mostLateNanos.getAndSet(0) / 1e6);
  }
}
