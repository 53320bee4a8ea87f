package org.highwater.coordinator.founding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.highwater.coordinator.access.Secrets;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.identity.AuthorityCipher;
import org.highwater.state.alert.DestinationUrls;
import org.highwater.state.history.UnnamedSeries;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.MembershipState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.Backup;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.model.StoredQuery;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * The document that {@code GET /v1/backup} gives. The tokens, passwords and URLs of the alerts'
 * destinations are encrypted in it, so that a stored backup lets nobody send an alert.
 */
public final class BackupFile {
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  /** The file is damaged, or is no backup that this release can read. */
  public static final class UnreadableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableException(String message, Exception cause) {
      super(message, cause);
    }
  }

  private BackupFile() {}

  public static ObjectNode document(Backup backup) {
    String data = Base64.getEncoder().encodeToString(backup.toByteArray());
    return JSON.createObjectNode()
        .put("taken_at_ms", backup.getTakenAtMs())
        .put("queries", backup.getQueries().getQueriesCount())
        .put("sha256", Secrets.sha256(data))
        .put("data", data);
  }

  /** Encrypts the secrets for the authority that has this certificate. */
  public static Backup locked(Backup backup, Path authority) throws IOException {
    Backup.Builder locked = backup.toBuilder();
    SavedAlerts.Builder alerts = backup.getAlerts().toBuilder().clearDestinations();
    for (AlertDestination one : backup.getAlerts().getDestinationsList()) {
      if (!one.getCredential().isEmpty()) {
        locked.putLockedTokens(
            one.getName(),
            ByteString.copyFrom(AuthorityCipher.encrypt(one.getCredential(), authority)));
      }
      AlertDestination.Builder open = one.toBuilder().clearCredential();
      if (DestinationUrls.hasSecret(one.getUrl())) {
        open.setUrl(DestinationUrls.masked(one.getUrl()));
        locked.putLockedUrls(
            one.getName(), ByteString.copyFrom(AuthorityCipher.encrypt(one.getUrl(), authority)));
      }
      alerts.addDestinations(open);
    }
    return locked.setAlerts(alerts).build();
  }

  /**
   * The document of that file's backup, fit to be restored.
   *
   * @param authority decrypts the secrets; without one, they are discarded
   */
  public static ObjectNode unlock(Path file, Optional<Authority> authority) throws IOException {
    return document(unlocked(read(file), authority));
  }

  /**
   * That file's backup, fit to be restored.
   *
   * @param authority its directory, which needs the key only if the backup has secrets
   */
  public static Backup open(Path file, Path authority) throws IOException {
    Backup backup = read(file);
    if (!isLocked(backup)) {
      return backup;
    }
    try {
      return unlocked(backup, Optional.of(Authority.load(authority)));
    } catch (NoSuchFileException e) {
      throw new IOException(
          file
              + " has encrypted secrets: give --dir with the old cluster's ca.key, or if that is"
              + " lost, run \"highwater backup unlock --discard-secrets\" on it first");
    }
  }

  private static boolean isLocked(Backup backup) {
    return backup.getLockedTokensCount() > 0 || backup.getLockedUrlsCount() > 0;
  }

  private static Backup unlocked(Backup backup, Optional<Authority> authority) throws IOException {
    SavedAlerts.Builder alerts = backup.getAlerts().toBuilder().clearDestinations();
    for (AlertDestination one : backup.getAlerts().getDestinationsList()) {
      AlertDestination.Builder open = one.toBuilder();
      ByteString token = backup.getLockedTokensMap().get(one.getName());
      if (token != null && authority.isPresent()) {
        open.setCredential(authority.get().decrypt(token.toByteArray()));
      }
      ByteString url = backup.getLockedUrlsMap().get(one.getName());
      if (url != null && authority.isPresent()) {
        open.setUrl(authority.get().decrypt(url.toByteArray()));
      }
      alerts.addDestinations(open);
    }
    return backup.toBuilder().clearLockedTokens().clearLockedUrls().setAlerts(alerts).build();
  }

  /** Adds the revocations that came after the backup was taken. */
  public static Backup withRevocations(Backup backup, Collection<Revocation> later) {
    return backup.toBuilder()
        .setCluster(MembershipState.withRevocations(backup.getCluster(), later))
        .build();
  }

  /**
   * Decodes the document's fields of these names.
   *
   * @throws IllegalArgumentException with what is wrong with the data
   */
  public static Backup restorable(String data, @Nullable String sha256) {
    Backup backup = decode(data, sha256);
    if (isLocked(backup)) {
      throw new IllegalArgumentException(
          "has encrypted secrets: use \"highwater backup restore --dir\", or run \"highwater backup unlock\" on it first");
    }
    return backup;
  }

  /** By number, when each of that backup's queries was submitted. It needs no secret. */
  public static Map<Long, Long> submissionTimesMs(Path file) throws IOException {
    return read(file).getQueries().getQueriesList().stream()
        .map(StoredQuery::load)
        .collect(
            Collectors.toMap(
                StoredQuery::number, query -> query.first().receipt().getSubmittedAtMs()));
  }

  private static Backup read(Path file) throws IOException {
    try {
      JsonNode json = JSON.readTree(Files.readAllBytes(file));
      return decode(json.path("data").asText(), json.path("sha256").asText());
    } catch (JsonProcessingException e) {
      throw new UnreadableException(file + " is not a backup: it is not valid JSON", e);
    } catch (IllegalArgumentException e) {
      throw new UnreadableException(file + " " + e.getMessage(), e);
    }
  }

  private static Backup decode(String data, @Nullable String sha256) {
    if (!Secrets.sha256(data).equals(sha256)) {
      throw new IllegalArgumentException("does not match its checksum: the backup is damaged");
    }
    Backup backup;
    try {
      backup = Backup.parseFrom(Base64.getDecoder().decode(data));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalArgumentException("is not a backup", e);
    }
    if (backup.getFormat() != ClusterState.BACKUP_FORMAT
        || backup.getCluster().getWireVersion() > WireVersion.newest()) {
      throw new IllegalArgumentException("is in format " + backup.getFormat() + ", not known here");
    }
    return UnnamedSeries.presumedIn(backup);
  }
}
