package org.highwater.coordinator.founding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.highwater.coordinator.access.Secrets;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Backup;
import org.jspecify.annotations.Nullable;

/** Reads the document that {@code GET /v1/backup} gives. */
public final class BackupFile {
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private BackupFile() {}

  static Backup read(Path file) throws IOException {
    try {
      JsonNode json = JSON.readTree(Files.readAllBytes(file));
      return decode(json.path("data").asText(), json.path("sha256").asText());
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a backup: it is not valid JSON", e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " " + e.getMessage(), e);
    }
  }

  /**
   * Decodes the document's fields of these names.
   *
   * @throws IllegalArgumentException with what is wrong with the data
   */
  public static Backup decode(String data, @Nullable String sha256) {
    if (!Secrets.sha256(data).equals(sha256)) {
      throw new IllegalArgumentException("does not match its checksum: the backup is damaged");
    }
    Backup backup;
    try {
      backup = Backup.parseFrom(Base64.getDecoder().decode(data));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalArgumentException("is not a backup", e);
    }
    if (backup.getFormat() != ClusterState.BACKUP_FORMAT) {
      throw new IllegalArgumentException("is in format " + backup.getFormat() + ", not known here");
    }
    return backup;
  }
}
