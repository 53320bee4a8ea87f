package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.LargeBody;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.SizeLimits;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;

/** The saved state as one JSON document, and back. */
public final class Backups {
  /** A backup of the first release also holds up to 10,000 refused keys, of under 400 bytes. */
  private static final int FORMER_REFUSALS_BYTES = 4_000_000;

  /** Of a request: the largest backup in Base64, and its other fields. */
  public static final int MAX_BYTES =
      (SizeLimits.MAX_BACKUP_BYTES + FORMER_REFUSALS_BYTES) / 3 * 4 + 1_024;

  private final Backend backend;

  Backups(Backend backend) {
    this.backend = backend;
  }

  Reply take(Call call) {
    backend.catchUp();
    Backup backup = backend.state().backup();
    requireRestorable(backup, Problem.Kind.CONFLICT);
    String data = Base64.getEncoder().encodeToString(backup.toByteArray());
    String file = "highwater-backup-" + backup.getTakenAtMs() + ".json";
    return Reply.json(
            Json.object()
                .put("taken_at_ms", backup.getTakenAtMs())
                .put("queries", backup.getQueries().getQueriesCount())
                .put("sha256", Secrets.sha256(data))
                .put("data", data))
        .withHeader("Content-Disposition", "attachment; filename=\"" + file + "\"");
  }

  Reply restore(Call call) {
    Backup whole = parse(call);
    Backup backup =
        whole.toBuilder().setQueries(whole.getQueries().toBuilder().clearRefused()).build();
    requireRestorable(backup, Problem.Kind.TOO_LARGE);
    backend.change(call, Command.newBuilder().setRestore(backup.toBuilder().setIdsFromClock(true)));
    backend.catchUp();
    ObjectNode json =
        Json.object()
            .put("queries", backup.getQueries().getQueriesCount())
            .put("first_epoch", backend.state().answers().oldestEpoch());
    boolean callerRevoked =
        backend.state().tokens().withId(call.token().getId()).orElseThrow().getRevokedAtMs() != 0;
    return Reply.json(callerRevoked ? json.put("revoked_token", call.token().getId()) : json);
  }

  /** The state refuses to grow this far, but it may have done so before it had that limit. */
  private static void requireRestorable(Backup backup, Problem.Kind otherwise) {
    if (backup.getSerializedSize() > SizeLimits.MAX_BACKUP_BYTES) {
      throw new Problem(
          otherwise,
          String.format(
              Locale.ROOT,
              "the saved state takes %,d bytes, and only %,d can be restored",
              backup.getSerializedSize(),
              SizeLimits.MAX_BACKUP_BYTES));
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
    if (!Secrets.sha256(data).equals(fields.get("sha256"))) {
      throw Problem.malformed("data", "does not match its checksum: the backup is damaged");
    }
    try {
      Backup backup = Backup.parseFrom(Base64.getDecoder().decode(data));
      if (backup.getFormat() != ClusterState.BACKUP_FORMAT) {
        throw Problem.malformed("data", "is in format " + backup.getFormat() + ", not known here");
      }
      return backup;
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw Problem.malformed("data", "is not a backup");
    }
  }
}
