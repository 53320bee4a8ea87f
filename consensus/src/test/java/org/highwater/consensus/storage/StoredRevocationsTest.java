package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.wire.tls.RevocationSignatures;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StoredRevocationsTest {
  private static final Set<BigInteger> SERIALS = Set.of(BigInteger.valueOf(0xabc), BigInteger.TEN);

  @TempDir Path directory;
  private Authority authority;
  private Predicate<Revocation> isGenuine;

  @BeforeEach
  void createAuthority() throws IOException {
    authority = Authority.create(directory);
    isGenuine = RevocationSignatures.verifier(directory.resolve(Authority.CERTIFICATE_FILE));
  }

  @Test
  void noFlippedBitRevokesAnotherCertificate() throws IOException {
    Revocation signed = authority.revoke(BigInteger.TEN);
    Files.writeString(directory.resolve("revoked"), "abc\n");
    open(List.of(signed)).save();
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

  /** K-39. The holder of a coordinator's key can put anything in the log. */
  @Test
  void whatTheStateHasWithAFalseSignatureIsNeitherKeptNorPassedOn() throws IOException {
    Revocation genuine = authority.revoke(BigInteger.TEN);
    StoredRevocations stored =
        open(List.of(new Revocation(BigInteger.TWO, genuine.signature()), genuine));
    stored.save();

    assertThat(stored.all().signed().list()).containsExactly(genuine);
    assertThat(read()).containsExactly(BigInteger.TEN);
  }

  @Test
  @Timeout(60)
  void aRestoresManySignaturesAreCheckedWithoutHoldingUpTheCaller() {
    List<Revocation> many =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new Revocation(BigInteger.valueOf(i), "signed"))
            .toList();
    Thread caller = Thread.currentThread();
    AtomicInteger checkedByCaller = new AtomicInteger();
    CompletableFuture<Set<BigInteger>> learned = new CompletableFuture<>();
    StoredRevocations stored =
        new StoredRevocations(
            directory,
            any -> checkedByCaller.addAndGet(Thread.currentThread().equals(caller) ? 1 : 0) >= 0,
            () -> many,
            all -> {
              if (!all.isEmpty()) {
                learned.complete(all);
              }
            });

    stored.all();

    assertThat(learned.join()).hasSameSizeAs(many);
    assertThat(checkedByCaller).hasValue(0);
  }

  private StoredRevocations open(List<Revocation> inState) {
    return new StoredRevocations(directory, isGenuine, () -> inState, all -> {});
  }

  private Set<BigInteger> read() {
    return open(List.of()).all().serials();
  }
}
