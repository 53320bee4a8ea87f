package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.QueryJson;
import org.highwater.language.QueryText;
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

  @Test
  void anUnlimitedTokensCancelledQueriesTakeNoRoomFromOperators(@TempDir Path directory)
      throws IOException {
    ByteString json = longQuery();
    try (Replica replica = new Replica(directory).formed(1)) {
      Outcome outcome;
      do {
        Command.Builder submission = replica.submission("", 1_000);
        outcome =
            replica.request(
                submission.setSubmit(submission.getSubmit().toBuilder().setQueryJson(json)));
        replica.request(Command.newBuilder().setCancel(outcome.getNumber()));
      } while (outcome.getCode() == Outcome.Code.DONE);

      assertThat(outcome.getDetail()).startsWith("The queries on record would take");
      Command.Builder cheap =
          withShare(replica.submission("", 1_000)).setCaller(replica.operator("ana"));
      assertThat(replica.apply(cheap).getCode()).isEqualTo(Outcome.Code.DONE);
    }
  }

  @Test
  void heavyUsersCancelledQueriesTakeNoRoomFromALightOne(@TempDir Path directory)
      throws IOException {
    ByteString json = longQuery();
    try (Replica replica = new Replica(directory).formed(1)) {
      Outcome outcome = Outcome.getDefaultInstance();
      for (int owner = 0; owner < 20; owner++) {
        Caller.Builder heavy = replica.operator("heavy" + owner);
        do {
          Command.Builder submission = withShare(replica.submission("", 1_000));
          outcome =
              replica.apply(
                  submission
                      .setSubmit(submission.getSubmit().toBuilder().setQueryJson(json))
                      .setCaller(heavy.setRequest("h" + replica.commands.size())));
          replica.request(Command.newBuilder().setCancel(outcome.getNumber()));
        } while (outcome.getCode() == Outcome.Code.DONE);
      }
      assertThat(outcome.getDetail()).startsWith("The queries on record would take");

      assertThat(
              replica
                  .apply(
                      withShare(replica.submission("", 1_000)).setCaller(replica.operator("ana")))
                  .getCode())
          .isEqualTo(Outcome.Code.DONE);
    }
  }

  private static Command.Builder withShare(Command.Builder command) {
    return command.setSubmit(
        command.getSubmit().toBuilder()
            .setReceipt(command.getSubmit().getReceipt().toBuilder().setShare(0.01)));
  }

  private static ByteString longQuery() {
    String ports =
        IntStream.range(0, 4_000).mapToObj(n -> "" + 2 * n).collect(Collectors.joining(","));
    String text =
        "SELECT dst_ip WHERE dst_port IN (" + ports + ") HAVING SUM(bytes) > 1% WITHIN 10%";
    return ByteString.copyFromUtf8(QueryJson.write(QueryText.parse(text)).toString());
  }

  private static Outcome submitAsEve(Replica replica) {
    Caller.Builder eve = Caller.newBuilder().setRules(ClusterState.RULES).setToken("t-eve");
    return replica.apply(
        replica.submission("", 1_000).setCaller(eve.setRequest("e" + replica.commands.size())));
  }
}
