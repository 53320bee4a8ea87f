package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.revocation.Revocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownRevocationsTest {
  private static final BigInteger A = BigInteger.valueOf(0xa1);
  private static final BigInteger C = BigInteger.valueOf(0xc1);
  private static final BigInteger D = BigInteger.valueOf(0xd1);

  @TempDir Path directory;

  @Test
  void signedRevocationsKeepCertificatesOutAfterARestart() throws IOException {
    KnownRevocations known = start();
    known.heard().learn(List.of(signed(C), signed(D)));
    known.flush();

    assertThat(refusedBy(start())).containsExactly(C, D);
  }

  /** K-39. */
  @Test
  void aThiefsWordCountsForNothingAndItsOwnRevocationHolds() throws IOException {
    KnownRevocations known = start();
    known.heard().learn(List.of(Revocation.unsigned(C), new Revocation(D, signed(A).signature())));
    known.heard().learn(List.of(signed(A)));
    known.flush();

    assertThat(refusedBy(known)).containsExactly(A);
    assertThat(refusedBy(start())).containsExactly(A);
  }

  @Test
  void whatIsConfiguredIsRefusedButNotKept() throws IOException {
    KnownRevocations known = start(A);
    known.heard().learn(List.of(signed(C)));
    known.flush();

    assertThat(refusedBy(known)).containsExactly(A, C);
    assertThat(refusedBy(start())).containsExactly(C);
  }

  @Test
  void anEarlierReleasesLinesStayRevokedButAreNotPassedOn() throws IOException {
    Files.writeString(directory.resolve("revoked"), "c1 a1 a\n\0\na1 ?\nd1\n");
    KnownRevocations known = start();
    assertThat(refusedBy(known)).containsExactly(C, D);
    known.heard().learn(List.of(signed(D)));
    known.flush();

    assertThat(refusedBy(start())).containsExactly(C, D);
    assertThat(start().heard().signed().list()).containsExactly(signed(D));
  }

  @Test
  void aSwitchThatCouldNotSaveThemDoesNotStart() throws IOException {
    Path file = Files.createFile(directory.resolve("no-folder")).resolve("revoked");

    assertThatIOException()
        .isThrownBy(
            () -> new KnownRevocations(file, new KnownRevocations.Shared(any -> true), List.of()))
        .withMessageContaining("STATE_DIRECTORY");
  }

  @Test
  void aCollectorChecksEachSignatureOnceAndEveryRouterKeepsThemAll() throws IOException {
    List<Revocation> checked = new ArrayList<>();
    KnownRevocations.Shared shared = new KnownRevocations.Shared(checked::add);
    List<String> texts = List.of(signed(A).line(), signed(A).line(), signed(C).line(), "");
    List<KnownRevocations> routers = new ArrayList<>();
    for (String text : texts) {
      Path file = Files.writeString(directory.resolve("router-" + routers.size()), text);
      routers.add(new KnownRevocations(file, shared, List.of()));
    }
    routers.forEach(one -> one.heard().learn(List.of(signed(D))));
    routers.forEach(KnownRevocations::flush);

    assertThat(checked).containsExactly(signed(A), signed(C), signed(D));
    for (int i = 0; i < texts.size(); i++) {
      assertThat(Files.readAllLines(directory.resolve("router-" + i)))
          .containsExactly(signed(A).line(), signed(C).line(), signed(D).line());
    }
  }

  private static Revocation signed(BigInteger serial) {
    return new Revocation(serial, serial.toString(16).repeat(48));
  }

  private KnownRevocations start(BigInteger... configured) throws IOException {
    return new KnownRevocations(
        directory.resolve("revoked"),
        new KnownRevocations.Shared(one -> one.equals(signed(one.serial()))),
        List.of(configured));
  }

  private static List<BigInteger> refusedBy(KnownRevocations known) {
    return Stream.of(A, C, D).filter(known::contains).toList();
  }
}
