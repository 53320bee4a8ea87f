package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.consensus.ReplicatedState.DamagedFileException;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot's checksums are computed from the disk, so they must not vouch for earlier damage. */
class DamagedStoreTest {
  @TempDir Path directory;
  private Replica replica;
  private Snapshots snapshots;

  @BeforeEach
  void publish() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(1);
    replica.submit();
    replica.run(5);
    snapshots = new LogDisk(directory, Clock.SYSTEM, replica.state::verify).snapshots();
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void soundFilesPassAndAreLeftAsTheyAre() throws IOException {
    Snapshots.Snapshot taken = snapshots.take(new LogPosition(1, 1), replica.state::saveTo);

    assertThat(Snapshots.stateIn(taken.directory())).isEqualTo(taken.state());
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST-"})
  void aBitThatWentBadBeforeAFilesFirstSnapshotIsFound(String name) throws IOException {
    Snapshots.Saver damaging =
        state -> {
          replica.state.saveTo(state);
          flip(fileIn(state, name), 20);
        };

    assertThatThrownBy(() -> snapshots.take(new LogPosition(1, 1), damaging))
        .isInstanceOf(DamagedFileException.class);
    assertThat(snapshots.latest()).isEmpty();
  }

  @Test
  void aManifestThatPassesWithABadBitStillGivesEveryRow() throws IOException {
    Path state = directory.resolve("saved");
    replica.state.saveTo(state);
    List<Object> rows = rows();
    Path manifest = fileIn(state, "MANIFEST-");

    for (int at = 0; at < Files.size(manifest); at++) {
      flip(manifest, at);
      try {
        replica.state.verify(manifest);
        replica.state.loadFrom(state);
        assertThat(rows()).as("byte %d", at).isEqualTo(rows);
      } catch (DamagedFileException found) {
        assertThat(found).hasMessageContaining("MANIFEST-");
      }
      flip(manifest, at);
    }
  }

  private List<Object> rows() {
    AnswerState answers = replica.state.answers();
    return List.of(
        replica.state.audit().after(0, 100),
        answers.entriesAfter(0, 100),
        answers.newestEpochOf(1, 0, Long.MAX_VALUE).orElseThrow());
  }

  private static Path fileIn(Path state, String name) throws IOException {
    return DurableFiles.children(state).stream()
        .filter(file -> file.getFileName().toString().contains(name))
        .findFirst()
        .orElseThrow();
  }

  private static void flip(Path path, int at) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(at);
      int sound = file.read();
      file.seek(at);
      file.write(sound ^ 16);
    }
  }
}
