package org.highwater.lab.compare;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.compare.SampleExporter.Datagram;

/** Sends all switches' samples to a collector in real time. Each epoch is prepared ahead. */
final class SampleFeed {
  private static final int UDP_AND_IP_BYTES = 28;

  private final Sampling sampling;
  private final List<SampleExporter> exporters;
  private final Map<List<Long>, Integer> bytesBySwitchAndSecond = new HashMap<>();
  private long payloadBytes;

  @SuppressWarnings("NullAway.Init")
  private FutureTask<Void> sending;

  SampleFeed(Sampling sampling, int switches) {
    this.sampling = sampling;
    this.exporters =
        IntStream.range(0, switches)
            .mapToObj(id -> new SampleExporter(id, sampling.oneIn(id)))
            .toList();
  }

  void start(InetSocketAddress collector, long firstEpoch, long lastEpoch) {
    sending =
        new FutureTask<>(
            () -> {
              run(collector, firstEpoch, lastEpoch);
              return null;
            });
    Thread thread = new Thread(sending, "sample-feed");
    thread.setDaemon(true);
    thread.start();
  }

  void await() throws IOException, InterruptedException {
    try {
      sending.get();
    } catch (ExecutionException e) {
      throw new IOException("sending samples failed", e.getCause());
    }
  }

  private void run(InetSocketAddress collector, long firstEpoch, long lastEpoch)
      throws IOException, InterruptedException {
    try (DatagramChannel socket = DatagramChannel.open()) {
      for (SampleExporter exporter : exporters) {
        Datagram announcement = exporter.announcement(System.currentTimeMillis());
        socket.send(ByteBuffer.wrap(announcement.bytes()), collector);
        Thread.sleep(1);
      }
      CompletableFuture<List<Datagram>> next = prepare(firstEpoch);
      for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
        List<Datagram> datagrams = requireNonNull(next).join();
        WallClock.until(Epochs.startMs(epoch));
        next = epoch < lastEpoch ? prepare(epoch + 1) : null;
        for (Datagram datagram : datagrams) {
          WallClock.until(datagram.atMs());
          socket.send(ByteBuffer.wrap(datagram.bytes()), collector);
          payloadBytes += datagram.bytes().length;
          bytesBySwitchAndSecond.merge(
              List.of((long) datagram.device(), datagram.atMs() / 1000),
              datagram.bytes().length + UDP_AND_IP_BYTES,
              Integer::sum);
        }
      }
    }
  }

  long payloadBytes() {
    return payloadBytes;
  }

  /** Of one switch in one second of the clock, with the headers of UDP and IP. */
  int peakBytesPerSecond() {
    return bytesBySwitchAndSecond.values().stream().max(Integer::compare).orElse(0);
  }

  private CompletableFuture<List<Datagram>> prepare(long epoch) {
    return CompletableFuture.supplyAsync(
        () ->
            IntStream.range(0, exporters.size())
                .parallel()
                .boxed()
                .flatMap(
                    id -> {
                      sampling.play(id, epoch, exporters.get(id)::add);
                      return exporters.get(id).take().stream();
                    })
                .sorted(Comparator.comparingLong(Datagram::atMs))
                .toList());
  }
}
