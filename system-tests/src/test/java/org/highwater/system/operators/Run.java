package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.cli.Highwater;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.launch.Cluster;

/** One run of the command line, in this process. */
public record Run(int exitCode, String out, String err) {
  static Run of(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Highwater.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new Run(exitCode, out.toString(), err.toString());
  }

  /** {@code words} is split at spaces, and each of {@code more} is one argument. */
  public static Run on(Cluster cluster, String words, Object... more) {
    List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
    Stream.of(more).map(String::valueOf).forEach(arguments::add);
    arguments.add("--cluster=" + cluster.directory());
    return of(arguments.toArray(String[]::new));
  }

  public Run ok() {
    return exits(0);
  }

  Run exits(int expected) {
    assertThat(exitCode).as(out + err).isEqualTo(expected);
    return this;
  }

  List<JsonNode> documents() {
    return ok().out.lines().map(line -> QueryJson.readTree(line.getBytes(UTF_8))).toList();
  }

  JsonNode json() {
    return documents().get(0);
  }
}
