package org.highwater.agent.lanes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plain loops and the vector ones, of every width, must both do what their contracts say. */
class LanesTest {
  private static final int ROOM = 300 + Lanes.PADDING;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keepAppendsTheItemsThatReachTheLeast() {
    for (int trial = 0; trial < 3_000; trial++) {
      int[] items = random.ints(ROOM).map(item -> item >> random.nextInt(32)).toArray();
      int to = random.nextInt(301);
      int from = random.nextInt(to + 1);
      int at = random.nextInt(from + 1);
      int least = items[random.nextInt(ROOM)];
      int mask = random.nextInt();
      int[] expected =
          Arrays.stream(items, from, to)
              .filter(item -> item >= least)
              .map(item -> (item & mask) | 5)
              .toArray();

      int[] out = random.nextBoolean() ? items : new int[ROOM];
      int end = Lanes.keep(items, from, to, least, mask, 5, out, at);

      assertThat(Arrays.copyOfRange(out, at, end)).isEqualTo(expected);
    }
  }

  @Test
  void expandAppendsTheTestsThatEachHitPasses() {
    int[] starts = {0, 0, 1, 8, 16, 32, 49, 100, 100};
    for (int trial = 0; trial < 3_000; trial++) {
      int[] levels = random.ints(256).map(level -> level & 0x7f7f_7f7f).toArray();
      int[] tests = new int[100 + Lanes.PADDING];
      Arrays.setAll(tests, slot -> random.nextInt(128) << 24 | slot << 8 | 8 * random.nextInt(4));
      int[] hits = random.ints(12, 0, (starts.length - 1) << 8).toArray();
      IntStream.Builder expected = IntStream.builder();
      for (int hit : Arrays.copyOfRange(hits, 1, 11)) {
        for (int slot = starts[hit >>> 8]; slot < starts[(hit >>> 8) + 1]; slot++) {
          if ((levels[hit & 0xff] >>> (24 - (tests[slot] & 0xff)) & 0xff) >= tests[slot] >>> 24) {
            expected.add(slot << 8 | (hit & 0xff));
          }
        }
      }

      int[] out = new int[600];
      int end = Lanes.expand(hits, 1, 11, starts, tests, levels, out, 3);

      assertThat(Arrays.copyOfRange(out, 3, end)).isEqualTo(expected.build().toArray());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 32, 64})
  void theLoopsKeepTheirContractsWithVectorsOfEachWidth(int bytes)
      throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Dhighwater.vectors=true",
                "-XX:MaxVectorSize=" + bytes,
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LanesTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);

    assertThat(jvm.waitFor()).as(output).isZero();
    assertThat(output).contains(bytes == 16 ? "vectors: false" : "vectors: ");
  }

  public static void main(String[] arguments) {
    if (VectorLanes.areFast()) {
      VectorLanes.warmUp();
    }
    new LanesTest().keepAppendsTheItemsThatReachTheLeast();
    new LanesTest().expandAppendsTheTestsThatEachHitPasses();
    System.out.println("vectors: " + (Lanes.width() > 1));
  }
}
