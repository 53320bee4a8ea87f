package org.highwater.system.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.ipfix.IpfixWriter;

/**
 * Traces in which calm epochs and floods of several shapes follow each other at random. Through all
 * of it, each switch carries the same few records to {@link #VICTIM} in every epoch.
 */
final class FloodedTraffic {
  static final long V4_BASE = 10L << 24;
  static final String VICTIM = "203.0.113.1";

  /** Each is from a source of its own, which is the same at every switch. */
  static final int VICTIM_RECORDS = 200;

  static final int VICTIM_RECORD_BYTES = 1_000;

  private static final long V6_HIGH = 0x20010db8L << 32;

  /** These follow the floods, for what is checked afterwards. */
  private static final int CALM_EPOCHS = 60;

  /** More calm ones, so that the traffic outlasts the 45 minutes that any test may take. */
  private static final int SPARE_EPOCHS = 480;

  private enum Shape {
    CALM(1_000),
    SCAN(100_000),
    SPOOFED_SOURCES(100_000),
    ALL_RANDOM_IPV6(50_000),
    HUGE_RECORDS(5_000);

    final int records;

    Shape(int records) {
      this.records = records;
    }
  }

  private FloodedTraffic() {}

  static void write(Path directory, int switches, int floodEpochs, Random random)
      throws IOException {
    Files.createDirectories(directory);
    for (int id = 0; id < switches; id++) {
      try (IpfixWriter writer = IpfixWriter.create(directory.resolve("switch-" + id + ".ipfix"))) {
        for (int epoch = 0; epoch < floodEpochs + CALM_EPOCHS; epoch++) {
          boolean flood = epoch < floodEpochs && random.nextInt(switches) == 0;
          Shape shape = Shape.values()[flood ? random.nextInt(1, Shape.values().length) : 0];
          writeEpoch(writer, Epochs.startMs(epoch), shape, random);
        }
        Random spare = new Random(id);
        for (int epoch = 0; epoch < SPARE_EPOCHS; epoch++) {
          writeEpoch(writer, Epochs.startMs(floodEpochs + CALM_EPOCHS + epoch), Shape.CALM, spare);
        }
      }
    }
  }

  private static void writeEpoch(IpfixWriter writer, long startMs, Shape shape, Random random)
      throws IOException {
    RecordBatch batch = new RecordBatch();
    int apart = shape.records / VICTIM_RECORDS;
    for (int i = 0; i < shape.records; i++) {
      long timeMs = startMs + Epochs.LENGTH_MS * i / shape.records;
      if (i % apart == 0) {
        long header = Header.of(false, 53, 999, 17, 0);
        batch.add(
            timeMs, 0, 0xc0000200L + i / apart, 0, 0xcb007101L, header, 1, VICTIM_RECORD_BYTES);
      } else {
        add(batch, timeMs, shape, random);
      }
      if (batch.isFull() || i == shape.records - 1) {
        writer.write(batch);
        batch.size = 0;
      }
    }
  }

  private static void add(RecordBatch batch, long timeMs, Shape shape, Random random) {
    long any = V4_BASE + random.nextInt(1 << 24);
    long popular = V4_BASE + (long) Math.pow(2, random.nextDouble(16));
    int port = random.nextInt(1 << 16);
    switch (shape) {
      case SCAN -> batch.add(timeMs, 0, V4_BASE, 0, any, Header.of(false, 1, port, 6, 2), 1, 40);
      case SPOOFED_SOURCES ->
          batch.add(timeMs, 0, any, 0, V4_BASE, Header.of(false, port, 0, 17, 0), 1, 1_500);
      case ALL_RANDOM_IPV6 -> {
        long header = Header.of(true, port, random.nextInt(1 << 16), port & 255, port >> 8);
        batch.add(
            timeMs,
            random.nextLong(),
            random.nextLong(),
            V6_HIGH,
            random.nextLong(),
            header,
            1,
            60);
        batch.setLastInIf(random.nextLong(1L << 32));
      }
      case HUGE_RECORDS -> {
        long packets = 1L << random.nextInt(24);
        long header = Header.of(false, 0, 65_535, 255, 0);
        batch.add(timeMs, 0, popular, 0, any, header, packets, 1_500 * packets);
      }
      case CALM -> {
        boolean v6 = random.nextInt(4) == 0;
        long high = v6 ? V6_HIGH : 0;
        long source = V4_BASE + random.nextInt(300);
        long header = Header.of(v6, port % 8, 1, 6, port & 18);
        long less = v6 ? V4_BASE : 0;
        batch.add(timeMs, high, source - less, high, popular - less, header, 3, 200 + port % 4_000);
        batch.setLastInIf(port % 3);
      }
    }
  }
}
