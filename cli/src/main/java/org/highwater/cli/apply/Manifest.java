package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.remote.Durations;
import org.highwater.coordinator.sheet.ListSheet;
import org.highwater.core.list.PrefixList;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.TypeConversionException;

/**
 * The lists, destinations and alert rules of YAML files, with the files and secrets that those
 * name. All of it is read and checked before anything changes.
 */
public final class Manifest {
  /**
   * @param settings as the API takes a rule, but without its query
   */
  record Rule(Setting source, String query, ObjectNode settings) {
    String destination() {
      return settings.path("destination").asText();
    }
  }

  final Map<String, ListSheet> lists = new LinkedHashMap<>();

  /** As the API takes them, so with their secrets. */
  final Map<String, ObjectNode> destinations = new LinkedHashMap<>();

  final List<Rule> rules = new ArrayList<>();

  /** Whether some file has that section, even an empty one. Only such a kind is pruned. */
  boolean hasLists;

  boolean hasRules;

  private final Map<String, String> environment;

  private Manifest(Map<String, String> environment) {
    this.environment = environment;
  }

  public static boolean isOne(Path file) {
    return file.toString().matches("(?is).*\\.ya?ml");
  }

  public static Manifest read(List<Path> files, Map<String, String> environment)
      throws IOException {
    Manifest manifest = new Manifest(environment);
    for (Path file : files) {
      manifest.add(Setting.read(file).withOnly("lists", "destinations", "rules"));
    }
    return manifest;
  }

  private void add(Setting file) throws IOException {
    hasLists |= file.get("lists").isGiven();
    hasRules |= file.get("rules").isGiven();
    for (var list : file.get("lists").byName().entrySet()) {
      if (!list.getKey().matches(PrefixList.NAME)) {
        throw list.getValue().wrong("a list's name is up to 64 letters, digits, dots and dashes");
      }
      ListSheet sheet = ListSheet.read(TextFiles.open(list.getValue().path()), Integer.MAX_VALUE);
      if (lists.put(list.getKey(), sheet) != null) {
        throw list.getValue().wrong("another file has it too");
      }
    }
    for (var each : file.get("destinations").byName().entrySet()) {
      if (destinations.put(each.getKey(), destination(each.getValue())) != null) {
        throw each.getValue().wrong("another file has it too");
      }
    }
    for (Setting each : file.get("rules").items()) {
      Rule rule = rule(each);
      if (rules.stream()
          .anyMatch(
              other ->
                  other.query().equals(rule.query()) && other.settings().equals(rule.settings()))) {
        throw each.wrong("an earlier rule is the same");
      }
      rules.add(rule);
    }
  }

  /** A token or password that the file leaves out is kept. */
  private ObjectNode destination(Setting given) throws IOException {
    given.withOnly(
        "kind",
        "url",
        "bearer_token",
        "basic_user",
        "basic_password",
        "ca_file",
        "allow_plain_http");
    Setting url = given.get("url");
    Setting token = given.get("bearer_token");
    boolean dropsSecret = token.json().asText().equals("none");
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("kind", given.get("kind").text())
            .put("url", url.json().isObject() ? secret(url).strip() : url.text())
            .put("allow_plain_http", given.get("allow_plain_http").flag())
            .put("keep_bearer_token", !dropsSecret);
    if (token.isGiven() && !dropsSecret) {
      body.put("bearer_token", secret(token).strip());
    }
    if (given.get("basic_user").isGiven() || given.get("basic_password").isGiven()) {
      body.put("basic_user", given.get("basic_user").text())
          .put("basic_password", secret(given.get("basic_password")).replaceFirst("\\R\\z", ""));
    }
    if (given.get("ca_file").isGiven()) {
      body.put("ca_certificates", TextFiles.read(given.get("ca_file").path()));
    }
    return body;
  }

  /** Neither name is shown in a message, since somebody may have put the secret in its place. */
  private String secret(Setting given) {
    if (!given.json().isObject() || given.withOnly("env", "file").json().size() != 1) {
      throw given.wrong(
          "write {env: VARIABLE} or {file: PATH}, which keeps the secret out of this file");
    }
    String secret;
    try {
      secret =
          given.get("env").isGiven()
              ? environment.get(given.get("env").text())
              : TextFiles.read(given.get("file").path());
    } catch (IOException e) {
      throw given.wrong("its file is absent, or cannot be read");
    }
    if (secret == null || secret.isBlank()) {
      throw given.wrong(secret == null ? "its variable is not set" : "it is empty");
    }
    return secret;
  }

  /** With the defaults of {@code alert add}. */
  private static Rule rule(Setting given) {
    given.withOnly("query", "to", "on", "for", "hold_down");
    Setting on = given.get("on");
    List<String> conditions =
        on.json().isTextual()
            ? List.of(on.text())
            : on.isGiven()
                ? on.items().stream().map(Setting::text).toList()
                : List.of("keys", "degraded");
    if (conditions.isEmpty() || !List.of("keys", "degraded").containsAll(conditions)) {
      throw on.wrong("expected keys, degraded or [keys, degraded]");
    }
    return new Rule(
        given,
        given.get("query").text(),
        JsonNodeFactory.instance
            .objectNode()
            .put("destination", given.get("to").text())
            .put("on_keys", conditions.contains("keys"))
            .put("on_degraded", conditions.contains("degraded"))
            .put("for_epochs", epochs(given.get("for"), "5s"))
            .put("hold_down_epochs", epochs(given.get("hold_down"), "1m")));
  }

  private static int epochs(Setting given, String absent) {
    try {
      long ms =
          new Durations().convert(given.isGiven() ? given.json().asText() : absent).toMillis();
      return Math.toIntExact(Math.ceilDiv(ms, Epochs.LENGTH_MS));
    } catch (TypeConversionException | ArithmeticException e) {
      throw given.wrong("expected a duration such as 30s, 5m or 2h");
    }
  }
}
