package org.highwater.aggregation.report;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.highwater.core.time.Epochs;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.message.StatsMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each switch's last statistics message beyond the life of the process, so that admission
 * still allows for a switch that is away after all coordinators have restarted. The file is
 * length-delimited messages in gzip, whose checksum finds damage. An error stops nothing.
 */
final class StatsFile {

  private static final Logger LOG = LoggerFactory.getLogger(StatsFile.class);

  /**
   * It is written once an epoch, or less often if it would then take more of the disk than this.
   */
  private static final int BYTES_PER_MS = 100;

  private final Path file;
  private final Executor writer;
  private volatile long dueMs = Long.MIN_VALUE;

  StatsFile(Path folder, Executor writer) {
    file = folder.resolve("stats.gz");
    this.writer = writer;
  }

  List<StatsMessage> read() {
    List<StatsMessage> all = new ArrayList<>();
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      InputStream checked = new ByteArrayInputStream(in.readAllBytes());
      while (checked.available() > 0) {
        all.add(StatsMessage.parseDelimitedFrom(checked));
      }
    } catch (NoSuchFileException e) {
      LOG.debug("No statistics were saved in {}", file);
    } catch (IOException e) {
      LOG.warn("Could not read the saved statistics in {}: {}", file, e.toString());
    }
    return all;
  }

  /** Does not wait for the disk. */
  void saveIfDue(Supplier<List<StatsMessage>> latest, long monotonicMs) {
    if (monotonicMs < dueMs) {
      return;
    }
    List<StatsMessage> all = latest.get();
    dueMs = Long.MAX_VALUE;
    writer.execute(
        () -> {
          long bytes = all.isEmpty() ? 0 : write(all);
          dueMs = monotonicMs + Math.max(Epochs.LENGTH_MS, bytes / BYTES_PER_MS);
        });
  }

  /** Returns the size of the file. */
  private long write(List<StatsMessage> all) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      try (OutputStream out = new GZIPOutputStream(bytes)) {
        for (StatsMessage each : all) {
          each.writeDelimitedTo(out);
        }
      }
      DurableFiles.createDirectories(requireNonNull(file.getParent()));
      DurableFiles.write(file, bytes.toByteArray());
    } catch (IOException e) {
      LOG.debug("Could not save the switches' statistics: {}", e.toString());
    }
    return bytes.size();
  }
}
