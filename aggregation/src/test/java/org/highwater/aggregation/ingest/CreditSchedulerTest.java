package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.CreditRequest;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

class CreditSchedulerTest {
  private static final long CLOSED = 100;
  private static final int CUTOFF_MS = 1_770;

  private final List<SwitchSession> asking = new ArrayList<>();

  @Test
  void theEpochThatIsDueGoesFirstAndWithinAnEpochTheBusiestSwitch() {
    ask(CLOSED - 1, 9_000, 1_000);
    ask(CLOSED + 1, 10, 1_000);
    ask(CLOSED + 1, 8_000, 1_000);
    ask(CLOSED, 20, 1_000);
    ask(CLOSED, 30, 1_000);

    assertThat(orderAt(500)).containsExactly(4, 3, 2, 1, 0);
    assertThat(orderAt(CUTOFF_MS + 1)).containsExactly(2, 1, 0, 4, 3);
  }

  @Test
  void aSwitchThatCannotBeWholeByTheCutoffYieldsToTheNextEpoch() {
    ask(CLOSED, 30, 70_000);
    ask(CLOSED, 20, 70_000);
    ask(CLOSED, 10, 20_000);
    ask(CLOSED + 1, 5, 1_000);

    assertThat(orderAt(CUTOFF_MS - 1_000)).containsExactly(0, 2, 3, 1);
  }

  private void ask(long epoch, long trafficBytes, long wholeBytes) {
    Identity identity =
        new Identity(Identity.Role.SWITCH, "switch-" + asking.size(), BigInteger.ONE);
    SwitchSession session = new SwitchSession(new IdleConnection(), identity, 0);
    session.request =
        CreditRequest.newBuilder()
            .setEpoch(epoch)
            .setTrafficBytes(trafficBytes)
            .setWholeBytes(wholeBytes)
            .build();
    asking.add(session);
  }

  private List<Integer> orderAt(int sinceCloseMs) {
    return CreditScheduler.inOrder(
            asking, 100_000, CUTOFF_MS, Epochs.closeMs(CLOSED) + sinceCloseMs)
        .stream()
        .map(session -> session.device)
        .toList();
  }
}
