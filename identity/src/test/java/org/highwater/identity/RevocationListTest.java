package org.highwater.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.tls.RevocationSignatures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationListTest {
  @TempDir Path directory;

  @Test
  void aSignatureHoldsOnlyForItsSerialAndItsAuthority() throws IOException {
    Revocation signed = Authority.create(directory).revoke(BigInteger.TEN);
    Revocation foreign = Authority.create(directory.resolve("other")).revoke(BigInteger.TEN);

    assertThat(RevocationSignatures.verifier(directory.resolve(Authority.CERTIFICATE_FILE)))
        .accepts(signed)
        .rejects(
            foreign,
            new Revocation(BigInteger.TWO, signed.signature()),
            new Revocation(BigInteger.TEN, "=".repeat(96)),
            Revocation.unsigned(BigInteger.TEN));
  }

  @Test
  void anEarlierReleasesLinesAreKeptUntilTheyAreSigned() throws IOException {
    Revocation signed = Authority.create(directory).revoke(BigInteger.TEN);
    Files.writeString(directory.resolve("ca.revoked"), "a\nb c1 hw1\n");

    list().add(List.of(signed));

    assertThat(list().read()).containsExactly(signed, Revocation.unsigned(BigInteger.valueOf(0xb)));
  }

  @Test
  void aLineThatIsNoRevocationIsAnError() throws IOException {
    Files.writeString(directory.resolve("ca.revoked"), "a\nswitch-3\n");

    assertThatIOException().isThrownBy(list()::read).withMessageContaining("switch-3");
  }

  private RevocationList list() {
    return new RevocationList(directory.resolve(Authority.CERTIFICATE_FILE));
  }
}
