package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Predecessor;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private static final Identity SWITCH =
      new Identity(Identity.Role.SWITCH, "switch-7", BigInteger.ONE);
  private static final long FIRST = 1;
  private static final long SUCCESSOR = 2;
  private static final long DUPLICATE = 3;

  private final Incarnations incarnations = new Incarnations(() -> 0);

  @Test
  void anInheritedReportCountsIfOnlyItsAuthorRan() {
    hear(FIRST, 0, 14);
    hear(SUCCESSOR, 16, 17, fromFirst(10, 13));

    assertThat(incarnations.hadAnother(SWITCH, SUCCESSOR, 12, 0)).isFalse();
    assertThat(incarnations.hasRival(SWITCH, SUCCESSOR)).isFalse();
  }

  @Test
  void anInheritedReportIsLeftOutIfASecondProcessRanBesideItsAuthor() {
    hear(DUPLICATE, 12, 13);
    hear(FIRST, 0, 14);
    hear(SUCCESSOR, 16, 17, fromFirst(10, 13));

    assertThat(incarnations.hadAnother(SWITCH, SUCCESSOR, 11, 0)).isFalse();
    assertThat(incarnations.hadAnother(SWITCH, SUCCESSOR, 12, 0)).isTrue();
    assertThat(incarnations.hasRival(SWITCH, SUCCESSOR)).isFalse();
  }

  @Test
  void aReportIsLeftOutIfItsSenderRanBesideTheAuthorThatItNames() {
    hear(FIRST, 0, 14);
    hear(SUCCESSOR, 12, 17, fromFirst(10, 13));

    assertThat(incarnations.hadAnother(SWITCH, SUCCESSOR, 12, 0)).isTrue();
  }

  @Test
  void aReportOfAnotherProcesssEpochIsLeftOutUnlessThatOneIsNamed() {
    hear(FIRST, 0, 14);
    hear(SUCCESSOR, 16, 17, fromFirst(10, 11));

    assertThat(incarnations.hadAnother(SWITCH, SUCCESSOR, 12, 0)).isTrue();
  }

  @Test
  void aDuplicateThatKeepsCrashingCostsEveryEpochInWhichItRan() {
    for (int run = 0; run < 20; run++) {
      hear(DUPLICATE + run, 10 + 2L * run, 11 + 2L * run);
      hear(FIRST, 0, 12 + 2L * run);
    }

    assertThat(incarnations.beside(SWITCH, FIRST, 0)).hasSize(20);
    assertThat(incarnations.hadAnother(SWITCH, FIRST, 10, 0)).isTrue();
    assertThat(incarnations.hadAnother(SWITCH, FIRST, 11, 0)).isFalse();
  }

  private static Predecessor fromFirst(long firstEpoch, long lastEpoch) {
    return Predecessor.newBuilder()
        .setIncarnation(FIRST)
        .setFirstEpoch(firstEpoch)
        .setLastEpoch(lastEpoch)
        .build();
  }

  private void hear(long incarnation, long beganEpoch, long nowEpoch, Predecessor... predecessors) {
    long nowMs = Epochs.startMs(nowEpoch);
    SwitchStatus.Builder status =
        SwitchStatus.newBuilder()
            .setIncarnation(incarnation)
            .setUnixMs(nowMs)
            .setRunningMs(nowMs - Epochs.startMs(beganEpoch))
            .addAllPredecessors(List.of(predecessors));
    incarnations.hear(SWITCH, status.build(), true, nowMs);
  }
}
