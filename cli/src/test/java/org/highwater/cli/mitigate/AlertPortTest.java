package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AlertPortTest {
  @Test
  void aStrangersConnectionsKeepNoCoordinatorOut() throws Exception {
    InetAddress local = InetAddress.getByName("127.0.0.1");
    List<String> bodies = new CopyOnWriteArrayList<>();
    List<Socket> held = new ArrayList<>();
    try (AlertPort port =
        new AlertPort(
            new InetSocketAddress(local, 0),
            null,
            "secret",
            body -> {
              bodies.add(new String(body, UTF_8));
              return new AlertPort.Reply(200);
            },
            () -> new AlertPort.Reply(200))) {
      port.start();
      for (int i = 0; i < 600; i++) {
        held.add(new Socket(local, port.port()));
        held.get(i).getOutputStream().write('P');
      }

      assertThat(post(port, "guess", "[1]")).isEqualTo(401);
      assertThat(post(port, "secret", "[2]")).isEqualTo(200);
      assertThat(bodies).containsExactly("[2]");
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  private static int post(AlertPort port, String secret, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port.port() + "/api/v2/alerts"))
            .header("Authorization", "Bearer " + secret)
            .POST(BodyPublishers.ofString(body))
            .build();
    return HttpClient.newHttpClient().send(request, BodyHandlers.discarding()).statusCode();
  }
}
