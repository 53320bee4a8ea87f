package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.highwater.consensus.recovery.MachineGeneration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class MarkFileTest {
  private static final byte[] MARK = {1, 2, 3};

  @TempDir(factory = InMemory.class)
  Path directory;

  private Path path;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "marks");
    }
  }

  @BeforeEach
  void leaveAMark() throws IOException {
    path = directory.resolve("a.mark");
    try (MarkFile file = open(path)) {
      file.write(new byte[100]);
      file.write(MARK);
    }
  }

  @Test
  void theNextProcessReadsTheLastMark() throws IOException {
    assertThat(read(path)).get().isEqualTo(MARK);
  }

  @Test
  void noFlippedBitPassesForAMark() throws IOException {
    byte[] sound = Files.readAllBytes(path);
    for (int bit = 0; bit < 8 * (8 + MARK.length); bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(path, damaged);
      assertThat(read(path)).isEmpty();
    }
  }

  @Test
  void aSecondHolderGetsNoMarkAndChangesNone() throws IOException {
    try (MarkFile first = open(path);
        MarkFile second = open(path)) {
      second.write(new byte[1]);
      assertThat(second.read()).isEmpty();
      assertThat(first.read()).get().isEqualTo(MARK);
    }
  }

  @Test
  void aDirectoryThatOthersMayWriteToHoldsNone() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThat(read(path)).isEmpty();
  }

  @Test
  void aDiskThatCouldBePutBackWithTheMarkHoldsNoMark(@TempDir Path other) throws IOException {
    Path copy = Files.copy(path, other.resolve("a.mark"));
    assertThat(read(copy).isPresent()).isEqualTo(Files.getFileStore(other).type().equals("tmpfs"));
  }

  private Optional<byte[]> read(Path file) throws IOException {
    try (MarkFile opened = open(file)) {
      return opened.read();
    }
  }

  private MarkFile open(Path file) {
    return MarkFile.open(file, new MachineGeneration(directory.resolve("no-device")));
  }
}
