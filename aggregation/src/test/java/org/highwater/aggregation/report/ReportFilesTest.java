package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.aggregation.store.ReportDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportFilesTest {
  private static final byte[] FIRST = {1, 2, 3};
  private static final byte[] SECOND = {4, 5};

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  @TempDir Path directory;
  private int done;

  @Test
  void whatWasSavedOutlivesEachStartUntilItIsForgotten() {
    open(1_000).save(7, List.of(FIRST), _ -> done++);
    open(1_000).save(7, List.of(SECOND), _ -> done++);
    ReportFiles third = open(1_000);

    assertThat(done).isEqualTo(2);
    assertThat(savedIn(third)).containsExactlyInAnyOrder(FIRST, SECOND);
    third.forget(7);
    assertThat(directory.resolve("reports")).isEmptyDirectory();
  }

  @Test
  void aDamagedOrTornRecordIsNotRead() throws IOException {
    open(1_000).save(7, List.of(FIRST, SECOND), _ -> done++);
    Path file = directory.resolve("reports/7.1");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1]++;
    Files.write(file, bytes);
    assertThat(savedIn(open(1_000))).containsExactly(FIRST);

    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(savedIn(open(1_000))).containsExactly(FIRST);
  }

  @Test
  void aSaveThatHasNoRoomOrFailsIsCountedAndEnds() throws IOException {
    ReportFiles small = open(15);
    small.save(7, List.of(FIRST, SECOND), _ -> done++);
    small.forget(7);
    small.save(8, List.of(FIRST), _ -> done++);
    assertThat(open(15).takeSaved()).containsOnlyKeys(8L);
    small.forget(8);
    Files.delete(directory.resolve("reports"));
    Files.createFile(directory.resolve("reports"));
    small.save(9, List.of(FIRST), _ -> done++);

    assertThat(done).isEqualTo(3);
    assertThat(metrics.counter("highwater.reports.unsaved").count()).isEqualTo(2);
  }

  @Test
  void reportsPassToAClusterThatCarriesOnFromTheirsAndToNoOther() throws IOException {
    ReportFiles first = open(1_000);
    first.save(7, List.of(FIRST), _ -> done++);
    assertThat(first.belongTo("sealed", List.of())).as("those of 0.2.0").isTrue();
    assertThat(ReportPath.namesItsCluster(directory.resolve("reports"))).isTrue();

    assertThat(open(1_000).belongTo("sealed", List.of())).isTrue();
    assertThat(open(1_000).belongTo("resized", List.of("sealed"))).isTrue();
    assertThat(open(1_000).takeSaved()).containsOnlyKeys(7L);
    assertThat(open(1_000).belongTo("forced", List.of())).isFalse();
    assertThat(open(1_000).takeSaved()).isEmpty();
  }

  @Test
  void aStartReadsOnlyHeadsAndFindsTheRecordsWhoseHeadsAreLost() throws IOException {
    ReportFiles first = open(1_000);
    first.save(7, List.of(FIRST), _ -> done++);
    first.sync(() -> done++);
    first.save(7, List.of(SECOND), _ -> done++);
    assertThat(open(1_000).takeSaved().get(7L))
        .extracting(ReportDisk.Entry::head)
        .containsExactly(new byte[] {1}, new byte[] {4});

    Path heads = directory.resolve("reports/7.1.heads");
    byte[] intact = Files.readAllBytes(heads);
    for (int at = 0; at < intact.length; at++) {
      byte[] damaged = intact.clone();
      damaged[at]++;
      Files.write(heads, damaged);
      assertThat(savedIn(open(1_000))).containsExactly(FIRST, SECOND);
      Files.write(heads, Arrays.copyOf(intact, at));
      assertThat(savedIn(open(1_000))).containsExactly(FIRST, SECOND);
    }
    Files.delete(heads);
    assertThat(savedIn(open(1_000))).as("as 0.2.0 left them").containsExactly(FIRST, SECOND);
  }

  @Test
  void aFileThatWasDeletedIsNotAppendedToAsIfItWereThere() throws IOException {
    ReportFiles files = open(1_000);
    List<ReportDisk.Place> places = new ArrayList<>();
    files.save(7, List.of(FIRST), places::addAll);
    Files.delete(directory.resolve("reports/7.1"));
    files.save(7, List.of(new byte[] {6, 7, 8}), places::addAll);
    files.save(7, List.of(SECOND), places::addAll);

    assertThat(read(files, places)).containsExactly(SECOND);
    assertThat(metrics.counter("highwater.frames.unreadable").count()).isOne();
  }

  @Test
  void reportsDoNotTakeTheRoomThatTheirRevisionsNeed() {
    assertThat(ReportFiles.shareOf(40L << 30, 100L << 30)).isEqualTo(40L << 30);
    assertThat(ReportFiles.shareOf(390L << 20, 100L << 30)).isZero();
  }

  private static List<byte[]> savedIn(ReportFiles files) {
    return read(files, files.takeSaved().get(7L).stream().map(ReportDisk.Entry::place).toList());
  }

  private static List<byte[]> read(ReportFiles files, List<ReportDisk.Place> places) {
    List<byte[]> intact = new ArrayList<>();
    files.read(
        7,
        places,
        records ->
            places.stream().filter(records::containsKey).map(records::get).forEach(intact::add));
    return intact;
  }

  private ReportFiles open(long limitBytes) {
    return new ReportFiles(
        directory.resolve("reports"),
        limitBytes,
        _ -> 1,
        new ReportFiles.Threads(Runnable::run, Runnable::run, Runnable::run),
        metrics);
  }
}
