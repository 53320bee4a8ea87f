package org.highwater.lab.traffic;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.ipfix.IpfixWriter;

/** Writes a workload as the directory of traces that {@code lab up} plays. */
public final class TraceWriter {
  private TraceWriter() {}

  /** Writes the workload's first epochs, and returns the number of records. */
  public static long write(Workload workload, int epochs, Path directory) throws IOException {
    Files.createDirectories(directory);
    return IntStream.range(0, workload.switches())
        .parallel()
        .mapToLong(id -> write(workload, id, epochs, directory.resolve("switch-" + id + ".ipfix")))
        .sum();
  }

  private static long write(Workload workload, int id, int epochs, Path file) {
    long first = workload.startEpoch();
    try (RecordSource source = workload.source(id, first, first + epochs - 1);
        IpfixWriter writer = IpfixWriter.create(file)) {
      long records = 0;
      RecordBatch batch = new RecordBatch();
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        writer.write(batch);
        records += batch.size;
      }
      return records;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
