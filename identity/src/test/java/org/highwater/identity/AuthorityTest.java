package org.highwater.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.RevocationSignatures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  @TempDir Path directory;

  @Test
  void bindsASwitchToItsId() throws Exception {
    Authority.create(directory);
    Credentials files = Authority.load(directory).issueSwitch(1712, directory);

    X509Certificate certificate = read(files.certificate());
    certificate.verify(read(files.authority()).getPublicKey());
    assertThat(Identity.of(certificate).switchId()).isEqualTo(1712);
    assertThat(files.clientContext()).isNotNull();
    assertThat(Files.getPosixFilePermissions(files.key()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void namesACoordinatorsHosts() throws Exception {
    Credentials files =
        Authority.create(directory)
            .issueCoordinator("east-1", List.of("east-1.example.net", "192.0.2.1"), directory);

    X509Certificate certificate = read(files.certificate());
    assertThat(Identity.of(certificate).role()).isEqualTo(Identity.Role.COORDINATOR);
    assertThat(certificate.getSubjectAlternativeNames())
        .containsExactly(List.of(2, "east-1.example.net"), List.of(7, "192.0.2.1"));
    assertThat(files.serverContext()).isNotNull();
  }

  @Test
  void rotationChangesTheSerialAndKeepsTheNames() throws Exception {
    Authority authority = Authority.create(directory);
    Path file =
        authority.issueCoordinator("east-1", List.of("::1", "east"), directory).certificate();
    NodeCertificate before = NodeCertificate.read(file);

    authority.rotate(file);

    NodeCertificate after = NodeCertificate.read(file);
    assertThat(after.identity().serial()).isNotEqualTo(before.identity().serial());
    assertThat(after.hosts()).isEqualTo(before.hosts()).hasSize(2);
    assertThatThrownBy(() -> Authority.create(directory.resolve("other")).rotate(file))
        .hasMessageContaining("another authority");
  }

  @Test
  void neverReplacesAnAuthority() throws Exception {
    Authority.create(directory);
    assertThatThrownBy(() -> Authority.create(directory)).hasMessageContaining("already here");
  }

  private static X509Certificate read(Path file) throws Exception {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }

  @Test
  void onlyTheAuthorityCanLetASwitchReportSamplesAndRotationKeepsThat() throws Exception {
    Authority authority = Authority.create(directory);
    Path file = authority.issueSwitch(7, directory).certificate();
    assertThat(NodeCertificate.read(file).identity().maxSamplingRate()).isEqualTo(1);
    authority.rotate(file, 1_024);
    authority.rotate(file);
    assertThat(NodeCertificate.read(file).identity().maxSamplingRate()).isEqualTo(1_024);
    assertThat(NodeCertificate.read(file).identity().switchId()).isEqualTo(7);
  }

  @Test
  void aCoordinatorsKeyComesWithTheRevocationsOfItsOwnPredecessorsAlone(@TempDir Path root)
      throws IOException {
    Path pki = root.resolve("pki");
    Authority signer = Authority.create(pki);
    List<String> hosts = List.of("h");
    Identity unlisted =
        NodeCertificate.read(signer.issueCoordinator("hw1", hosts, pki).certificate()).identity();
    Files.delete(pki.resolve("ca.issued"));
    Identity elsewhere =
        NodeCertificate.read(signer.issueCoordinator("hw1", hosts, root.resolve("b")).certificate())
            .identity();
    signer.rotate(signer.issueCoordinator("hw1-a", hosts, pki).certificate());

    Path key = signer.issueCoordinator("hw1", hosts, root.resolve("c")).key();

    assertThat(CoordinatorKeyFile.read(key).predecessors())
        .allMatch(RevocationSignatures.verifier(pki.resolve("ca.pem")))
        .extracting(Revocation::serial)
        .containsExactlyInAnyOrder(unlisted.serial(), elsewhere.serial());
  }
}
