package org.highwater.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bouncycastle.util.io.pem.PemObject;
import org.highwater.core.revocation.Revocation;

/**
 * What the authority gives a coordinator in its key's file, as PEM blocks after the key. TLS
 * libraries skip them, and a key from an earlier release has none.
 *
 * @param cipher for the secrets that the cluster saves
 * @param predecessors signed revocations of the earlier certificates of this coordinator's name. It
 *     passes one on only once the cluster has revoked that certificate
 */
public record CoordinatorKeyFile(Optional<SecretsCipher> cipher, List<Revocation> predecessors) {
  private static final String CIPHER = "HIGHWATER SECRETS";
  private static final String PREDECESSORS = "HIGHWATER PREDECESSORS";

  public static CoordinatorKeyFile read(Path file) throws IOException {
    return new CoordinatorKeyFile(
        Pem.readAll(file, CIPHER).stream().map(SecretsCipher::new).findFirst(),
        Pem.readAll(file, PREDECESSORS).stream()
            .flatMap(text -> new String(text, US_ASCII).lines())
            .flatMap(line -> Revocation.parseSigned(line).stream())
            .toList());
  }

  static List<PemObject> blocks(byte[] cipherKey, List<Revocation> predecessors) {
    PemObject cipher = new PemObject(CIPHER, cipherKey);
    String lines = predecessors.stream().map(Revocation::line).collect(Collectors.joining("\n"));
    return lines.isEmpty()
        ? List.of(cipher)
        : List.of(cipher, new PemObject(PREDECESSORS, lines.getBytes(US_ASCII)));
  }
}
