package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.submit.RosterKeeper;

/** Exact answers about four switches' traffic, for a rule that changes leader at every answer. */
final class ModelNetwork {
  static final DeviceSet ALL = DeviceSet.parse("0-3");

  /** Stands for many ports that are each too small to be listed. */
  static final int BACKGROUND = 0;

  interface Traffic {
    /** Bytes by port. */
    Map<Integer, Long> at(int device, long epoch);
  }

  final AlertRule.Builder rule =
      AlertRule.newBuilder()
          .setOnKeys(true)
          .setForEpochs(1)
          .setHoldDownEpochs(12)
          .setLastEpoch(Long.MAX_VALUE);

  /** Whether the leader keeps the statistics of a switch that has left. A new leader has none. */
  boolean hasStats;

  final List<Alert> alerts = new ArrayList<>();

  private final NavigableMap<Long, Query> versions = new TreeMap<>();
  private final PublishedAnswers published = new PublishedAnswers(this::queryAt);
  private final Map<Long, DeviceSet> reported = new HashMap<>();
  private final Map<Long, Integer> revisions = new HashMap<>();
  private final Traffic traffic;
  private final Map<Integer, Device> devices = new HashMap<>();
  private final Set<Integer> heardSinceTick = new HashSet<>();
  private final Set<Integer> killed = new HashSet<>();
  private RosterKeeper keeper = new RosterKeeper();
  private DeviceSet revisedSinceTick = DeviceSet.EMPTY;
  private long highestEpoch = -1;
  private AlertProgress progress;

  ModelNetwork(String having, Traffic traffic) {
    this.traffic = traffic;
    edit(0, having);
  }

  void edit(long fromEpoch, String having) {
    edit(fromEpoch, "", having);
  }

  void edit(long fromEpoch, String where, String having) {
    versions.put(
        fromEpoch,
        QueryText.parse("SELECT dst_port " + where + " HAVING bytes > " + having + " WITHIN 10%"));
  }

  Query queryAt(long epoch) {
    return versions.floorEntry(epoch).getValue();
  }

  RevisionFollower follower() {
    return new RevisionFollower(
        rule.build(),
        versions.lastEntry().getValue(),
        progress == null
            ? AlertProgress.newBuilder().setNextEpoch(rule.getFirstEpoch()).build()
            : progress,
        rule.getLastEpoch(),
        published);
  }

  /** Publishes an answer or a revision for each epoch, with these switches added. */
  void report(long first, long last, String switches) {
    for (long epoch = first; epoch <= last; epoch++) {
      report(epoch, DeviceSet.parse(switches), false);
    }
  }

  void report(long epoch, DeviceSet switches, boolean late) {
    if (reported.containsKey(epoch)) {
      revisedSinceTick = revisedSinceTick.plus(switches);
    } else if (!late) {
      tick(epoch);
    }
    highestEpoch = Math.max(highestEpoch, epoch);
    reported.merge(epoch, switches, DeviceSet::plus);
    Answer answer = answer(epoch, revisions.merge(epoch, 1, Integer::sum) - 1, late);
    published.add(answer);
    switches.stream().forEach(device -> noteStats(device, epoch));
    RevisionFollower follower = follower();
    if (epoch < rule.getFirstEpoch()) {
      follower.acceptEarlier(epoch, answer.revision());
    } else {
      alerts.addAll(follower.accept(answer));
    }
    progress = follower.progress().build();
  }

  /** The tick before this epoch's first answer. */
  private void tick(long epoch) {
    RosterKeeper.Sight sight =
        new RosterKeeper.Sight(
            ALL.stream().mapToObj(this::device).toList(),
            () -> devices.values().stream().map(Device::stats).toList(),
            revisedSinceTick,
            epoch);
    published.roster.apply(keeper.review(published.roster, sight), highestEpoch + 1);
    revisedSinceTick = DeviceSet.EMPTY;
    heardSinceTick.clear();
  }

