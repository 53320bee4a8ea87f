package org.highwater.traffic;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.ipfix.IpfixWriter;

/** Times the reading of cached files, system calls included. journal/packet-path.md runs it. */
final class DecodeSpeed {
  private static final int RECORDS = 8 << 20;
  private static final int PASSES = 9;

  private DecodeSpeed() {}

  public static void main(String[] arguments) throws IOException {
    Path file = Files.createTempFile("decode-speed", "");
    try {
      writeIpfix(file, 0.1);
      time("IPFIX, a tenth IPv6 at random", file, 0);
      time("the same, skipped", file, Long.MAX_VALUE);
      writeIpfix(file, 0);
      time("IPFIX, all IPv4", file, 0);
      writePcap(file);
      time("pcap, 54-byte frames", file, 0);
    } finally {
      Files.delete(file);
    }
  }

  private static void writeIpfix(Path file, double v6Share) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    RecordBatch batch = new RecordBatch();
    try (IpfixWriter writer = IpfixWriter.create(file)) {
      for (int i = 0; i < RECORDS; i++) {
        boolean v6 = random.nextDouble() < v6Share;
        long header = Header.of(v6, i, 443, random.nextInt(5) == 0 ? 17 : 6, 16);
        batch.add(i, v6 ? i : 0, i, v6 ? i : 0, i, header, 1, 1500);
        if (batch.isFull()) {
          writer.write(batch);
          batch.size = 0;
        }
      }
    }
  }

  private static void writePcap(Path file) throws IOException {
    byte[] packet = Frames.pcapPacket(true, 1, 0, Frames.ethernet(Frames.TCP_V4, 0x0800));
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      out.write(Frames.pcapHeader(true, false, 1));
      for (int i = 0; i < RECORDS; i++) {
        out.write(packet);
      }
    }
  }

  private static void time(String what, Path file, long skipToMs) throws IOException {
    RecordBatch batch = new RecordBatch();
    double[] nanos = new double[PASSES];
    for (int pass = 0; pass < PASSES; pass++) {
      long start = System.nanoTime();
      try (RecordSource source = Traces.open(file, 0)) {
        source.skipTo(skipToMs);
        do {
          source.read(batch);
        } while (batch.size > 0);
      }
      nanos[pass] = (System.nanoTime() - start) / (double) RECORDS;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%-32s median %5.1f ns a record, best %5.1f%n", what, nanos[PASSES / 2], nanos[0]);
  }
}
