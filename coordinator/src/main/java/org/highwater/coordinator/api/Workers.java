package org.highwater.coordinator.api;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.highwater.coordinator.api.call.Work;
import org.highwater.state.message.Token;
import org.highwater.wire.process.FatalErrors;

/**
 * The threads that run endpoints. Each token may occupy only a few, and so may all callers without
 * a token together; their other requests wait behind their own. A connection has one request here
 * at most, and withdraws it when it closes, so the limit on connections bounds the queues.
 */
final class Workers implements AutoCloseable {

  /** Only scrapes and the console's files need none. */
  private static final int THREADS_WITHOUT_TOKEN = 1;

  /** A task that was submitted. */
  final class Waiting {
    private final String id;
    private final Caller caller;
    private final Runnable task;

    private Waiting(String id, Caller caller, Runnable task) {
      this.id = id;
      this.caller = caller;
      this.task = task;
    }

    /** False if it has begun, or was withdrawn before. */
    boolean withdraw() {
      return Workers.this.withdraw(id, caller, task);
    }

    /** False also if it waits only for an idle thread to wake. */
    boolean withdrawIfBehindOthers() {
      synchronized (Workers.this) {
        return (caller.waiting.contains(task) || turns > threads.getCorePoolSize()) && withdraw();
      }
    }
  }

  private static final class Caller {
    final Set<Runnable> waiting = new LinkedHashSet<>();
    int running;
  }

  private final Map<String, Caller> callers = new HashMap<>();

  /**
   * Each task that has had its caller's turn and waits for a thread, with its entry in that queue.
   */
  private final Map<Runnable, Runnable> queued = new HashMap<>();

  private final ThreadPoolExecutor threads;
  private final Runnable inBacklog;
  private final int perToken;
  private final int perUnlimitedToken;

  /** The tasks that have had their caller's turn, and have not ended. */
  private int turns;

  private Workers(String name, int count, int perToken, int perUnlimitedToken, Runnable inBacklog) {
    this.inBacklog = inBacklog;
    this.perToken = perToken;
    this.perUnlimitedToken = perUnlimitedToken;
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true, Thread.NORM_PRIORITY + 2),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * @param inBacklog runs before a change of queries if others are waiting for a thread, and may
   *     block
   */
  static Workers of(Work work, Runnable inBacklog) {
    return switch (work) {
      // Chosen, not measured: endpoints mostly wait for the log, so there are more threads than
      // cores. The console's four follow-ups go at once, and 16 tokens occupy every thread.
      case GENERAL -> new Workers("api-worker", 64, 4, 64, () -> {});
      // These commands share the log with answers, so a rush of them waits here and not there.
      // Eight at once were measured to delay no answer: see journal/isolation-between-users.md.
      case PLANNING -> new Workers("api-planner", 8, 2, 6, inBacklog);
      case CANCELLING -> new Workers("api-canceller", 6, 2, 4, inBacklog);
      // Two drafts at once would spoil each other.
      case DRAFTING -> new Workers("api-drafter", 1, 1, 1, inBacklog);
      // The largest list takes some 100 MB while it is read.
      case PARSING -> new Workers("api-parser", 1, 1, 1, () -> {});
      // These bound the memory of replies that are being built: 16 MB of text for a list and 24 MB
      // for a scrape or a history, each in a few copies.
      case WRITING -> new Workers("api-writer", 4, 2, 3, () -> {});
      case LISTING -> new Workers("api-lister", 1, 1, 1, () -> {});
      // A percentile may take 250 MB while it is computed.
      case SERIES -> new Workers("api-series", 2, 1, 2, () -> {});
      case SCRAPING -> new Workers("api-scraper", 2, 1, 2, () -> {});
    };
  }

  /**
   * @param token null for an endpoint that needs none
   */
  synchronized Waiting submit(Token token, Runnable task) {
    String id = token == null ? "" : token.getId();
    Caller caller = callers.computeIfAbsent(id, first -> new Caller());
    int most =
        token == null ? THREADS_WITHOUT_TOKEN : token.getUnlimited() ? perUnlimitedToken : perToken;
    if (caller.running < most) {
      caller.running++;
      start(id, task);
    } else {
      caller.waiting.add(task);
    }
    return new Waiting(id, caller, task);
  }

  private synchronized boolean withdraw(String id, Caller caller, Runnable task) {
    Runnable entry = queued.remove(task);
    if (entry != null && threads.remove(entry)) {
      startNext(id);
      return true;
    }
    return caller.waiting.remove(task);
  }

  private void start(String id, Runnable task) {
    turns++;
    Runnable entry = () -> run(id, task);
    queued.put(task, entry);
    threads.execute(entry);
  }

  private void run(String id, Runnable task) {
    synchronized (this) {
      queued.remove(task);
    }
    try {
      if (!threads.getQueue().isEmpty() && threads.getActiveCount() == threads.getCorePoolSize()) {
        inBacklog.run();
      }
      FatalErrors.runIsolated(task);
    } finally {
      startNext(id);
    }
  }

  private synchronized void startNext(String id) {
    turns--;
    Caller caller = callers.get(id);
    if (!requireNonNull(caller).waiting.isEmpty()) {
      Runnable next = caller.waiting.iterator().next();
      caller.waiting.remove(next);
      start(id, next);
    } else if (--caller.running == 0) {
      callers.remove(id);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
