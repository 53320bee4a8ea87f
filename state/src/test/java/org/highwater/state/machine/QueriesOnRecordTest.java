package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class QueriesOnRecordTest {
  @Test
  void submittingAndCancellingWithoutEndIsStoppedUntilAnswersExpire(@TempDir Path directory)
      throws IOException {
    try (Replica replica = new Replica(directory).formed(1)) {
      Token.Builder token = Token.newBuilder().setId("t-eve").setOwner("eve").setSha256("e");
      token.setRole(Role.OPERATOR).setMaxQueries(1).setMaxShare(1);
      replica.request(Command.newBuilder().setIssueToken(token));

      int saved = 0;
      Outcome outcome = submitAsEve(replica);
      for (; outcome.getCode() == Outcome.Code.DONE && saved < 10_000; saved++) {
        replica.cancel(outcome.getNumber());
        if (saved % 200 == 0) {
          replica.run(1);
        }
        outcome = submitAsEve(replica);
      }
      assertThat(outcome.getDetail()).startsWith("eve has too many queries on record");

      replica.run(100);
      assertThat(submitAsEve(replica).getCode()).isEqualTo(Outcome.Code.DONE);
    }
  }

  private static Outcome submitAsEve(Replica replica) {
    Caller.Builder eve = Caller.newBuilder().setRules(ClusterState.RULES).setToken("t-eve");
    return replica.apply(
        replica.submission("", 1_000).setCaller(eve.setRequest("e" + replica.commands.size())));
  }
}
