package org.highwater.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.util.PublicKeyFactory;
import org.bouncycastle.util.Arrays;

/** Encrypts a secret so that only a cluster's {@link Authority} can read it, by HPKE (RFC 9180). */
public final class AuthorityCipher {
  private static final byte[] PURPOSE = "highwater secret".getBytes(UTF_8);

  /** A message begins with an uncompressed point of P-256. */
  private static final int ENCAPSULATED_KEY_BYTES = 65;

  private AuthorityCipher() {}

  /** It needs only the authority's certificate. */
  public static byte[] encrypt(String secret, Path certificate) throws IOException {
    if (!(publicKey(Pem.readCertificate(certificate)) instanceof ECPublicKeyParameters key)
        || !key.getParameters().equals(Authority.P256)) {
      throw new IOException(certificate + " was not made by \"highwater cert authority\"");
    }
    try {
      byte[][] sealed =
          suite().seal(key, PURPOSE, PURPOSE, secret.getBytes(UTF_8), null, null, null);
      return Arrays.concatenate(sealed[1], sealed[0]);
    } catch (InvalidCipherTextException e) {
      throw new IOException(e);
    }
  }

  static String decrypt(
      byte[] message, X509CertificateHolder certificate, AsymmetricKeyParameter key)
      throws IOException {
    var pair = new AsymmetricCipherKeyPair(publicKey(certificate), key);
    byte[] encapsulated = Arrays.copyOf(message, ENCAPSULATED_KEY_BYTES);
    byte[] text = Arrays.copyOfRange(message, ENCAPSULATED_KEY_BYTES, message.length);
    try {
      return new String(
          suite().open(encapsulated, pair, PURPOSE, PURPOSE, text, null, null, null), UTF_8);
    } catch (InvalidCipherTextException e) {
      throw new IOException("the secrets were encrypted for another authority", e);
    }
  }

  private static AsymmetricKeyParameter publicKey(X509CertificateHolder certificate)
      throws IOException {
    return PublicKeyFactory.createKey(certificate.getSubjectPublicKeyInfo());
  }

  private static HPKE suite() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_P256_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  }
}
