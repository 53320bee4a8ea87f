package org.highwater.lab.live;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;

/**
 * Sends a workload's samples as sFlow to ports on loopback, router n from 127.1.0.0 plus n. Each
 * router repeats its first second, since generating traffic costs far more than collecting it.
 */
public final class SflowFleet {
  private static final int LOOP_MS = 1_000;
  private static final int STEP_MS = 5;

  /** So many take about a third of a core. */
  private static final int ROUTERS_A_THREAD = 500;

  private static final class Router {
    private final SflowAgent agent;
    private final List<RecordBatch> samples = new ArrayList<>();
    private int batch;
    private int row;
    private long loopStartMs;

    Router(Workload workload, int id, int[] ports) throws IOException {
      DatagramChannel socket = DatagramChannel.open().bind(new InetSocketAddress(addressOf(id), 0));
      List<InetSocketAddress> listeners =
          IntStream.of(ports)
              .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
              .toList();
      agent =
          new SflowAgent(
              message -> {
                for (InetSocketAddress listener : listeners) {
                  socket.send(message.duplicate().flip(), listener);
                }
              },
              workload.profile().samplingRate());
      long endMs = Epochs.startMs(workload.startEpoch()) + LOOP_MS;
      try (RecordSource source = workload.source(id)) {
        RecordBatch read;
        do {
          read = new RecordBatch();
          source.read(read);
          while (read.size > 0 && read.timeMs[read.size - 1] >= endMs) {
            read.size--;
          }
          if (read.size > 0) {
            samples.add(read);
          }
        } while (read.isFull());
      }
    }

    void sendUntil(long elapsedMs) throws IOException {
      while (!samples.isEmpty()
          && loopStartMs + samples.get(batch).timeMs[row] % LOOP_MS <= elapsedMs) {
        RecordBatch next = samples.get(batch);
        agent.add(next, row, (int) (next.bytes[row] / next.packets[row]));
        if (++row == next.size) {
          row = 0;
          batch = (batch + 1) % samples.size();
          loopStartMs += batch == 0 ? LOOP_MS : 0;
        }
      }
    }
  }

  private SflowFleet() {}

  public static String addressOf(int router) {
    return "127.1." + (router >> 8) + "." + (router & 0xff);
  }

  /** Runs until it is interrupted, or a router cannot send. */
  public static void send(Workload workload, int... ports)
      throws IOException, InterruptedException, ExecutionException {
    List<Router> routers = new ArrayList<>();
    for (int id = 0; id < workload.switches(); id++) {
      routers.add(new Router(workload, id, ports));
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<Void> ended = new ExecutorCompletionService<>(threads);
      for (List<Router> group :
          routers.stream().gather(Gatherers.windowFixed(ROUTERS_A_THREAD)).toList()) {
        var unused = ended.submit(() -> send(group));
      }
      ended.take().get();
    } finally {
      threads.shutdownNow();
    }
  }

  private static Void send(List<Router> routers) throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    while (true) {
      for (Router router : routers) {
        router.sendUntil(System.currentTimeMillis() - startMs);
      }
      Thread.sleep(STEP_MS);
    }
  }
}
