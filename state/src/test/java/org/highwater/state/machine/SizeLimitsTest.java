package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.SavedList;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each limit on the state's size, at its edge. */
@Tag("slow")
class SizeLimitsTest {
  /** Of 250 kB. */
  private static final ByteString LONG_QUERY =
      ByteString.copyFromUtf8(
          IntStream.range(0, 1_900)
              .mapToObj("\"%0128d\""::formatted)
              .collect(
                  Collectors.joining(
                      ",",
                      """
                      {"key": ["src_ip"], "measure": "bytes", "threshold": {"share": 0.1},
                       "epsilon": 0.1, "filter": {"dst_ip@l": [""",
                      "]}}")));

  @TempDir Path directory;
  private Replica replica;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(7);
    PrefixList list = PrefixList.of(Map.of(Prefixes.parse("10.0.0.0/8").orElseThrow(), "a"));
    replica.request(
        Command.newBuilder()
            .setPutList(
                SavedList.newBuilder()
                    .setName("l")
                    .setContent(ByteString.copyFrom(list.encoded()))));
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void thePlanWithItsCancelledQueriesFitsAMessageWhateverTheToken() {
    assertThat(submitAndCancel(100).getDetail()).startsWith("The plan would take");
    assertThat(PlanCodec.update(replica.state.catalog().plan(), 0, 0).getSerializedSize())
        .isBetween(Messages.MAX_BYTES / 4, Messages.MAX_BYTES / 2);

    replica.run(20);
    assertThat(submitAndCancel(1).getCode()).isEqualTo(Code.DONE);
  }

  @Test
  void theQueriesOnRecordAreBoundedWhateverTheToken() {
    Outcome last = Outcome.getDefaultInstance();
    for (int minute = 0; minute < 10 && last.getCode() == Code.DONE; minute++) {
      last = submitAndCancel(30);
      replica.retentionMs = 3_600_000;
      replica.run(20);
    }
    assertThat(last.getDetail()).startsWith("The queries on record would take");
  }

  @Test
  void aStateThatIsFullCanBeRestoredAndStillTakesRevocations() throws IOException {
    submitAndCancel(1);
    replica.request(longQuery());
    Outcome last = Outcome.getDefaultInstance();
    for (int i = 0; i < 300 && last.getCode() == Code.DONE; i++) {
      AlertDestination.Builder destination =
          AlertDestination.newBuilder().setName("d" + i).setUrl("u".repeat(100_000));
      last = replica.request(Command.newBuilder().setPutDestination(destination));
    }
    assertThat(last.getDetail()).startsWith("A backup would take");
    assertThat(replica.request(longQuery()).getDetail()).startsWith("A backup would take");
    assertThat(replica.request(Command.newBuilder().setRevokeCertificate("ab")).getCode())
        .isEqualTo(Code.DONE);

    Backup backup = replica.state.backup();
    assertThat(backup.getSerializedSize()).isBetween(15 << 20, SizeLimits.MAX_BACKUP_BYTES);
    try (Replica fresh = new Replica(directory.resolve("fresh")).formed(9)) {
      assertThat(fresh.request(Command.newBuilder().setRestore(backup)).getCode())
          .isEqualTo(Code.DONE);
      assertThat(fresh.state.queries().all()).hasSize(1);
    }
  }

  @Test
  void whatTheFirstReleaseSavedOverTheLimitsStillLoads() throws IOException {
    for (int i = 0; i < 40; i++) {
      Caller.Builder former = replica.operator("eve").clearRules();
      assertThat(replica.apply(longQuery().setCaller(former)).getCode()).isEqualTo(Code.DONE);
    }
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));

    assertThat(replica.state.queries().all()).hasSize(40);
    assertThat(replica.request(longQuery()).getCode()).isEqualTo(Code.REFUSED);
    try (Replica fresh = new Replica(directory.resolve("fresh")).formed(9)) {
      fresh.request(Command.newBuilder().setRestore(replica.state.backup()));
      assertThat(fresh.state.queries().all()).hasSize(40);
    }
  }

  /** Returns the last submission's outcome. */
  private Outcome submitAndCancel(int times) {
    Outcome last = Outcome.getDefaultInstance();
    for (int i = 0; i < times; i++) {
      last = replica.request(longQuery());
      if (last.getCode() != Code.DONE) {
        break;
      }
      replica.cancel(last.getNumber());
    }
    return last;
  }

  private Command.Builder longQuery() {
    Command.Builder command = replica.submission("", 1_000);
    return command.setSubmit(command.getSubmit().toBuilder().setQueryJson(LONG_QUERY));
  }
}
