package org.highwater.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StoreTest {
  private static final int MB = 1 << 20;

  @TempDir Path directory;

  @Test
  void startsEmptyAndACheckpointCanBeLoadedAgainAndAgain() throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    try (Store store = open(directory)) {
      writeEpoch(store, 1);
      store.checkpointTo(checkpoint);
    }
    try (Store store = open(directory)) {
      assertThat(store.get(Table.ANSWERS, Keys.of(1, 0))).isNull();
      for (int round = 0; round < 2; round++) {
        store.loadCheckpoint(checkpoint);
        assertThat(store.get(Table.ANSWERS, Keys.of(1, 0))).isEqualTo(value(1, 0));
        assertThat(store.get(Table.ANSWERS, Keys.of(2, 0))).isNull();
        writeEpoch(store, 2);
        store.write(new Changes().dropBelow(Table.ANSWERS, 2));
        store.checkpointTo(directory.resolve("later-" + round));
      }
    }
  }

  @Test
  void theDiskStaysFlatUnderRetention() throws IOException {
    try (Store store = open(directory)) {
      for (int epoch = 0; epoch < 400; epoch++) {
        writeEpoch(store, epoch);
        store.write(new Changes().dropBelow(Table.ANSWERS, Math.max(0, epoch - 40)));
      }
      assertThat(store.get(Table.ANSWERS, Keys.of(300, 0))).isNull();
      assertThat(store.get(Table.ANSWERS, Keys.of(359, 0))).isEqualTo(value(359, 0));
    }
    try (Stream<Path> files = Files.list(directory.resolve("store"))) {
      long bytes =
          files
              .filter(file -> file.toString().endsWith(".sst"))
              .mapToLong(file -> file.toFile().length())
              .sum();
      assertThat(bytes).as("of 400 MB written and 41 kept").isLessThan(100 * MB);
    }
  }

  /** Y-3203. */
  @Test
  @Tag("slow")
  void theRowsBesideSomeThatMustStayGiveTheirRoomBack() throws Exception {
    try (Store store = open(directory)) {
      for (int epoch = 0; epoch < 400; epoch++) {
        writeEpoch(store, epoch);
        if (epoch >= 40) {
          store.write(new Changes().dropAllBut(Table.ANSWERS, epoch - 40, new long[] {1}));
        }
        // Of 400 MB written, 63 are kept. Files are rewritten in the background.
        while (store.sizeOnDisk() > 130 * MB) {
          Thread.sleep(10);
        }
      }
      assertThat(store.get(Table.ANSWERS, Keys.of(300, 0))).isNull();
      assertThat(store.get(Table.ANSWERS, Keys.of(300, 1))).isEqualTo(value(300, 1));
      assertThat(store.get(Table.ANSWERS, Keys.of(300, 2))).isNull();
      assertThat(store.get(Table.ANSWERS, Keys.of(360, 0))).isEqualTo(value(360, 0));
    }
  }

  @Test
  @Tag("slow")
  void aFullDiskIsReportedAndOutlastedWithNothingLost() throws Exception {
    assumeTrue(
        run("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory.toString()),
        "this test needs the right to mount a small file system");
    try (Store store = open(directory)) {
      Path ballast = directory.resolve("ballast");
      try (InputStream zeros = new FileInputStream("/dev/zero")) {
        assertThatThrownBy(() -> Files.copy(zeros, ballast)).isInstanceOf(IOException.class);
      }
      CompletableFuture<Void> writing =
          CompletableFuture.runAsync(
              () -> {
                for (int epoch = 0; epoch < 80; epoch++) {
                  writeEpoch(store, epoch);
                }
              });
      while (store.writeError().isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(store.writeError().get()).contains("No space left");
      assertThat(store.get(Table.ANSWERS, Keys.of(0, 0))).isEqualTo(value(0, 0));
      Files.delete(ballast);
      writing.get();
      assertThat(store.writeError()).isEmpty();
      store.checkpointTo(directory.resolve("checkpoint"));
      store.loadCheckpoint(directory.resolve("checkpoint"));
      for (int epoch = 0; epoch < 80; epoch++) {
        assertThat(store.get(Table.ANSWERS, Keys.of(epoch, 15))).isEqualTo(value(epoch, 15));
      }
    } finally {
      run("umount", "--lazy", directory.toString());
    }
  }

  private static Store open(Path parent) throws IOException {
    return new Store(parent.resolve("store"), new SimpleMeterRegistry());
  }

  /** One megabyte that does not compress. */
  private static void writeEpoch(Store store, long epoch) {
    Changes changes = new Changes();
    for (int query = 0; query < 16; query++) {
      changes.put(Table.ANSWERS, Keys.of(epoch, query), value(epoch, query));
    }
    store.write(changes);
  }

  private static byte[] value(long epoch, int query) {
    byte[] value = new byte[MB / 16];
    new Random(epoch * 16 + query).nextBytes(value);
    return value;
  }

  private static boolean run(String... command) {
    try {
      return new ProcessBuilder(command).start().onExit().join().exitValue() == 0;
    } catch (IOException absent) {
      return false;
    }
  }
}
