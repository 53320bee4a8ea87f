package org.highwater.consensus.recovery;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.highwater.core.catalog.Receipt;

/**
 * The secret with which one cluster authenticates its {@link Receipt}s. It is in the log, and no
 * switch learns it, so a switch can withhold a receipt but cannot make one up.
 *
 * <p>The tag is the first 64 bits of an HMAC-SHA-256 (RFC 2104). It is appended to the receipt's
 * trail, which switches keep without reading it.
 *
 * @param hex {@link #BYTES} bytes
 */
public record ReceiptKey(String hex) {
  public static final int BYTES = 32;

  private static final String ALGORITHM = "HmacSHA256";

  public static ReceiptKey draw() {
    byte[] bytes = new byte[BYTES];
    new SecureRandom().nextBytes(bytes);
    return of(bytes);
  }

  public static ReceiptKey of(byte[] bytes) {
    return new ReceiptKey(HexFormat.of().formatHex(bytes));
  }

  public byte[] bytes() {
    return HexFormat.of().parseHex(hex);
  }

  /** Adds the tag. */
  public Receipt seal(Receipt plain) {
    return withTrail(plain, Stream.concat(plain.trail().stream(), Stream.of(tag(plain))).toList());
  }

  /** Whether this key sealed that receipt. */
  public boolean hasSealed(Receipt shown) {
    List<Long> numbers = shown.trail();
    return !numbers.isEmpty()
        && tag(withTrail(shown, numbers.subList(0, numbers.size() - 1))) == numbers.getLast();
  }

  private static Receipt withTrail(Receipt receipt, List<Long> trail) {
    return new Receipt(receipt.cluster(), receipt.term(), receipt.index(), trail);
  }

  private long tag(Receipt plain) {
    ByteBuffer text = ByteBuffer.allocate((3 + plain.trail().size()) * Long.BYTES);
    text.putLong(plain.cluster()).putLong(plain.term()).putLong(plain.index());
    plain.trail().forEach(text::putLong);
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(bytes(), ALGORITHM));
      return ByteBuffer.wrap(mac.doFinal(text.array())).getLong();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }

  /** Keeps the secret out of messages. */
  @Override
  public String toString() {
    return "ReceiptKey";
  }
}
