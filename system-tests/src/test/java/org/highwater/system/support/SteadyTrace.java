package org.highwater.system.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.ipfix.IpfixWriter;

/** A trace whose answers can be worked out by hand. */
public final class SteadyTrace {
  public static final String VICTIM = "203.0.113.0/24";
  public static final long BYTES_PER_EPOCH = 5 * 1_000;

  private SteadyTrace() {}

  /** 1,000 bytes a second to the victim, for the first 20 minutes of 1970. */
  public static Path write(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    try (IpfixWriter writer = IpfixWriter.create(file)) {
      RecordBatch batch = new RecordBatch();
      for (int second = 0; second < 1_200; second++) {
        batch.size = 0;
        batch.add(
            second * 1_000L,
            0,
            0xc0000201L,
            0,
            0xcb007101L,
            Header.of(false, 53, 999, 17, 0),
            1,
            1_000);
        writer.write(batch);
      }
    }
    return file;
  }
}
