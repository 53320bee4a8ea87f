package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.client.Request;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.support.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the shipped rules and dashboard to what the real Prometheus scrapes from a coordinator. */
@Timeout(180)
class MonitoringIT {
  private static final Path DEPLOY = Path.of("../deploy").toAbsolutePath().normalize();
  private static final Path RULES = DEPLOY.resolve("prometheus/highwater.rules.yml");
  private static final Path CONFIG = DEPLOY.resolve("prometheus/prometheus.yml");
  private static final String TOKEN_FILE = "highwater-viewer.token";
  private static final Pattern METRIC = Pattern.compile("\\b(?:highwater|jvm|process)_\\w+");
  private static final Pattern LABEL_VALUES = Pattern.compile("label_values\\((.+), (\\w+)\\)");
  private static final byte[] NO_INPUT = {};

  @TempDir Path directory;

  @Test
  void promtoolAcceptsTheRulesAndTheyFireWhenTheyShould() throws Exception {
    Path config = Files.copy(CONFIG, directory.resolve("prometheus.yml"));
    Files.copy(RULES, directory.resolve(RULES.getFileName()));
    Files.writeString(directory.resolve(TOKEN_FILE), "a-token");
    Program.run(NO_INPUT, "promtool", "check", "config", config.toString());
    Program.run(NO_INPUT, "promtool", "test", "rules", "src/test/resources/rules.test.yml");
  }

  @Test
  void everyRuleAndPanelWorksOnMetricsThatExist() throws Exception {
    Installed.program("prometheus");
    try (Cluster cluster = RotatingPortTraffic.up(directory, 1);
        Program prometheus = scrape(cluster)) {
      for (String measure :
          List.of("SUM(bytes) > 1 kbps", "SUM(packets) > 2 pps", "COUNT(DISTINCT src_ip) > 10")) {
        Run.on(cluster, "query add -n hosts", "SELECT dst_ip HAVING " + measure + " WITHIN 20%")
            .ok();
      }
      Run.on(cluster, "devices retire 1").ok();
      Run.on(cluster, "devices enrol 7").ok();
      awaitSeries(prometheus, "highwater_answers_total{status='ok'} > 0");
      awaitSeries(prometheus, "highwater_switches_refused_total{reason='not_enrolled'} > 0");
      awaitSeries(prometheus, "ALERTS{alertname='HighwaterSwitchesDisconnected'}");
      awaitSeries(prometheus, "ALERTS{alertname='HighwaterSwitchesMissingFromAnswers'}");
      awaitSeries(
          prometheus,
          "count(highwater_certificate_expiry_timestamp_seconds - time() > 364 * 86400 < 366 * 86400) == 2");

      List<String> scraped =
          prometheus
              .await("/api/v1/label/__name__/values", reply -> true)
              .path("data")
              .valueStream()
              .map(JsonNode::asText)
              .toList();
      for (String expression : shippedExpressions()) {
        assertThat(scraped)
            .containsAll(METRIC.matcher(expression).results().map(MatchResult::group).toList());
        // Prometheus replies with an error, which is thrown, to what it cannot evaluate.
        Program.fetch(
            prometheus.address().resolve(queryPath(expression.replace("$__rate_interval", "1m"))));
      }
      Program.run(
          Program.fetch(cluster.apis().get(0).resolve("/metrics")), "promtool", "check", "metrics");
      checkTheTrafficDashboard(cluster, prometheus);
    }
  }

