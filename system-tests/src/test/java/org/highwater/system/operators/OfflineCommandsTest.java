package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineCommandsTest {
  @Test
  void convertsBetweenTextAndJson() {
    String json =
        Run.of("query", "convert", "--json", "-n", "ports", RotatingPortTraffic.QUERY).ok().out();
    assertThat(Run.of("query", "convert", json).ok().out().strip())
        .isEqualTo(RotatingPortTraffic.QUERY + " NAMED 'ports'");
  }

  @Test
  void showsWhereAQueryIsWrong() {
    Run run = Run.of("query", "convert", "SELECT scr_ip HAVING bytes > 1 WITHIN 1%");
    assertThat(run.exits(ExitCodes.MALFORMED).err())
        .contains("column 8", "\n         ^^^^^^\nDid you mean src_ip?");
  }

  @Test
  void aClusterThatCannotBeReachedHasItsOwnExitCode(@TempDir Path directory) throws IOException {
    Path token = Files.writeString(directory.resolve("token"), "secret\n");
    Run run =
        Run.of(
            "query",
            "add",
            RotatingPortTraffic.QUERY,
            "-c",
            "http://127.0.0.1:1",
            "--timeout=1s",
            "--token-file=" + token);
    assertThat(run.exits(ExitCodes.UNAVAILABLE).err()).contains("--idempotency-key", "127.0.0.1:1");
  }

  @Test
  void completionKnowsTheCommands() {
    assertThat(Run.of("completion").ok().out()).contains("history", "--hold-down");
  }

  @Test
  void csvHasExactNumbersAndNoFormulas() {
    StringWriter out = new StringWriter();
    JsonNode row =
        JsonNodeFactory.instance.objectNode().put("name", "=cmd(),x").put("n", 1.3125e12);
    new Output(Output.Format.CSV, new PrintWriter(out), new PrintWriter(out))
        .table(row, List.of(row), List.of(Column.text("NAME", "name"), Column.amount("N", "n")));
    assertThat(out.toString().lines()).containsExactly("name,n", "\"'=cmd(),x\",1312500000000");
  }

  @Test
  void amountsKeepThreeDigits() {
    assertThat(Stream.of(0.0, 12.345, 2000.4, 999_999.0, 1.3125e12).map(Figures::amount))
        .containsExactly("0", "12.3", "2000", "1.00M", "1.31T");
  }
}
