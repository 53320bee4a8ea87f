package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
    open(1_000).save(7, List.of(FIRST), () -> done++);
    open(1_000).save(7, List.of(SECOND), () -> done++);
    ReportFiles third = open(1_000);

    assertThat(done).isEqualTo(2);
    assertThat(third.takeSaved().get(7L)).containsExactlyInAnyOrder(FIRST, SECOND);
    third.forget(7);
    assertThat(directory.resolve("reports")).isEmptyDirectory();
  }

  @Test
  void aDamagedOrTornRecordIsNotRead() throws IOException {
    open(1_000).save(7, List.of(FIRST, SECOND), () -> done++);
    Path file = directory.resolve("reports/7.1");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1]++;
    Files.write(file, bytes);
    assertThat(open(1_000).takeSaved().get(7L)).containsExactly(FIRST);

    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(open(1_000).takeSaved().get(7L)).containsExactly(FIRST);
  }

  @Test
  void aSaveThatHasNoRoomOrFailsIsCountedAndEnds() throws IOException {
    ReportFiles small = open(15);
    small.save(7, List.of(FIRST, SECOND), () -> done++);
    small.forget(7);
    small.save(8, List.of(FIRST), () -> done++);
    assertThat(open(15).takeSaved()).containsOnlyKeys(8L);
    small.forget(8);
    Files.delete(directory.resolve("reports"));
    Files.createFile(directory.resolve("reports"));
    small.save(9, List.of(FIRST), () -> done++);

    assertThat(done).isEqualTo(3);
    assertThat(metrics.counter("highwater.reports.unsaved").count()).isEqualTo(2);
  }

  @Test
  void reportsPassToAClusterThatCarriesOnFromTheirsAndToNoOther() throws IOException {
    ReportFiles first = open(1_000);
    first.save(7, List.of(FIRST), () -> done++);
    assertThat(first.belongTo("sealed", List.of())).as("those of 0.2.0").isTrue();
    assertThat(ReportPath.namesItsCluster(directory.resolve("reports"))).isTrue();

    assertThat(open(1_000).belongTo("sealed", List.of())).isTrue();
    assertThat(open(1_000).belongTo("resized", List.of("sealed"))).isTrue();
    assertThat(open(1_000).takeSaved()).containsOnlyKeys(7L);
    assertThat(open(1_000).belongTo("forced", List.of())).isFalse();
    assertThat(open(1_000).takeSaved()).isEmpty();
  }

  private ReportFiles open(long limitBytes) {
    return new ReportFiles(
        directory.resolve("reports"), limitBytes, Runnable::run, Runnable::run, metrics);
  }
}
