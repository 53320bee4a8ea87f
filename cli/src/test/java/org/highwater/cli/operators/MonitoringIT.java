package org.highwater.cli.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.highwater.cli.Installed;
import org.highwater.client.Request;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the shipped rules and dashboard to what the real Prometheus scrapes from a coordinator. */
@Timeout(180)
class MonitoringIT {
  private static final Path DEPLOY = Path.of("../deploy").toAbsolutePath().normalize();
  private static final Path RULES = DEPLOY.resolve("prometheus/highwater.rules.yml");
  private static final Pattern METRIC = Pattern.compile("\\b(?:highwater|jvm|process)_\\w+");
  private static final byte[] NO_INPUT = {};

  @TempDir Path directory;

  @Test
  void promtoolAcceptsTheRulesAndTheyFireWhenTheyShould() throws Exception {
    Program.run(NO_INPUT, "promtool", "check", "config", DEPLOY + "/prometheus/prometheus.yml");
    Program.run(NO_INPUT, "promtool", "test", "rules", "src/test/resources/rules.test.yml");
  }

  @Test
  void everyRuleAndPanelWorksOnMetricsThatExist() throws Exception {
    Installed.program("prometheus");
    try (Cluster cluster = PortParade.up(directory, 1);
        Program prometheus = scrape(cluster.apis().get(0))) {
      Run.on(cluster, "query add", PortParade.QUERY).ok();
      Run.on(cluster, "devices retire 1").ok();
      Run.on(cluster, "devices enrol 7").ok();
      awaitSeries(prometheus, "highwater_answers_total{status='ok'} > 0");
      awaitSeries(prometheus, "highwater_switches_refused_total{reason='not_enrolled'}");
      awaitSeries(prometheus, "ALERTS{alertname='HighwaterSwitchesDisconnected'}");
      awaitSeries(prometheus, "ALERTS{alertname='HighwaterSwitchesMissingFromAnswers'}");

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
    }
  }

  private Program scrape(URI coordinator) throws IOException {
    Files.writeString(
        directory.resolve("prometheus.yml"),
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: ["%s"]
        scrape_configs: [{job_name: highwater, static_configs: [{targets: ["%s"]}]}]
        """
            .formatted(RULES, coordinator.getAuthority()));
    return Program.serve(
        "prometheus", directory, "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb");
  }

  private static List<String> shippedExpressions() throws IOException {
    List<String> expressions =
        new ArrayList<>(new YAMLMapper().readTree(RULES.toFile()).findValuesAsText("expr"));
    expressions.addAll(
        new JsonMapper()
            .readTree(DEPLOY.resolve("grafana/highwater.json").toFile())
            .findValuesAsText("expr"));
    return expressions;
  }

  private static void awaitSeries(Program prometheus, String expression)
      throws InterruptedException {
    prometheus.await(queryPath(expression), reply -> !reply.at("/data/result").isEmpty());
  }

  private static String queryPath(String expression) {
    return "/api/v1/query?query=" + Request.escape(expression);
  }
}
