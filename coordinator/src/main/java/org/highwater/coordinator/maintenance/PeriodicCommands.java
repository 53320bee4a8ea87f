package org.highwater.coordinator.maintenance;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.MembershipState;
import org.highwater.state.machine.SecretRotation;
import org.highwater.state.message.Begin;
import org.highwater.state.message.CarryRevocations;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.MemberSite;
import org.highwater.state.message.Reseal;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.submit.Retention;
import org.highwater.state.submit.RosterKeeper;
import org.highwater.wire.tls.WireVersion;

/**
 * The commands that nobody asks for: forming or beginning the cluster, a tick each epoch, new hash
 * secrets and larger envelopes. Run it a few times a second, from one thread.
 */
public final class PeriodicCommands implements Runnable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Ticks fall in mid-epoch, out of the way of the answers. */
  private static final long TICK_OFFSET_MS = 2_000;

  private final CoordinatorConfig config;
  private final ClusterState state;
  private final ReplicatedLog log;
  private final Retention retention;
  private final Fleet fleet;
  private CompletableFuture<byte[]> pending = CompletableFuture.completedFuture(null);
  private final RosterKeeper keeper = new RosterKeeper();
  private long tickedEpoch;

  public PeriodicCommands(
      CoordinatorConfig config,
      ClusterState state,
      ReplicatedLog log,
      Retention retention,
      Fleet fleet) {
    this.fleet = fleet;
    this.retention = retention;
    this.config = config;
    this.state = state;
    this.log = log;
  }

  @Override
  public void run() {
    if (!maySend()) {
      return;
    }
    // In this order, since the time may become known in between.
    boolean hasSecondClock = fleet.hasSecondClock(log.voters().size());
    boolean mayTick = fleet.hasClusterTimePassed() && leadsTheLog();
    boolean leads = leads();
    long nowMs = fleet.clusterTimeMs();
    Command.Builder command = Command.newBuilder().setTimestampMs(nowMs);
    long epoch = Epochs.at(nowMs - TICK_OFFSET_MS);
    SecretRotation rotation = state.queries().rotation;
    if (!state.isFormed() && config.adminTokenSha256() != null) {
      command.clearTimestampMs().setForm(form().setUnixMs(nowMs));
    } else if (!mayTick) {
      return;
    } else if (state.awaitsBegin()) {
      // Begin closes epochs for good, so a sole voter's clock must not be its own witness.
      if (!leads || (!hasSecondClock && mayHearASwitch())) {
        return;
      }
      command.setBegin(Begin.newBuilder().setKeepsSwitches(true));
    } else if (epoch != tickedEpoch) {
      tickedEpoch = epoch;
      command.setTick(
          retention
              .tick(state.answers(), nowMs)
              .setKeyRetentionMs(config.retentionSeconds() * 1000L)
              .setFirstRevisableEpoch(fleet.firstRevisableEpoch())
              .setFirstUnsettledEpoch(fleet.firstUnsettledEpoch())
              .setNewSwitches(fleet.connectedSwitches().minus(state.installedSwitches()).toString())
              .setRoster(reviewRoster(nowMs))
              .setFinishesEpochs(true)
              .setCorrectsTime(true)
              .setDropsUnusedLists(true));
    } else if (leads && state.isFormed() && rotation.isDue(epoch)) {
      command.setRotateSecret(
          RotateSecret.newBuilder()
              .setExposures(rotation.exposures())
              .setDayAhead(true)
              .setKeepsSecretOfWindows(true)
              .setSecret(new SecureRandom().nextLong()));
    } else {
      return;
    }
    pending = log.append(command.build().toByteArray(), TIMEOUT);
  }

  private RosterChange reviewRoster(long nowMs) {
    AnswerState answers = state.answers();
    return keeper.review(
        answers.roster,
        new RosterKeeper.Sight(
            fleet.devices(), fleet::recentStats, answers.revisedSinceTick(), Epochs.at(nowMs)));
  }

  /**
   * Saves the revocations and signatures that the state lacks: those that this node knows from an
   * earlier cluster or from a switch, and those in its configuration. A new revocation changes the
   * hash secret.
   *
   * @param predecessors each counts only if the state has revoked that certificate, as it does when
   *     a machine is replaced
   */
  public void carry(Collection<Revocation> known, List<Revocation> predecessors) {
    Set<BigInteger> saved = state.revoked();
    Set<BigInteger> signed =
        state.signedRevocations().stream().map(Revocation::serial).collect(Collectors.toSet());
    CarryRevocations.Builder lost = CarryRevocations.newBuilder();
    Stream.concat(known.stream().map(Revocation::serial), config.revokedSerials().stream())
        .filter(one -> !saved.contains(one))
        .forEach(one -> lost.addSerials(one.toString(16)));
    List<String> signatures =
        Stream.concat(
                known.stream(), predecessors.stream().filter(one -> saved.contains(one.serial())))
            .filter(one -> one.isSigned() && !signed.contains(one.serial()))
            .map(Revocation::line)
            .toList();
    if (lost.getSerialsCount() > 0 || !signatures.isEmpty()) {
      sendWithoutTime(
          Command.newBuilder().setCarryRevocations(lost).addAllSignedRevocations(signatures));
    }
  }

  /**
   * Has the hash secret change once these certificates expire, if they could know it by then. Safe
   * for any thread. A lost command is sent again by the next call.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void expect(Stream<Instant> expiries) {
    long horizonMs = fleet.clusterTimeMs() + SecretRotation.KNOWN_AHEAD_MS;
    List<Long> news =
        expiries
            // Certificates that were issued together share one change.
            .map(expiry -> expiry.truncatedTo(ChronoUnit.MINUTES).plusSeconds(60).toEpochMilli())
            .filter(ms -> ms > fleet.clusterTimeMs() && ms <= horizonMs)
            .filter(ms -> !state.queries().rotation.expectsExpiry(ms))
            .distinct()
            .toList();
    if (!news.isEmpty() && log.inTouch() && state.isInService() && !state.isSealed()) {
      CarryRevocations.Builder told = CarryRevocations.newBuilder().addAllExpiriesMs(news);
      log.append(Command.newBuilder().setCarryRevocations(told).build().toByteArray(), TIMEOUT);
    }
  }

  /** Records this node's certificate, so that its removal or replacement can revoke it. */
  public void note(MemberCertificate own) {
    if (state.lacks(own)) {
      sendWithoutTime(Command.newBuilder().setNoteCertificate(own));
    }
  }

  /**
   * Encrypts the saved secrets once all members can decrypt them, and decrypts them if one cannot.
   */
  public void reseal(DestinationSecrets secrets) {
    Reseal due = secrets.dueChanges();
    if (!due.equals(Reseal.getDefaultInstance())) {
      sendWithoutTime(Command.newBuilder().setReseal(due));
    }
  }

  /** Records the site that this node's configuration names. */
  public void noteSite() {
    String site = config.self().site();
    if (state.catalog().members().stream()
        .anyMatch(one -> one.name().equals(config.name()) && !one.site().equals(site))) {
      sendWithoutTime(
          Command.newBuilder()
              .setNoteSite(MemberSite.newBuilder().setName(config.name()).setSite(site)));
    }
  }

  private void sendWithoutTime(Command.Builder command) {
    if (maySend() && state.isInService()) {
      pending = log.append(command.build().toByteArray(), TIMEOUT);
    }
  }

  /** False if no switch is enrolled, and none can be before the cluster begins. */
  private boolean mayHearASwitch() {
    return !state.catalog().enrolled().isEmpty() || state.isInService();
  }

  private boolean maySend() {
    return pending.isDone() && log.inTouch() && !state.isSealed();
  }

  /**
   * Whether this coordinator is the one that gives such commands, and they may name epochs. Safe
   * for any thread.
   */
  public boolean leads() {
    return fleet.knowsClusterTime() && leadsTheLog();
  }

  private boolean leadsTheLog() {
    return log.inTouch() && log.leader().filter(config.name()::equals).isPresent();
  }

  /** Safe for any thread. If the command is lost, the next epoch's answers call for it again. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void propose(Command.Builder command) {
    log.append(command.setTimestampMs(fleet.clusterTimeMs()).build().toByteArray(), TIMEOUT);
  }

  private Form.Builder form() {
    return Form.newBuilder()
        .setSecret(new SecureRandom().nextLong())
        .setAdminTokenSha256(config.adminTokenSha256())
        .setCluster(
            SavedCluster.newBuilder()
                .setWireVersion(WireVersion.newest())
                .setEnrolled(config.switches().toString())
                .addAllMembers(
                    config.coordinators().stream().map(MembershipState::saved).toList()));
  }
}
