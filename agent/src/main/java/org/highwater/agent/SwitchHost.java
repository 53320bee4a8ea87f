package org.highwater.agent;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.time.Clock;
import org.highwater.traffic.TraceException;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.link.TlsConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one or many switches in this process, on real sockets. Each stays on one thread; they share
 * only the threads and the compiled plan.
 */
public final class SwitchHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchHost.class);

  /** Thousands of handshakes at once would only make each other time out. Chosen by judgement. */
  private static final int START_GAP_MS = 8;

  /** Threads that a switch may start beside its own. A full link may take four cores. */
  public static final int MAX_HELPERS = 3;

  private final EventLoopGroup threads;
  private final Clock clock;
  private final PlanCompiler compiler = new PlanCompiler();
  private final ConnectionLog dials = new ConnectionLog();
  private final CompletableFuture<Throwable> allStopped = new CompletableFuture<>();
  private final AtomicInteger running;

  private SwitchHost(int switches, int threadCount, Clock clock) {
    threads = new MultiThreadIoEventLoopGroup(threadCount, KernelSockets.handlers());
    running = new AtomicInteger(switches);
    this.clock = clock;
  }

  public static SwitchHost start(List<SwitchSettings> switches, int threads) throws IOException {
    return start(switches, threads, Clock.SYSTEM);
  }

  /** Switches are dealt to the threads in turn, by their ids. */
  public static SwitchHost start(List<SwitchSettings> switches, int threads, Clock clock)
      throws IOException {
    List<SslContext> contexts = new ArrayList<>();
    List<KnownRevocations> revocations = new ArrayList<>();
    for (SwitchSettings settings : switches) {
      contexts.add(settings.credentials().clientContext());
      revocations.add(new KnownRevocations(settings.revocationsFile(), settings.revokedSerials()));
    }
    SwitchHost host = new SwitchHost(switches.size(), threads, clock);
    int cores = Runtime.getRuntime().availableProcessors();
    SecureRandom secrets = new SecureRandom();
    List<EventLoop> loops = Stream.generate(host.threads::next).limit(threads).toList();
    for (int i = 0; i < switches.size(); i++) {
      EventLoop thread = loops.get(switches.get(i).id() % threads);
      Switch node = host.create(switches.get(i), contexts.get(i), thread, secrets.nextLong());
      node.keepRevocationsIn(revocations.get(i));
      // Packed switches have one another to keep the cores busy.
      if (switches.size() == 1 && cores > 1) {
        node.allowHelpers(Math.min(MAX_HELPERS, cores - 1));
      }
      host.schedule(node, switches.get(i).id(), thread, (long) START_GAP_MS * (i / threads));
    }
    return host;
  }

  private Switch create(SwitchSettings settings, SslContext tls, EventLoop thread, long seed) {
    SocketCounter counter = new SocketCounter();
    Connection.Dialer dialer =
        (address, listener) ->
            new TlsConnection(listener, thread)
                .dial(address, tls, thread, pipeline -> pipeline.addLast(counter))
                .whenDialled(() -> dials.reached(address), cause -> dials.failed(address, cause));
    return new Switch(
        settings.id(),
        settings.coordinators(),
        settings.source(),
        dialer,
        counter,
        compiler,
        clock,
        new SplittableRandom(seed));
  }

  private void schedule(Switch node, int id, EventLoop thread, long pauseMs) {
    if (!thread.isShuttingDown()) {
      // Even with no pause, a scheduled task lets the sockets and the other switches go first.
      thread.schedule(() -> poll(node, id, thread), pauseMs, TimeUnit.MILLISECONDS);
    }
  }

  private void poll(Switch node, int id, EventLoop thread) {
    try {
      schedule(node, id, thread, node.poll());
    } catch (RuntimeException | Error e) {
      node.close();
      if (running.decrementAndGet() == 0) {
        allStopped.complete(e);
      } else if (e instanceof TraceException) {
        LOG.error("Switch {} stopped: {}", id, e.getMessage());
      } else {
        LOG.error("Switch {} stopped", id, e);
      }
    }
  }

  /** Waits until every switch has stopped, and returns what stopped the last one. */
  public Throwable awaitFailure() {
    return allStopped.join();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
