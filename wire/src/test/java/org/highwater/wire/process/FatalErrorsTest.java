package org.highwater.wire.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.highwater.wire.link.TlsConnection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D-11. Each case runs in a process of its own, with little direct memory. */
class FatalErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "task, true",
    "thread, true",
    "socket, true",
    "harmless, false",
    "ended thread, true",
    "essential, true",
    "isolated, false"
  })
  void aServiceEndsOnlyIfItCannotGoOn(String place, boolean ends) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxDirectMemorySize=1m",
                "-cp",
                System.getProperty("java.class.path"),
                Service.class.getName(),
                place)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(ends ? FatalErrors.EXIT_STATUS : 0);
  }

  static final class Service {
    public static void main(String[] args) throws Exception {
      FatalErrors.endThisProcess();
      Runnable allocate = () -> ByteBuffer.allocateDirect(2 << 20);
      Runnable fail =
          () -> {
            throw new IllegalStateException("on purpose");
          };
      switch (args[0]) {
        case "ended thread" -> Thread.ofPlatform().start(fail).join();
        case "essential" -> runPeriodically(FatalErrors.essential(fail));
        case "isolated" -> Thread.ofPlatform().start(() -> FatalErrors.runIsolated(fail)).join();
        case "task" -> runPeriodically(allocate);
        case "thread" -> Thread.ofPlatform().start(allocate).join();
        case "socket" ->
            new EmbeddedChannel(new TlsConnection(null, Runnable::run))
                .pipeline()
                .fireExceptionCaught(new DecoderException(new OutOfMemoryError()));
        default ->
            runPeriodically(
                () -> {
                  throw new StackOverflowError();
                });
      }
    }

    private static void runPeriodically(Runnable task) throws Exception {
      try (ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor()) {
        PeriodicTask.start(thread, 1, task);
        thread.submit(() -> {}).get();
      }
    }
  }
}
