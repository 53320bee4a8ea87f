package org.highwater.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Pattern;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  @Test
  void theBuildTheApiAndTheDocsHaveTheChangelogsNewestVersion() throws IOException {
    String newest = first("CHANGELOG.md", "(?m)^## ([0-9.]+)");
    assertThat(first("pom.xml", "<version>(.*)</version>")).isEqualTo(newest);
    assertThat(
            first(
                "coordinator/src/main/resources/org/highwater/coordinator/api/openapi.yaml",
                "(?m)^  version: (.*)"))
        .isEqualTo(newest);
    assertThat(first("docs/how-to/deploy.md", "highwater-([0-9.]+)\\.tar")).isEqualTo(newest);
  }

  private static String first(String file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(Shell.ROOT.resolve(file)))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
