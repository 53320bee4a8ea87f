package org.highwater.system.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.ipfix.IpfixWriter;

/** Heavy-tailed TCP beside single ICMP packets, from the start of 1970. */
public final class MixedTrace {
  private static final int EPOCHS = 30;
  private static final int TCP_RECORDS = 30_000;

  private MixedTrace() {}

  /**
   * @param pings ICMP packets an epoch
   * @param pingPairs how many different pairs of addresses those are drawn from
   */
  public static void write(Path traces, int device, int pings, int pingPairs) throws IOException {
    write(traces, device, pings, pingPairs, false);
  }

  /** The same, with pings of either family. */
  public static void write(Path traces, int device, int pings, int pingPairs, boolean v6)
      throws IOException {
    SplittableRandom random = new SplittableRandom(device);
    Path file = Files.createDirectories(traces).resolve("switch-" + device + ".ipfix");
    Files.deleteIfExists(file);
    int records = TCP_RECORDS + pings;
    try (IpfixWriter writer = IpfixWriter.create(file)) {
      RecordBatch batch = new RecordBatch();
      for (long record = 0; record < (long) EPOCHS * records; record++) {
        long timeMs = record * Epochs.LENGTH_MS / records;
        if (random.nextInt(records) < pings) {
          long pair = random.nextInt(pingPairs);
          long icmp = Header.of(v6, 0, 0, 1, 0);
          long high = v6 ? Hashing.scramble(pair) : 0;
          batch.add(timeMs, high, address(2 * pair), high, address(2 * pair + 1), icmp, 1, 32);
        } else {
          long tcp = Header.of(false, 443, random.nextInt(1 << 16), 6, 16);
          int packets = 1 + random.nextInt(20);
          batch.add(timeMs, 0, popular(random), 0, popular(random), tcp, packets, 900L * packets);
        }
        if (batch.isFull()) {
          writer.write(batch);
          batch.size = 0;
        }
      }
      writer.write(batch);
    }
  }

  /** Zipf's law, over a million addresses. */
  private static long popular(SplittableRandom random) {
    return address((long) Math.pow(1e6, random.nextDouble()));
  }

  private static long address(long index) {
    return index * 2_654_435_761L & 0xffffffffL;
  }
}
