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
    assertThat(open(file).held()).isEmpty();
    open(file).keep(receipt);
    assertThat(open(file).held()).containsExactly(receipt);

    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] bad = sound.clone();
      bad[at] ^= 1;
      Files.write(file, bad);
      assertThat(open(file).held()).isEmpty();
    }
  }

  @Test
  void aFileWithoutATrailIsReadAndSoIsOneOverALongerOne(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("switches.receipt");
    Receipt bare = new Receipt(7, 3, 1_000, List.of());
    open(file).keep(new Receipt(7, 3, 999, List.of(3L, 999L, -5L)));
    open(file).keep(bare);
    assertThat(open(file).held()).containsExactly(bare);

    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 28));
    assertThat(open(file).held()).containsExactly(bare);
  }

  /** O-811. */
  @Test
  void theLastReceiptOfAFormerClusterIsKept(@TempDir Path folder) {
    Path file = folder.resolve("switches.receipt");
    Receipt former = new Receipt(7, 3, 1_000, List.of(3L, 999L, -5L));
    Receipt present = new Receipt(9, 2, 11, List.of());
    List.of(former, new Receipt(9, 2, 10, List.of()), present).forEach(one -> open(file).keep(one));
    assertThat(open(file).held()).containsExactly(present, former);
  }

  private static ReceiptFile open(Path file) {
    return new ReceiptFile(file, Runnable::run);
  }
}
