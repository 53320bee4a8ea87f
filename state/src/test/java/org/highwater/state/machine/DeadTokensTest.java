package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.state.message.Command;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.highwater.state.submit.Retention;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadTokensTest {
  @Test
  void onlyTheLastThousandStayAndRevokedAdministratorsGoLast(@TempDir Path directory)
      throws IOException {
    try (Replica replica = new Replica(directory).formed(7)) {
      issue(replica, "leaked", Role.ADMINISTRATOR, 0);
      replica.request(Command.newBuilder().setRevokeToken("leaked"));
      issue(replica, "live", Role.VIEWER, replica.nowMs + 60_000);
      for (int i = 1; i <= 3_000; i++) {
        issue(replica, "job" + i, Role.VIEWER, replica.nowMs + i);
      }
      TokenState tokens = replica.state.tokens();
      long bytes = tokens.savedBytes();

      replica.nowMs += 5_000;
      Retention retention = new Retention(Replica.RETENTION_MS, Long.MAX_VALUE, () -> 0);
      replica.apply(
          Command.newBuilder().setTick(retention.tick(replica.state.answers(), replica.nowMs)));

      assertThat(tokens.all())
          .extracting(Token::getId)
          .hasSize(1_002)
          .contains("leaked", "live", "job2002", "job3000");
      assertThat(tokens.withHash("job2001")).isEmpty();
      assertThat(tokens.savedBytes())
          .isLessThan(bytes / 2)
          .isEqualTo(new TokenState(tokens.all()).savedBytes());
    }
  }

  private static void issue(Replica replica, String id, Role role, long expiresAtMs) {
    replica.request(
        Command.newBuilder()
            .setIssueToken(
                Token.newBuilder()
                    .setId(id)
                    .setSha256(id)
                    .setOwner("o")
                    .setRole(role)
                    .setExpiresAtMs(expiresAtMs)));
  }
}
