package org.highwater.lab.attack;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.WireVersion;

/**
 * One blocking connection to a coordinator's port, made with a real certificate. It speaks the
 * switches' protocol by hand, so a test can send whatever the holder of a stolen key could.
 */
public final class HostileSwitch implements AutoCloseable {
  public static final long INCARNATION = 42;
  private static final int PATIENCE_MS = 30_000;

  private final SSLSocket socket;

  public HostileSwitch(Credentials credentials, InetSocketAddress port) throws IOException {
    this(credentials, port, WireVersion.names().getFirst());
  }

  /**
   * @param versions the wire versions that it offers in the handshake, if any
   */
  public HostileSwitch(Credentials credentials, InetSocketAddress port, String... versions)
      throws IOException {
    // Only the JDK's TLS gives a plain socket; Netty would pick the native one.
    SslContext tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(credentials.certificate().toFile(), credentials.key().toFile())
            .trustManager(credentials.authority().toFile())
            .build();
    socket = (SSLSocket) ((JdkSslContext) tls).context().getSocketFactory().createSocket();
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(versions);
    socket.setSSLParameters(parameters);
    socket.setTcpNoDelay(true);
    socket.connect(port);
    socket.setSoTimeout(PATIENCE_MS);
  }

  /** An ordinary status of a switch that has no plan yet, and takes this coordinator as home. */
  public static SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder()
        .setIncarnation(INCARNATION)
        .setHome(true)
        .setUnixMs(System.currentTimeMillis());
  }

  public void send(SwitchStatus.Builder status) throws IOException {
    send(Upstream.newBuilder().setStatus(status));
  }

  public void send(Upstream.Builder message) throws IOException {
    send(Messages.control(message.build()));
  }

  public void send(byte[] message) throws IOException {
    ByteBuffer framed = ByteBuffer.allocate(Integer.BYTES + message.length);
    socket.getOutputStream().write(framed.putInt(message.length).put(message).array());
  }

  /** Waits for the coordinator's next message. */
  public Downstream receive() throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    byte[] message = new byte[in.readInt()];
    in.readFully(message);
    // Only the hang-up that follows a refusal shows that the switch is not served.
    return message[0] == Messages.REFUSAL
        ? receive()
        : Messages.parseControl(message, Downstream.parser());
  }

  /** Asks for the whole plan, as a switch that has just started does. */
  public PlanUpdate wholePlan() throws IOException {
    while (true) {
      send(status());
      Downstream news = receive();
      if (news.hasPlan()) {
        return news.getPlan();
      }
    }
  }

  /** Whether the coordinator answers an ordinary status. It throws if nothing happens at all. */
  public boolean isServed() throws IOException {
    try {
      send(status());
      receive();
      return true;
    } catch (SocketTimeoutException neitherServedNorRefused) {
      throw neitherServedNorRefused;
    } catch (IOException reset) {
      return false;
    }
  }

  public boolean isClosedAfter(byte[] message) {
    try {
      send(message);
    } catch (IOException reset) {
      return true;
    }
    return isClosedWhileBehaving();
  }

  /** Keeps talking, so that it is not closed for silence. */
  public boolean isClosedWhileBehaving() {
    long deadline = System.nanoTime() + PATIENCE_MS * 1_000_000L;
    try {
      while (System.nanoTime() - deadline < 0) {
        send(status());
        receive();
      }
      return false;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
