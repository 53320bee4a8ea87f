package org.highwater.wire.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.message.RevocationNews;
import org.junit.jupiter.api.Test;

class RevocationRelayTest {
  private static final String GENUINE = "A".repeat(96);

  private final List<String> linesSent = new ArrayList<>();
  private int checks;

  /** K-37. */
  @Test
  void bothEndsReachTheUnionWhateverTheyLearnMeanwhile() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Revocations ofSwitch = knowing(random.ints(random.nextInt(30), 0, 40));
      Revocations ofCoordinator = knowing(random.ints(random.nextInt(30), 0, 40));
      RevocationRelay up = RevocationRelay.toCoordinator(ofSwitch);
      RevocationRelay down = RevocationRelay.toSwitch(ofCoordinator);
      for (int step = 0; step < 200; step++) {
        if (step < 50 && random.nextInt(10) == 0) {
          (random.nextBoolean() ? ofSwitch : ofCoordinator)
              .learn(List.of(signed(random.nextInt(50))));
        }
        up.tell(news -> random.nextBoolean() && deliver(news, down));
        down.tell(news -> deliver(news, up));
      }
      assertThat(ofSwitch.serials()).as("seed %d", seed).isEqualTo(ofCoordinator.serials());
    }
  }

  @Test
  void endsThatAgreeSendOneBatchAndThenOnlyWhatIsNew() {
    Revocations ofCoordinator = knowing(IntStream.range(0, 1_000));
    RevocationRelay down = RevocationRelay.toSwitch(ofCoordinator);
    RevocationRelay up =
        RevocationRelay.toCoordinator(knowing(IntStream.range(0, 1_000).map(i -> 999 - i)));
    exchange(down, up);
    assertThat(linesSent).hasSize(8);

    linesSent.clear();
    ofCoordinator.learn(List.of(signed(1_000)));
    exchange(down, up);
    assertThat(linesSent).containsExactly(signed(1_000).line());
  }

  @Test
  void aSwitchThatSendsForgeriesRevokesNothingAndIsSoonIgnored() {
    Revocations known = knowing(IntStream.empty());
    String forged = new Revocation(BigInteger.TEN, "B".repeat(96)).line();

    RevocationRelay.toSwitch(known)
        .hear(RevocationNews.newBuilder().addAllLines(Collections.nCopies(500, forged)).build());

    assertThat(known.serials()).isEmpty();
    assertThat(checks).isEqualTo(16);
  }

  private void exchange(RevocationRelay down, RevocationRelay up) {
    for (int round = 0; round < 10; round++) {
      down.tell(news -> deliver(news, up));
      up.tell(news -> deliver(news, down));
    }
  }

  private boolean deliver(RevocationNews news, RevocationRelay to) {
    linesSent.addAll(news.getLinesList());
    to.hear(news);
    return true;
  }

  private Revocations knowing(IntStream serials) {
    return new Revocations(
        one -> {
          checks++;
          return one.signature().equals(GENUINE);
        },
        serials.mapToObj(RevocationRelayTest::signed).toList(),
        () -> {});
  }

  private static Revocation signed(int serial) {
    return new Revocation(BigInteger.valueOf(serial), GENUINE);
  }
}
