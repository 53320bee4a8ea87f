package org.highwater.state.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.wire.disk.DurableFiles;

/**
 * The steps that the log has applied, and that are not yet in this coordinator's files. The log
 * never waits for those files. Instead a snapshot includes these few steps, so each is durable
 * somewhere at all times. Safe for any thread.
 */
public final class UnwrittenSteps {
  /** While so much waits, this coordinator proposes no more. The log then keeps the panes. */
  private static final long BACKLOG_BYTES = 32 << 20;

  /** Beyond this, steps are dropped. They are fetched from the leader once the disk works again. */
  private static final long MAX_BYTES = 4 * BACKLOG_BYTES;

  private static final String SNAPSHOT_FILE = "steps.pb";

  private final Map<StepId, StoredStep> waiting = new LinkedHashMap<>();
  private long bytes;
  private long dropped;

  public synchronized void add(StoredStep step) {
    if (bytes > MAX_BYTES) {
      dropped++;
    } else if (waiting.putIfAbsent(step.getId(), step) == null) {
      bytes += step.getSerializedSize();
    }
  }

  public synchronized List<StoredStep> all() {
    return List.copyOf(waiting.values());
  }

  synchronized void remove(StoredStep step) {
    StoredStep removed = waiting.remove(step.getId());
    bytes -= removed == null ? 0 : removed.getSerializedSize();
  }

  public synchronized boolean hasBacklog() {
    return bytes > BACKLOG_BYTES;
  }

  public synchronized long dropped() {
    return dropped;
  }

  public void saveTo(Path snapshot) throws IOException {
    List<StoredStep> steps = all();
    if (!steps.isEmpty()) {
      DurableFiles.write(
          snapshot.resolve(SNAPSHOT_FILE),
          HistoryPage.newBuilder().addAllSteps(steps).build().toByteArray());
    }
  }

  /** Adds to those that wait already. */
  public void loadFrom(Path snapshot) throws IOException {
    Path file = snapshot.resolve(SNAPSHOT_FILE);
    if (Files.exists(file)) {
      HistoryPage.parseFrom(Files.readAllBytes(file)).getStepsList().forEach(this::add);
    }
  }
}
