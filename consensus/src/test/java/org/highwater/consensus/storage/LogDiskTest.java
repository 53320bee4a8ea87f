package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogDiskTest {
  private static final long HISTORY = 1_799_061_730_412L;
  private static final ClusterIdentity CLUSTER = new ClusterIdentity(7, List.of("a"));

  private static final int HEADER_BYTES = 8;

  /** Of an entry with no content, up to the 127th. */
  private static final int ENTRY_BYTES = 9;

  @TempDir Path directory;

  private LogDisk disk;
  private Path historyFile;

  @BeforeEach
  void found() throws IOException {
    disk = new LogDisk(directory, Clock.SYSTEM);
    RaftMembers members = new RaftMembers(Map.of("a", "localhost:8401"), Map.of(), Map.of());
    disk.found(
        SeatTable.first(CLUSTER, "a", DiskCondition.NEW, Map.of()),
        members,
        Files::createDirectory);
    historyFile = disk.root().resolve("history");
  }

  @Test
  void aLogOfThisReleaseIsRead() throws IOException {
    disk.lock().close();

    assertThat(disk.inspect().holdsLog()).isTrue();
  }

  @Test
  void aLogOfThePreviousFormatIsConvertedWithItsEntriesAndMoves() throws IOException {
    writeOpenSegment(9);
    turnIntoThePreviousFormat(HISTORY);
    Path book =
        Files.writeString(
            directory.resolve("addresses"),
            "{\"places\":{\"a\":{\"address\":\"moved:1\",\"left\":[]}}}");

    disk.upgrade("a");

    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(1, 9));
    assertThat(disk.seatTable().cluster().seats()).containsExactly("a");
    assertThat(disk.seatTable().condition()).isEqualTo(DiskCondition.WHOLE);
    assertThat(disk.seatTable().locations())
        .containsEntry("a", new SeatTable.Location(Run.FIRST, "moved:1"));
    assertThat(historyFile)
        .content()
        .as("in words that the previous release refuses")
        .matches("(format 5 history \\d+\n){2}");
    assertThat(book).doesNotExist();
  }

  @Test
  void aConversionThatIsCutShortGivesTheSameClusterAndAnotherHistoryAnother() throws IOException {
    turnIntoThePreviousFormat(HISTORY);
    String before = Files.readString(historyFile);
    disk.upgrade("a");
    ClusterIdentity first = disk.seatTable().cluster();

    Files.writeString(historyFile, before);
    disk.upgrade("a");
    assertThat(disk.seatTable().cluster()).isEqualTo(first);

    turnIntoThePreviousFormat(HISTORY + 1);
    disk.upgrade("a");
    assertThat(disk.seatTable().cluster()).isNotEqualTo(first);
  }

  @Test
  void oneAmidAChangeOfVotersIsRefusedAndOneAfterItIsAnotherClusters() throws IOException {
    turnIntoThePreviousFormat(HISTORY);
    disk.upgrade("a");
    long before = disk.seatTable().cluster().id();
    turnIntoThePreviousFormat(HISTORY);
    Path file = disk.root().resolve(LogDisk.GROUP.getUuid() + "/current/raft-meta.conf");
    LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
    RaftConfigurationProto.Builder change = entry.getConfigurationEntryBuilder();
    change
        .addOldPeers(change.getPeers(0))
        .addPeers(change.getPeers(0).toBuilder().setId(ByteString.copyFromUtf8("b")));
    Files.write(file, entry.build().toByteArray());
    List<Path> files = DurableFiles.tree(directory);

    assertThatThrownBy(() -> disk.upgrade("a")).hasMessageContaining("amid a change of voters");
    assertThat(DurableFiles.tree(directory)).isEqualTo(files);
    assertThat(historyFile).content().startsWith("format 2");

    change.clearOldPeers();
    Files.write(file, entry.build().toByteArray());
    disk.upgrade("a");
    assertThat(disk.seatTable().cluster().id()).isNotEqualTo(before);
  }

  private void turnIntoThePreviousFormat(long history) throws IOException {
    Files.delete(disk.root().resolve("seats"));
    Files.writeString(historyFile, ("format 2 history " + history + "\n").repeat(2));
  }

  @Test
  void aCrashBetweenTheTwoMovesOfANewClusterLeavesThatCluster() throws IOException {
    Files.move(disk.root(), directory.resolve("log.draft"));

    assertThat(disk.inspect().holdsLog()).isTrue();
  }

  @Test
  void aDraftThatNeverReplacedTheLogIsNotTakenUpLater() throws IOException {
    Path draft = directory.resolve("log.draft");
    for (Path path : DurableFiles.tree(disk.root())) {
      Files.copy(path, draft.resolve(disk.root().relativize(path)));
    }
    assertThat(disk.inspect().holdsLog()).isTrue();

    DurableFiles.delete(disk.root());
    assertThat(disk.inspect()).isEqualTo(DiskContents.EMPTY);
  }

  @Test
  void aLogOfTheFirstReleaseIsRefused() throws IOException {
    Files.move(historyFile, historyFile.resolveSibling("era"));

    assertThatThrownBy(disk::lock).hasMessageContainingAll("a log of format 1", "backup save");
  }

  @Test
  void aLogOfALaterReleaseIsRefused() throws IOException {
    Files.writeString(historyFile, ("format 99 history " + HISTORY + "\n").repeat(2));

    assertThatThrownBy(disk::lock).hasMessageContaining("a log of format 99");
  }

  /** A damaged log is replaced by the majority's, and needs no operator. */
  @ParameterizedTest
  @ValueSource(strings = {"history", "seats"})
  void noFlippedBitPassesForAnotherFormatClusterOrRun(String name) throws IOException {
    Path file = disk.root().resolve(name);
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(file, damaged);

      disk.lock().close();
      assertThat(disk.inspect()).isEqualTo(DiskContents.EMPTY);
    }
  }

  @Test
  void anOpenSegmentThatCannotBeReadForAWhileLosesNothing() throws IOException {
    Path segment = writeOpenSegment(9);
    Path away = Files.move(segment, directory.resolve("away"));
    Path target = directory.resolve("back");
    Files.createSymbolicLink(segment, target);
    // First it cannot be opened, and then even its size is unknown.
    Files.createSymbolicLink(target, directory);
    assertThat(disk.inspect()).isEqualTo(DiskContents.EMPTY);
    Files.delete(target);
    assertThat(disk.inspect()).isEqualTo(DiskContents.EMPTY);

    Files.move(away, target);
    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(1, 9));
  }

  /** After a kill, the file still has the zeros that were allocated ahead. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_096})
  void noFlippedBitInTheOpenSegmentPassesForATornWrite(int zeros) throws IOException {
    Path segment = writeOpenSegment(3);
    byte[] sound = Files.readAllBytes(segment);
    for (int bit = 0; bit < sound.length * 8; bit++) {
      byte[] damaged = Arrays.copyOf(flipped(sound, bit), sound.length + zeros);
      Files.write(segment, damaged);

      assertThat(disk.inspect()).as("bit %d", bit).isEqualTo(DiskContents.EMPTY);
      assertThat(Files.readAllBytes(segment)).isEqualTo(damaged);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4_096})
  void aWriteThatEndsAnywhereCostsOnlyTheUnfinishedEntry(int zeros) throws IOException {
    Path segment = writeOpenSegment(3);
    byte[] sound = Files.readAllBytes(segment);
    for (int written = 0; written <= sound.length; written++) {
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(sound, written), written + zeros));

      assertThat(disk.inspect().last())
          .as("%d bytes", written)
          .isEqualTo(new LogPosition(1, Math.max(1, (written - HEADER_BYTES) / ENTRY_BYTES)));
    }
  }

  @Test
  void ratisMayCutOffOnlyWhatAnInspectionFoundTorn() throws IOException {
    Path segment = writeOpenSegment(3);
    byte[] sound = Files.readAllBytes(segment);
    disk.inspect();
    Files.write(segment, Arrays.copyOf(Arrays.copyOf(sound, sound.length - 6), 4_096));
    RuntimeException opened = new IllegalStateException("Ratis has the files");
    Supplier<RaftLog> ratis =
        () -> {
          throw opened;
        };
    assertThatThrownBy(() -> disk.open(ratis)).isInstanceOf(IOException.class);

    disk.inspect();

    assertThatThrownBy(() -> disk.open(ratis)).isSameAs(opened);
  }

  /** W-205. */
  @ParameterizedTest
  @ValueSource(strings = {"format 3", "format 4"})
  void aLogOfTheSameLayoutIsRenumberedSoThatItsReleaseRefusesIt(String format) throws IOException {
    DiskContents before = disk.inspect();
    Path history = disk.root().resolve("history");
    String lines = Files.readString(history);
    Files.writeString(history, lines.replace("format 5", format));

    disk.lock().close();
    disk.upgrade("a");

    assertThat(history).content().isEqualTo(lines).startsWith("format 5 ");
    assertThat(disk.inspect()).isEqualTo(before);
  }

  @Test
  void aWriteWhoseLaterSectorsReachedTheDiskFirstCostsOnlyTheUnfinishedEntries()
      throws IOException {
    Path segment = writeOpenSegment(200);
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, 1_024, 1_536, (byte) 0);
    Files.write(segment, content);
    assertThat(disk.inspect().last().index()).isEqualTo((1_024 - HEADER_BYTES) / ENTRY_BYTES);

    Arrays.fill(content, HEADER_BYTES + 20 * ENTRY_BYTES, 512, (byte) 0);
    Files.write(segment, content);
    assertThat(disk.inspect().last().index()).isEqualTo(20);
  }

  @Test
  void aForcedStartKeepsWhatComesBeforeTheDamage() throws IOException {
    Path segment = writeOpenSegment(9);
    Files.write(
        segment, flipped(Files.readAllBytes(segment), 8 * (HEADER_BYTES + 4 * ENTRY_BYTES + 2)));

    assertThat(disk.salvage().last()).isEqualTo(new LogPosition(1, 4));
  }

  /** O-501. */
  @Test
  void aDamagedLogStillKnowsWhatWasApplied() throws IOException {
    Path segment = writeOpenSegment(9);
    Files.write(
        segment, flipped(Files.readAllBytes(segment), 8 * (HEADER_BYTES + 4 * ENTRY_BYTES + 2)));
    assertThat(disk.salvageable().orElseThrow().saved()).isEqualTo(new LogPosition(1, 4));

    Trail applied = Trail.ofANewCluster();
    applied.add(new Trail.Step(1, 8, 77));
    disk.save(applied);
    assertThat(disk.salvageable().orElseThrow().saved()).isEqualTo(new LogPosition(1, 8));
  }

  @Test
  void aLogThatHasLostItsEndStillKnowsWhatWasApplied() throws IOException {
    writeOpenSegment(5);
    Trail applied = Trail.ofANewCluster();
    applied.add(new Trail.Step(1, 9, 77));
    disk.save(applied);

    assertThat(disk.trail(disk.inspect().last()).claim()).isEqualTo(applied.claim());
  }

  @Test
  void noFlippedBitInTheFileOfMembersPassesForOtherVoters() throws IOException {
    Path file = disk.root().resolve(LogDisk.GROUP.getUuid() + "/current/raft-meta.conf");
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < sound.length * 8; bit++) {
      Files.write(file, flipped(sound, bit));

      assertThat(disk.inspect().members().everyone().keySet()).as("bit %d", bit).isSubsetOf("a");
    }
  }

  /** Ratis would refuse to start, for ever. */
  @Test
  void aFileOfMembersThatDiffersFromItsEntryIsDamage() throws IOException {
    Path file = disk.root().resolve(LogDisk.GROUP.getUuid() + "/current/raft-meta.conf");
    LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
    writeSegment("log_inprogress_1", List.of(entry.build()));
    assertThat(disk.inspect().holdsLog()).isTrue();

    entry.getConfigurationEntryBuilder().getPeersBuilder(0).setAddress("localhost:8400");
    Files.write(file, entry.build().toByteArray());
    assertThat(disk.inspect()).isEqualTo(DiskContents.EMPTY);
  }

  private static byte[] flipped(byte[] sound, int bit) {
    byte[] damaged = sound.clone();
    damaged[bit / 8] ^= (byte) (1 << (bit % 8));
    return damaged;
  }

  /** An earlier release was sent a snapshot of entry 11 of term 2, and kept its own entry 11. */
  @ParameterizedTest
  @ValueSource(ints = {11, 14})
  void entriesOfAnotherTermBeneathTheSnapshotGoAndThoseAfterThemStay(int snapshot)
      throws IOException {
    Path unsaved = writeSegment("log_1-11", entries(1, 1, 11));
    writeSegment("log_inprogress_12", entries(2, 12, 15));
    disk.snapshots().take(new LogPosition(2, snapshot), Files::createDirectory);

    disk.inspect();

    assertThat(unsaved).doesNotExist();
    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(2, 15));
  }

  @Test
  void aLogWithALaterTermInTheSnapshotsPlaceGoesWhole() throws IOException {
    writeSegment("log_1-12", entries(3, 1, 12));
    Path following = writeSegment("log_inprogress_13", entries(4, 13, 15));
    disk.snapshots().take(new LogPosition(2, 11), Files::createDirectory);

    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(2, 11));
    assertThat(following).doesNotExist();
  }

  @Test
  void aKillBetweenTheTwoMovesOfASnapshotLeavesTheOldOne() throws IOException {
    writeOpenSegment(9);
    Path snapshots = disk.snapshots().latest().orElseThrow().directory().getParent();
    Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270105-120000_000"));

    disk.dropUnfinishedTransfers();

    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(1, 9));
  }

  @Test
  void entriesAreDroppedOnlyIfTheyEndBeforeTheSnapshotOrInAnEarlierTerm() throws IOException {
    Path segment = writeOpenSegment(9);
    disk.snapshots().take(new LogPosition(1, 9), Files::createDirectory);
    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(1, 9));
    assertThat(segment).exists();

    disk.snapshots().take(new LogPosition(1, 10), Files::createDirectory);
    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(1, 10));
    assertThat(segment).doesNotExist();

    writeOpenSegment(20);
    disk.snapshots().take(new LogPosition(2, 11), Files::createDirectory);
    assertThat(disk.inspect().last()).isEqualTo(new LogPosition(2, 11));
    assertThat(segment).doesNotExist();
  }

  /** O-801. */
  @Test
  void theNonceIsKnownBeforeAnEntryIsApplied() throws IOException {
    LogDigest applied = new LogDigest();
    List<byte[]> barriers = List.of(applied.barrier(), applied.barrier());
    List<LogEntryProto> entries = new ArrayList<>(entries(1, 1, 1));
    for (byte[] barrier : barriers) {
      LogEntryProto.Builder entry =
          LogEntryProto.newBuilder().setTerm(1).setIndex(entries.size() + 1L);
      entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(barrier));
      entries.add(entry.build());
      applied.passBarrier(new LogPosition(1, entry.getIndex()), barrier);
    }
    writeSegment("log_inprogress_1", entries);
    disk.inspect();
    assertThat(disk.nonce()).isNotZero().isEqualTo(applied.nonce());

    disk.snapshots().take(new LogPosition(1, 3), to -> applied.saveTo(Files.createDirectory(to)));
    LogDisk restarted = new LogDisk(directory, Clock.SYSTEM);
    restarted.inspect();
    assertThat(restarted.nonce()).isEqualTo(applied.nonce());
    assertThat(restarted.receiptKey()).isPresent().isEqualTo(applied.receiptKey());
  }

  /** With entries of term 1, from the first to this one. */
  private Path writeOpenSegment(long lastIndex) throws IOException {
    return writeSegment("log_inprogress_1", entries(1, 1, lastIndex));
  }

  private static List<LogEntryProto> entries(long term, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(index -> LogEntryProto.newBuilder().setTerm(term).setIndex(index).build())
        .toList();
  }

  private Path writeSegment(String name, List<LogEntryProto> entries) throws IOException {
    Path file = disk.root().resolve(LogDisk.GROUP.getUuid() + "/current/" + name);
    try (SegmentedRaftLogOutputStream out =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 4_096, 4_096, ByteBuffer.allocateDirect(4_096))) {
      for (LogEntryProto entry : entries) {
        out.write(entry);
      }
      out.flush();
    }
    return file;
  }

  @Test
  void aSnapshotThatIsBeingSentOutlastsLaterOnes() throws IOException {
    Path sent = disk.snapshots().latest().orElseThrow().directory();
    disk.holds().hold("b", 1);
    for (int index = 2; index < 6; index++) {
      disk.snapshots().take(new LogPosition(1, index), Files::createDirectory);
    }
    assertThat(sent).exists();

    disk.holds().advance("b", 5, 5);
    disk.snapshots().take(new LogPosition(1, 6), Files::createDirectory);
    assertThat(sent).doesNotExist();
  }

  /**
   * Ratis renames the old snapshots before it deletes them, and never looks for that name again.
   */
  @Test
  void snapshotsThatAKillLeftHalfDeletedAreDropped() throws IOException {
    Path snapshots = disk.snapshots().latest().orElseThrow().directory().getParent();
    Path left = Files.createDirectory(snapshots.resolveSibling("sm.tmp20270105-120000_000"));
    disk.dropUnfinishedTransfers();
    assertThat(left).doesNotExist();
    assertThat(disk.inspect().holdsLog()).isTrue();
  }

  @Test
  void aReceivedSnapshotIsCheckedBeforeItReplacesTheOld() throws IOException {
    Path taken =
        disk.snapshots()
            .take(
                new LogPosition(1, 2),
                to -> Files.writeString(Files.createDirectory(to).resolve("a"), "1"))
            .directory();
    Path transfer = Files.createDirectories(taken.getParent().resolveSibling("tmp/snapshot-x"));
    Path received = Files.move(taken, transfer.resolve("1_2"));
    disk.checkReceivedSnapshot();

    Files.writeString(received.resolve("state/a"), "2");
    assertThatThrownBy(disk::checkReceivedSnapshot).hasMessageContaining("fails its checksums");
  }
}
