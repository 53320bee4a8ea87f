package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class AbandonedRequestsTest extends TwoNodes {
  private static final int THREADS_PER_TOKEN = 4;
  private static final int PIPELINED = 15;

  @Test
  void pipelinedRequestsAreDroppedWhenTheirSenderGoes() throws Exception {
    String eve = a.issue("\"owner\": \"eve\", \"role\": \"operator\"").text("token");
    CountDownLatch busy = new CountDownLatch(THREADS_PER_TOKEN);
    CountDownLatch free = new CountDownLatch(1);
    a.log().beforeAppend =
        () -> {
          busy.countDown();
          free.await();
          return null;
        };
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < THREADS_PER_TOKEN; i++) {
        sockets.add(send(request("DELETE /v1/lists/l", eve)));
      }
      busy.await();
      Socket gone = send(request("GET /v1/lists", eve).repeat(PIPELINED));
      sockets.add(gone);
      gone.shutdownOutput();

      // The coordinator is rid of them all, and closes its own end, before any has had its turn.
      assertThat(new String(gone.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("HTTP/1.1 200");
    } finally {
      free.countDown();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void pipelinedRequestsAreServedWhileTheirSenderStays() throws IOException {
    String last = request("GET /v1/me", Node.ADMIN).replace("Host", "Connection: close\r\nHost");
    try (Socket socket = send(request("GET /v1/lists", Node.ADMIN).repeat(PIPELINED - 1) + last)) {
      String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(replies.split("HTTP/1.1 200", -1)).hasSize(PIPELINED + 1);
    }
  }

  private static String request(String line, String token) {
    return line + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\r\n\r\n";
  }

  private Socket send(String requests) throws IOException {
    Socket socket = new Socket(InetAddress.getByName("127.0.0.1"), a.port());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(requests.getBytes(UTF_8));
    return socket;
  }
}
