package org.highwater.wire.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.highwater.wire.config.FileBacked;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.disk.DurableFiles;

/** PEM files: the cluster's authority, and this node's certificate and PKCS #8 key. */
public record Credentials(Path authority, Path certificate, Path key) {
  private static final String PROTOCOL = "TLSv1.3";

  /** It is only in memory, with no password. The default type would stretch that at each start. */
  private static final String KEY_STORE = "JKS";

  /** For accepting connections, from holders of the authority's certificates only. */
  public SslContext serverContext() throws IOException {
    return SslContextBuilder.forServer(PemFiles.key(key), PemFiles.chain(certificate))
        .keyStoreType(KEY_STORE)
        .trustManager(authority.toFile())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(PROTOCOL)
        .applicationProtocolConfig(WireVersion.NEGOTIATION)
        .build();
  }

  /** For making connections. The caller checks the peer's {@link Identity}, not its host name. */
  public SslContext clientContext() throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(PemFiles.key(key), PemFiles.chain(certificate))
        .keyStoreType(KEY_STORE)
        .trustManager(authority.toFile())
        .endpointIdentificationAlgorithm(null)
        .protocols(PROTOCOL)
        .applicationProtocolConfig(WireVersion.NEGOTIATION)
        .build();
  }

  /** As {@link #serverContext}, but it follows changes to the files. */
  public Supplier<SslContext> serverContexts() throws IOException {
    return following(this::serverContext);
  }

  /** As {@link #clientContext}, but it follows changes to the files. */
  public Supplier<SslContext> clientContexts() throws IOException {
    return following(this::clientContext);
  }

  /** Loads a value now, and again whenever the files have changed and fit together. */
  public <T> Supplier<T> following(FileBacked.Loader<T> loader) throws IOException {
    AtomicBoolean isChange = new AtomicBoolean();
    return new FileBacked<>(
        List.of(authority, certificate, key),
        () -> {
          // At the start, the configuration has checked them.
          if (isChange.getAndSet(true)) {
            PemFiles.requireFit(read(), authority, key);
          }
          return loader.load();
        });
  }

  /** The certificate that is in its file now. */
  public X509Certificate read() throws IOException {
    return PemFiles.certificate(certificate);
  }

  /**
   * Saves the authority's renewal of this node's certificate in its place, unless that lasts as
   * long.
   *
   * @throws IOException if it is no such renewal, or cannot be saved
   */
  public void renew(X509Certificate renewal) throws IOException {
    try {
      // Several coordinators may bring it at once.
      synchronized (Credentials.class) {
        X509Certificate present = read();
        if (!Identity.of(renewal).equals(Identity.of(present))) {
          throw new IOException("the new one is another node's");
        }
        if (renewal.getNotAfter().toInstant().isAfter(present.getNotAfter().toInstant())) {
          PemFiles.requireFit(renewal, authority, key);
          DurableFiles.write(certificate.toRealPath(), PemFiles.text(renewal).getBytes(UTF_8));
        }
      }
    } catch (FileSystemException e) {
      throw new IOException(
          "cannot renew " + certificate + ": let this user replace that file (" + e + ")", e);
    } catch (IOException e) {
      throw new IOException("cannot renew " + certificate + ": " + e.getMessage(), e);
    }
  }
}
