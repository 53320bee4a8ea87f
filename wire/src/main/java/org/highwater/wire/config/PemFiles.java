package org.highwater.wire.config;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Checks that the certificates and keys of a configuration belong together. TLS libraries do not,
 * and every handshake then fails at the other end. The checks ignore dates.
 */
public final class PemFiles {
  private PemFiles() {}

  /** Netty's readers are for its subclasses only. With them, this reads what the links will. */
  private abstract static class Readers extends SslContext {
    static List<X509Certificate> certificates(Path file) throws CertificateException {
      return List.of(toX509Certificates(file.toFile()));
    }

    static PrivateKey key(Path file) throws GeneralSecurityException, IOException {
      return toPrivateKey(file.toFile(), null);
    }
  }

  /**
   * Returns a node's own certificate.
   *
   * @throws ConfigException if the key is another's, or the authority did not sign it
   */
  public static X509Certificate checked(Setting authority, Setting certificate, Setting key) {
    List<X509Certificate> trusted = certificates(authority);
    List<X509Certificate> chain = certificates(certificate);
    try {
      requirePair(chain.get(0), Readers.key(key.readableFile()), certificate, key);
    } catch (GeneralSecurityException | IOException e) {
      throw key.wrong("not a valid private key: " + e.getMessage());
    }
    if (chain.stream().noneMatch(link -> trusted.stream().anyMatch(by -> vouches(by, link)))) {
      throw authority.wrong("did not sign " + certificate.location());
    }
    return chain.get(0);
  }

  /** When the first of a file's certificates expires. */
  public static Instant earliestExpiry(Path file) throws IOException {
    try {
      return Collections.min(
          Readers.certificates(file).stream().map(one -> one.getNotAfter().toInstant()).toList());
    } catch (CertificateException e) {
      throw new IOException(file + ": not a valid certificate", e);
    }
  }

  /** Signs with the one and verifies with the other. Kinds of key but EC and RSA just pass. */
  public static void requirePair(
      Certificate certificate, PrivateKey key, Setting certificateFile, Setting keyFile) {
    String kind = certificate.getPublicKey().getAlgorithm();
    if (!kind.equals("EC") && !kind.equals("RSA")) {
      return;
    }
    try {
      Signature signature =
          Signature.getInstance(kind.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      // Through its encoding, as in a key store: the JDK refuses another provider's EC key.
      signature.initSign(
          KeyFactory.getInstance(kind).generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new SignatureException();
      }
    } catch (GeneralSecurityException e) {
      throw keyFile.wrong("is not the key of " + certificateFile.location());
    }
  }

  private static List<X509Certificate> certificates(Setting file) {
    try {
      return Readers.certificates(file.readableFile());
    } catch (CertificateException e) {
      throw file.wrong("not a valid certificate: " + e.getMessage());
    }
  }

  private static boolean vouches(X509Certificate trusted, X509Certificate link) {
    try {
      link.verify(trusted.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return trusted.equals(link);
    }
  }
}
