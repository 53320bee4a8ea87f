package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.alert.ModelNetwork.BACKGROUND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds a rule's alerts to the true traffic, through slow exporters, restarts, a dead switch, an
 * outage, an edit, and a new leader at every answer.
 */
class AlertSimulationTest {
  private static final int SWITCHES = 4;
  private static final int LAST_EPOCH = 330;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int GONE_EPOCHS = 12;

  private record Flood(int port, int device, int first, int last, long bytes) {}

  private final long[] background = new long[SWITCHES];
  private final List<Flood> floods = new ArrayList<>();

  /** By switch and epoch: the epoch at whose close that report is published. */
  private final long[][] arrival = new long[SWITCHES][LAST_EPOCH + 1];

  private final Set<String> routed = new HashSet<>();
  private ModelNetwork network;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("highwater.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alertsAndRoutesFollowTheTrueTraffic(int seed) {
    simulate(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alertsAndRoutesFollowTheTrueTrafficByTheSwitchesStatistics(int seed) {
    simulate(seed, true);
  }

  private void simulate(int seed, boolean hasStats) {
    SplittableRandom random = new SplittableRandom(seed);
    int live = random.nextInt(SWITCHES - 1, SWITCHES + 1);
    for (int device = 0; device < SWITCHES; device++) {
      background[device] = device >= live ? 0 : random.nextBoolean() ? 10 : 400;
      int delay = random.nextInt(3) == 0 ? random.nextInt(18) : 0;
      int restart = random.nextInt(25, 200);
      int back = restart + random.nextInt(1, 20);
      for (int epoch = 0; epoch <= LAST_EPOCH; epoch++) {
        boolean isAway = device >= live || (epoch >= restart && epoch < back);
        arrival[device][epoch] = isAway ? NEVER : epoch + delay;
      }
    }
    long total = LongStream.of(background).sum();
    for (int device = 0; device < live; device++) {
      floods.add(new Flood(10 + device, device, 0, LAST_EPOCH, total / 10));
    }
    for (int first = 45; first < 200; first += 50) {
      int last = first + random.nextInt(8);
      floods.add(new Flood(first, random.nextInt(live), first, last, 3 * total));
    }
    List<String> thresholds = List.of("30%", "40%", "" + total / 2);
    network = new ModelNetwork(thresholds.get(random.nextInt(2)), this::trafficAt);
    network.hasStats = hasStats;
    network.edit(random.nextInt(200), thresholds.get(random.nextInt(3)));
    network.rule.setForEpochs(random.nextInt(1, 4)).setHoldDownEpochs(random.nextInt(1, 13));

    int outage = random.nextInt(30, 150);
    int recovery = outage + random.nextInt(60);
    for (int now = 0, before = -1; now <= LAST_EPOCH; now++) {
      if (now < outage || now >= recovery) {
        publishNewestFirst(before, now);
        before = now;
      }
    }

    for (Alert alert : network.alerts) {
      assertThat(isOver(floodOf(alert), alert.track().getSinceEpoch())).as("%s", alert).isTrue();
    }
    for (Flood flood : floods) {
      if (isOver(flood, flood.first())
          && flood.last() - flood.first() + 1 >= network.rule.getForEpochs()
          && IntStream.rangeClosed(flood.first(), flood.last())
              .allMatch(epoch -> arrival[flood.device()][epoch] != NEVER)) {
        assertThat(network.alerts).extracting(this::floodOf).contains(flood);
      }
    }
    assertThat(network.alerts).extracting(Alert::id).doesNotHaveDuplicates();
    assertThat(incidents(false)).isEqualTo(incidents(true));
  }

  private void publishNewestFirst(int before, int now) {
    for (int epoch = now; epoch >= Math.max(0, before - Epochs.MAX_REVISABLE_EPOCHS); epoch--) {
      DeviceSet arrived = arrived(epoch, before, now);
      if (epoch > before || !arrived.isEmpty()) {
        network.report(epoch, arrived, epoch < now);
        checkNewRoutes(now);
      }
    }
  }

  /**
   * No route begins a minute after a flood, once a later epoch has every report that its last has.
   */
  private void checkNewRoutes(int now) {
    RevisionFollower follower = network.follower();
    for (Alert alert : follower.firing()) {
      if (!follower.hasBeenGoneFor(GONE_EPOCHS, 1, alert.track(), now + 1L)
          && routed.add(alert.incident())) {
        Flood flood = floodOf(alert);
        int lastSeen =
            IntStream.rangeClosed(flood.first(), flood.last())
                .filter(epoch -> arrival[flood.device()][epoch] <= now)
                .max()
                .orElseThrow();
        boolean isShownGone =
            IntStream.rangeClosed(flood.last() + 1, now)
                .anyMatch(epoch -> arrived(epoch, -1, now).containsAll(arrived(lastSeen, -1, now)));
        assertThat(isShownGone && now >= flood.last() + GONE_EPOCHS)
            .as("a route for %s at %d", flood, now)
            .isFalse();
      }
    }
  }

  private DeviceSet arrived(int epoch, int after, int through) {
    BitSet arrived = new BitSet();
    for (int device = 0; device < SWITCHES; device++) {
      arrived.set(device, arrival[device][epoch] > after && arrival[device][epoch] <= through);
    }
    return DeviceSet.copyOf(arrived);
  }

  private Map<Integer, Long> trafficAt(int device, long epoch) {
    Map<Integer, Long> bytes = new HashMap<>(Map.of(BACKGROUND, background[device]));
    floods.stream()
        .filter(one -> one.device() == device && one.first() <= epoch && epoch <= one.last())
        .forEach(one -> bytes.put(one.port(), one.bytes()));
    return bytes;
  }

  private boolean isOver(Flood flood, long epoch) {
    long total =
        IntStream.range(0, SWITCHES)
            .boxed()
            .flatMap(device -> trafficAt(device, epoch).values().stream())
            .reduce(0L, Long::sum);
    Threshold threshold = network.queryAt(epoch).threshold();
    return trafficAt(flood.device(), epoch).getOrDefault(flood.port(), 0L)
        > threshold.value() * (threshold instanceof Threshold.Share ? total : 1);
  }

  private Flood floodOf(Alert alert) {
    int port = Integer.parseInt(alert.track().getKey());
    return floods.stream().filter(flood -> flood.port() == port).findAny().orElseThrow();
  }

  private List<String> incidents(boolean firing) {
    return network.alerts.stream()
        .filter(alert -> alert.firing() == firing)
        .map(Alert::incident)
        .sorted()
        .toList();
  }
}
