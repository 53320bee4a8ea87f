package org.highwater.coordinator.api.endpoint;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;

/** The saved state as one JSON document, and back. */
public final class Backups {
  /** Prefix lists can be half of it. */
  public static final int MAX_BYTES = 16 << 20;

  private final Backend backend;

  Backups(Backend backend) {
    this.backend = backend;
  }

  Reply take(Call call) {
    backend.catchUp();
    Backup backup = backend.state().backup();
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
    Backup backup = parse(RequestBody.of(call, "taken_at_ms", "queries", "sha256", "data"));
    backend.change(call, Command.newBuilder().setRestore(backup));
    backend.catchUp();
    return Reply.json(
        Json.object()
            .put("queries", backup.getQueries().getQueriesCount())
            .put("first_epoch", backend.state().answers().oldestEpoch()));
  }

  private static Backup parse(RequestBody body) {
    if (!Secrets.sha256(body.text("data")).equals(body.text("sha256"))) {
      throw Problem.malformed("data", "does not match its checksum: the backup is damaged");
    }
    try {
      Backup backup = Backup.parseFrom(Base64.getDecoder().decode(body.text("data")));
      if (backup.getFormat() != ClusterState.BACKUP_FORMAT) {
        throw Problem.malformed("data", "is in format " + backup.getFormat() + ", not known here");
      }
      return backup;
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw Problem.malformed("data", "is not a backup");
    }
  }
}
