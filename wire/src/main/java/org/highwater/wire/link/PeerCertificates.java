package org.highwater.wire.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.config.PemFiles;

/** The certificates with which a port's open connections were made. Safe for any thread. */
public final class PeerCertificates {
  private final Map<Connection, X509Certificate> open = new ConcurrentHashMap<>();

  void add(Connection connection, X509Certificate certificate) {
    open.put(connection, certificate);
  }

  void remove(Connection connection) {
    open.remove(connection);
  }

  public List<X509Certificate> inUse() {
    return open.values().stream().distinct().toList();
  }

  public Stream<Instant> expiries() {
    return open.values().stream().map(certificate -> certificate.getNotAfter().toInstant());
  }

  /** In Unix seconds; infinity if nothing is connected. */
  public double earliestExpiry() {
    return expiries().mapToDouble(Instant::getEpochSecond).min().orElse(Double.POSITIVE_INFINITY);
  }

  /** Sends each renewal to the switch that has its key, and returns how many were sent. */
  public int send(List<X509Certificate> renewals) {
    Map<PublicKey, X509Certificate> byKey = new HashMap<>();
    renewals.forEach(renewal -> byKey.put(renewal.getPublicKey(), renewal));
    int sent = 0;
    for (Map.Entry<Connection, X509Certificate> peer : open.entrySet()) {
      X509Certificate renewal = byKey.get(peer.getValue().getPublicKey());
      if (renewal != null) {
        peer.getKey().send(new byte[] {Messages.CERTIFICATE}, UTF_8.encode(PemFiles.text(renewal)));
        sent++;
      }
    }
    return sent;
  }
}
