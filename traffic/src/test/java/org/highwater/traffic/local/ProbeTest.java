package org.highwater.traffic.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.traffic.capture.CardTotals;
import org.highwater.traffic.decode.Counter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A probe with a ring of 2 MB on card 3, as Linux shows it. Frames have 1,000 bytes. */
class ProbeTest {
  @TempDir Path folder;

  private Probe probe;
  private CardTotals card = new CardTotals(1_000_000, 1_000_000_000, 70, false);
  private int sleeps;

  @BeforeEach
  void start() throws IOException {
    Files.writeString(folder.resolve("maps"), "0-200000 rw-s 00000000 00:0c 77 socket:[77]\n");
    Files.createDirectory(folder.resolve("net"));
    Files.writeString(folder.resolve("net/packet"), "sk\n00ab 3 3 0003 3 1 0 0 77\n");
    probe = new Probe(new LocalProcess(folder), index -> index == 3 ? card : CardTotals.NONE);
  }

  private @Nullable Counter look(char state, long frames) throws IOException {
    card = card.plus(new CardTotals(frames, 1_000 * frames, 0, false));
    Files.writeString(
        folder.resolve("status"), "State:\t" + state + "\nvoluntary_ctxt_switches:\t" + sleeps);
    return probe.look();
  }

  @Test
  void aPauseCostsNothingUntilTheRingMayBeFull() throws IOException {
    for (int looks = 0; looks < 14; looks++) {
      assertThat(look('T', 100)).isNull();
    }
    assertThat(look('S', 100)).isEqualTo(Counter.CAPTURE_BACKLOGS);
    assertThat(look('S', 100)).isNull();
  }

  @Test
  void aProbeThatIsOftenBusyOnAFastLinkLosesNothing() throws IOException {
    for (int looks = 1; looks <= 20; looks++) {
      assertThat(look(looks % 4 == 0 ? 'S' : 'R', 50_000)).isNull();
    }
  }

  @Test
  void aProbeThatIsBusyAtEveryLookAndSleepsBetweenLosesNothing() throws IOException {
    for (sleeps = 1; sleeps <= 20; sleeps++) {
      assertThat(look('R', 50_000)).isNull();
    }
  }

  @Test
  void aProbeThatNeverSleepsHasABacklog() throws IOException {
    for (int looks = 1; looks < 5; looks++) {
      look('R', 50_000);
    }
    assertThat(look('R', 50_000)).isEqualTo(Counter.CAPTURE_BACKLOGS);
  }

  @Test
  void aProbeThatIsStoppedForAMomentHasABacklog() throws IOException {
    assertThat(look('T', 50_000)).isEqualTo(Counter.CAPTURE_BACKLOGS);
  }

  @Test
  void framesOfACardThatMergesMayBeSeveralPackets() throws IOException {
    card = card.plus(new CardTotals(0, 0, 0, true));
    assertThat(look('S', 1)).isEqualTo(Counter.CARD_MERGES);
    assertThat(look('S', 0)).isNull();
  }

  @Test
  void dropsAtItsCardAreALoss() throws IOException {
    card = card.plus(new CardTotals(0, 0, 1, false));
    assertThat(look('S', 100)).isEqualTo(Counter.CARD_DROPS);
    assertThat(look('S', 100)).isNull();
  }

  @Test
  void oneOnAllCardsMayCountAPacketTwice() throws IOException {
    Files.writeString(folder.resolve("net/packet"), "sk\n00ab 3 2 0003 0 1 0 0 77\n");
    probe = new Probe(new LocalProcess(folder), index -> card);

    assertThat(look('S', 100)).isEqualTo(Counter.CARDS_STACKED);
  }
}
