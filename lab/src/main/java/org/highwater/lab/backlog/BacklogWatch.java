package org.highwater.lab.backlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Backlog;

/**
 * Reads {@code first_revisable_epoch}, and the memory that holds reports, once in each epoch. An
 * epoch in which no coordinator replies has no reading.
 */
public final class BacklogWatch implements AutoCloseable {
  /** A silent switch may be awaited for ten minutes. Two more cover the lag and the revision. */
  private static final int PATIENCE_MS = 720_000;

  /** Memory is compared between two spans of this length, at the end of the run. */
  private static final int SPAN_MS = 30_000;

  /** By judgement: reports differ from epoch to epoch, and rows come and go. */
  private static final double MOST_GROWTH = 1.25;

  private static final long SLACK_BYTES = 8 << 20;
  private static final String HELD = "highwater_held_report_bytes";

  private final List<URI> apis;
  private final HighwaterClient client;
  private final List<Backlog> readings = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** The most that any coordinator held in each of the run's last two spans; -1 if none said. */
  public record Memory(long earlierBytes, long laterBytes) {
    public static Memory atEndOf(List<Backlog> readings) {
      long endMs = readings.isEmpty() ? 0 : readings.getLast().atMs();
      return new Memory(mostBytes(readings, endMs - SPAN_MS), mostBytes(readings, endMs));
    }

    private static long mostBytes(List<Backlog> readings, long untilMs) {
      return readings.stream()
          .filter(each -> each.atMs() > untilMs - SPAN_MS && each.atMs() <= untilMs)
          .mapToLong(Backlog::heldBytes)
          .reduce(-1, Math::max);
    }

    public boolean isFlat() {
      return earlierBytes >= 0
          && laterBytes >= 0
          && laterBytes <= MOST_GROWTH * earlierBytes + SLACK_BYTES;
    }

    @Override
    public String toString() {
      return "%d MB in the last 30 s, after %d".formatted(laterBytes >> 20, earlierBytes >> 20);
    }
  }

  public BacklogWatch(List<URI> apis, String token) {
    this.apis = apis;
    client =
        HighwaterClient.connect(
            ClientSettings.of(apis, token).withTotalTimeout(Duration.ofSeconds(3)));
    // Late in the epoch, so that it costs the first answers nothing.
    long delayMs =
        Math.floorMod(Epochs.DEADLINE_MS + 500 - System.currentTimeMillis(), Epochs.LENGTH_MS);
    timer.scheduleAtFixedRate(this::read, delayMs, Epochs.LENGTH_MS, TimeUnit.MILLISECONDS);
  }

  /** The first epoch that these readings do not show to be finished. */
  public static long firstRevisableEpoch(List<Backlog> readings) {
    return readings.stream().mapToLong(Backlog::firstRevisableEpoch).reduce(0, Math::max);
  }

  /**
   * Waits until this epoch is finished and memory has had time to show a trend, or until no epoch
   * has been finished for twelve minutes.
   *
   * @return all readings so far
   */
  public List<Backlog> awaitFinished(long epoch, Consumer<String> progress)
      throws InterruptedException {
    long movedMs = System.currentTimeMillis();
    long seen = firstRevisableEpoch(readings);
    for (int turn = 0;
        seen <= epoch && System.currentTimeMillis() < movedMs + PATIENCE_MS;
        turn++) {
      if (turn % 60 == 0) {
        progress.accept(
            "waiting until epoch %d is finished; first_revisable_epoch is %d"
                .formatted(epoch, seen));
      }
      Thread.sleep(1_000);
      long latest = firstRevisableEpoch(readings);
      movedMs = latest > seen ? System.currentTimeMillis() : movedMs;
      seen = latest;
    }
    Thread.sleep(SPAN_MS);
    return List.copyOf(readings);
  }

  private void read() {
    try {
      long first = client.call(Request.get("/v1/status")).path("first_revisable_epoch").asLong();
      long heldBytes = apis.stream().mapToLong(this::heldBytes).reduce(-1, Math::max);
      readings.add(new Backlog(System.currentTimeMillis(), first, heldBytes));
    } catch (HighwaterException _) {
      // The cluster is down, as a fault may have it.
    }
  }

  private long heldBytes(URI api) {
    try {
      return new String(client.sendTo(api, Request.get("/metrics")).body(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(HELD))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
          .reduce(-1, Math::max);
    } catch (HighwaterException _) {
      return -1;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }
}
