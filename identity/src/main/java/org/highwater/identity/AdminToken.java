package org.highwater.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.highwater.wire.disk.DurableFiles;

/** A new cluster's first token. Only its hash goes into the coordinators' configuration. */
public final class AdminToken {
  private AdminToken() {}

  public static String generate() {
    byte[] secret = new byte[24];
    new SecureRandom().nextBytes(secret);
    return "hw_" + HexFormat.of().formatHex(secret);
  }

  /** Also writes it to a new file that only its owner can read. */
  public static String generateInto(Path file) throws IOException {
    String token = generate();
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    DurableFiles.writePrivate(file, (token + "\n").getBytes(UTF_8));
    return token;
  }

  /** In hex. */
  public static String sha256(String token) {
    byte[] text = token.getBytes(UTF_8);
    SHA256Digest digest = new SHA256Digest();
    digest.update(text, 0, text.length);
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return HexFormat.of().formatHex(hash);
  }
}
