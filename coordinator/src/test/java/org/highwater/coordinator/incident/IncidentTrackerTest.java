package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.Breakdown;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentRoute;
import org.highwater.state.message.RouteReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From traffic, through answers with an error of 5% and alerts with a hold-down, to incidents. */
class IncidentTrackerTest {
  private static final String HOST = "198.18.200.7";
  private static final String CARPET = "198.18.16.0/20";
  private static final Prefix CUSTOMER = prefix("198.18.0.0/16");
  private static final int HOLD_DOWN = 12;

  /** Spread evenly over 256 of the prefix's addresses, if it has so many. */
  private record Flood(String target, double amount) {}

  private final Map<KnownAlerts.Name, AlertTrack> firing = new LinkedHashMap<>();
  private List<String> keys =
      List.of("dst_ip", "dst_ip/24", "dst_ip/20", "dst_ip/16", "dst_ip@customers", "src_port");
  private IncidentTracker tracker = new IncidentTracker(List.of(), 0);
  private final Map<Long, List<Sighting>> past = new HashMap<>();
  private long epoch = 1_000;
  private final Random random = new Random(1);
  private Map<String, RouteReport> routes = Map.of();
  private Map<String, String> refusals = Map.of();

  /** What only the query by port sees, beside the floods. */
  private double otherTrafficOfThePort;

  @ParameterizedTest
  @CsvSource({"dst_ip, 0, true", "dst_ip, 1000, false", "dst_ip/29, 0, false"})
  void aPeakOfKeysInsideTheTargetClaimsNoUpperBound(String key, int lastHost, boolean partial) {
    keys = List.of(key);
    run(
        2,
        new Flood("198.18.16.0/29", 400),
        new Flood("198.18.16.0/30", 4_000),
        new Flood("198.18.16.4/31", 2_000),
        new Flood("198.18.16.6", 1_000),
        new Flood("198.18.16.7", lastHost));
    assertThat(only().getSeries(0).getPeak().getPartial()).isEqualTo(partial);
  }

  @Test
  void everyAlertThatAsksForRoutesIsKeptThoughFewHaveAny() {
    keys = List.of("dst_ip");
    routes = Map.of("198.18.16.0/32", RouteReport.getDefaultInstance());
    run(2, new Flood("198.18.16.0/26", 64_000), new Flood("198.18.16.64/27", 32_000));
    assertThat(only().getAlertsList()).hasSize(96);
  }

  @Test
  void aRoutesTimeEndsWithItsLastLeaseThoughNoLeaderSawThat() {
    keys = List.of("dst_ip");
    Flood flood = new Flood(HOST + "/32", 8_000);
    long leaseEndMs = 0;
    for (int renewal = 0; renewal < 3; renewal++) {
      leaseEndMs = Epochs.closeMs(epoch + 3);
      RouteReport.Builder report = RouteReport.newBuilder().addRoutes(HOST);
      routes = Map.of(HOST + "/32", report.setLeaseEndMs(leaseEndMs).build());
      run(2, flood);
    }
    assertThat(only().getRoutesList()).extracting(IncidentRoute::getUntilMs).containsExactly(0L);

    epoch += 5;
    run(1, flood);
    assertThat(only().getRoutesList())
        .extracting(IncidentRoute::getUntilMs)
        .containsExactly(leaseEndMs);
  }

  @Test
  void aCarpetLacksRoutesWhileSomeOfItsHostsAreRefusedWhatOthersGet() {
    keys = List.of("dst_ip");
    Flood carpet = new Flood("198.18.16.0/29", 8_000);
    refusals = Map.of("198.18.16.7/32", "the limit of 7 routes is reached");
    run(2, carpet);
    assertThat(only().getLacksRoutes()).as("under a rule that gets no routes at all").isFalse();

    routes = Map.of("198.18.16.0/32", RouteReport.getDefaultInstance());
    run(1, carpet);
    assertThat(only().getLacksRoutes()).isTrue();

    refusals = Map.of();
    run(1, carpet);
    assertThat(only().getLacksRoutes()).isFalse();
  }

