package org.highwater.wire.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that the certificates and keys of a configuration belong together. TLS libraries do not,
 * and every handshake then fails at the other end. The checks ignore dates.
 */
public final class PemFiles {
  private static final Pattern PKCS8 =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private PemFiles() {}

  /** Netty's readers are for its subclasses only. With them, this reads what the links will. */
  private abstract static class Readers extends SslContext {
    static List<X509Certificate> certificates(Path file) throws CertificateException {
      return List.of(toX509Certificates(file.toFile()));
    }

    static PrivateKey key(Path file) throws GeneralSecurityException, IOException {
      Matcher pem = PKCS8.matcher(Files.readString(file, ISO_8859_1));
      try {
        // The authority's own kind. Netty would first load all of Bouncy Castle, for half a second.
        byte[] encoded = Base64.getMimeDecoder().decode(pem.find() ? pem.group(1) : "");
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
      } catch (InvalidKeySpecException | IllegalArgumentException anotherKind) {
        return toPrivateKey(file.toFile(), null);
      }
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
      if (!isPair(chain.get(0), Readers.key(key.readableFile()))) {
        throw key.wrong("is not the key of " + certificate.location());
      }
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
    return Collections.min(chain(file).stream().map(one -> one.getNotAfter().toInstant()).toList());
  }

  /** Signs with the one and verifies with the other. Kinds of key but EC and RSA just pass. */
  public static boolean isPair(Certificate certificate, PrivateKey key) {
    String kind = certificate.getPublicKey().getAlgorithm();
    if (!kind.equals("EC") && !kind.equals("RSA")) {
      return true;
    }
    try {
      Signature signature =
          Signature.getInstance(kind.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      // Through its encoding, as in a key store: the JDK refuses another provider's EC key.
      signature.initSign(
          KeyFactory.getInstance(kind).generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Checks a certificate that is to replace a running node's, against that node's other files. */
  public static void requireFit(X509Certificate certificate, Path authority, Path key)
      throws IOException {
    try {
      if (!isPair(certificate, Readers.key(key))) {
        throw new IOException("it is not the certificate of " + key);
      }
      if (Readers.certificates(authority).stream().noneMatch(by -> vouches(by, certificate))) {
        throw new IOException(authority + " did not sign it");
      }
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IOException("it is not valid: " + e.getMessage(), e);
    }
  }

  /** Reads a file's private key. */
  public static PrivateKey key(Path file) throws IOException {
    try {
      return Readers.key(file);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + ": not a valid private key", e);
    }
  }

  /** Reads every certificate of a file. */
  public static List<X509Certificate> chain(Path file) throws IOException {
    try {
      return Readers.certificates(file);
    } catch (CertificateException e) {
      throw new IOException(file + ": not a valid certificate", e);
    }
  }

  /** Reads the first certificate of a file. */
  public static X509Certificate certificate(Path file) throws IOException {
    byte[] pem = Files.readAllBytes(file);
    try {
      return certificate(pem);
    } catch (IOException e) {
      throw new IOException(file + ": no CERTIFICATE in PEM form", e);
    }
  }

  /** Parses the first certificate of these bytes. */
  public static X509Certificate certificate(byte[] pem) throws IOException {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(pem));
    } catch (CertificateException e) {
      throw new IOException("not a valid certificate", e);
    }
  }

  /** In PEM form. */
  public static String text(X509Certificate certificate) {
    try {
      String body =
          Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(certificate.getEncoded());
      return "-----BEGIN CERTIFICATE-----\n" + body + "\n-----END CERTIFICATE-----\n";
    } catch (CertificateException e) {
      throw new AssertionError("a parsed certificate has an encoding", e);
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
