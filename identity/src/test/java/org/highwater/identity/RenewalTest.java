package org.highwater.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.function.Supplier;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.Serials;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewalTest {
  @TempDir Path directory;
  private Authority authority;
  private Credentials node;

  @BeforeEach
  void issue() throws IOException {
    authority = Authority.create(directory);
    node = authority.issueSwitch(7, 1_024, directory);
  }

  @Test
  void aRenewalHasANewSerialNumberButIsRevokedWithTheFirst() throws IOException {
    X509Certificate first = node.read();
    X509Certificate third = authority.renew(authority.renew(first));

    assertThat(third.getSerialNumber()).isNotEqualTo(first.getSerialNumber());
    assertThat(third.getSerialNumber().toByteArray()).as("RFC 5280's limit").hasSize(20);
    assertThat(Identity.of(third)).isEqualTo(Identity.of(first));
    assertThat(Serials.parse(third.getSerialNumber().toString(16)))
        .isEqualTo(first.getSerialNumber());
  }

  @Test
  void aNodeSavesOnlyItsOwnAuthoritysRenewalOfItsOwnCertificate() throws Exception {
    X509Certificate first = node.read();
    Supplier<SslContext> contexts = node.clientContexts();
    SslContext before = contexts.get();
    Path elsewhere = directory.resolve("elsewhere");
    Authority stranger = Authority.create(elsewhere);
    assertThatThrownBy(() -> stranger.renew(first)).hasMessageContaining("another authority");
    assertThatThrownBy(() -> node.renew(authority.issueSwitch(8, directory).read()))
        .hasMessageContaining("another node's");
    // A certificate's times are in whole seconds.
    Thread.sleep(1_000);
    X509Certificate renewal = authority.renew(first);
    byte[] forged = renewal.getEncoded();
    forged[forged.length - 1] ^= 1;
    assertThatThrownBy(() -> node.renew(PemFiles.certificate(forged)))
        .hasMessageContaining("did not sign");
    assertThat(contexts.get()).isSameAs(before);

    node.renew(renewal);
    node.renew(first);

    assertThat(node.read()).isEqualTo(renewal);
    assertThat(contexts.get()).isNotSameAs(before);
  }

  @Test
  void aNewKeyIsTakenOnlyWithItsCertificate() throws IOException {
    Supplier<SslContext> contexts = node.clientContexts();
    SslContext before = contexts.get();
    Credentials next = authority.issueSwitch(7, directory.resolve("next"));

    DurableFiles.move(next.key(), node.key());
    assertThat(contexts.get()).isSameAs(before);
    DurableFiles.move(next.certificate(), node.certificate());
    assertThat(contexts.get()).isNotSameAs(before);
  }

  @Test
  void onlyACertificateNearItsEndIsDue() throws IOException {
    assertThat(Authority.isDueForRenewal(node.read())).isFalse();
    assertThat(
            Authority.isDueForRenewal(
                authority.validFor(Duration.ZERO).issueSwitch(8, directory).read()))
        .isTrue();
  }
}
