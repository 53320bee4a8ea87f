package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.catalog.Receipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptFileTest {
  @Test
  void aReceiptOutlastsTheProcessUnlessABitOfItIsBad(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("switches.receipt");
    Receipt receipt = new Receipt(7, 3, 1_000, List.of(3L, 999L, -5L));
    assertThat(open(file).latest()).isEqualTo(Receipt.NONE);
    open(file).keep(receipt);
    assertThat(open(file).latest()).isEqualTo(receipt);

    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] bad = sound.clone();
      bad[at] ^= 1;
      Files.write(file, bad);
      assertThat(open(file).latest()).isEqualTo(Receipt.NONE);
    }
  }

  @Test
  void aFileWithoutATrailIsReadAndSoIsOneOverALongerOne(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("switches.receipt");
    Receipt bare = new Receipt(7, 3, 1_000, List.of());
    open(file).keep(new Receipt(7, 3, 999, List.of(3L, 999L, -5L)));
    open(file).keep(bare);
    assertThat(open(file).latest()).isEqualTo(bare);

    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 28));
    assertThat(open(file).latest()).isEqualTo(bare);
  }

  private static ReceiptFile open(Path file) {
    return new ReceiptFile(file, Runnable::run);
  }
}
