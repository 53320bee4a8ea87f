package org.highwater.lab.bench.drive;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;

/**
 * A benchmark's fault: coordinators are killed just before a close, and return 6 s later. Each kill
 * strikes an aggregator, so a leader that takes no reports is lost together with one. Or a whole
 * site is cut off at that moment, for 25 s.
 */
public enum CoordinatorLoss {
  /** The log's leader. */
  KILL_LEADER(true, 0),
  /** One that does not lead. */
  KILL_ONE(false, 1),
  /** The leader and one more. */
  KILL_TWO(true, 1),
  /** The leader's site, with its switches. */
  LOSE_SITE(true, 0);

  /** The victims then hold nearly a whole epoch's reports, and the close finds them unsuspected. */
  private static final int BEFORE_CLOSE_MS = 50;

  private static final int AWAY_MS = 6_000;
  private static final int SITE_AWAY_EPOCHS = 5;
  private static final int EPOCHS_BEFORE = 3;

  /** Long enough for the victims to start, and for their switches to move back to them. */
  private static final int EPOCHS_AFTER = 8;

  private final boolean killsLeader;
  private final int followers;

  CoordinatorLoss(boolean killsLeader, int followers) {
    this.killsLeader = killsLeader;
    this.followers = followers;
  }

  /** The fewest voters that keep a majority through it. */
  public int votersNeeded() {
    return 2 * (followers + (killsLeader ? 1 : 0)) + 1;
  }

  /**
   * Waits for its moment, and returns when the victims are back.
   *
   * @param fromEpoch the first of the storm, or else of the measurement
   */
  public Outage strike(
      Cluster cluster, HighwaterClient client, long fromEpoch, Consumer<String> progress)
      throws IOException, InterruptedException {
    long epoch = Math.max(fromEpoch + EPOCHS_BEFORE, WallClock.epoch() + 1);
    long killMs = Epochs.closeMs(epoch) - BEFORE_CLOSE_MS;
    WallClock.until(killMs - 1_000);
    JsonNode status = client.call(Request.get("/v1/status"));
    List<String> aggregators =
        status
            .path("coordinators")
            .valueStream()
            .filter(member -> member.path("aggregator").asBoolean())
            .map(member -> member.path("name").asText())
            .toList();
    String leader = status.path("leader").asText();
    List<String> names = cluster.coordinators().stream().map(LabProcess::name).toList();
    if (!names.contains(leader)) {
      throw new IOException("the log had no leader when " + this + " was due");
    }
    if (this == LOSE_SITE) {
      List<String> site = cluster.siteOf(leader);
      WallClock.until(killMs);
      cluster.cut(site, false);
      progress.accept("cut off %s in epoch %d, while %s led".formatted(site, epoch, leader));
      long backEpoch = epoch + SITE_AWAY_EPOCHS;
      WallClock.until(Epochs.closeMs(backEpoch) - BEFORE_CLOSE_MS);
      cluster.heal();
      return new Outage(cluster.switchesOf(site), epoch, backEpoch, backEpoch + EPOCHS_AFTER);
    }
    String[] victims =
        Stream.concat(
                Stream.of(leader).filter(_ -> killsLeader),
                aggregators.stream()
                    .filter(name -> !name.equals(leader))
                    .limit(followers + (killsLeader && !aggregators.contains(leader) ? 1L : 0L)))
            .toArray(String[]::new);
    WallClock.until(killMs);
    cluster.kill(victims);
    progress.accept(
        "killed %s in epoch %d, while %s led".formatted(List.of(victims), epoch, leader));
    WallClock.until(killMs + AWAY_MS);
    cluster.restart(victims);
    return Outage.ofCoordinators(epoch + EPOCHS_AFTER);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
