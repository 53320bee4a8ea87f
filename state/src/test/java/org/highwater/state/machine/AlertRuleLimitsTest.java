package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AlertRuleLimitsTest {
  @TempDir Path directory;
  private Replica replica;
  private long query;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory).formed(7);
    query = replica.submit().number();
    replica.request(
        Command.newBuilder()
            .setPutDestination(
                AlertDestination.newBuilder().setName("noc").setUrl("https://noc.example/")));
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void manyOwnersCannotFillTheHeapNorTakeTheRoomOfLightUsersAndAdministrators() {
    int added = 0;
    while (added < 5_000
        && add(replica.operator("o" + added / 100), added).getCode() == Code.DONE) {
      added++;
    }
    assertThat(added).isEqualTo(3_072);
    assertThat(add(replica.operator("o30"), added).getDetail()).contains("room for 3,072");

    assertThat(add(replica.operator("o0"), 0).getAlertRule().getNumber()).as("a repeat").isOne();
    assertThat(add(replica.operator("ana"), 0).getCode()).isEqualTo(Code.DONE);
    assertThat(add(replica.administrator(), 0).getCode()).isEqualTo(Code.DONE);
    assertThat(add(replica.operator("o30").setRoomBytes(128 << 20), added).getCode())
        .as("with a larger heap")
        .isEqualTo(Code.DONE);
    assertThat(add(replica.operator("o30").setRules(6), added + 1).getCode())
        .as("in an earlier log")
        .isEqualTo(Code.DONE);
  }

  private Outcome add(Caller.Builder caller, int variant) {
    AlertRule.Builder rule = AlertRule.newBuilder().setQuery(query).setDestination("noc");
    rule.setOnKeys(true).setForEpochs(1).setHoldDownEpochs(1 + variant);
    return replica.apply(Command.newBuilder().setAddAlertRule(rule).setCaller(caller));
  }
}
