package org.highwater.aggregation.time;

import static org.highwater.core.time.TimeBudget.SWITCH_WAIT_MS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.ClockReadings;
import org.highwater.wire.message.PeerHeartbeat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, which needs two witnesses: the time that most voters' clocks have reached,
 * and the median of the switches' clocks. While they agree, the time is the voters'. Otherwise
 * nobody can tell which is right, so epochs close by the earlier, and the time is not known well
 * enough to name an epoch in a reply. Until any switch has been heard, the slowest voter is the
 * second witness.
 *
 * <p>A few switches may be as wrong as the voters, so the time counts only as far as it is {@link
 * ProvenTime proven}.
 *
 * <p>A node usually hears most switches itself, as their home or standby, and finds that they agree
 * with the voters. Only when it does not do the homes pool their readings.
 *
 * <p>Every clock is kept as an offset: its Unix time less this node's monotonic time. It therefore
 * runs on between readings, and no step of this node's clock moves it. One thread owns this class,
 * but for the methods that say otherwise. journal/cluster-time.md has the designs that lost.
 */
public final class ClusterTime {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTime.class);

  /** Two right clocks differ by no more than this, with the delay of a message. */
  private static final int AGREEMENT_MS = 2 * TimeBudget.CLOCK_ERROR_MS;

  /** So a home of 1,000 switches tells their clocks no more often than it reads them. */
  private static final int SWITCHES_A_MS_OF_REST = 4;

  /**
   * Statuses queue behind reports. A queue that lasts less than this is no slow clock, unless the
   * switches say so.
   */
  private static final int SWITCH_WINDOW_MS = 30_000;

  /**
   * The longest stop that the voters' word alone proves. It allows for a reboot. Chosen by hand.
   */
  private static final int UNWITNESSED_STOP_MS = 120_000;

  /** How many switches have vouched for the switches' time, and to whom. */
  private enum Basis {
    /** Fewer than half, or none. */
    FEW,
    /** Half or more, to a peer. Its word may have been delayed, so a prompter one replaces it. */
    PEER,
    /** Half or more, to this node. */
    OWN
  }

  /** What another coordinator has said of its clock and its switches'. */
  private static final class Reading {
    final ClockOffset own = new ClockOffset(TimeBudget.EXPIRY_MS);
    @Nullable SwitchClocks switches;
    long switchesMs;
    long heardMs;

    boolean isFresh(long now) {
      return now - heardMs <= TimeBudget.SILENCE_MS;
    }
  }

  private final String name;
  private final Clock clock;
  private final Map<String, Reading> peers = new HashMap<>();

  /** The time that the switches have passed. It runs on while they are away. */
  private final ClockOffset switchesPassed = new ClockOffset(SWITCH_WINDOW_MS);

  private final ProvenTime proven = new ProvenTime();
  private int installed;
  private boolean hadSwitches;
  private boolean isInTouch;
  private Basis basis = Basis.FEW;
  private SwitchClocks connectedSwitches = new SwitchClocks();
  private SwitchClocks homeSwitches = new SwitchClocks();
  private long agreedHereMs = Long.MIN_VALUE / 2;
  private boolean isTimeToAsk;
  private long toldClocksMs = Long.MIN_VALUE / 2;
  private boolean wasAsked;
  private boolean wantsProof = true;
  private boolean wasAskedForProof;
  private boolean hasPeerWaited;
  private long fewSwitchesSinceMs = Long.MAX_VALUE;

  /** Whether most voters' own clocks have agreed with the switches', since this node started. */
  private boolean wasConfirmed;

  private boolean lacksSwitches;
  private boolean isHoldingEpochs;

  private volatile long offsetMs;
  private volatile long votersOffsetMs;
  private volatile long disagreementMs;
  private volatile boolean isWitnessed;
  private volatile boolean lacksProof;
  private volatile boolean hasHadProof;
  private volatile boolean hasHeardSwitches;

  private volatile long fewAheadMs;

  public ClusterTime(String name, Clock clock) {
    this.name = name;
    this.clock = clock;
    offsetMs = ownOffsetMs();
    votersOffsetMs = offsetMs;
  }

  /** Unix milliseconds. Safe for any thread. */
  public long nowMs() {
    return clock.monotonicMs() + offsetMs;
  }

  /** What a live switch checks its clock against, so that switches never vouch for themselves. */
  public long votersNowMs() {
    return clock.monotonicMs() + votersOffsetMs;
  }

  /** Whether both witnesses have passed {@link #nowMs}, as far as they are heard. */
  public boolean isWitnessed() {
    return isWitnessed;
  }

  /**
   * Whether {@link #nowMs} has surely come, though the witnesses may disagree. Safe for any thread.
   */
  public boolean hasPassed() {
    return isWitnessed && !lacksProof;
  }

  /** Whether all that is lacking is the word of most switches. Safe for any thread. */
  public boolean awaitsSwitches() {
    return isWitnessed && lacksProof;
  }

  /** How many of the enrolled switches are known to exist. It takes most of so many for a proof. */
  public void setInstalledSwitches(int count) {
    installed = count;
    hadSwitches |= count > 0;
  }

  /**
   * One that is out of touch with the log passes on no proof, since the others' log may be an old
   * one.
   */
  public void setInTouch(boolean inTouch) {
    isInTouch = inTouch;
  }

  /** Takes a proven time that a coordinator's monotonic clock has carried, as an offset. */
  public void hearCarried(long offsetMs) {
    proven.hearCarried(offsetMs);
    noteProof();
  }

  private void noteProof() {
    if (!proven.isBlank()) {
      hasHadProof = true;
    }
  }

  /**
   * False from a power cut until most switches, or a coordinator that kept running, have been
   * heard. Safe for any thread.
   */
  public boolean hasHadProof() {
    return hasHadProof;
  }

  /** What {@link #hearCarried} is to be given after a restart. */
  public OptionalLong provenOffsetMs() {
    return proven.offsetMs();
  }

  /**
   * Whether epochs may close, if that is the first without an answer. Voters that all start with
   * fast clocks cannot tell that from a long stop. So even those that have counted no switch yet
   * then wait for one.
   */
  public boolean mayCloseFrom(long epoch) {
    boolean areAllRetired = hadSwitches && installed == 0;
    boolean holds =
        lacksProof
            || (lacksSwitches
                && !areAllRetired
                && nowMs() - Epochs.closeMs(epoch) > UNWITNESSED_STOP_MS);
    if (holds && !isHoldingEpochs) {
      LOG.warn("Answers from epoch {} on wait for the switches to confirm the time", epoch);
    }
    isHoldingEpochs = holds;
    return !holds;
  }

  /**
   * Whether the second witness is the switches, and not the slowest voter. A few switches that are
   * ahead of a sole voter cannot dispute the time, but do not vouch for it either. Safe for any
   * thread.
   */
  public boolean hasHeardSwitches() {
    return hasHeardSwitches && fewAheadMs == 0;
  }

  /**
   * How far the switches are ahead of a sole voter, if half of them or fewer are heard; otherwise
   * 0. Safe for any thread.
   */
  public long fewAheadMs() {
    return fewAheadMs;
  }

  /** Whether the two witnesses also agree. Safe for any thread. */
  public boolean isKnown() {
    return hasPassed() && disagreementMs == 0;
  }

  /** How far the voters are ahead of the second witness; 0 if they agree. Safe for any thread. */
  public long disagreementMs() {
    return disagreementMs;
  }

  /** That coordinator's Unix time less this one's monotonic time, if it was ever heard. */
  private Optional<Long> offsetOf(String member) {
    return member.equals(name)
        ? Optional.of(ownOffsetMs())
        : Optional.ofNullable(peers.get(member)).map(reading -> reading.own.get());
  }

  /** That coordinator's clock less the cluster's; 0 if it has never been heard. */
  public long errorOf(String member) {
    return offsetOf(member).map(ms -> ms - offsetMs).orElse(0L);
  }

  /**
   * Takes the offsets of all the switches that are heard here, and of those whose home this is.
   *
   * @param slowAtHome how many of the latter know that they are behind the voters
   */
  public void hearSwitches(
      LongStream connectedMs, LongStream atHomeMs, BitSet atHome, int slowAtHome) {
    connectedSwitches = SwitchClocks.of(connectedMs, new BitSet(), 0);
    homeSwitches = SwitchClocks.of(atHomeMs, atHome, slowAtHome);
    isTimeToAsk = !isKnown() || clock.monotonicMs() - agreedHereMs > SWITCH_WAIT_MS;
  }

  public void hear(String peer, PeerHeartbeat heartbeat) {
    long now = clock.monotonicMs();
    Reading reading = peers.computeIfAbsent(peer, unused -> new Reading());
    reading.heardMs = now;
    reading.own.sample(heartbeat.getUnixMs() - now, now);
    if (heartbeat.hasSwitchClocks()) {
      ClockReadings told = heartbeat.getSwitchClocks();
      reading.switches = SwitchClocks.read(told, now);
      reading.switchesMs = now;
      hasPeerWaited |= told.getHasWaited();
      wasAsked |= told.getAsks();
      wasAskedForProof |= told.getWantsProof();
      if (told.hasProvenUnixMs()) {
        proven.hearCarried(told.getProvenUnixMs() - now);
      }
      boolean isNews = told.getPassedByFew() ? !switchesPassed.isKnown() : basis != Basis.OWN;
      if (told.hasPassedUnixMs() && isNews) {
        long passed = told.getPassedUnixMs() - now;
        switchesPassed.sample(Math.max(passed, switchesPassed.orElse(passed)), now);
        basis = told.getPassedByFew() ? Basis.FEW : Basis.PEER;
      }
    }
  }

  /** Adds what {@link #hear} takes to a heartbeat for all peers. */
  public void describe(PeerHeartbeat.Builder heartbeat) {
    long now = clock.monotonicMs();
    heartbeat.setUnixMs(clock.unixMs());
    isTimeToAsk |= !hasPassed();
    // In a large cluster all peers keep asking, and each reading names thousands of switches.
    int restMs =
        Math.min(TimeBudget.SWITCH_HEARTBEAT_MS, homeSwitches.size() / SWITCHES_A_MS_OF_REST);
    if (isTimeToAsk || (wasAsked && (wasAskedForProof || now - toldClocksMs >= restMs))) {
      toldClocksMs = now;
      ClockReadings.Builder readings =
          homeSwitches.write(now).setAsks(isTimeToAsk).setHasWaited(isWitnessed);
      // A sole voter that has restarted would take those few for its witness.
      if (switchesPassed.isKnown() && fewAheadMs == 0) {
        readings.setPassedUnixMs(now + switchesPassed.get()).setPassedByFew(basis == Basis.FEW);
      }
      if (wasAskedForProof && isInTouch) {
        proven.offsetMs().ifPresent(ms -> readings.setProvenUnixMs(now + ms));
      }
      heartbeat.setSwitchClocks(readings.setWantsProof(wantsProof));
      wasAskedForProof = false;
      isTimeToAsk = false;
      wasAsked = false;
    }
  }

  /**
   * Sets the time by what has been heard. Without a majority of the voters it runs on as it did.
   *
   * @param steadyMs how long this node has reached such a majority
   */
  public void update(Catalog catalog, long steadyMs) {
    long now = clock.monotonicMs();
    Voters voters = votersHeard(catalog, now);
    if (!voters.areMajority()) {
      return;
    }
    long byVoters = voters.reached(switchesPassed.orElse(voters.slowest()));
    long switchesAheadMs = 0;
    long nextFewAheadMs = fewAheadMs;

    int half = catalog.enrolled().size() / 2;
    boolean agreeHere = connectedSwitches.countNear(byVoters, AGREEMENT_MS) > half;
    agreedHereMs = agreeHere ? now : agreedHereMs;
    Optional<SwitchClocks> switches = agreeHere ? Optional.of(connectedSwitches) : pooled(now);
    int heard = switches.map(SwitchClocks::size).orElse(0);
    int surplus = agreeHere ? 0 : switches.map(SwitchClocks::surplus).orElse(0);
    int quorum = Math.max(installed, heard - surplus) / 2 + 1 + surplus;
    prove(switches.filter(all -> heard >= quorum), quorum, byVoters);
    boolean areMost = heard > half;
    fewSwitchesSinceMs = areMost || heard == 0 ? Long.MAX_VALUE : Math.min(fewSwitchesSinceMs, now);
    boolean hasWaited = steadyMs >= SWITCH_WAIT_MS;
    if (areMost || (hasWaited && fewSwitchesSinceMs <= now - SWITCH_WAIT_MS)) {
      // If the switches are split in halves, the proven time says which half has moved.
      long median = switches.orElseThrow().medianNearest(proven.limit(byVoters));
      // Once the time has been confirmed, only a majority of voters can move it far ahead.
      byVoters = wasConfirmed ? byVoters : Math.max(byVoters, voters.reached(median));
      long passed = median - byVoters > AGREEMENT_MS ? byVoters : median;
      // A minority may share the voters' wrong time, so it counts only while no more were heard.
      boolean areHalf = 2 * heard >= catalog.enrolled().size();
      basis = areHalf ? Basis.OWN : basis;
      boolean haveFallenBehind =
          disagreementMs == 0 && switches.orElseThrow().areMostKnownToBeSlow();
      if (areMost && (lacksProof || haveFallenBehind)) {
        // Earlier readings are kept only in case the later ones were queued.
        switchesPassed.forget();
      }
      if (areHalf || basis == Basis.FEW) {
        switchesPassed.sample(
            areMost ? passed : Math.max(passed, switchesPassed.orElse(passed)), now);
      }
      switchesAheadMs = areMost ? median - passed : 0;
      nextFewAheadMs = voters.seats() == 1 && !areMost ? median - passed : 0;
      wasConfirmed |= Math.abs(voters.reached(voters.slowest()) - median) <= AGREEMENT_MS;
    } else if (!switchesPassed.isKnown()) {
      // No switch can break a tie, so all the voters that are heard must agree.
      byVoters = voters.reached(voters.fastest());
    } else if (switches.isEmpty() && switchesPassed.get() - byVoters > AGREEMENT_MS) {
      switchesAheadMs = switchesPassed.get() - byVoters;
    }

    long witness = switchesPassed.orElse(voters.slowest());
    boolean areVotersAhead = byVoters - witness > AGREEMENT_MS;
    votersOffsetMs = byVoters;
    set(
        areVotersAhead ? witness : byVoters,
        areVotersAhead ? byVoters - witness : -switchesAheadMs);
    if (fewAheadMs == 0 && nextFewAheadMs != 0) {
      LOG.warn("The few switches that are heard are {} ms ahead of the sole voter", nextFewAheadMs);
    }
    fewAheadMs = nextFewAheadMs;
    hasHeardSwitches = switchesPassed.isKnown();
    lacksSwitches = !hasHeardSwitches && !catalog.enrolled().isEmpty();
    if (hasHeardSwitches
        || hasPeerWaited
        || catalog.enrolled().isEmpty()
        || (hasWaited && switches.isPresent() && heard == 0)) {
      isWitnessed = true;
    }
  }

  private void prove(Optional<SwitchClocks> most, int quorum, long byVoters) {
    if (installed == 0) {
      proven.assume(
          most.map(clocks -> Math.min(byVoters, clocks.medianNearest(byVoters))).orElse(byVoters),
          most.isPresent() || switchesPassed.isKnown());
    } else {
      proven.dropAssumption();
    }
    most.ifPresent(clocks -> proven.follow(clocks, quorum, byVoters));
    if (!proven.reaches(byVoters - AGREEMENT_MS)) {
      proven.takeCarried(byVoters);
    }
    wantsProof = !proven.reaches(byVoters - AGREEMENT_MS);
    noteProof();
    if (most.isPresent() && !wantsProof) {
      proven.forgetCarried();
    }
  }

  /** Writes in such an order that a disputed time is never there while the time counts as known. */
  private void set(long nextOffsetMs, long nextDisagreementMs) {
    if (nextDisagreementMs != 0) {
      if (disagreementMs == 0) {
        LOG.warn("Clocks disagree: most voters' are {} ms ahead of the others", nextDisagreementMs);
      }
      disagreementMs = nextDisagreementMs;
    }
    boolean isProven = proven.reaches(nextOffsetMs - AGREEMENT_MS);
    if (!isProven) {
      lacksProof = true;
    }
    offsetMs = nextOffsetMs;
    lacksProof = !isProven;
    disagreementMs = nextDisagreementMs;
  }

  private Voters votersHeard(Catalog catalog, long now) {
    List<Long> heard = new ArrayList<>();
    List<Long> silent = new ArrayList<>();
    int seats = 0;
    for (Member member : catalog.members()) {
      if (member.voter()) {
        seats++;
        Reading reading = peers.get(member.name());
        boolean isSilent = reading != null && !reading.isFresh(now);
        offsetOf(member.name()).ifPresent(isSilent ? silent::add : heard::add);
      }
    }
    return new Voters(heard, silent, seats);
  }

  /** The switches of every home that is heard; empty until all of those have told of them. */
  private Optional<SwitchClocks> pooled(long now) {
    SwitchClocks all = new SwitchClocks();
    all.addAll(homeSwitches);
    for (Reading reading : peers.values()) {
      if (reading.switches != null && now - reading.switchesMs <= TimeBudget.SILENCE_MS) {
        all.addAll(reading.switches);
      } else if (reading.isFresh(now)) {
        return Optional.empty();
      }
    }
    return Optional.of(all);
  }

  private long ownOffsetMs() {
    return clock.unixMs() - clock.monotonicMs();
  }

  /** The offsets of the voters that are heard now, and the last of those that were. */
  private record Voters(List<Long> heard, List<Long> silent, int seats) {
    boolean areMajority() {
      return heard.size() > seats / 2;
    }

    long slowest() {
      return Collections.min(heard);
    }

    long fastest() {
      return Collections.max(heard);
    }

    /**
     * What most have reached, with a stand-in for each silent one whose last clock was far from it,
     * for each that was never heard, and to break a tie.
     */
    long reached(long standInMs) {
      List<Long> all = new ArrayList<>(heard);
      silent.stream().filter(ms -> Math.abs(ms - standInMs) <= AGREEMENT_MS).forEach(all::add);
      all.addAll(Collections.nCopies((seats | 1) - all.size(), standInMs));
      all.sort(Comparator.reverseOrder());
      return all.get(seats / 2);
    }
  }
}
