package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.Tick;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How long keys are kept, and what happens when there is no room for more. */
class IdempotencyKeysTest {
  private static final long HOUR_MS = 3_600_000;

  @TempDir Path directory;
  private Replica replica;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(7);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void keysLastTheHourThoughAnswersGoAfterAMinute() throws IOException {
    long number = replica.request(replica.submission("saved", 1_000)).getNumber();
    replica.cancel(number);
    refuse(replica.administrator(), "refused");
    retire("kept");
    replica.request(Command.newBuilder().setEnrol("1"));
    passWithAFullStore(HOUR_MS);
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));

    assertThat(replica.request(replica.submission("saved", 1_000)).getNumber()).isEqualTo(number);
    assertThat(submit("refused")).isEqualTo(Code.REFUSED);
    assertThat(retire("kept").getCode()).isEqualTo(Code.DONE);

    passWithAFullStore(60_000);
    assertThat(replica.state.queries().all()).isEmpty();
    assertThat(submit("refused")).isEqualTo(Code.DONE);
    assertThat(retire("kept").getCode()).as("once its key is gone").isEqualTo(Code.SUPERSEDED);
    assertThat(replica.state.catalog().enrolled().toString()).isEqualTo("0-15");
  }

  @Test
  void aTickFromAWildClockForgetsNoRefusal() {
    refuse(replica.administrator(), "refused");
    replica.nowMs += 24 * HOUR_MS;
    replica.tick();
    assertThat(submit("refused")).isEqualTo(Code.REFUSED);
  }

  @Test
  @Tag("slow")
  void aRefusalOutlastsAnyNumberOfOthers() {
    int kept = 0;
    while (kept <= Outcomes.MAX_KEYS
        && refuse(replica.administrator(), "k" + kept) == Code.REFUSED) {
      kept++;
    }
    assertThat(submit("k0")).isEqualTo(Code.REFUSED);
    assertThat(kept).isEqualTo(Outcomes.MAX_KEYS);
    assertThat(retire("more").getCode()).isEqualTo(Code.TOO_MANY_KEYS);
    assertThat(refuse(replica.administrator().setRoomBytes(64 << 20), "with a larger heap"))
        .isEqualTo(Code.REFUSED);
    assertThat(submit("fits")).isEqualTo(Code.DONE);
    Caller.Builder keyed = replica.administrator().setBodyDigest(1);
    assertThat(
            replica
                .apply(Command.newBuilder().setRevokeCertificate("ab").setCaller(keyed))
                .getCode())
        .isEqualTo(Code.DONE);
  }

  @Test
  void anOwnerWhoUsesUpHerKeysKeepsNobodyElseOutAndGetsThemBack() {
    for (int i = 0; i < Outcomes.MAX_KEYS_PER_OWNER; i++) {
      refuse(replica.operator("eve"), "k" + i);
    }
    assertThat(refuse(replica.operator("eve"), "more")).isEqualTo(Code.TOO_MANY_KEYS);
    assertThat(refuse(replica.operator("ana"), "more")).isEqualTo(Code.REFUSED);

    passWithAFullStore(HOUR_MS + 60_000);
    assertThat(refuse(replica.operator("eve"), "more")).isEqualTo(Code.REFUSED);
  }

  @Test
  void anUnlimitedTokensKeysTakeNoRoomFromOperators() {
    for (int i = 0; i < Outcomes.MAX_KEYS / 2; i++) {
      refuse(replica.administrator(), "k" + i);
    }
    assertThat(refuse(replica.operator("ana"), "first")).isEqualTo(Code.REFUSED);
  }

  private Code refuse(Caller.Builder caller, String key) {
    Command.Builder command = replica.submission(key, 0).setCaller(caller);
    command.setSubmit(command.getSubmit().toBuilder().setRefused(true));
    return replica.apply(command).getCode();
  }

  private Code submit(String key) {
    return replica.request(replica.submission(key, 1_000)).getCode();
  }

  /** As its client first sent it, before any change. */
  private Outcome retire(String key) {
    Caller.Builder caller = replica.administrator().setRequest(key).setBodyDigest(1);
    return replica.apply(Command.newBuilder().setRetire("1").setCaller(caller.setLastChange(0)));
  }

  private void passWithAFullStore(long ms) {
    Tick.Builder tick = Tick.newBuilder().setRetentionMs(60_000).setKeyRetentionMs(HOUR_MS);
    for (long passed = 0; passed < ms; passed += Epochs.LENGTH_MS) {
      replica.nowMs += Epochs.LENGTH_MS;
      replica.apply(Command.newBuilder().setTick(tick));
    }
  }
}
