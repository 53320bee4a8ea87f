package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.RestorePart;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorePartsTest {
  @Test
  void aRestoreInPartsIsAllOrNothingAndOutlastsARestart(@TempDir Path directory)
      throws IOException {
    try (Replica old = new Replica(directory.resolve("old")).formed(1);
        Replica fresh = new Replica(directory.resolve("fresh")).formed(2)) {
      long number = old.submit().number();
      ByteString bulk = old.state.backup().toByteString();
      Command.Builder restore =
          Command.newBuilder().setRestore(Backup.newBuilder().setParts(2).setPartsDigest(1));

      send(fresh, 1, 0, bulk.substring(0, 20));
      send(fresh, 2, 0, bulk.substring(0, 20));
      assertThat(send(fresh, 1, 1, bulk.substring(20))).isEqualTo(Code.CONFLICT);
      send(fresh, 1, 0, bulk.substring(0, 20));
      assertThat(fresh.request(restore).getCode()).isEqualTo(Code.CONFLICT);
      assertThat(fresh.state.queries().all()).isEmpty();

      fresh.state.saveTo(directory.resolve("snapshot"));
      fresh.state.loadFrom(directory.resolve("snapshot"));
      send(fresh, 1, 1, bulk.substring(20));
      assertThat(send(fresh, 1, 0, bulk.substring(0, 20))).as("a late copy").isEqualTo(Code.DONE);
      assertThat(fresh.request(restore).getCode()).isEqualTo(Code.DONE);
      assertThat(fresh.state.queries().find(number)).isPresent();

      fresh.tick();
      assertThat(fresh.state.restoreParts().countOf(1)).isZero();
    }
  }

  private static Code send(Replica replica, long digest, int index, ByteString data) {
    RestorePart.Builder part = RestorePart.newBuilder().setDigest(digest).setIndex(index);
    return replica.request(Command.newBuilder().setRestorePart(part.setData(data))).getCode();
  }
}
