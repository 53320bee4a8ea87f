package org.highwater.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.modes.GCMSIVBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * Encrypts the secrets that coordinators save and must use again, by AES-GCM-SIV (RFC 8452). The
 * nonce is fixed, so equal secrets look equal, and the replicated state can compare them without a
 * key. Nothing else shows but the length. Safe for any thread.
 */
public final class SecretsCipher {
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final byte[] key;

  SecretsCipher(byte[] key) {
    this.key = key;
  }

  /** All coordinators of one authority get the same key, whenever they are issued (RFC 5869). */
  static byte[] keyFrom(byte[] authoritysSecret) {
    HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
    hkdf.init(new HKDFParameters(authoritysSecret, null, "highwater secrets".getBytes(UTF_8)));
    byte[] key = new byte[KEY_BYTES];
    hkdf.generateBytes(key, 0, key.length);
    return key;
  }

  /** In Base64 for URLs. */
  public String encrypt(String secret) {
    try {
      return Base64.getUrlEncoder().encodeToString(run(true, secret.getBytes(UTF_8)));
    } catch (InvalidCipherTextException e) {
      throw new AssertionError("only decrypting checks a tag", e);
    }
  }

  /** Empty if it was encrypted with another key. */
  public Optional<String> decrypt(String text) {
    try {
      return Optional.of(new String(run(false, Base64.getUrlDecoder().decode(text)), UTF_8));
    } catch (InvalidCipherTextException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private byte[] run(boolean encrypts, byte[] input) throws InvalidCipherTextException {
    GCMSIVBlockCipher cipher = new GCMSIVBlockCipher();
    cipher.init(
        encrypts, new AEADParameters(new KeyParameter(key), TAG_BITS, new byte[NONCE_BYTES]));
    byte[] output = new byte[cipher.getOutputSize(input.length)];
    int length = cipher.processBytes(input, 0, input.length, output, 0);
    return Arrays.copyOf(output, length + cipher.doFinal(output, length));
  }
}
