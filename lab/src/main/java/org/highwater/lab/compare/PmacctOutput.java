package org.highwater.lab.compare;

import inet.ipaddr.IPAddress;
import inet.ipaddr.IPAddressString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/** Reads pmacct's CSV rows as traffic records, so that thresholds can be applied to them. */
final class PmacctOutput {
  private PmacctOutput() {}

  static List<RecordBatch> read(List<Path> files) {
    List<RecordBatch> batches = new ArrayList<>(List.of(new RecordBatch()));
    for (Path file : files) {
      List<String> lines = lines(file);
      for (int i = 1; i < lines.size(); i++) {
        if (batches.get(batches.size() - 1).isFull()) {
          batches.add(new RecordBatch());
        }
        add(batches.get(batches.size() - 1), lines.get(0).split(","), lines.get(i).split(","));
      }
    }
    return batches;
  }

  static long lastWrittenAtMs(List<Path> files) {
    return files.stream().mapToLong(file -> file.toFile().lastModified()).max().orElse(0);
  }

  private static void add(RecordBatch batch, String[] columns, String[] cells) {
    ByteBuffer addresses = ByteBuffer.allocate(32);
    boolean v6 = false;
    long packets = 0;
    long bytes = 0;
    for (int i = 0; i < columns.length; i++) {
      switch (columns[i]) {
        case "SRC_IP", "SRC_NET", "DST_IP", "DST_NET" -> {
          IPAddress address = new IPAddressString(cells[i]).getAddress();
          v6 = address.isIPv6();
          int end = columns[i].startsWith("SRC") ? 16 : 32;
          addresses.put(end - address.getByteCount(), address.getBytes());
        }
        case "PACKETS" -> packets = Long.parseLong(cells[i]);
        case "BYTES" -> bytes = Long.parseLong(cells[i]);
        default -> {}
      }
    }
    batch.add(
        0,
        addresses.getLong(),
        addresses.getLong(),
        addresses.getLong(),
        addresses.getLong(),
        Header.of(v6, 0, 0, 0, 0),
        packets,
        bytes);
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
