package org.highwater.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.highwater.wire.tls.Identity;

/** What a switch's or coordinator's certificate says. */
public record NodeCertificate(Identity identity, List<String> hosts, Instant expires) {
  public static NodeCertificate read(Path file) throws IOException {
    try {
      X509Certificate certificate =
          new JcaX509CertificateConverter().getCertificate(Pem.readCertificate(file));
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return new NodeCertificate(
          Identity.of(certificate),
          names == null ? List.of() : names.stream().map(name -> name.get(1).toString()).toList(),
          certificate.getNotAfter().toInstant());
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
