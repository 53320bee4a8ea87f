package org.highwater.aggregation.report;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder with one file for each epoch and sync, named {@code EPOCH.NUMBER}. A record is its
 * length, its CRC-32C and its bytes, and a file is read up to its first damaged one. Nothing
 * depends on these files but revisions, so an error is counted and stops nothing.
 *
 * <p>An empty file, {@code cluster-ID}, names the cluster whose plan measured them. Folders of
 * 0.2.0 lack it.
 */
final class ReportFiles implements ReportDisk {
  private static final Logger LOG = LoggerFactory.getLogger(ReportFiles.class);
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})\\.(\\d{1,18})");
  static final String CLUSTER_PREFIX = "cluster-";
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  /** The files take at most a tenth of the free space, since the log needs it more. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private final Path folder;
  private final long limitBytes;
  private final Executor writer;
  private final Executor owner;
  private final Counter failures;
  private final Set<String> savedFor = new HashSet<>();
  private Map<Long, List<byte[]>> saved = new TreeMap<>();

  /** These four belong to the writer. */
  private final Map<Long, Map<Path, Long>> fileBytes = new HashMap<>();

  private final Map<Long, Path> unsynced = new HashMap<>();
  private long totalBytes;
  private long lastNumber;

  /**
   * Reads what is there.
   *
   * @param writer runs its tasks one at a time, in order
   */
  ReportFiles(
      Path folder, long limitBytes, Executor writer, Executor owner, MeterRegistry metrics) {
    this.folder = folder;
    this.limitBytes = limitBytes;
    this.writer = writer;
    this.owner = owner;
    failures =
        Counter.builder("highwater.reports.unsaved")
            .description("Times that reports which a revision may need did not get to the disk")
            .register(metrics);
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
        files.forEach(this::read);
      } catch (IOException | DirectoryIteratorException e) {
        LOG.warn("Could not list the saved reports in {}: {}", folder, e.toString());
      }
    }
  }

  @Override
  public boolean belongTo(String cluster, List<String> predecessors) {
    boolean keeps =
        savedFor.isEmpty()
            || savedFor.contains(cluster)
            || predecessors.stream().anyMatch(savedFor::contains);
    if (!savedFor.equals(Set.of(cluster))) {
      writer.execute(() -> handOver(cluster, keeps));
    }
    return keeps;
  }

  /** In an order in which no crash leaves reports with no name, or with an unrelated cluster's. */
  private void handOver(String cluster, boolean keeps) {
    try {
      if (!keeps) {
        for (Map<Path, Long> files : fileBytes.values()) {
          for (Path file : files.keySet()) {
            DurableFiles.delete(file);
          }
        }
        fileBytes.clear();
        totalBytes = 0;
      }
      DurableFiles.createDirectories(folder);
      DurableFiles.sync(Files.write(folder.resolve(CLUSTER_PREFIX + cluster), new byte[0]));
      DurableFiles.sync(folder);
      for (String former : savedFor) {
        if (!former.equals(cluster)) {
          DurableFiles.delete(folder.resolve(CLUSTER_PREFIX + former));
        }
      }
    } catch (IOException e) {
      failures.increment();
      LOG.warn("Could not note whose reports are saved in {}: {}", folder, e.toString());
    }
  }

  private void read(Path file) {
    String fileName = file.getFileName().toString();
    if (fileName.startsWith(CLUSTER_PREFIX)) {
      savedFor.add(fileName.substring(CLUSTER_PREFIX.length()));
    }
    Matcher name = NAME.matcher(fileName);
    if (!name.matches()) {
      return;
    }
    long epoch = Long.parseLong(name.group(1));
    lastNumber = Math.max(lastNumber, Long.parseLong(name.group(2)));
    List<byte[]> records = saved.computeIfAbsent(epoch, unused -> new ArrayList<>());
    note(epoch, file, file.toFile().length());
    try {
      // The limit follows the heap, which may have been larger.
      if (totalBytes <= limitBytes) {
        addIntact(ByteBuffer.wrap(Files.readAllBytes(file)), records);
      }
    } catch (IOException e) {
      LOG.warn("Could not read the saved reports in {}: {}", file, e.toString());
    }
  }

  private static void addIntact(ByteBuffer bytes, List<byte[]> records) {
    while (bytes.remaining() >= HEAD_BYTES) {
      int length = bytes.getInt();
      int checksum = bytes.getInt();
      if (length <= 0 || length > bytes.remaining()) {
        return;
      }
      byte[] record = new byte[length];
      bytes.get(record);
      if (checksumOf(record) != checksum) {
        return;
      }
      records.add(record);
    }
  }

  /** It covers a name, so that no frame of a wire before {@code highwater/7} is read. */
  private static int checksumOf(byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update("highwater/7".getBytes(US_ASCII));
    crc.update(record);
    return (int) crc.getValue();
  }

  private void note(long epoch, Path file, long bytes) {
    fileBytes.computeIfAbsent(epoch, unused -> new HashMap<>()).merge(file, bytes, Long::sum);
    totalBytes += bytes;
  }

  @Override
  public Map<Long, List<byte[]>> takeSaved() {
    Map<Long, List<byte[]>> taken = saved;
    saved = Map.of();
    return taken;
  }

  @Override
  public void save(long epoch, Iterable<byte[]> records, Runnable onDone) {
    writer.execute(
        () -> {
          try {
            write(epoch, records);
          } catch (IOException e) {
            // No record could be read behind a torn one.
            unsynced.remove(epoch);
            failures.increment();
            LOG.debug("Could not save reports of epoch {}: {}", epoch, e.toString());
          } finally {
            owner.execute(onDone);
          }
        });
  }

  private void write(long epoch, Iterable<byte[]> records) throws IOException {
    DurableFiles.createDirectories(folder);
    long mostBytes = Math.min(limitBytes, folder.toFile().getUsableSpace() / FREE_SPACE_DIVISOR);
    Path file = unsynced.computeIfAbsent(epoch, _ -> folder.resolve(epoch + "." + ++lastNumber));
    note(epoch, file, 0);
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(file, CREATE, APPEND)))) {
      for (byte[] record : records) {
        if (totalBytes + HEAD_BYTES + record.length > mostBytes) {
          throw new IOException("they would take over " + mostBytes + " bytes");
        }
        note(epoch, file, (long) HEAD_BYTES + record.length);
        out.writeInt(record.length);
        out.writeInt(checksumOf(record));
        out.write(record);
      }
    }
  }

  @Override
  public void sync(Runnable onDone) {
    writer.execute(
        () -> {
          try {
            for (Path file : unsynced.values()) {
              DurableFiles.sync(file);
            }
            DurableFiles.sync(folder);
          } catch (IOException e) {
            failures.increment();
            LOG.debug("Could not sync the saved reports: {}", e.toString());
          } finally {
            unsynced.clear();
            owner.execute(onDone);
          }
        });
  }

  @Override
  public void forget(long epoch) {
    writer.execute(
        () -> {
          fileBytes.getOrDefault(epoch, Map.of()).forEach(this::delete);
          fileBytes.remove(epoch);
          unsynced.remove(epoch);
        });
  }

  private void delete(Path file, long bytes) {
    totalBytes -= bytes;
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Could not delete the saved reports in {}: {}", file, e.toString());
    }
  }
}
