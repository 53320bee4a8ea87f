package org.highwater.cli.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestTest {
  @TempDir Path directory;

  @Test
  void secretsComeFromVariablesAndFilesAndAreKeptUnlessDropped() throws IOException {
    Files.writeString(directory.resolve("password"), "\uFEFF two words \r\n");
    Manifest manifest =
        read(
            """
            destinations:
              a: {kind: webhook, url: {env: URL}, basic_user: me, basic_password: {file: password}}
              b: {kind: webhook, url: "https://b.example"}
              c: {kind: webhook, url: "https://c.example", bearer_token: none}
            """);
    assertThat(manifest.destinations.values())
        .extracting(body -> body.path("keep_bearer_token").asBoolean())
        .containsExactly(true, true, false);
    assertThat(manifest.destinations.get("a").toString())
        .contains("\"https://a.example/S3cret\"", "\" two words \"");
    assertThat(manifest.hasRules).isFalse();
  }

  @Test
  void pastedNoBreakSpacesAreSpaces() throws IOException {
    assertThat(read("rules:\n\u00a0\u00a0- query:\u00a0a\n    to: b").rules)
        .extracting(Manifest.Rule::query)
        .containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          destinations: {a: {kind: webhook, url: x, bearer_token: S3cret}}         | a.bearer_token: write {env
          destinations: {a: {kind: webhook, url: x, bearer_token: }}               | a.bearer_token: write {env
          destinations: {a: {kind: webhook, url: x, bearer_token: {env: S3cret}}}  | its variable is not set
          destinations: {a: {kind: webhook, url: x, bearer_token: {file: S3cret}}} | its file is absent
          destinations: {a: {kind: webhook, url: x, bearer_token: {env: EMPTY}}}   | it is empty
          destinations: {a: {kind: webhook, S3cret}}                               | a: it takes the fields
          destinations: {a: {url: "https://a.example/S3cret}}                      | line 1, it is not one document
          destinations: {a: {}, a: {}}                                             | a name is given twice
          rules:                                                                   | rules: expected a list
          rule: []                                                                 | and not rule
          rules: [{query: a}]                                                      | rules[1].to: it is required
          rules: [{query: a, to: }]                                                | rules[1].to: it is required
          rules: [{query: a, to: b, for: 10}]                                      | rules[1].for: expected a duration
          rules: [{query: a, to: b, on: []}]                                       | rules[1].on: expected keys
          rules: [{query: a, to: b}, {query: a, to: b, for: 5s}]                   | rules[2]: an earlier rule is the same
          """)
  void aMistakeIsNamedByItsPlaceAndNotQuoted(String text, String message) {
    assertThatThrownBy(() -> read(text))
        .hasMessageContaining(message)
        .hasMessageNotContaining("S3cret");
  }

  private Manifest read(String text) throws IOException {
    return Manifest.read(
        List.of(Files.writeString(directory.resolve("noc.yaml"), text)),
        Map.of("URL", "https://a.example/S3cret", "EMPTY", ""));
  }
}
