package org.highwater.aggregation.report;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * Each switch's last few statistics messages, however old, and its forecast until a statistics
 * message has overtaken that. One thread writes; any may read.
 */
final class TrafficStatsHistory {
  private static final int KEPT = 3;
  private static final int MAX_PROBLEM_CHARS = 1_000;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
  private static final Pattern EVENT_NAME = Pattern.compile("\\w{1,64}");

  /**
   * One switch's.
   *
   * @param sealed in order of arrival
   * @param last the last of them as it came; the default instance if there is none
   * @param forecast null if there is none
   */
  record Heard(
      List<TrafficStats> sealed,
      StatsMessage last,
      @Nullable StatsMessage forecast,
      List<TrafficStats> all) {
    static final Heard NOTHING = of(List.of(), StatsMessage.getDefaultInstance(), null);

    static Heard of(List<TrafficStats> sealed, StatsMessage last, @Nullable StatsMessage forecast) {
      List<TrafficStats> all = new ArrayList<>(sealed);
      boolean ahead =
          forecast != null && (sealed.isEmpty() || forecast.getEpoch() > last.getEpoch());
      if (ahead) {
        all.add(TrafficStatsCodec.decode(requireNonNull(forecast)));
      }
      return new Heard(sealed, last, ahead ? forecast : null, all);
    }

    ByteString serial() {
      return (forecast == null ? last : forecast).getCertificateSerial();
    }

    @Nullable TrafficStats lastSealed() {
      return sealed.isEmpty() ? null : sealed.get(sealed.size() - 1);
    }

    StatsMessage newest() {
      return forecast == null ? last : forecast;
    }
  }

  private final Map<Integer, Heard> bySwitch = new ConcurrentHashMap<>();
  private final Map<Integer, Long> clockOffsetsMs = new ConcurrentHashMap<>();
  private final BitSet heardSwitches = new BitSet();

  /**
   * By heard switch, the last epochs in which some message of its is fresh, and recent. The whole
   * fleet is checked several times an epoch, which would miss the cache five times for each switch.
   */
  private long[] lastFreshEpochs = {};

  private long[] lastRecentEpochs = {};

  /** By switch, the longest wait for exports that it states, if any. */
  private final Map<Integer, Integer> waitsMs = new HashMap<>();

  private Set<BigInteger> revokedSerials = Set.of();

  /** Null until the catalog is known. */
  private @Nullable DeviceSet welcome;

  void add(StatsMessage sent) {
    StatsMessage stats = printable(sent);
    if (isRevoked(stats.getCertificateSerial())
        || (welcome != null && !welcome.contains(stats.getDevice()))) {
      return;
    }
    if (!stats.getForecast()) {
      clockOffsetsMs.put(stats.getDevice(), stats.getClockOffsetMs());
    }
    if (stats.getClockOnly()) {
      return;
    }
    Heard before = of(stats.getDevice());
    if (!before.serial().equals(stats.getCertificateSerial())) {
      // Each certificate starts afresh, so that revoking one forgets exactly what it said.
      before = Heard.NOTHING;
    }
    if (stats.getForecast()) {
      put(stats.getDevice(), Heard.of(before.sealed, before.last, stats));
    } else if (before.sealed.stream().noneMatch(one -> one.epoch() == stats.getEpoch())) {
      int size = before.sealed.size();
      List<TrafficStats> kept =
          new ArrayList<>(before.sealed.subList(Math.max(0, size - KEPT + 1), size));
      kept.add(TrafficStatsCodec.decode(stats));
      put(stats.getDevice(), Heard.of(kept, stats, before.forecast));
    }
  }

  /**
   * A switch's words are shown to operators, so they must be short and must not steer a terminal.
   */
  private static StatsMessage printable(StatsMessage stats) {
    String problem = stats.getProblem();
    String shown = problem.substring(0, Math.min(problem.length(), MAX_PROBLEM_CHARS));
    shown = shown.isEmpty() ? shown : CONTROL_CHARACTER.matcher(shown).replaceAll("?");
    List<String> badNames =
        stats.getEventsMap().keySet().stream()
            .filter(EVENT_NAME.asMatchPredicate().negate())
            .toList();
    if (shown.equals(problem) && badNames.isEmpty()) {
      return stats;
    }
    StatsMessage.Builder cleaned = stats.toBuilder().setProblem(shown);
    badNames.forEach(cleaned::removeEvents);
    return cleaned.build();
  }

