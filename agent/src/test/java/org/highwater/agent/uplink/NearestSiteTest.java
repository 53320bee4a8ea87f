package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** A switch among the aggregators of four sites. An address's first letter is its site. */
class NearestSiteTest implements Uplink.Owner {
  private static final List<String> AGGREGATORS = List.of("a1", "a2", "b1", "b2", "b3", "c1", "d1");

  private final Map<String, Integer> roundTripsMs =
      new HashMap<>(Map.of("a", 90, "b", 1, "c", 40, "d", 200));
  private final Set<String> down = new HashSet<>();
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<Accepted> open = new ArrayList<>();
  private final List<String> homes = new ArrayList<>();
  private final EventCounters counters = new EventCounters();
  private long nowMs = Epochs.startMs(100);
  private final Uplink uplink =
      new Uplink(
          500,
          List.of("a1"),
          (address, _) -> dial(address),
          Clock.of(() -> nowMs),
          new SplittableRandom(1),
          this,
          counters);

  private final class Accepted implements Connection {
    final String address;
    List<String> toldSites = List.of();

    Accepted(String address) {
      this.address = address;
    }

    @Override
    public void send(byte[] message) {
      SwitchStatus status = Messages.parseControl(message, Upstream.parser()).getStatus();
      if (status.getHome() && (homes.isEmpty() || !homes.getLast().equals(address))) {
        homes.add(address);
      }
      toldSites = status.getSitesCount() > 0 ? status.getSitesList() : toldSites;
      Downstream.Builder news = Downstream.newBuilder().setProbed(status.getProbe());
      AGGREGATORS.forEach(each -> news.addCoordinators(each).addSites(siteOf(each)));
      say(news.setFailuresTolerated(2));
    }

    void say(Downstream.Builder news) {
      byte[] bytes = Messages.control(news.setServing(true).setHasRoom(true).build());
      events.add(() -> uplink.received(this, bytes));
    }

    @Override
    public OptionalInt leastRoundTripMs() {
      return OptionalInt.of(requireNonNull(roundTripsMs.get(siteOf(address))));
    }

    @Override
    public void close() {
      open.remove(this);
      events.add(() -> uplink.closed(this));
    }
  }

  @Test
  void aSwitchThatKnowsOnlyAFarAddressSettlesInTheNearestSite() {
    run(60_000);

    assertThat(homeSite()).isEqualTo("b");
    assertThat(open)
        .extracting(each -> siteOf(each.address))
        .containsExactlyInAnyOrder("b", "b", "c", "a");
    assertThat(open).extracting(each -> each.toldSites).containsOnly(List.of("b", "c", "a", "d"));
  }

  @Test
  void aConfiguredSiteComesFirstHoweverFarItIs() {
    uplink.configureSite(Optional.of("d"));
    run(10_000);

    assertThat(homeSite()).isEqualTo("d");
    assertThat(counters.snapshot()).doesNotContainKey("configured_site_unknown");
  }

  @Test
  void aConfiguredSiteWithoutAggregatorsIsCountedAndTheNearestIsTaken() {
    uplink.configureSite(Optional.of("nowhere"));
    run(10_000);

    assertThat(homeSite()).isEqualTo("b");
    assertThat(counters.snapshot()).containsKey("configured_site_unknown");
  }

  @Test
  void aSwitchLeavesItsSiteForTheNextNearestOnlyWhileNoAggregatorThereWorks() {
    run(60_000);
    List<String> holders =
        open.stream().map(each -> each.address).filter(at -> at.startsWith("b")).toList();
    stop(holders);
    run(30_000);
    assertThat(homeSite()).as("with one left that is no holder").isEqualTo("b");

    stop(List.of("b1", "b2", "b3"));
    run(1_000);
    assertThat(homeSite()).isEqualTo("c");
    run(2 * SiteChoice.REMEASURE_MS);
    assertThat(homeSite()).isEqualTo("c");

    down.clear();
    run(30_000);
    assertThat(homeSite()).isEqualTo("b");
  }

  @Test
  void roundTripsThatOvertakeEachOtherByLittleMoveNoSwitch() {
    roundTripsMs.putAll(Map.of("b", 30, "c", 36));
    run(60_000);
    homes.clear();
    SplittableRandom random = new SplittableRandom(7);
    for (int turn = 0; turn < 50; turn++) {
      roundTripsMs.putAll(Map.of("b", random.nextInt(28, 39), "c", random.nextInt(28, 39)));
      run(20_000);
    }

    assertThat(homes).hasSize(1);
  }

  @Test
  void aSwitchFindsASiteThatHasComeNearerThoughItKeepsNoConnectionToIt() {
    roundTripsMs.put("b", 30);
    run(60_000);
    roundTripsMs.put("d", 2);
    run(SiteChoice.REMEASURE_MS + 60_000);

    assertThat(homeSite()).isEqualTo("d");
  }

  @Test
  void sitesAtTheSameDistanceShareAFleetAsTheirAggregatorsDo() {
    Placement placement = new Placement(Map.of("a1", "a", "a2", "a", "b1", "b"), 1);
    SiteChoice choice = new SiteChoice();
    choice.measure("a", 2, 0);
    choice.measure("b", 1, 0);

    assertThat(
            IntStream.range(0, 3_000)
                .mapToObj(id -> choice.nearestFirst(placement.siteOrder(id, List.of())))
                .filter(order -> order.getFirst().equals("b"))
                .count())
        .isBetween(900L, 1_100L);
  }

  private String homeSite() {
    return siteOf(homes.getLast());
  }

  private static String siteOf(String address) {
    return address.substring(0, 1);
  }

  private void stop(List<String> addresses) {
    down.addAll(addresses);
    List.copyOf(open).stream().filter(each -> down.contains(each.address)).forEach(Accepted::close);
  }

  private Connection dial(String address) {
    Accepted connection = new Accepted(address);
    if (down.contains(address)) {
      connection.close();
    } else {
      open.add(connection);
      Identity peer = new Identity(Identity.Role.COORDINATOR, address, BigInteger.ONE);
      events.add(() -> uplink.opened(connection, peer));
    }
    return connection;
  }

  /** A switch moves back to a home just after it has sealed an epoch, so this one seals each. */
  private void run(int forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += 50) {
      if (nowMs % Epochs.LENGTH_MS == 0) {
        uplink.noteSeal();
      }
      uplink.poll();
      open.forEach(each -> each.say(Downstream.newBuilder()));
      while (!events.isEmpty()) {
        events.remove().run();
      }
    }
  }

  @Override
  public SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder().setUnixMs(nowMs);
  }

  @Override
  public void hear(Downstream downstream) {}
}
