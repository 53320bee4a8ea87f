package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelBacklogsTest {
  /** Beside a processor that is idle. */
  private static KernelBacklogs withOneQueue(int processed, int waiting) {
    String row = "%08x 0000000a" + " 00000000".repeat(9) + " %08x %08x\n";
    return KernelBacklogs.parse(row.formatted(7, 0, 0) + row.formatted(processed, waiting, 1));
  }

  @ParameterizedTest
  @CsvSource({"3, 100, 3, true", "3, 100, 9, true", "3, 104, 3, false", "0, 100, 2, false"})
  void aQueueIsStalledOnlyIfItsFramesHaveWaitedSinceTheEarlierLook(
      int waitedBefore, int processed, int waiting, boolean isStalled) {
    assertThat(withOneQueue(processed, waiting).isStalledSince(withOneQueue(100, waitedBefore)))
        .isEqualTo(isStalled);
  }

  @Test
  void anOlderKernelsTableStillGivesItsDrops() {
    KernelBacklogs old = KernelBacklogs.parse("00000064 0000001f 00000000\n00000001 00000001 0\n");
    assertThat(old.drops()).isEqualTo(32);
    assertThat(old.isStalledSince(old)).isFalse();
  }
}