  /**
   * A prompt switch that misses an epoch has left. A router's listener stays until it is killed.
   */
  private Device device(int id) {
    Device last = devices.get(id);
    if (last == null) {
      return new Device(id, !killed.contains(id), null, 0, 0, 0, 0, null, Map.of(), "", 0);
    }
    if (heardSinceTick.contains(id) || (last.waitsForExports() && !killed.contains(id))) {
      return last;
    }
    TrafficStats stats = hasStats ? last.stats() : null;
    return new Device(id, false, null, 0, 0, 0, 0, stats, Map.of(), last.problem(), 0);
  }

  void kill(int device) {
    killed.add(device);
  }

  /** The switch stated this much just before the query began, and then left. */
  void leftBeforeTheQuery(int device, long bytes) {
    ALL.stream().filter(other -> other != device).forEach(other -> noteStats(other, -1));
    noteStats(device, -1, bytes, "");
    heardSinceTick.remove(device);
  }

  /** As a forced start does. */
  void lose(long first, long last) {
    for (long epoch = first; epoch <= last; epoch++) {
      reported.put(epoch, DeviceSet.EMPTY);
    }
    RevisionFollower follower = follower();
    follower.skipTo(last + 1);
    progress = follower.progress().build();
  }

  private void noteStats(int device, long epoch) {
    long bytes = traffic.at(device, epoch).values().stream().reduce(0L, Long::sum);
    noteStats(device, epoch, bytes, "");
  }

  /** As a coordinator that has restarted. */
  void forgetStats() {
    devices.clear();
    keeper = new RosterKeeper();
  }

  /** A switch that states nothing here has lost its input. */
  void noteStats(int device, long epoch, long bytes) {
    noteStats(device, epoch, bytes, bytes == 0 ? "its exports were lost" : "");
  }

  private void noteStats(int device, long epoch, long bytes, String problem) {
    TrafficStats stats =
        new TrafficStats(
            device,
            epoch,
            1,
            0,
            0,
            bytes,
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            TrafficStats.Input.DIRECT,
            0,
            false);
    int delayMs = (int) Math.max(0, highestEpoch - epoch) * Epochs.LENGTH_MS;
    devices.merge(
        device,
        new Device(device, true, null, 0, 0, 0, 0, stats, Map.of(), problem, delayMs),
        (old, fresh) -> old.stats().epoch() > epoch ? old : fresh);
    heardSinceTick.add(device);
  }

  /** Each alert's epoch, key and state. */
  List<String> news() {
    return alerts.stream()
        .filter(Alert::isAboutKey)
        .map(alert -> alert.epoch() + " " + alert.track().getKey() + " " + alert.state())
        .toList();
  }

  private Answer answer(long epoch, int revision, boolean late) {
    Query query = queryAt(epoch);
    long start = Math.max(0, epoch - query.windowEpochs() + 1);
    Map<Integer, Long> bytes = new HashMap<>();
    DeviceSet contributors = DeviceSet.EMPTY;
    for (long each = start; each <= epoch; each++) {
      contributors = contributors.plus(reported.get(each));
      for (int device : reported.get(each).stream().toArray()) {
        traffic.at(device, each).forEach((port, size) -> bytes.merge(port, size, Long::sum));
      }
    }
    Map<Long, DeviceSet> gaps = new HashMap<>();
    for (long each = start; each <= epoch; each++) {
      gaps.put(each, contributors.minus(reported.get(each)));
    }
    gaps.values().removeIf(DeviceSet::isEmpty);
    long total = bytes.values().stream().mapToLong(size -> size).sum();
    boolean isShare = query.threshold() instanceof Threshold.Share;
    double threshold = query.threshold().value() * (isShare ? total : 1);
    return new Answer(
            1,
            epoch,
            revision,
            contributors.isEmpty() ? Answer.Status.NO_DATA : Answer.Status.OK,
            null,
            0,
            late && revision == 0,
            contributors,
            ALL.minus(contributors),
            isShare ? total : null,
            threshold,
            0.1,
            1e-6,
            bytes.entrySet().stream()
                .filter(port -> port.getKey() != BACKGROUND && port.getValue() > threshold)
                .map(
                    port ->
                        new ListedKey(
                            List.of(port.getKey()),
                            port.getValue(),
                            port.getValue(),
                            port.getValue()))
                .sorted(Comparator.comparingDouble(ListedKey::estimate).reversed())
                .toList())
        .withWindow(start, gaps);
  }
}
