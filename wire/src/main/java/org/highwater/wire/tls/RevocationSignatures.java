package org.highwater.wire.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.config.FileBacked;
import org.highwater.wire.config.PemFiles;

/**
 * Makes and checks the authority's signature on a revocation. It signs the text {@code highwater
 * revoke SERIAL} with SHA-256, as {@code openssl dgst -sha256 -sign ca.key} does. The serial number
 * is in lower-case hexadecimal, without leading zeros.
 */
public final class RevocationSignatures {
  private RevocationSignatures() {}

  public static Revocation sign(BigInteger serial, PrivateKey key) throws IOException {
    try {
      Signature signature = signatureFor(key);
      signature.initSign(key);
      signature.update(text(serial));
      return new Revocation(serial, Base64.getEncoder().encodeToString(signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IOException("the authority's key cannot sign: " + e.getMessage(), e);
    }
  }

  /** Accepts what any authority in that file has signed, and follows changes to the file. */
  public static Predicate<Revocation> verifier(Path authority) throws IOException {
    Supplier<List<X509Certificate>> trusted =
        new FileBacked<>(List.of(authority), () -> PemFiles.chain(authority));
    return one -> trusted.get().stream().anyMatch(by -> isSignedBy(one, by.getPublicKey()));
  }

  private static boolean isSignedBy(Revocation revocation, PublicKey key) {
    try {
      Signature signature = signatureFor(key);
      signature.initVerify(key);
      signature.update(text(revocation.serial()));
      return signature.verify(Base64.getDecoder().decode(revocation.signature()));
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      return false;
    }
  }

  private static Signature signatureFor(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
  }

  private static byte[] text(BigInteger serial) {
    return ("highwater revoke " + serial.toString(16)).getBytes(US_ASCII);
  }
}
