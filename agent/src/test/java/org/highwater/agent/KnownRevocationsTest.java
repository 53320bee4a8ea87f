package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownRevocationsTest {
  private static final BigInteger A = BigInteger.valueOf(0xa1);
  private static final BigInteger C = BigInteger.valueOf(0xc1);
  private static final BigInteger D = BigInteger.valueOf(0xd1);

  @TempDir Path directory;

  @Test
  void oneCoordinatorsWordKeepsAnyNumberOutAfterARestart() throws IOException {
    KnownRevocations known = start();
    known.add(holderOf(A), List.of(C, D));
    known.flush();

    assertThat(refusedBy(start())).containsExactly(C, D);
  }

  @Test
  void whatAThiefSaidEndsWithItsRevocation() throws IOException {
    KnownRevocations known = start();
    known.add(holderOf(A), List.of(C, D));
    known.flush();

    assertThat(refusedBy(start(A))).containsExactly(A);
  }

  @Test
  void itEndsWithoutARestartTooAndWhatOthersAlsoSaidStays() throws IOException {
    KnownRevocations known = start();
    known.add(holderOf(A), List.of(C, D));
    known.add(holderOf(BigInteger.TWO), List.of(D));

    known.configure(List.of(A));
    known.flush();

    assertThat(refusedBy(known)).containsExactly(A, D);
    assertThat(refusedBy(start(A))).containsExactly(A, D);
  }

  @Test
  void noCoordinatorVoidsTheWordOfAnother() throws IOException {
    KnownRevocations known = start();
    known.add(holderOf(C), List.of(D));
    known.add(holderOf(A), List.of(C));
    known.flush();

    assertThat(refusedBy(start())).containsExactly(C, D);
  }

  /** A switch hears the same as in the test above. */
  @Test
  @ExpectedToFail(
      value = "K-39: only the switch's own configuration voids a thief's word",
      withExceptions = AssertionError.class)
  void anHonestCoordinatorVoidsAThiefsWord() throws IOException {
    KnownRevocations known = start();
    known.add(holderOf(A), List.of(C));
    known.add(holderOf(D), List.of(A));
    known.flush();

    assertThat(refusedBy(start())).containsExactly(A);
  }

  @Test
  void whatIsConfiguredIsRefusedButNotKept() throws IOException {
    KnownRevocations known = start(A);
    known.add(holderOf(D), List.of(C));
    known.flush();

    assertThat(refusedBy(known)).containsExactly(A, C);
    assertThat(refusedBy(start())).containsExactly(C);
  }

  @Test
  void linesThatNameAWitnessCountAndADamagedLineCostsOnlyItself() throws IOException {
    Files.writeString(directory.resolve("revoked"), "c1 a1 a\n\0\na1 \nd1\n");

    assertThat(refusedBy(start())).containsExactly(C, D);
  }

  @Test
  void aSwitchThatCouldNotSaveThemDoesNotStart() throws IOException {
    Path file = Files.createFile(directory.resolve("no-folder")).resolve("revoked");

    assertThatIOException()
        .isThrownBy(() -> new KnownRevocations(file, List.of()))
        .withMessageContaining("STATE_DIRECTORY");
  }

  private static Identity holderOf(BigInteger serial) {
    return new Identity(Identity.Role.COORDINATOR, "hw1", serial);
  }

  private KnownRevocations start(BigInteger... configured) throws IOException {
    return new KnownRevocations(directory.resolve("revoked"), List.of(configured));
  }

  private static List<BigInteger> refusedBy(KnownRevocations known) {
    return Stream.of(A, C, D).filter(known::contains).toList();
  }
}
