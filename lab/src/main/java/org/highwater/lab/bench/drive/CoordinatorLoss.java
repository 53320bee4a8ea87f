package org.highwater.lab.bench.drive;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;

/**
 * A benchmark's fault: coordinators are killed just before a close, and return 6 s later. Each kill
 * strikes an aggregator, so a leader that takes no reports is lost together with one. Or a whole
 * site is cut off at that moment, for about 25 s.
 */
public enum CoordinatorLoss {
  /** The log's leader. */
  KILL_LEADER(true, 0),
  /** One that does not lead. */
  KILL_ONE(false, 1),
  /** The leader and one more. */
  KILL_TWO(true, 1),
  /** The leader's site, with its switches. */
  LOSE_SITE(true, 0),
  /** The leader's site for 27 s, and later all coordinators for 4 s. */
  CUT_THEN_KILL_ALL(true, 0);

  /** The victims then hold nearly a whole epoch's reports, and the close finds them unsuspected. */
  private static final int BEFORE_CLOSE_MS = 50;

  private static final int AWAY_MS = 6_000;
  private static final int SITE_AWAY_EPOCHS = 5;
  private static final int EPOCHS_BEFORE = 3;
  private static final int CUT_MS = 27_000;
  private static final int ALL_AWAY_MS = 4_000;

  /** The kill comes a sixth of the run after the cut's end, and no sooner than this. */
  private static final int FEWEST_EPOCHS_BETWEEN = 4;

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

  public boolean cutsASite() {
    return this == LOSE_SITE || this == CUT_THEN_KILL_ALL;
  }

  /**
   * Waits for its moment, and returns when the victims are back.
   *
   * @param fromEpoch the first of the storm, or else of the measurement
   * @param epochs how many the run measures
   */
  public Outage strike(
      Cluster cluster,
      HighwaterClient client,
      long fromEpoch,
      int epochs,
      Consumer<String> progress)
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
    if (cutsASite()) {
      List<String> site = cluster.siteOf(leader);
      WallClock.until(killMs);
      cluster.cut(site, false);
      progress.accept("cut off %s in epoch %d, while %s led".formatted(site, epoch, leader));
      long backMs = killMs + (this == LOSE_SITE ? SITE_AWAY_EPOCHS * Epochs.LENGTH_MS : CUT_MS);
      WallClock.until(backMs);
      cluster.heal();
      long backEpoch = Epochs.at(backMs);
      DeviceSet away = cluster.switchesOf(site);
      Outage.Span cut = new Outage.Span("the site's cut", killMs, backMs, false);
      if (this == LOSE_SITE) {
        return new Outage(away, epoch, backEpoch, backEpoch + EPOCHS_AFTER, List.of(cut));
      }
      Outage.Span kill =
          killAll(cluster, backEpoch + Math.max(FEWEST_EPOCHS_BETWEEN, epochs / 6), progress);
      return new Outage(
          away, epoch, backEpoch + 1, Epochs.at(kill.untilMs()) + EPOCHS_AFTER, List.of(cut, kill));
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

  private static Outage.Span killAll(Cluster cluster, long epoch, Consumer<String> progress)
      throws IOException, InterruptedException {
    String[] all = cluster.coordinators().stream().map(LabProcess::name).toArray(String[]::new);
    long killMs = Epochs.closeMs(epoch) - BEFORE_CLOSE_MS;
    WallClock.until(killMs);
    cluster.kill(all);
    progress.accept("killed all coordinators in epoch " + epoch);
    WallClock.until(killMs + ALL_AWAY_MS);
    cluster.restart(all);
    cluster.awaitCoordinators();
    long readyMs = System.currentTimeMillis();
    progress.accept("all were ready %.1f s after the kill".formatted((readyMs - killMs) / 1e3));
    return new Outage.Span("the kill of all", killMs, readyMs, true);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
