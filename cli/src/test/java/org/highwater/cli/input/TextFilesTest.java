package org.highwater.cli.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aMarkSaysHowAFileIsRead(Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("marked"), "\uFEFFMüller", charset);
    assertThat(TextFiles.read(file)).isEqualTo("Müller");
  }

  @Test
  void anUnmarkedFileThatIsNotUtf8IsNotGuessedAt() throws IOException {
    Path file = Files.writeString(directory.resolve("unmarked"), "Müller", ISO_8859_1);
    assertThatThrownBy(() -> TextFiles.read(file)).hasMessageContaining("it is not UTF-8");
  }
}
