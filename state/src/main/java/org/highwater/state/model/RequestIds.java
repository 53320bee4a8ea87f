package org.highwater.state.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;

/** The digests by which the state knows a request again. They are short, whatever the request. */
public final class RequestIds {
  private static final int ID_BYTES = 18;

  private RequestIds() {}

  /** Only the last part may hold a line break. */
  public static String of(String... parts) {
    byte[] digest = sha256(String.join("\n", parts).getBytes(UTF_8));
    return Base64.getEncoder().encodeToString(Arrays.copyOf(digest, ID_BYTES));
  }

  /** Under which the refusal of a submission with this idempotency key is kept. */
  public static String ofRefusal(String owner, String key) {
    return of("refused", owner, key);
  }

  /** Never 0. */
  public static long digestOf(byte[] body) {
    return ByteBuffer.wrap(sha256(body)).getLong() | 1;
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
