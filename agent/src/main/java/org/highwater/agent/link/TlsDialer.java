package org.highwater.agent.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one switch's connections, with the certificate that is in its files now. It saves a renewal
 * that a coordinator brings, and replaces the connections of a superseded certificate one at a
 * time, so that the switch always has another coordinator to report to. It runs on the switch's
 * thread.
 */
public final class TlsDialer implements Connection.Dialer {
  private static final Logger LOG = LoggerFactory.getLogger(TlsDialer.class);

  /**
   * A whole fleet may be renewed at once, so a switch passes over an epoch with this chance. 4,000
   * then make about 650 handshakes a second.
   */
  private static final double WAITING_CHANCE = 0.67;

  private static final Map<String, String> REFUSALS =
      Map.of(
          "not_enrolled", "it is retired, or has not been enrolled",
          "revoked", "its certificate is revoked",
          "outdated", "the cluster's upgrade is finalized, and this build is too old");

  private final int id;
  private final EventLoop thread;
  private final ChannelHandler counter;
  private final ConnectionLog dials;
  private final Map<Connection, SslContext> open = new LinkedHashMap<>();
  private Credentials credentials;
  private Supplier<SslContext> contexts;
  private String refusal = "";

  /**
   * @param counter sees the encrypted bytes of every connection
   */
  public TlsDialer(
      int id,
      Credentials credentials,
      EventLoop thread,
      ChannelHandler counter,
      ConnectionLog dials)
      throws IOException {
    this.id = id;
    this.credentials = credentials;
    this.thread = thread;
    this.counter = counter;
    this.dials = dials;
    contexts = credentials.clientContexts();
  }

  /** Changes to other files. Any thread may call it. */
  public void use(Credentials next) throws IOException {
    Supplier<SslContext> loaded = next.clientContexts();
    thread.execute(
        () -> {
          contexts = next.equals(credentials) ? contexts : loaded;
          credentials = next;
        });
  }

  /** Call it once an epoch, away from the close. */
  public void replaceOneSuperseded() {
    if (ThreadLocalRandom.current().nextDouble() >= WAITING_CHANCE) {
      SslContext present = contexts.get();
      open.entrySet().stream()
          .filter(each -> each.getValue() != present)
          .findFirst()
          .ifPresent(each -> each.getKey().close());
    }
  }

  @Override
  public Connection dial(String address, Connection.Listener listener) {
    SslContext tls = contexts.get();
    Connection.Listener own =
        new Connection.Listener() {
          @Override
          public void opened(Connection connection, Identity peer) {
            open.put(connection, tls);
            listener.opened(connection, peer);
          }

          @Override
          public void received(Connection connection, byte[] message) {
            switch (message.length == 0 ? 0 : message[0]) {
              case Messages.REFUSAL -> refused(address, new String(bodyOf(message), UTF_8));
              case Messages.CERTIFICATE -> save(credentials, bodyOf(message));
              default -> {
                refusal = "";
                listener.received(connection, message);
              }
            }
          }

          @Override
          public void closed(Connection connection) {
            open.remove(connection);
            listener.closed(connection);
          }
        };
    return new TlsConnection(own, thread)
        .dial(
            address,
            tls,
            thread,
            pipeline -> pipeline.addLast(KernelSockets.onlyIfCounted(), counter))
        .whenDialled(() -> dials.reached(address), cause -> dials.failed(address, cause));
  }

  private static byte[] bodyOf(byte[] message) {
    return Arrays.copyOfRange(message, 1, message.length);
  }

  private void refused(String address, String reason) {
    if (!reason.equals(refusal)) {
      refusal = reason;
      LOG.warn(
          "{} refuses switch {}: {}",
          address,
          id,
          REFUSALS.getOrDefault(reason, "see its metrics"));
    }
  }

  /** In the background, so that a slow disk delays no report. */
  private static void save(Credentials files, byte[] renewal) {
    Thread.startVirtualThread(
        () -> {
          try {
            files.renew(PemFiles.certificate(renewal));
          } catch (IOException e) {
            LOG.error("A renewal was not taken: {}", e.getMessage());
          }
        });
  }
}
