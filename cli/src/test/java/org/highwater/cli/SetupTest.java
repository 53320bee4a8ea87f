package org.highwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

/** What {@code setup} says of arguments from which no cluster could start. */
class SetupTest {
  @TempDir Path root;

  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"hw1:0", "hw1:65533"})
  void aPortThatNobodyCouldReachIsRefusedBeforeAnythingIsWritten(String machine) {
    assertThat(setUp(root.resolve("pki"), machine)).isEqualTo(ExitCode.USAGE);

    assertThat(errors.toString()).contains(machine + " needs four ports in a row, from 1 to 65535");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aFileInTheDirectorysPlaceIsNamedAsTheCause() throws IOException {
    Path file = Files.writeString(root.resolve("pki"), "kept");

    assertThat(setUp(file, "hw1")).isNotZero();

    assertThat(errors.toString()).contains(file + ": a file of that name exists already");
    assertThat(file).hasContent("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRotatedKeyReachesTheFolderThatGetsDeployed(boolean throughALink) throws IOException {
    Path real = root.resolve("pki");
    setUp(real, "hw1");
    Path pki = throughALink ? Files.createSymbolicLink(root.resolve("link"), real) : real;
    Path key = pki.resolve("coordinators/hw1/hw1.key");
    String stolen = Files.readString(key);

    Highwater.commandLine()
        .execute("cert", "rotate", "--dir", pki.toString(), pki.resolve("hw1.pem").toString());

    assertThat(Files.readString(key).equals(stolen)).as("whether it has the stolen key").isFalse();
    assertThat(key).hasSameBinaryContentAs(pki.resolve("hw1.key"));
    assertThat(key.resolveSibling("hw1.pem")).hasSameBinaryContentAs(pki.resolve("hw1.pem"));
  }

  private int setUp(Path directory, String machine) {
    return Highwater.commandLine()
        .setErr(new PrintWriter(errors))
        .execute("setup", "--dir", directory.toString(), machine);
  }
}
