package org.highwater.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.state.message.AnswerHead;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PaneTableTest {
  private static final long EPOCH = 100;

  private Store store;
  private PaneTable panes;

  /** The epoch has revision 0, and a revision 1 that was proposed at 10 s. */
  @BeforeEach
  void saveTwoRevisions(@TempDir Path directory) throws IOException {
    store = new Store(directory.resolve("store"), new SimpleMeterRegistry());
    panes = new PaneTable(store);
    for (int revision = 0; revision < 2; revision++) {
      panes.save(
          AnswerHead.newBuilder()
              .setQuery(1)
              .setEpoch(EPOCH)
              .setRevision(revision)
              .setProposedAtMs(10_000L * revision)
              .setPane(ByteString.copyFrom(Zstd.compress(new byte[] {(byte) revision})))
              .build());
    }
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  private boolean takesWindow(int countedRevision, long proposedAtMs, boolean isFinalized) {
    AnswerHead offered =
        AnswerHead.newBuilder()
            .setQuery(1)
            .setEpoch(EPOCH + 1)
            .addEarlierRevisions(countedRevision)
            .setProposedAtMs(proposedAtMs)
            .build();
    return panes.countsAllItMust(
        offered, _ -> isFinalized ? null : new Published(1, DeviceSet.EMPTY));
  }

  @Test
  void eachRevisionHasItsOwnPane() {
    assertThat(panes.read(1, EPOCH, 0)).containsExactly(0);
    assertThat(panes.read(1, EPOCH, 1)).containsExactly(1);
    assertThat(panes.read(1, EPOCH, 2)).isNull();
  }

  @Test
  void aWindowMayLackOnlyAVeryRecentRevision() {
    assertThat(takesWindow(0, 12_000, false)).isTrue();
    assertThat(takesWindow(0, 13_000, false)).isFalse();
    assertThat(takesWindow(1, 13_000, false)).isTrue();
  }

  @Test
  void aWindowMayNeverLackARevisionZero() {
    assertThat(takesWindow(SavedPane.NONE, 0, false)).isFalse();
    assertThat(takesWindow(SavedPane.NONE, 0, true)).isFalse();
  }
}