  @Test
  void aFloodOnOneHostIsOneIncidentHoweverManyRulesItTrips() {
    run(1, new Flood(HOST, 300));
    run(5, new Flood(HOST, 100_000));
    assertThat(only().getAlertsList())
        .hasSize(6)
        .filteredOn(alert -> !alert.getIndirect())
        .hasSize(1);
    assertThat(only().getRound().getRunning()).isTrue();

    run(HOLD_DOWN + 1);
    assertThat(targets()).containsExactly(HOST);
    assertThat(only().getLastEpoch() - only().getFirstEpoch()).isEqualTo(5);
    assertThat(only().getSeries(0).getPeak().getEstimate()).isEqualTo(100_000);
    assertThat(only().getClosedEpoch()).isPositive();
    assertThat(only().getRound().getRunning()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "198.18.200.7, 0",
    "198.18.200.7, 3",
    "198.18.200.7, -3",
    "198.18.17.7, 0",
    "198.18.17.7, 3",
    "198.18.17.7, -3",
    "198.18.17.7, 10",
    "198.18.17.7, -12"
  })
  void aHostAndACarpetOfOneCustomerAreTwoWhicheverIsFirst(String host, int carpetAfter) {
    for (int step = -12; step < 20; step++) {
      run(
          1,
          new Flood(host, step >= 0 && step < 10 ? 2_000 : 0),
          new Flood(CARPET, step >= carpetAfter && step < carpetAfter + 10 ? 3_000 : 0));
    }
    assertThat(targets()).containsExactlyInAnyOrder(host, CARPET);
  }

  /** At four times the threshold each quarter hovers there, so the keys change in every epoch. */
  @ParameterizedTest
  @ValueSource(ints = {150, 400, 1_000, 1_600})
  void aRangeNamesEachCarpetByExactlyItsPrefix(int amount) {
    keys = List.of("dst_ip/16..32");
    Flood background = new Flood(CUSTOMER.toString(), 20);
    for (int trial = 0; trial < 40; trial++) {
      tracker = new IncidentTracker(List.of(), 0);
      firing.clear();
      String carpet =
          new Prefix(false, 0, CUSTOMER.low() + random.nextInt(1 << 16), 17 + trial % 10)
              .toString();
      run(1, background, new Flood(carpet, amount * random.nextDouble()));
      run(4, background, new Flood(carpet, amount));
      run(1, background, new Flood(carpet, amount * random.nextDouble()));
      run(1, background);
      assertThat(targets()).containsExactly(carpet);
    }
  }

