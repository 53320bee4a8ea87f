package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.incident.ModelRecorder.ANY_PORT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.highwater.coordinator.incident.ModelRecorder.Flood;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random floods in one prefix have the same record however often, and in whatever order, epochs are
 * read.
 */
@Tag("slow")
class RereadEpochsTest {
  private static final List<String> TARGETS =
      List.of("203.0.113.7", "203.0.113.200", "203.0.113.128/26", "203.0.112.0/23");

  private enum Fault {
    NONE,
    NEW_LEADERS,
    OUTAGE
  }

  @TempDir Path directory;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNewLeaderChangesNoIncident(int seed) throws IOException {
    assertThat(record(seed, Fault.NEW_LEADERS)).isEqualTo(record(seed, Fault.NONE));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOutageChangesNoIncident(int seed) throws IOException {
    assertThat(record(seed, Fault.OUTAGE)).isEqualTo(record(seed, Fault.NONE));
  }

  private List<String> record(int seed, Fault fault) throws IOException {
    Random random = new Random(seed);
    try (ModelRecorder recorder =
        new ModelRecorder(Files.createDirectory(directory.resolve(fault.name())))) {
      for (String key : List.of("dst_ip", "dst_ip/24", "dst_ip/20")) {
        recorder.addRule(key, ANY_PORT, "SUM(bytes) > 10000", random.nextBoolean() ? 12 : 180);
      }
      Flood usual = new Flood("203.0.113.0/24", random.nextBoolean() ? 7_000 : 100);
      for (int phase = 0; phase < 6; phase++) {
        String target = TARGETS.get(random.nextInt(TARGETS.size()));
        double bytes = List.of(0, 6_000, 15_000, 90_000).get(random.nextInt(4));
        int epochs = 1 + random.nextInt(4);
        if (fault == Fault.OUTAGE && phase >= 2) {
          recorder.runWithoutMajority(epochs, usual, new Flood(target, bytes));
        } else {
          recorder.run(epochs, usual, new Flood(target, bytes));
        }
        if (fault == Fault.NEW_LEADERS) {
          recorder.changeLeader();
          recorder.record();
        }
      }
      if (fault == Fault.OUTAGE) {
        recorder.publishNewestEpoch();
        recorder.publishBacklog();
      }
      return recorder.incidents().stream()
          .map(
              one ->
                  "%s from %d to %d, %s"
                      .formatted(
                          one.getTargetValues(0),
                          one.getFirstEpoch(),
                          one.getLastEpoch(),
                          one.getSeries(0).getPeak().getEstimate()))
          .toList();
    }
  }
}