  /** Everything that an operator can name has the word "private" in it. */
  @Test
  void theMetricsThatNeedNoTokenHoldNoNameAddressOrSecret() throws Exception {
    try (Cluster cluster = RotatingPortTraffic.up(directory, 1)) {
      String token =
          Run.on(cluster, "token issue private-owner --role operator").ok().out().strip();
      String asOperator = "--token-file=" + Files.writeString(directory.resolve("token"), token);
      Path secret = Files.writeString(directory.resolve("secret"), "private-secret");
      Path list = Files.writeString(directory.resolve("list.csv"), "0.0.0.1/32,private-customer\n");
      Run.on(cluster, "lists import private-list", list, asOperator).ok();
      // The coordinator is its own webhook, so it also sees a request for a path that it lacks.
      Run.on(
              cluster,
              "alert destination set private-place --webhook",
              cluster.apis().get(0) + "/private-path",
              "--bearer-token-file=" + secret)
          .ok();
      Run.on(
              cluster,
              "query add -n private-query",
              "SELECT dst_ip, dst_ip@private-list HAVING SUM(bytes) > 1000 WITHIN 20%",
              asOperator)
          .ok();
      Run.on(cluster, "alert add private-query --to private-place", asOperator).ok();
      while (!Run.on(cluster, "alert firing").ok().out().contains("private-customer")) {
        Thread.sleep(200);
      }

      assertThat(new String(Program.fetch(cluster.apis().get(0).resolve("/metrics")), UTF_8))
          .contains("highwater_alerts_retries_total", "/v1/lists/{name}")
          .doesNotContain(
              "private",
              "0.0.0.1",
              "127.0.0.1",
              "dst_ip",
              "q-1",
              token,
              cluster.token(),
              directory.toString());
    }
  }

  /** Switch 0 alone sees 1,000 bytes an epoch, which is 1.6 kbps. */
  private static void checkTheTrafficDashboard(Cluster cluster, Program prometheus)
      throws Exception {
    awaitSeries(prometheus, "highwater_key_bps{name='hosts',dst_ip='0.0.0.1'} == 1600");
    for (String expression : expressionsOf("highwater-traffic.json")) {
      awaitSeries(
          prometheus,
          expression
              .replace("$query", "hosts")
              .replace("$key", "0.0.0.1")
              .replace("$top", "10")
              .replaceAll("\\$__\\w+", "1m"));
    }
    JsonNode dashboard =
        new JsonMapper().readTree(DEPLOY.resolve("grafana/highwater-traffic.json").toFile());
    for (JsonNode variable : dashboard.at("/templating/list")) {
      if (variable.path("type").asText().equals("query")) {
        Matcher values = LABEL_VALUES.matcher(variable.path("query").asText());
        assertThat(values.matches()).as("%s", variable).isTrue();
        String series = values.group(1).replace("$query", "hosts");
        prometheus.await(
            "/api/v1/label/" + values.group(2) + "/values?match%5B%5D=" + Request.escape(series),
            reply -> !reply.path("data").isEmpty());
      }
    }
    URLConnection answers =
        cluster.apis().get(0).resolve("/v1/answers/metrics").toURL().openConnection();
    answers.setRequestProperty("Authorization", "Bearer " + cluster.token());
    try (InputStream text = answers.getInputStream()) {
      Program.run(text.readAllBytes(), "promtool", "check", "metrics");
    }
  }

  /** With the shipped configuration and a viewer's token, but over plain HTTP and more often. */
  private Program scrape(Cluster cluster) throws IOException {
    Files.writeString(
        directory.resolve(TOKEN_FILE),
        Run.on(cluster, "token issue prometheus --role viewer").ok().out());
    Files.copy(RULES, directory.resolve(RULES.getFileName()));
    Files.writeString(
        directory.resolve("prometheus.yml"),
        Files.readString(CONFIG)
            .replace("https", "http")
            .replaceAll("interval: \\d+s", "interval: 1s")
            .replaceFirst(
                "targets: .*", "targets: ['" + cluster.apis().get(0).getAuthority() + "']"));
    return Program.serve(
        "prometheus", directory, "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb");
  }

  private static List<String> shippedExpressions() throws IOException {
    List<String> expressions =
        new ArrayList<>(new YAMLMapper().readTree(RULES.toFile()).findValuesAsText("expr"));
    expressions.addAll(expressionsOf("highwater.json"));
    return expressions;
  }

  private static List<String> expressionsOf(String dashboard) throws IOException {
    return new JsonMapper()
        .readTree(DEPLOY.resolve("grafana/" + dashboard).toFile())
        .findValuesAsText("expr");
  }

  private static void awaitSeries(Program prometheus, String expression)
      throws InterruptedException {
    prometheus.await(queryPath(expression), reply -> !reply.at("/data/result").isEmpty());
  }

  private static String queryPath(String expression) {
    return "/api/v1/query?query=" + Request.escape(expression);
  }
}