  /** Its clock less the cluster's; 0 until its home has told of it. */
  long clockOffsetMs(int device) {
    return clockOffsetsMs.getOrDefault(device, 0L);
  }

  /** The longest wait for exports that any switch states. Only for the thread that writes. */
  int longestWaitMs() {
    return waitsMs.isEmpty() ? 0 : Collections.max(waitsMs.values());
  }

  /** Whether each of these has sent statistics or a forecast. Only for the thread that writes. */
  boolean hasHeardAll(BitSet switches) {
    BitSet unheard = (BitSet) switches.clone();
    unheard.andNot(heardSwitches);
    return unheard.isEmpty();
  }

  /** A new set of the switches that have a fresh message. Only for the thread that writes. */
  BitSet freshIn(long epoch) {
    return freshAmong(heardSwitches, epoch);
  }

  /** The same, of those that have a recent one. */
  BitSet recentIn(long epoch) {
    return recentAmong(heardSwitches, epoch);
  }

  /** These two look only at those switches. */
  BitSet freshAmong(BitSet some, long epoch) {
    return heardThrough(some, epoch, lastFreshEpochs);
  }

  BitSet recentAmong(BitSet some, long epoch) {
    return heardThrough(some, epoch, lastRecentEpochs);
  }

  private BitSet heardThrough(BitSet some, long epoch, long[] lastEpochs) {
    BitSet switches = (BitSet) some.clone();
    switches.and(heardSwitches);
    for (int id = switches.nextSetBit(0); id >= 0; id = switches.nextSetBit(id + 1)) {
      if (lastEpochs[id] < epoch) {
        switches.clear(id);
      }
    }
    return switches;
  }

  private void put(int device, Heard heard) {
    bySwitch.put(device, heard);
    heardSwitches.set(device);
    lastFreshEpochs = LongArrays.grow(lastFreshEpochs, device + 1);
    lastRecentEpochs = LongArrays.grow(lastRecentEpochs, device + 1);
    lastFreshEpochs[device] = Long.MIN_VALUE;
    lastRecentEpochs[device] = Long.MIN_VALUE;
    for (TrafficStats stats : heard.all) {
      lastFreshEpochs[device] = Math.max(lastFreshEpochs[device], stats.lastFreshEpoch());
      lastRecentEpochs[device] = Math.max(lastRecentEpochs[device], stats.lastRecentEpoch());
    }
    int waitMs = heard.newest().getLongestWaitMs();
    waitsMs.compute(device, (_, _) -> waitMs > 0 ? waitMs : null);
  }

  Heard of(int device) {
    return bySwitch.getOrDefault(device, Heard.NOTHING);
  }

  /** Forgets what switches have said that are retired, or whose certificates are revoked. */
  void keepOnly(DeviceSet enrolled, Set<BigInteger> revoked) {
    if (enrolled.equals(welcome) && revoked.equals(revokedSerials)) {
      return;
    }
    welcome = enrolled;
    revokedSerials = revoked;
    bySwitch.keySet().removeIf(device -> !enrolled.contains(device));
    clockOffsetsMs.keySet().removeIf(device -> !enrolled.contains(device));
    bySwitch.values().removeIf(heard -> isRevoked(heard.serial()));
    waitsMs.keySet().retainAll(bySwitch.keySet());
    heardSwitches.clear();
    bySwitch.keySet().forEach(heardSwitches::set);
  }

  private boolean isRevoked(ByteString serial) {
    return !revokedSerials.isEmpty()
        && !serial.isEmpty()
        && revokedSerials.contains(new BigInteger(serial.toByteArray()));
  }

  /**
   * Each switch's newest message, unless that is too old to stand for it. Only for the thread that
   * writes.
   */
  Stream<StatsMessage> newestIn(long epoch) {
    return recentIn(epoch).stream().mapToObj(device -> of(device).newest());
  }

  /** As {@link org.highwater.core.catalog.Fleet#certificateOf}. */
  Optional<BigInteger> certificateOf(int device) {
    return Optional.of(of(device).serial())
        .filter(serial -> !serial.isEmpty())
        .map(serial -> new BigInteger(serial.toByteArray()));
  }

  /** Without those from a clock that is far ahead. */
  List<TrafficStats> upTo(long epoch) {
    List<TrafficStats> all = new ArrayList<>();
    bySwitch.values().forEach(heard -> all.addAll(heard.all));
    all.removeIf(stats -> stats.epoch() > epoch);
    return all;
  }
}
