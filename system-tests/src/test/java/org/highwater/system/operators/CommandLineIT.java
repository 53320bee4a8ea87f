package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.core.json.QueryJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operators' and administrators' commands, against three coordinators. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CommandLineIT {
  @TempDir static Path directory;
  static Cluster cluster;

  @BeforeAll
  static void up() throws IOException {
    cluster = RotatingPortTraffic.up(directory, 3);
  }

  @AfterAll
  static void down() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static Run run(String words, Object... more) {
    return Run.on(cluster, words, more);
  }

  private static String tokenOf(String owner, String options) throws IOException {
    String token = run("token issue " + owner + " " + options).ok().out();
    return "--token-file=" + Files.writeString(directory.resolve(owner), token);
  }

  @Test
  void tokensCarryRolesAndQuotasUntilRevoked() throws IOException {
    String ana = tokenOf("ana", "--max-queries 1 --expires-in 1h");
    run("query add -n anas", RotatingPortTraffic.QUERY, ana).ok();
    run("query add", RotatingPortTraffic.QUERY, ana).exits(ExitCodes.REFUSED);
    run("query cancel anas", tokenOf("bo", "--role operator")).exits(ExitCodes.DENIED);
    run("query cancel anas", ana).ok();
    run("query show anas").exits(ExitCodes.NOT_FOUND);

    run("token revoke", run("token whoami --json", ana).json().path("id").asText()).ok();
    run("query list", ana).exits(ExitCodes.DENIED);
    assertThat(run("token list").ok().out()).contains("ana", "bo");
    assertThat(run("audit").ok().out()).containsPattern("bo .* cancel +forbidden");
  }

  @Test
  void aFileOfQueriesIsAddedAsOneBatch() throws IOException {
    String ida = tokenOf("ida", "--max-queries 2");
    Path file =
        Files.writeString(
            directory.resolve("three.sql"), (RotatingPortTraffic.QUERY + ";").repeat(3));
    Run added = run("query add --json -f", file, ida);
    added.exits(ExitCodes.REFUSED);
    JsonNode results =
        QueryJson.readTree(added.out().getBytes(StandardCharsets.UTF_8)).get("results");
    assertThat(results)
        .extracting(each -> each.get("status").asInt())
        .containsExactly(201, 201, 403);
    run("query cancel", results.get(0).get("id").asText(), ida).ok();
    run("query cancel", results.get(1).get("id").asText(), ida).ok();
  }

  @Test
  void applyMakesQueriesMatchAFileWithoutAGap() throws IOException {
    String ci = tokenOf("ci", "--unlimited");
    Path file = directory.resolve("queries.sql");
    Files.writeString(
        file,
        RotatingPortTraffic.QUERY + " NAMED 'one';\n" + RotatingPortTraffic.QUERY + " NAMED 'two'");
    run("query apply --dry-run", ci, "-f", file).exits(ExitCodes.ATTENTION);
    run("query apply", ci, "-f", file).ok();
    run("query apply --dry-run", ci, "-f", file).ok();
    String old = run("query show one --json").json().path("id").asText();
    run("alert destination set nowhere --webhook http://127.0.0.1:1/").ok();
    run("alert add one --to nowhere --on degraded", ci).ok();

    Files.writeString(
        file, RotatingPortTraffic.QUERY.replace("SELECT", "SELECT proto,") + " NAMED 'one'");
    assertThat(run("query apply --prune --json", ci, "-f", file).json().findValuesAsText("action"))
        .containsExactly("replace", "cancel");
    JsonNode successor = run("query show one --json").json();
    assertThat(run("query show --json", old).json().path("last_epoch").asLong())
        .isGreaterThanOrEqualTo(successor.path("first_epoch").asLong() - 1);
    assertThat(run("alert list --json").json().findValues("query")).contains(successor.path("id"));
  }

  @Test
  void applyKeepsListsDestinationsAndRulesAndShowsNoSecret() throws IOException {
    String git = tokenOf("git", "--role administrator --unlimited");
    Path list =
        Files.writeString(directory.resolve("peers.csv"), "prefix;peer\r\n0.0.0.0/0;all\r\n");
    Path secret = Files.writeString(directory.resolve("siren.token"), "s3cret-1\n");
    Path queries =
        Files.writeString(
            directory.resolve("git.sql"),
            "SELECT dst_ip@peers HAVING SUM(bytes) > 50% WITHIN 25% NAMED 'by-peer'");
    String settings =
        """
        lists: {peers: peers.csv}
        destinations:
          siren: {kind: webhook, url: "http://127.0.0.1:1/s3cret-path", bearer_token: {file: siren.token}}
        rules:
          - {query: by-peer, to: siren, on: degraded}
        """;
    Path file = Files.writeString(directory.resolve("git.yaml"), settings);
    Object[] files = {git, "-f", queries, file};
    List<String> added =
        List.of(
            "list,peers,add",
            "destination,siren,add",
            "query,by-peer,add",
            "rule,by-peer to siren,add");
    assertThat(foretoldAndApplied("", files)).contains(added);
    run("query apply --prune --dry-run", files).ok();

    Files.writeString(secret, "s3cret-2");
    Files.writeString(list, "prefix,peer\n0.0.0.0/0,everyone\n");
    Files.writeString(file, settings.replace("degraded", "degraded, hold_down: 5m"));
    assertThat(foretoldAndApplied("", files))
        .contains("1 relabelled", "changes its credential", "query,by-peer,keep", "siren,replace");
    assertThat(standingRulesOf("git"))
        .singleElement()
        .satisfies(rule -> assertThat(rule.path("hold_down_epochs").asInt()).isEqualTo(60));

    // Kinds that the files leave out are not pruned, and a secret that they leave out is kept.
    run("query apply --prune --dry-run", git, "-f", queries).ok();
    Files.writeString(
        file, "destinations: {siren: {kind: webhook, url: 'http://127.0.0.1:1/REDACTED'}}");
    run("query apply --prune --dry-run", git, "-f", file).ok();
    Files.writeString(file, "rules: [{query: by-peer, to: pagre}]\nlists: {}");
    assertThat(run("query apply --prune", files).exits(ExitCodes.MALFORMED).err())
        .contains("rules[1].to");

    Files.writeString(file, "rules: []\nlists: {}\ndestinations: {}");
    assertThat(foretoldAndApplied(" --prune", files)).contains("siren,skip", "list,peers,refused");
    assertThat(standingRulesOf("git")).hasSize(1);
    Files.writeString(queries, "");
    run("query apply --prune", files).exits(ExitCodes.MALFORMED);
    Files.writeString(queries, "[]");
    assertThat(foretoldAndApplied(" --prune", files))
        .contains("siren,remove", "by-peer,cancel", "list,peers,remove");
    assertThat(standingRulesOf("git")).isEmpty();
    assertThat(run("alert destination list --csv").ok().out())
        .containsPattern("siren,webhook,[^,]*,true");
  }

  /** Returns the report, once it has seen that a dry run named the same actions. */
  private static String foretoldAndApplied(String options, Object[] files) {
    Run dry = run("query apply --csv --dry-run" + options, files).exits(ExitCodes.ATTENTION);
    Run real = run("query apply --csv" + options, files);
    String idAndDetail = "(?m)^((?:[^,\n]*,){3}).*";
    assertThat(real.out().replaceAll(idAndDetail, "$1"))
        .isEqualTo(dry.out().replaceAll(idAndDetail, "$1"));
    assertThat(dry.out() + dry.err() + real.out() + real.err()).doesNotContain("s3cret");
    return real.out();
  }

  private static List<JsonNode> standingRulesOf(String owner) {
    return run("alert list --json")
        .json()
        .path("rules")
        .valueStream()
        .filter(rule -> rule.path("owner").asText().equals(owner))
        .filter(rule -> rule.path("state").asText().equals("standing"))
        .toList();
  }

  @Test
  void applyTakesOverNoRuleAndLetsItsOwnOverlap() throws IOException {
    String desk = tokenOf("desk", "--unlimited");
    String intern = tokenOf("intern", "--unlimited");
    Path file = directory.resolve("desk.sql");
    Files.writeString(file, RotatingPortTraffic.QUERY + " NAMED 'victims'");
    run("query apply", desk, "-f", file).ok();
    String old = run("query show victims --json").json().path("id").asText();
    run("alert destination set routes --webhook http://127.0.0.1:1/").ok();
    run("alert add victims --to routes --on degraded", desk).ok();
    String planted = run("alert add victims --to routes --json", intern).json().path("id").asText();

    Files.writeString(
        file, RotatingPortTraffic.QUERY.replace("SELECT", "SELECT proto,") + " NAMED 'victims'");
    assertThat(run("query apply --dry-run", desk, "-f", file).exits(ExitCodes.ATTENTION).out())
        .contains("refused", planted);
    assertThat(run("query apply", desk, "-f", file).exits(1).out()).contains("intern", planted);
    assertThat(run("query show victims --json").json().path("id").asText()).isEqualTo(old);

    run("alert remove", intern, planted).ok();
    run("query apply", desk, "-f", file).ok();
    assertThat(run("query show --json", old).json().path("last_epoch").asLong())
        .isGreaterThan(run("query show victims --json").json().path("first_epoch").asLong());
  }

  @Test
  void anOperatorEditsInPlaceAndKeepsHerNameAndEverybodysRules() throws IOException {
    String cy = tokenOf("cy", "--role operator");
    String di = tokenOf("di", "--role operator");
    String id =
        run("query add --json -n floods", RotatingPortTraffic.QUERY, cy).json().get("id").asText();
    String namesake =
        run("query add --json -n floods", RotatingPortTraffic.QUERY, di).json().get("id").asText();
    run("alert destination set pager --webhook", cluster.apis().get(0) + "/hook").ok();
    String rule =
        run("alert add --to pager --on degraded --json", id, di).json().get("id").asText();

    assertThat(
            run(
                    "query edit floods --within 30% --threshold",
                    "2 kbps", "--where", "proto = udp", cy)
                .ok()
                .out())
        .contains("WHERE proto = udp HAVING SUM(bytes) > 1250 WITHIN 30%", "version 2 of " + id);
    assertThat(run("query edit floods --where", "", cy).ok().out())
        .contains("30%")
        .doesNotContain("WHERE");
    assertThat(run("query edit floods", RotatingPortTraffic.QUERY, cy).ok().out())
        .contains("20% NAMED 'floods'");
    run("query edit floods", cy).exits(ExitCodes.MALFORMED);
    run("query edit floods --threshold", "2 kpps", cy).exits(ExitCodes.MALFORMED);
    run("query edit floods", RotatingPortTraffic.QUERY.replace("dst", "src"), cy)
        .exits(ExitCodes.MALFORMED);
    run("query edit --within 40%", id, di).exits(ExitCodes.DENIED);

    Path file =
        Files.writeString(
            directory.resolve("cy.sql"),
            RotatingPortTraffic.QUERY.replace("20%", "25%") + " NAMED 'floods'");
    assertThat(run("query apply --dry-run -f", file, cy).exits(ExitCodes.ATTENTION).out())
        .isEqualTo(run("query apply -f", file, cy).ok().out())
        .contains(id, "edited in place");
    assertThat(run("query show floods --json").json().get("version").asInt()).isEqualTo(5);
    assertThat(run("query cancel floods", di).ok().out()).contains(namesake).doesNotContain("rule");
    assertThat(run("query cancel floods", cy).ok().out())
        .contains("di's alert rule " + rule + " to pager");
  }

  @Test
  void aDryRunForetellsWhatTheQuotaAndAdmissionRefuse() throws IOException {
    String eve = tokenOf("eve", "--max-queries 1");
    String query = RotatingPortTraffic.QUERY;
    String ports =
        IntStream.range(0, 2_500)
            .mapToObj(n -> "" + 2 * n)
            .collect(Collectors.joining(",", "(", ")"));
    Path file =
        Files.writeString(
            directory.resolve("eve.sql"),
            query.replace(
                    "HAVING", "WHERE src_port IN %1$s AND dst_port IN %1$s HAVING".formatted(ports))
                + " NAMED 'long';"
                + query
                + " NAMED 'first';"
                + query
                + " NAMED 'second'");

    for (String dryRun : List.of(" --dry-run", "")) {
      assertThat(run("query apply --csv" + dryRun, eve, "-f", file).out())
          .contains("long,refused", "first,skip", "second,refused");
    }
    run("query show first", eve).exits(ExitCodes.NOT_FOUND);
  }

  @Test
  void administratorsChangeTheFleetAndTakeBackups() throws IOException {
    assertThat(run("devices enrol 7").ok().out()).contains("0-1,7");
    assertThat(run("status").exits(ExitCodes.ATTENTION).out())
        .contains("1 switch is not connected");
    assertThat(run("devices --disconnected --csv").ok().out().lines().skip(1))
        .singleElement()
        .asString()
        .startsWith("7,,false");
    run("devices retire 7").ok();
    assertThat(run("members list").ok().out()).contains("coordinator-2");
    assertThat(run("cert revoke 0A:BC").exits(2).err()).contains("--dir");
    assertThat(run("cert revoke 0A:BC --dir", cluster.directory().resolve("tls")).ok().out())
        .contains("abc");

    Path backup = directory.resolve("backup.json");
    run(
            "query add",
            RotatingPortTraffic.QUERY.replace(
                "HAVING", "WHERE src_port IN (1, 3, 5, 7, 9, 11) HAVING"))
        .ok();
    assertThat(run("query list").ok().out()).contains("IN (1, 3, 5, 7 and 2 more)");
    run("backup save", backup).ok();
    run("backup restore", backup, "--dir", cluster.directory().resolve("tls")).exits(1);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void watchingGoesOnWhenItsCoordinatorFreezesAndHistoryAgrees() throws Exception {
    assertThat(run("query explain", RotatingPortTraffic.QUERY).ok().out()).contains("It fits");
    long first =
        run("query add --json -n ports", RotatingPortTraffic.QUERY)
            .json()
            .path("first_epoch")
            .asLong();
    var watching =
        CompletableFuture.supplyAsync(
            () -> run("query watch ports --json --epochs 2 --from-epoch", first));
    run("query watch ports --epochs 1 --from-epoch", first).ok();
    cluster.pause("coordinator-0");

    List<JsonNode> watched =
        watching.get().documents().stream().filter(a -> a.path("revision").asInt() == 0).toList();
    assertThat(watching.get().err()).contains("Lost " + cluster.apis().get(0));
    assertThat(watched)
        .extracting(answer -> answer.at("/keys/0/key/0").asInt())
        .containsExactly(RotatingPortTraffic.portOf(first), RotatingPortTraffic.portOf(first + 1));
    assertThat(run("query history ports --first --json --to-epoch", first + 1).documents())
        .isEqualTo(watched);
    assertThat(run("query history ports --csv --key", RotatingPortTraffic.portOf(first)).ok().out())
        .contains("," + first + ",0,ok,1000,");
    Instant start = Instant.ofEpochMilli(Epochs.startMs(first));
    assertThat(run("query history ports --from", start, "--to", start).ok().out())
        .containsOnlyOnce("1 key over 1.6 kbps")
        .containsPattern(RotatingPortTraffic.portOf(first) + " +3.2 kbps");
    assertThat(run("query history ports --to 1h").exits(ExitCodes.NOT_FOUND).err())
        .contains("no answer for that time");
    assertThat(run("query show ports").ok().out()).contains("on each switch", "3.2 kbps");
    assertThat(run("status").exits(ExitCodes.ATTENTION).out())
        .contains("coordinator-0 is unreachable");
  }
}
