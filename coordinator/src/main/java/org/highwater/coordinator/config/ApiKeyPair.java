package org.highwater.coordinator.config;

import static java.util.Objects.requireNonNull;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.impl.KeyStoreHelper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.highwater.wire.config.FileBacked;
import org.highwater.wire.config.PemFiles;

/** The certificate and key for HTTPS. The server takes more forms of key than the links do. */
public record ApiKeyPair(PemKeyCertOptions options, Instant expires) {
  /** Reads them now, and again whenever the files have changed and fit together. */
  public static Supplier<ApiKeyPair> following(ApiConfig api) throws IOException {
    Path certificate = requireNonNull(api.certificate());
    Path key = requireNonNull(api.key());
    return new FileBacked<>(List.of(certificate, key), () -> read(certificate, key));
  }

  /**
   * @throws IOException with what is wrong with the key, to follow its name
   */
  static ApiKeyPair read(Path certificate, Path key) throws IOException {
    PemKeyCertOptions options = new PemKeyCertOptions();
    KeyStore.PrivateKeyEntry pair;
    try {
      KeyStore store =
          options
              .setCertValue(Buffer.buffer(Files.readAllBytes(certificate)))
              .setKeyValue(Buffer.buffer(Files.readAllBytes(key)))
              .loadKeyStore(null);
      pair =
          (KeyStore.PrivateKeyEntry)
              store.getEntry(
                  store.aliases().nextElement(),
                  new KeyStore.PasswordProtection(KeyStoreHelper.DUMMY_PASSWORD.toCharArray()));
    } catch (Exception e) {
      throw new IOException("cannot be used with " + certificate + ": " + e.getMessage(), e);
    }
    if (!PemFiles.isPair(pair.getCertificate(), pair.getPrivateKey())) {
      throw new IOException("is not the key of " + certificate);
    }
    return new ApiKeyPair(options, PemFiles.earliestExpiry(certificate));
  }
}
