package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.LargeBody;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.identity.RevocationList;
import org.highwater.state.machine.SizeLimits;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.RestorePart;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.message.Token;
import org.highwater.state.model.RequestIds;

/** The saved state as one JSON document, and back. */
public final class Backups {
  /** A backup of the first release also holds up to 10,000 refused keys, of under 400 bytes. */
  private static final int FORMER_REFUSALS_BYTES = 4_000_000;

  /**
   * Of a request: the largest backup in Base64, and its other fields. The first release let the
   * state grow as far as the heap allowed, so the limit grows with the heap. Reading a request
   * takes about six times its size, and the API may hold a sixteenth of the heap for its
   * connections.
   */
  public static final int MAX_BYTES =
      (int)
          Math.max(
              (SizeLimits.MAX_BACKUP_BYTES + FORMER_REFUSALS_BYTES) / 3 * 4 + 1_024,
              Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 20));

  /** The log commits this much well within one attempt, as it does the largest prefix list. */
  private static final int PART_BYTES = 2 << 20;

  private final Backend backend;

  Backups(Backend backend) {
    this.backend = backend;
  }

  Reply take(Call call) {
    backend.catchUp();
    return Reply.inItsTurn(this::file);
  }

  private Reply file() {
    Backup backup;
    try {
      backup =
          BackupFile.locked(opened(backend.state().backup()), backend.config().tls().authority());
    } catch (IOException e) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "cannot encrypt the backup's secrets: " + e);
    }
    requireRestorable(backup);
    String file = "highwater-backup-" + backup.getTakenAtMs() + ".json";
    return Reply.json(BackupFile.document(backup))
        .withHeader("Content-Disposition", "attachment; filename=\"" + file + "\"");
  }

  /** A backup's secrets are for the authority, so that a cluster of another can be given them. */
  private Backup opened(Backup backup) {
    SavedAlerts.Builder alerts = backup.getAlerts().toBuilder().clearDestinations();
    for (AlertDestination saved : backup.getAlerts().getDestinationsList()) {
      alerts.addDestinations(
          backend
              .secrets()
              .opened(saved)
              .orElseThrow(
                  () ->
                      new Problem(
                          Problem.Kind.UNAVAILABLE,
                          "the destination "
                              + saved.getName()
                              + ": "
                              + DestinationSecrets.LOCKED)));
    }
    return backup.toBuilder().setAlerts(alerts).build();
  }

  /** One at a time, since an attempt that was given up may still be being read. */
  synchronized Reply restore(Call call) {
    Backup whole = withLaterRevocations(TokenState.suspendedIn(parse(call)));
    requireAnAdministratorLeftBy(whole);
    if (whole.getCluster().getWireVersion() > backend.state().wireVersion()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "this backup is of a newer cluster: run \"highwater upgrade finalize\" first");
    }
    Backup backup =
        backend.secrets().toSave(whole, backend.state().wireVersion()).toBuilder()
            .setQueries(whole.getQueries().toBuilder().clearRefused())
            .build();
    Backup.Builder rest =
        backup.getSerializedSize() > PART_BYTES ? sendAhead(call, backup) : backup.toBuilder();
    rest.setIdsFromClock(true)
        .setProvisional(!backend.fleet().hasSecondClock(backend.log().voters().size()));
    Command.Builder command = Command.newBuilder().setRestore(rest);
    backend.change(call, command);
    backend.catchUp();
    return Reply.json(backend.firstReply(call, command, () -> restored(call, backup)));
  }

  private ObjectNode restored(Call call, Backup backup) {
    ObjectNode json =
        Json.object()
            .put("queries", backup.getQueries().getQueriesCount())
            .put("series", backup.getSeriesCount())
            .put("provisional", backend.state().awaitsBegin())
            .put("first_epoch", backend.state().answers().oldestEpoch());
    boolean callerRevoked =
        backend.state().tokens().withId(call.token().getId()).orElseThrow().getRevokedAtMs() != 0;
    return callerRevoked ? json.put("revoked_token", call.token().getId()) : json;
  }

  private Backup withLaterRevocations(Backup backup) {
    try {
      return BackupFile.withRevocations(
          backup, new RevocationList(backend.config().tls().authority()).read());
    } catch (IOException e) {
      throw new Problem(Problem.Kind.CONFLICT, "cannot read the revocations: " + e);
    }
  }

  /** Sends most of a backup in parts, and returns the rest. */
  private Backup.Builder sendAhead(Call call, Backup backup) {
    byte[] bulk = backup.toBuilder().clearCluster().build().toByteArray();
    long digest = RequestIds.digestOf(bulk);
    int count = (bulk.length + PART_BYTES - 1) / PART_BYTES;
    for (int index = backend.state().restoreParts().countOf(digest); index < count; index++) {
      int from = index * PART_BYTES;
      RestorePart.Builder part =
          RestorePart.newBuilder()
              .setDigest(digest)
              .setIndex(index)
              .setData(ByteString.copyFrom(bulk, from, Math.min(PART_BYTES, bulk.length - from)));
      Outcome outcome = backend.request(call, Command.newBuilder().setRestorePart(part));
      if (outcome.getCode() != Outcome.Code.DONE) {
        // The restore is then refused too, unless it is a retry of one that was saved.
        break;
      }
    }
    return Backup.newBuilder()
        .setTakenAtMs(backup.getTakenAtMs())
        .setCluster(backup.getCluster())
        .setParts(count)
        .setPartsDigest(digest);
  }

  /** The state refuses to grow this far, but it may have done so before it had that limit. */
  private static void requireRestorable(Backup backup) {
    int most = (MAX_BYTES - 512) / 4 * 3;
    if (backup.getSerializedSize() > most) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          String.format(
              Locale.ROOT,
              "the saved state takes %,d bytes, and only %,d can be restored with a heap of this size",
              backup.getSerializedSize(),
              most));
    }
  }

  private static Backup parse(Call call) {
    Map<String, String> fields = new HashMap<>();
    LargeBody.read(
        call,
        List.of("taken_at_ms", "queries", "sha256", "data"),
        (field, value) -> {
          if (!value.currentToken().isScalarValue()) {
            throw Problem.malformed(field, "must be a string or a number");
          }
          fields.put(field, value.getText());
        });
    String data = fields.get("data");
    if (data == null) {
      throw Problem.malformed("data", "must be a string");
    }
    try {
      return BackupFile.restorable(data, fields.get("sha256"));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("data", String.valueOf(e.getMessage()));
    }
  }

  /** A new cluster is often formed with the old one's first token, which may have leaked since. */
  private void requireAnAdministratorLeftBy(Backup backup) {
    backend.catchUp();
    Set<String> revoked =
        backup.getTokensList().stream()
            .filter(token -> token.getRevokedAtMs() != 0)
            .map(Token::getId)
            .collect(Collectors.toSet());
    if (backend.state().tokens().all().stream()
        .filter(TokenState::isLastingAdministrator)
        .allMatch(token -> revoked.contains(token.getId()))) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "the backup lists this cluster's administrator's token as revoked. Issue another with --never-expires, and restore with that");
    }
  }
}