  @Test
  void aHostKeepsItsNameThoughARangeListsItsFirstAndLastEpochsAsWiderPrefixes() {
    keys = List.of("dst_ip/16..32");
    Flood background = new Flood(CUSTOMER.toString(), 70);
    run(1, background, new Flood(HOST, 70));
    assertThat(targets()).doesNotContain(HOST).hasSize(1);
    run(3, background, new Flood(HOST, 2_000));
    run(1, background, new Flood(HOST, 70));
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void aRangeKeepsAHostApartFromTheCarpetAroundItAndFromAnotherHost() {
    keys = List.of("dst_ip/16..32");
    run(3, new Flood(CARPET, 1_000), new Flood("198.18.17.7", 900), new Flood("198.18.17.5", 900));
    assertThat(targets()).containsExactlyInAnyOrder(CARPET, "198.18.17.7", "198.18.17.5");
  }

  @Test
  void aLargeFloodDoesNotHideASmallCarpetBesideIt() {
    run(3, new Flood(HOST, 5_000), new Flood(CARPET, 900));
    assertThat(incidents())
        .extracting(one -> one.getTargetValues(0) + " " + one.getSeries(0).getPeak().getEstimate())
        .containsExactlyInAnyOrder(HOST + " 5000.0", CARPET + " 900.0");
  }

  @Test
  void aPeakLosesItsUpperBoundWhenTheTargetWidens() {
    keys = List.of("dst_ip/30");
    run(1, new Flood("198.18.16.0/30", 4_000), new Flood("198.18.16.4/30", 90));
    run(1, new Flood("198.18.16.0/28", 3_200));
    assertThat(targets()).containsExactly("198.18.16.0/28");
    assertThat(only().getSeries(0).getPeak().getPartial()).isTrue();
  }

  @Test
  void anAttackThatNarrowsKeepsTheTargetThatHadItsPeak() {
    keys = List.of("dst_ip/30");
    run(2, new Flood("198.18.16.0/27", 4_000));
    run(2, new Flood("198.18.16.0/28", 3_000));
    assertThat(targets()).containsExactly("198.18.16.0/27");
  }

  @Test
  void anAttackThatSpreadsWidensItsTargetAtAnyRate() {
    keys = List.of("dst_ip/30");
    run(2, new Flood("198.18.16.0/28", 8_000));
    run(2, new Flood("198.18.16.0/27", 3_200));
    assertThat(targets()).containsExactly("198.18.16.0/27");
  }

  @Test
  void anEditOfTheFilterStartsAnotherRound() {
    run(2, new Flood(HOST, 2_000));
    FollowUpSchedule.noteFilter(
        tracker.incidents(),
        QueryText.parse("SELECT dst_ip WHERE proto = udp HAVING bytes > 100 WITHIN 20%").filter());
    run(3, new Flood(HOST, 2_000));
    assertThat(only().getRound().getNumber()).isEqualTo(2);
  }

  @Test
  void aCarpetIsOneIncidentThoughNoRuleHasItsLength() {
    keys = List.of("dst_ip/24");
    run(1, new Flood("198.18.16.0/24", 200), new Flood("198.18.29.0/24", 200));
    run(3, new Flood(CARPET, 3_200), new Flood(HOST, 2_000));
    run(1, new Flood("198.18.17.0/24", 200), new Flood("198.18.28.0/24", 200));
    assertThat(targets()).containsExactlyInAnyOrder(CARPET, "198.18.200.0/24");
  }

  @Test
  void aWideAlertThatComesFirstIsNarrowedDownAndOneThatLingersIsNoSecondIncident() {
    Flood usual = new Flood("198.18.0.0/16", 70);
    run(4, usual, new Flood(HOST, 60));
    run(4, usual, new Flood(HOST, 900));
    run(4, usual, new Flood(HOST, 60));
    run(30, usual);
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void anIncidentStartsWithAnEarlyAlertWhoseAnswerLackedTheSwitch() {
    keys = List.of("dst_ip");
    long noticed = epoch;
    firing.put(
        new KnownAlerts.Name(0, HOST + "/32"),
        AlertTrack.newBuilder()
            .setKey(HOST + "/32")
            .setFiring(true)
            .setSinceEpoch(noticed)
            .setListedEpoch(noticed)
            .build());
    run(2);
    run(1, new Flood(HOST, 900));
    assertThat(only().getFirstEpoch()).isEqualTo(noticed);
  }

  @Test
  void neighboursMayHaveTheSameDistinctSources() {
    Query query =
        QueryText.parse("SELECT dst_ip/24 HAVING COUNT(DISTINCT src_ip) > 100 WITHIN 20%");
    Answer answer = answer(0, query.key().getFirst(), new Flood(CARPET, 3_200));
    Sighting all =
        Sighting.allIn(answer, query, Map.of()).stream().reduce(Sighting::plus).orElseThrow();
    assertThat(List.of(all.lower(), all.estimate(), all.upper()))
        .containsExactly(190.0, 200.0, 3_360.0);
  }

  @Test
  void aCustomersFloodIsNotFiledUnderALargerBurstFromAPortJustBeforeIt() {
    keys = List.of("dst_ip@customers", "src_port");
    otherTrafficOfThePort = 900;
    run(1);
    otherTrafficOfThePort = 0;
    run(3, new Flood(HOST, 200));
    assertThat(targets()).containsExactly("123", "acme");
  }

  @ParameterizedTest
  @CsvSource({
    "dst_ip, 198.18.0.0/16, 1",
    "dst_ip, 192.0.2.0/24, 2",
    "dst_ip@customers, 198.18.7.0/24, 1",
    "dst_ip@customers, 192.0.2.0/24, 2"
  })
  void aPortIsPartOfAFloodOnlyIfItsQueryCountsThatDestination(
      String key, String destinations, int incidents) {
    keys = List.of(key, "src_port WHERE dst_ip IN (" + destinations + ")");
    run(3, new Flood(HOST, 900));
    assertThat(incidents()).hasSize(incidents);
  }

  @Test
  void pulsesAreOneIncidentAndAnAttackMuchLaterIsAnother() {
    for (int pulse = 0; pulse < 3; pulse++) {
      run(2, new Flood(HOST, 900));
      run(40);
    }
    assertThat(only().getLastEpoch() - only().getFirstEpoch()).isEqualTo(85);
    run(IncidentTracker.REOPEN_EPOCHS);
    run(2, new Flood(HOST, 900));
    assertThat(incidents())
        .extracting(one -> one.getClosedEpoch() == 0)
        .containsExactly(false, true);
  }

  @Test
  void aFloodIsFollowedUpAtOnceBesideKeysThatAreAlwaysHeavyAndAllFollowUpsEnd() {
    keys = List.of("dst_ip");
    Flood[] floods =
        IntStream.rangeClosed(1, 10)
            .mapToObj(i -> new Flood("10." + i + ".0.1", i == 10 ? 0 : 150))
            .toArray(Flood[]::new);
    run(1, floods);
    floods[9] = new Flood(HOST, 900);
    run(1, floods);
    assertThat(incidents())
        .filteredOn(one -> one.getRound().getRunning())
        .hasSize(FollowUpSchedule.AT_ONCE)
        .anyMatch(one -> one.getTargetValues(0).equals(HOST));

    run(FollowUpSchedule.MAX_EPOCHS + 5 * FollowUpSchedule.MIN_EPOCHS, floods);
    assertThat(incidents())
        .hasSize(10)
        .allMatch(one -> one.hasRound() && !one.getRound().getRunning());
    assertThat(incidents().getFirst().getSeries(0).getValuesList())
        .hasSizeBetween(PeakSeries.MAX_VALUES / 2, PeakSeries.MAX_VALUES)
        .containsOnly(150f);
  }

  /** A new leader takes over in every epoch, and reads that epoch again. */
  private void run(int epochs, Flood... floods) {
    for (int i = 0; i < epochs; i++, epoch++) {
      KnownAlerts known = new KnownAlerts();
      List<Sighting> sightings = new ArrayList<>();
      for (int number = 0; number < keys.size(); number++) {
        Query query =
            QueryText.parse("SELECT " + keys.get(number) + " HAVING SUM(bytes) > 100 WITHIN 20%");
        Answer answer = answer(number, query.key().getFirst(), floods);
        known.add(
            AlertRule.newBuilder()
                .setNumber(number)
                .setQuery(number)
                .setLastEpoch(PlannedQuery.STANDING)
                .build(),
            "",
            alertsAfter(answer),
            List.of());
        sightings.addAll(Sighting.allIn(answer, query, known.of(number, epoch)));
      }
      past.put(epoch, sightings);
      for (int leader = 0; leader < 2; leader++) {
        List<Incident> saved = tracker.incidents().stream().map(one -> one.record.build()).toList();
        tracker = new IncidentTracker(saved, saved.size());
        for (LiveIncident seen :
            tracker.accept(
                epoch,
                AttackGrouping.of(
                    sightings,
                    (list, label, prefix) -> CUSTOMER.covers(prefix),
                    new RecentListings()
                        .tailsIn(
                            epoch, sightings, earlier -> past.getOrDefault(earlier, List.of()))),
                known)) {
          if (seen.record.getRound().getRunning()) {
            Breakdowns.add(seen.record, Breakdown.getDefaultInstance());
          }
        }
        tracker.incidents().forEach(one -> one.follow(known, Epochs.closeMs(epoch)));
        FollowUpSchedule.update(tracker.incidents(), epoch + 1);
      }
    }
  }

  /** The narrowest prefixes over the threshold, of hosts with these amounts. */
  private void addNarrowest(Prefix prefix, Map<Prefix, Double> hosts, Map<String, Double> into) {
    Map<Prefix, Double> inside = new HashMap<>(hosts);
    inside.keySet().removeIf(host -> !prefix.covers(host));
    double sum = inside.values().stream().mapToDouble(amount -> amount).sum();
    int before = into.size();
    if (sum > 100 && prefix.length() < 32) {
      PrefixTree.split(List.copyOf(inside.keySet()), host -> host, prefix.length() + 1)
          .forEach(
              half -> addNarrowest(half.getFirst().withLength(prefix.length() + 1), inside, into));
    }
    if (into.size() == before && sum > 100) {
      into.put(prefix.toString(), sum);
    }
  }

  private Answer answer(long query, KeyPart part, Flood... floods) {
    Map<String, Double> amounts = new TreeMap<>();
    if (!part.isLabel() && !part.field().isAddress()) {
      amounts.put("123", otherTrafficOfThePort);
    }
    for (Flood flood : floods) {
      Prefix target = prefix(flood.target());
      long size = 1L << (32 - target.length());
      long hosts = Math.min(256, size);
      for (long i = 0; i < hosts; i++) {
        Prefix key = new Prefix(false, 0, target.low() + i * size / hosts, part.v4Length());
        amounts.merge(
            part.isLabel() ? "acme" : part.field().isAddress() ? key.toString() : "123",
            flood.amount() / hosts,
            Double::sum);
      }
    }
    if (part.isRange()) {
      Map<Prefix, Double> hosts = new HashMap<>();
      amounts.forEach(
          (key, amount) -> hosts.put(prefix(key), amount * random.nextDouble(0.8, 1.2)));
      amounts.clear();
      addNarrowest(CUSTOMER, hosts, amounts);
    }
    List<ListedKey> listed =
        amounts.entrySet().stream()
            .filter(one -> one.getValue() > 100)
            .map(
                one ->
                    new ListedKey(
                        List.of(one.getKey()),
                        one.getValue(),
                        0.95 * one.getValue(),
                        1.05 * one.getValue()))
            .toList();
    return new Answer(
        query,
        epoch,
        0,
        Answer.Status.OK,
        null,
        0,
        false,
        DeviceSet.EMPTY,
        DeviceSet.EMPTY,
        null,
        100,
        0.1,
        1e-6,
        listed);
  }

  private AlertProgress alertsAfter(Answer answer) {
    for (ListedKey listed : answer.keys()) {
      String key = listed.key().getFirst().toString();
      AlertTrack fresh =
          AlertTrack.newBuilder()
              .setKey(key)
              .setFiring(true)
              .setSinceEpoch(epoch)
              .setListedEpoch(epoch)
              .build();
      firing.merge(
          new KnownAlerts.Name(answer.query(), key),
          fresh,
          (old, same) -> old.toBuilder().setListedEpoch(epoch).build());
    }
    firing.values().removeIf(track -> track.getListedEpoch() + HOLD_DOWN <= epoch);
    return AlertProgress.newBuilder()
        .putAllRoutes(routes)
        .putAllRefusals(refusals)
        .addAllTracks(
            firing.entrySet().stream()
                .filter(one -> one.getKey().rule() == answer.query())
                .map(Map.Entry::getValue)
                .toList())
        .build();
  }

  private List<Incident> incidents() {
    return tracker.incidents().stream()
        .map(one -> one.record.build())
        .filter(one -> one.getMergedInto() == 0)
        .toList();
  }

  private List<String> targets() {
    return incidents().stream().map(one -> one.getTargetValues(0)).toList();
  }

  private Incident only() {
    assertThat(targets()).hasSize(1);
    return incidents().getFirst();
  }

  private static Prefix prefix(String text) {
    return Prefixes.parse(text).orElseThrow();
  }
}
