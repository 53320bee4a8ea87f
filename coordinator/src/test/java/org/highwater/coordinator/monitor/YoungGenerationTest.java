package org.highwater.coordinator.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YoungGenerationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "it would not last an epoch, 600, 1200, 1600, true",
    "it lasts an epoch, 600, 900, 1600, false",
    "it has just been collected, 1500, 200, 1600, false",
    "an epoch fills it twice, 3200, 1200, 1600, false",
    "a small fleet, 20, 150, 160, false"
  })
  void theEdenIsUsedUpOnlyIfThatKeepsACollectionFromAClose(
      String when, long epochMb, long usedMb, long edenMb, boolean isDue) {
    MemoryUsage eden = new MemoryUsage(0, usedMb << 20, edenMb << 20, -1);

    assertThat(YoungGeneration.isDue(epochMb << 20, eden)).as(when).isEqualTo(isDue);
  }

  @Test
  void usingUpTheEdenCausesOneYoungCollectionAndNoOther() throws IOException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-Xms128m",
                "-Xmx128m",
                "-Xmn64m",
                "-Xlog:gc",
                "-cp",
                System.getProperty("java.class.path"),
                CollectOnce.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(jvm.inputReader().lines().filter(line -> line.contains("GC(")))
        .singleElement()
        .asString()
        .contains("Pause Young (Normal)");
  }

  static final class CollectOnce {
    private CollectOnce() {}

    public static void main(String[] arguments) {
      YoungGeneration.ofG1().orElseThrow().collect();
    }
  }
}
