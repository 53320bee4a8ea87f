package org.highwater.coordinator.access;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Makes and hashes tokens. With 256 random bits in each, a slow or salted hash would add nothing.
 */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** The prefix lets a scanner recognise a token that has leaked into a repository. */
  public static String newToken() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return "hw_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  /**
   * A token that only the holder of another can compute, and only with the salt.
   *
   * @param salt as random as a token
   */
  public static String derivedToken(String issuersToken, String salt) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(issuersToken.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
      byte[] bits = mac.doFinal(salt.getBytes(StandardCharsets.UTF_8));
      return "hw_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has HMAC-SHA256", e);
    }
  }

  public static String sha256(String text) {
    try {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
