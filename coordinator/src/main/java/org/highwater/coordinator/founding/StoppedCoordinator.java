package org.highwater.coordinator.founding;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import org.highwater.aggregation.report.ReportPath;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.consensus.supervisor.Founding;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;
import org.highwater.identity.CoordinatorKeyFile;
import org.highwater.identity.RevocationList;
import org.highwater.identity.SecretsCipher;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.MembershipState;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Form;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.store.Store;
import org.highwater.wire.disk.DurableFiles;

/**
 * What an operator can do to a coordinator's data directory while no process runs on it. It holds
 * the directory's lock until it is closed. A new cluster's members are those of the configuration.
 */
public final class StoppedCoordinator implements AutoCloseable {
  private final CoordinatorConfig config;
  private final Clock clock;
  private final Store store;
  private final ClusterState state;

  /**
   * @throws IOException if a coordinator runs on the directory
   */
  public StoppedCoordinator(CoordinatorConfig config, Clock clock) throws IOException {
    this.config = config;
    this.clock = clock;
    MeterRegistry unread = new SimpleMeterRegistry();
    store = new Store(config.storeDir(), unread);
    state = new ClusterState(store, unread);
  }

  /**
   * Founds a cluster from every entry on this disk, and returns its id.
   *
   * @param authority as for {@link #restore}
   */
  public String recover(Optional<Path> authority, String adminTokenSha256) throws IOException {
    Form form = form(adminTokenSha256, authority);
    return founding().fromLog(id -> afterLoss(config.dataDir(), form));
  }

  /**
   * Founds a cluster from a backup, or from a copy of a snapshot, and returns its id.
   *
   * @param authority the authority's directory, or empty for that of this coordinator's ca.pem
   * @throws IOException also if it is empty, and the authority's revocations are not found there
   */
  public String restore(Path source, Optional<Path> authority, String adminTokenSha256)
      throws IOException {
    Form form = form(adminTokenSha256, authority);
    if (!Files.isDirectory(source)) {
      Backup open = BackupFile.open(source, authorityDirectory(authority));
      Optional<SecretsCipher> cipher = CoordinatorKeyFile.read(config.tls().key()).cipher();
      Backup backup =
          new DestinationSecrets(state, () -> cipher)
              .toSave(open, open.getCluster().getWireVersion());
      return founding()
          .fromNothing(
              id -> {
                state.foundFromBackup(form, backup);
                dropReports();
              });
    }
    if (!Snapshots.hasChecksums(source)) {
      throw new IOException(
          source + " is not a whole copy of a log/*/sm/TERM_INDEX: it has no checksums");
    }
    return founding().fromSaved(source, id -> afterLoss(source, form));
  }

  /** Founds a cluster that carries on from this sealed disk, and returns its id. */
  public String resize() throws IOException {
    return founding()
        .fromCommittedLog(
            id -> {
              if (!state.isSealed()) {
                throw new IOException(
                    config.dataDir()
                        + " is not sealed. Start the cluster, run \"highwater members seal\", and stop this coordinator once its /readyz says so");
              }
              state.foundFromSeal(config.coordinatorsAfter(state.catalog().members()));
            });
  }

  /**
   * Has this coordinator give up its own log for that cluster's when it next starts. Only then can
   * it tell whether that cluster carries on from its own, and so needs the saved reports.
   */
  public void join(String cluster) throws IOException {
    new BootstrapRequests(config.dataDir()).join(cluster);
    if (!ReportPath.namesItsCluster(config.reportsDir())) {
      dropReports();
    }
  }

  @Override
  public void close() throws IOException {
    try (store) {
      store.discard();
    }
  }

  private Founding founding() throws IOException {
    return new Founding(config.logSettings(), state, clock);
  }

  private void afterLoss(Path source, Form form) throws IOException {
    if (!state.isFormed()) {
      throw new IOException(
          source
              + " is from before the cluster was formed, and holds nothing. Use a later snapshot, a backup or another disk");
    }
    state.foundFromOwnState(form);
    dropReports();
  }

  /** They were measured by the old cluster's plan. */
  private void dropReports() throws IOException {
    DurableFiles.delete(config.reportsDir());
  }

  private Path authorityDirectory(Optional<Path> given) {
    return given.orElse(config.tls().authority().toAbsolutePath().resolveSibling(""));
  }

  private Form form(String adminTokenSha256, Optional<Path> authority) throws IOException {
    RevocationList list =
        new RevocationList(authorityDirectory(authority).resolve(Authority.CERTIFICATE_FILE));
    if (authority.isEmpty()) {
      list.requireAtHand();
    }
    SavedCluster.Builder cluster = SavedCluster.newBuilder();
    config.coordinators().forEach(member -> cluster.addMembers(MembershipState.saved(member)));
    config.revokedSerials().forEach(serial -> cluster.addRevokedSerials(serial.toString(16)));
    return Form.newBuilder()
        .setSecret(new SecureRandom().nextLong())
        .setUnixMs(clock.unixMs())
        .setAdminTokenSha256(adminTokenSha256)
        .setCluster(MembershipState.withRevocations(cluster.build(), list.read()))
        .build();
  }
}
