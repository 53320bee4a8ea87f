package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.highwater.wire.message.ListChunk;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private final SessionTable table = new SessionTable();
  private final List<Integer> lookedAt = new ArrayList<>();

  @Test
  void slicesTakeTurnsThoughEverySessionIsAlwaysDue() {
    for (int device = 0; device < 5; device++) {
      add(device);
    }

    assertThat(lookAtUpTo(3)).isTrue();
    assertThat(lookAtUpTo(3)).isTrue();
    assertThat(lookAtUpTo(9)).isFalse();

    assertThat(lookedAt).containsExactly(0, 1, 2, 3, 4, 0, 1, 2, 3, 4, 0);
  }

  @Test
  void aSessionThatLeavesBetweenSlicesHidesNoOther() {
    SwitchSession first = add(0);
    add(1);
    add(2);
    lookAtUpTo(2);

    table.remove(first);
    lookAtUpTo(9);

    assertThat(lookedAt).containsExactly(0, 1, 2, 1);
  }

  @Test
  void onlySwitchesThatAreHeardAndAtHomeConfirm() {
    SwitchStatus.Builder status =
        SwitchStatus.newBuilder().setHome(true).setPlanBaseVersion(3).setPlanVersion(20);
    hear(0, 60_000, status);
    hear(1, 0, status);
    hear(2, 60_000, status.clone().setHome(false));
    hear(3, 60_000, status.addListsWanted(list(15)).addListsWanted(list(9)));
    List<String> confirmed = new ArrayList<>();

    table.readConfirmations(
        60_000,
        (device, base, plan, lists) ->
            confirmed.add(device + ": " + base + " " + plan + " " + Math.min(plan, lists)));

    assertThat(confirmed).containsExactly("0: 3 20 20", "3: 3 20 8");
  }

  private static ListChunk.Builder list(long id) {
    return ListChunk.newBuilder().setId(id);
  }

  private void hear(int device, long atMs, SwitchStatus.Builder status) {
    SwitchSession session = add(device);
    session.heardMs = atMs;
    session.status = status.build();
    table.update(session);
  }

  private boolean lookAtUpTo(int sessions) {
    int end = lookedAt.size() + sessions;
    return table.lookAtDue(
        0,
        session -> {
          lookedAt.add(session.device);
          return 0;
        },
        () -> lookedAt.size() == end);
  }

  private SwitchSession add(int device) {
    Identity identity = new Identity(Identity.Role.SWITCH, "switch-" + device, BigInteger.ONE);
    SwitchSession session = new SwitchSession(new IdleConnection(), identity, 0);
    table.add(session);
    return session;
  }
}
