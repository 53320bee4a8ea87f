package org.highwater.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.highwater.identity.Authority;
import org.highwater.lab.attack.Revoking;
import org.highwater.system.traffic.LiveLab;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A switch is killed, and then finds only the holder of a revoked key at its coordinator's port.
 */
class RestartedSwitchIT {
  private static final int PATIENCE_MS = 60_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void itStillRefusesARevokedCoordinator() throws Exception {
    try (LiveLab lab = new LiveLab(directory, 1);
        ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Authority authority = Authority.load(directory.resolve("lab/tls"));
      List<String> hosts = List.of("localhost");
      Credentials stolen = authority.issueCoordinator("c", hosts, directory.resolve("stolen"));
      Credentials renewed = authority.issueCoordinator("c", hosts, directory.resolve("renewed"));
      lab.client.call(Revoking.request(authority, stolen));

      Process first = lab.startSwitch(0, "from: 'ipfix://127.0.0.1:" + LiveLab.freePort() + "'");
      Path kept = directory.resolve("switch-0.revoked");
      for (int waitedMs = 0; waitedMs < PATIENCE_MS && !Files.exists(kept); waitedMs += 50) {
        Thread.sleep(50);
      }
      first.destroyForcibly().waitFor();

      Path configuration = directory.resolve("switch-0.yaml");
      String address = "coordinators: ['127.0.0.1:" + port.getLocalPort() + "']";
      Files.writeString(
          configuration, Files.readString(configuration).replaceFirst("coordinators:.*", address));
      String highwater = Path.of("../highwater").toAbsolutePath().toString();
      lab.start("restarted", highwater, "switch", "--config", configuration.toString());
      port.setSoTimeout(PATIENCE_MS);
      for (int dial = 0; dial < 3; dial++) {
        assertThat(isSpokenTo(stolen, port)).as("it speaks to the revoked key").isFalse();
      }
      assertThat(directory.resolve("restarted.log")).content().contains("Refusing c");
      assertThat(isSpokenTo(renewed, port)).as("it speaks to the new key").isTrue();
    }
  }

  /** Takes the switch's next call, as the holder of that key. */
  private static boolean isSpokenTo(Credentials key, ServerSocket port) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forServer(key.certificate().toFile(), key.key().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    try (Socket call = port.accept();
        SSLSocket socket =
            (SSLSocket) tls.context().getSocketFactory().createSocket(call, null, true)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {WireVersion.names().getFirst()});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(PATIENCE_MS);
      return socket.getInputStream().read() >= 0;
    } catch (SSLException | SocketException hungUp) {
      return false;
    }
  }
}
