package org.highwater.coordinator.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.MultiMap;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.state.message.Token;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Any file that the API takes gives a list or a refusal, in a process with a small heap. The cap on
 * processor time is far above what any needs, and only tells linear work from quadratic.
 */
@Tag("slow")
class HostileSheetsTest {
  private static final long MAX_SECONDS = 20;

  private static final List<String> CELLS =
      List.of(
          "",
          "prefix",
          "label",
          "customer",
          "limit",
          "Limit (Gbps)",
          "Mask",
          "10.0.0.0/8",
          "10.0.0.0",
          "::1",
          "22",
          "5G",
          "2 Gbps",
          "1,250",
          "1.000",
          "1e400",
          "1e-400",
          "0",
          ".",
          "a.a",
          ":",
          "(",
          ")",
          "[",
          " ",
          "\u00a0",
          "\u200b",
          "\u0301\u0316",
          "😀",
          "'",
          "\"",
          "\"\"",
          "#",
          "\0",
          "\r",
          "\u2028",
          ",000",
          "ﷺ",
          "%s",
          "sep=",
          ";",
          "\t");

  @Test
  void everyFileGivesAListOrARefusalWithinTheCaps() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx400m",
                "-XX:+UseSerialGC",
                "-Dseeds=" + Integer.getInteger("sheets.seeds", 20_000),
                "-cp",
                System.getProperty("java.class.path"),
                HostileSheetsTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    System.out.println(output);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) {
    int taken = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds"); seed++) {
      taken += isTaken("seed " + seed, random(new SplittableRandom(seed))) ? 1 : 0;
    }
    System.out.println(taken + " random files were taken");
    assertThat(taken).isGreaterThan(1_000);
    largest()
        .forEach(
            (name, file) ->
                assertThat(isTaken(name, file.get())).as(name).isEqualTo(name.startsWith("good")));
  }

  private static Map<String, Supplier<String>> largest() {
    String columns = "prefix,label" + each(254, at -> ",c" + at) + "\n";
    Map<String, Supplier<String>> files = new LinkedHashMap<>();
    files.put(
        "good and full",
        () ->
            "prefix,label,limit,a,b,c\n"
                + each(100_000, at -> host(at) + "/32,Customer " + at + ",2 Gbps,1,2,3\n"));
    files.put(
        "long labels in many columns",
        () ->
            columns
                + each(
                    1_200,
                    at -> host(at) + "," + at + "a".repeat(8_000) + ",1".repeat(254) + "\n"));
    files.put(
        "many columns",
        () -> columns + each(4_000, at -> host(at) + "/32,a" + at + ",1".repeat(254) + "\n"));
    files.put(
        "many headings over many rows", () -> columns + each(100_000, at -> host(at) + ",a\n"));
    for (String filler : List.of(" ", "(", "\u0301\u0316")) {
      files.put(
          "good with long headings of " + filler,
          () ->
              "prefix,label"
                  + each(254, at -> ",c" + filler.repeat(8_000 / filler.length()) + "x")
                  + "\n::1,a"
                  + ",1".repeat(254));
    }
    files.put(
        "good with long titles", () -> each(1_900, _ -> "x" + ".a".repeat(4_000) + "\n") + "::1,a");
    files.put(
        "good with many titles", () -> each(60_000, _ -> "x" + ".a".repeat(120) + "\n") + "::1,a");
    files.put(
        "long numbers",
        () ->
            "prefix,label,limit\n"
                + each(1_900, at -> host(at) + ",a,1" + " 000".repeat(2_000) + "\n"));
    files.put("short lines", () -> "a\n".repeat(1_090_000));
    files.put("near addresses", () -> "1:1:1\n".repeat(1_090_000));
    files.put("comments", () -> "#\"\n".repeat(1_090_000));
    files.put("good with one entry many times", () -> "::1,a\n".repeat(540_000));
    files.put(
        "good with equal hashes",
        () ->
            "prefix,label,limit\n"
                + each(
                    100_000,
                    at ->
                        "%x:%x:%1$x:%2$x::/64,%s,1\n"
                            .formatted(
                                at >> 8,
                                at & 255,
                                each(17, bit -> (at >> bit & 1) == 0 ? "Aa" : "BB"))));
    return files;
  }

  private static String random(SplittableRandom random) {
    IntFunction<String> any =
        _ ->
            each(
                random.nextInt(1, 3),
                _ ->
                    CELLS
                        .get(random.nextInt(CELLS.size()))
                        .repeat(random.nextInt(30) == 0 ? random.nextInt(3_000) : 1));
    List<String> headings = List.of("prefix", "customer", "limit", "burst");
    int width = random.nextInt(2, 5);
    int noise = random.nextInt(2, 20);
    StringBuilder file =
        new StringBuilder(random.nextInt(20) == 0 ? "sep=" + any.apply(0) + "\n" : "");
    for (int row = random.nextInt(2), rows = random.nextInt(1, 6); row < rows; row++) {
      List<String> usual = row == 0 ? headings : List.of(host(row), "a" + row, "2 Gbps", "7");
      file.append(
              each(
                  width,
                  at ->
                      (at == 0 ? "" : ",")
                          + (random.nextInt(noise) == 0 ? any.apply(0) : usual.get(at))))
          .append('\n');
    }
    return file.toString();
  }

  private static boolean isTaken(String name, String text) {
    MultiMap headers = MultiMap.caseInsensitiveMultiMap().add("Content-Type", "text/csv");
    Call call =
        new Call(
            Token.getDefaultInstance(),
            "",
            Map.of(),
            headers,
            headers,
            text.getBytes(UTF_8),
            () -> true);
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    boolean isTaken = true;
    try {
      assertThat(
              ListDifference.of(Optional.empty(), ListBody.parse(call).content())
                  .path("prefixes")
                  .asInt())
          .isPositive();
    } catch (Problem refusal) {
      isTaken = false;
    } catch (RuntimeException | Error e) {
      throw new AssertionError(name, e);
    }
    double seconds =
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9;
    if (!name.startsWith("seed")) {
      System.out.printf("%s: %d bytes, %.1f s%n", name, call.body().length, seconds);
    }
    assertThat(seconds).as(name).isLessThan(MAX_SECONDS);
    return isTaken;
  }

  private static String host(int number) {
    return "10.%d.%d.%d".formatted(number >> 16, number >> 8 & 255, number & 255);
  }

  private static String each(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
  }
}
