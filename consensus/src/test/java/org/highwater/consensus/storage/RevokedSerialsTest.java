package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedSerialsTest {
  private static final Set<BigInteger> SERIALS = Set.of(BigInteger.valueOf(0xabc), BigInteger.TEN);

  @TempDir Path directory;

  @Test
  void noFlippedBitRevokesAnotherCertificate() throws IOException {
    new RevokedSerials(directory, () -> SERIALS, all -> {}).save();
    assertThat(read()).isEqualTo(SERIALS);
    byte[] sound = Files.readAllBytes(directory.resolve("revoked"));
    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(directory.resolve("revoked"), damaged);
      assertThat(read()).isSubsetOf(SERIALS);
    }
  }

  @Test
  void aFileWithoutChecksumsIsStillRead() throws IOException {
    Files.writeString(directory.resolve("revoked"), "a\nabc\n");
    assertThat(read()).isEqualTo(SERIALS);
  }

  private Set<BigInteger> read() {
    return new RevokedSerials(directory, Set::of, all -> {}).all();
  }
}
