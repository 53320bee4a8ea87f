package org.highwater.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/**
 * Follows answers across coordinators, each answer once and in the log's order, until closed.
 *
 * <p>A stream is one thread in a blocking read, and silence is that read's timeout. So a slow
 * listener or a pause of this process never looks like a dead coordinator, as it would to a timer.
 * {@code java.net.http} has no such timeout, hence the older API.
 */
public final class AnswerStream implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 * 1024;

  /** Every answer is longer than this. */
  private static final int COMMENT_BYTES = 100;

  private final ClientSettings settings;
  private final @Nullable SSLContext tls;
  private final ClusterPin cluster;
  private final CoordinatorOrder order;
  private final String path;
  private final AnswerListener listener;
  private final Thread thread;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** When each first said so, since the stream was last served. */
  private final Map<URI, Long> ofOtherClusters = new HashMap<>();

  private volatile @Nullable String lastEventId;
  private volatile boolean closed;

  private int failuresInARow;
  private long readAtMs;

  /** A coordinator of the nearest site, for which the stream has just left a far one. */
  private Optional<URI> nearer = Optional.empty();

  AnswerStream(
      ClientSettings settings,
      @Nullable SSLContext tls,
      ClusterPin cluster,
      CoordinatorOrder order,
      Supplier<List<URI>> firstOrder,
      StreamStart start,
      AnswerListener listener) {
    this.settings = settings;
    this.tls = tls;
    this.cluster = cluster;
    this.order = order;
    this.path = start.path();
    this.lastEventId = start.lastEventId();
    this.listener = listener;
    this.thread = new Thread(() -> run(firstOrder.get()), "highwater-stream");
    thread.setDaemon(true);
  }

  AnswerStream start() {
    thread.start();
    return this;
  }

  /** The position after the last answer that the listener has dealt with; null before any. */
  public @Nullable String lastEventId() {
    return lastEventId;
  }

  /**
   * Completes after {@link #close}. Fails with a {@link ProblemException} if the stream cannot go
   * on (a revoked token, a position past retention, another cluster), or with what the listener
   * threw.
   */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  /** Does not wait: a call of the listener that has begun may end later. See {@link #ended}. */
  @Override
  public void close() {
    closed = true;
  }

  private void run(List<URI> firstOrder) {
    int count = firstOrder.size();
    Deque<URI> untried = new ArrayDeque<>(firstOrder);
    try {
      while (!closed) {
        URI coordinator = untried.remove();
        String why = follow(coordinator, failuresInARow / count);
        if (nearer.isPresent()) {
          untried = new ArrayDeque<>(order.from(nearer.get()));
          nearer = Optional.empty();
        } else if (!closed) {
          order.onFailure(coordinator);
          if (failuresInARow == 0 || untried.isEmpty()) {
            untried = new ArrayDeque<>(order.from(coordinator));
            untried.add(untried.remove());
          }
          listener.onLost(coordinator, String.valueOf(why));
          if (++failuresInARow % count == 0) {
            Thread.sleep(Failover.pauseMs(failuresInARow / count - 1));
          }
        }
      }
      ended.complete(null);
    } catch (InterruptedException | RuntimeException | Error e) {
      ended.completeExceptionally(e);
    }
  }

  /** Returns why this coordinator stopped serving. */
  private @Nullable String follow(URI coordinator, int failedRounds) {
    // If no coordinator at all is quick enough, the network is slow, and hurrying does not help.
    int timeoutMs = (int) settings.idleTimeout().toMillis() << Math.min(failedRounds / 2, 3);
    HttpURLConnection connection = null;
    try {
      connection = connect(coordinator, timeoutMs);
      int status = connection.getResponseCode();
      if (status != 200) {
        return refusal(coordinator, status, connection.getErrorStream());
      }
      if (!cluster.accepts(connection.getHeaderField(ClusterPin.HEADER))) {
        return ClusterPin.MISMATCH;
      }
      ofOtherClusters.clear();
      read(coordinator, connection.getInputStream());
      return "it ended the stream";
    } catch (SocketTimeoutException e) {
      return "silent for " + timeoutMs + " ms";
    } catch (IOException e) {
      return Failover.describe(e);
    } finally {
      if (connection != null) {
        connection.disconnect();
      }
    }
  }

  private HttpURLConnection connect(URI coordinator, int timeoutMs) throws IOException {
    var connection = (HttpURLConnection) URI.create(coordinator + path).toURL().openConnection();
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls.getSocketFactory());
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(timeoutMs);
    connection.setReadTimeout(timeoutMs);
    connection.setRequestProperty("Authorization", "Bearer " + settings.token());
    connection.setRequestProperty("Accept", "text/event-stream");
    cluster.id().ifPresent(id -> connection.setRequestProperty(ClusterPin.HEADER, id));
    if (lastEventId != null) {
      connection.setRequestProperty("Last-Event-ID", lastEventId);
    }
    return connection;
  }

  /** A stream limit may be counting a connection that this stream has just left, so is retried. */
  private @Nullable String refusal(URI coordinator, int status, InputStream body)
      throws IOException {
    byte[] bytes = body == null ? new byte[0] : body.readNBytes(BUFFER_BYTES);
    ProblemException problem = new Reply(coordinator, status, bytes).problem();
    boolean isFinal =
        status == ClusterPin.OTHER_CLUSTER
            ? isClusterGone(coordinator)
            : status >= 200 && status < 500 && status != 429;
    if (isFinal) {
      throw problem;
    }
    return problem.getMessage();
  }

  /** Those that do not reply may yet be of this stream's cluster, so they get a request's time. */
  private boolean isClusterGone(URI ofAnother) {
    long firstNanos = ofOtherClusters.computeIfAbsent(ofAnother, unused -> System.nanoTime());
    return ofOtherClusters.keySet().containsAll(settings.coordinators())
        || System.nanoTime() - firstNanos > settings.totalTimeout().toNanos();
  }

  private void read(URI coordinator, InputStream in) throws IOException {
    EventParser parser = new EventParser((id, data) -> deliver(coordinator, id, data));
    byte[] buffer = new byte[BUFFER_BYTES];
    int length;
    for (long reads = 0; !closed && (length = in.read(buffer)) >= 0; reads++) {
      readAtMs = System.currentTimeMillis();
      if (reads == 0) {
        listener.onConnected(coordinator);
      } else {
        failuresInARow = 0; // Not at the first read: a greeting and a hang-up must still back off.
      }
      parser.accept(buffer, length);
      // A move is cheapest between two epochs' answers, when only a comment line has come.
      nearer = length < COMMENT_BYTES ? order.nearerThan(coordinator) : Optional.empty();
      if (nearer.isPresent()) {
        return;
      }
    }
  }

  private void deliver(URI coordinator, @Nullable String id, @Nullable SplitAnswer data) {
    if (closed) {
      return;
    }
    String position = id == null ? lastEventId : id;
    if (data != null) {
      listener.onAnswer(new AnswerEvent(position, data, readAtMs, coordinator));
    }
    lastEventId = position;
  }
}
