package org.highwater.aggregation.report;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.groupingBy;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder with one file for each epoch and process, named {@code EPOCH.NUMBER}. A record is its
 * length, its CRC-32C and its bytes. {@code EPOCH.NUMBER.heads} has a record for each of them, with
 * its length and its head, so that a start reads no frames. It reads only those that have no intact
 * head, as in the files of 0.2.0, up to the first damaged one. Nothing depends on these files but
 * revisions, so an error is counted and stops nothing.
 *
 * <p>An empty file, {@code cluster-ID}, names the cluster whose plan measured them. Folders of
 * 0.2.0 lack it.
 */
final class ReportFiles implements ReportDisk {
  private static final Logger LOG = LoggerFactory.getLogger(ReportFiles.class);
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})\\.(\\d{1,18})(\\.heads)?");
  static final String CLUSTER_PREFIX = "cluster-";
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private static final int BUFFER_BYTES = 1 << 18;

  /**
   * @param writer runs its tasks one at a time, in order
   */
  record Threads(Executor writer, Executor reader, Executor owner) {}

  private final Path folder;
  private final long limitBytes;
  private final ToIntFunction<byte[]> headLength;
  private final Executor writer;
  private final Threads threads;
  private final Counter failures;
  private final Counter unreadable;
  private final Set<String> savedFor = new HashSet<>();
  private Map<Long, List<Entry>> saved = new TreeMap<>();
  private volatile boolean isHalfFull;

  /** These five belong to the writer. */
  private final Map<Long, Map<Path, Long>> fileBytes = new HashMap<>();

  /** By epoch, the number of the file that is appended to. */
  private final Map<Long, Long> appended = new HashMap<>();

  private final Set<Path> unsynced = new LinkedHashSet<>();
  private long totalBytes;
  private long lastNumber;

  /**
   * Reads what is there.
   *
   * @param headLength how much of a record an {@link Entry} has
   */
  ReportFiles(
      Path folder,
      long limitBytes,
      ToIntFunction<byte[]> headLength,
      Threads threads,
      MeterRegistry metrics) {
    this.folder = folder;
    this.limitBytes = limitBytes;
    this.headLength = headLength;
    this.threads = threads;
    writer = threads.writer();
    failures =
        Counter.builder("highwater.reports.unsaved")
            .description("Times that reports which a revision may need did not get to the disk")
            .register(metrics);
    unreadable =
        Counter.builder("highwater.frames.unreadable")
            .description("Saved frames that could not be read back. Switches send them again")
            .register(metrics);
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
        files.forEach(this::list);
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

  private void list(Path file) {
    String fileName = file.getFileName().toString();
    if (fileName.startsWith(CLUSTER_PREFIX)) {
      savedFor.add(fileName.substring(CLUSTER_PREFIX.length()));
    }
    Matcher name = NAME.matcher(fileName);
    if (!name.matches()) {
      return;
    }
    long epoch = Long.parseLong(name.group(1));
    long number = Long.parseLong(name.group(2));
    lastNumber = Math.max(lastNumber, number);
    List<Entry> entries = saved.computeIfAbsent(epoch, _ -> new ArrayList<>());
    note(epoch, file, file.toFile().length());
    if (name.group(3) == null) {
      try (FileChannel records = FileChannel.open(file)) {
        long offset = addHeads(headsOf(file), number, records.size(), entries);
        for (byte[] record; (record = recordAt(records, offset)) != null; ) {
          byte[] head = Arrays.copyOf(record, headLength.applyAsInt(record));
          entries.add(new Entry(new Place(number, offset, record.length), head));
          offset += HEAD_BYTES + record.length;
        }
      } catch (IOException e) {
        LOG.warn("Could not read the saved reports in {}: {}", file, e.toString());
      }
    }
  }

  /** Returns where the first record begins that it has not added. */
  private static long addHeads(Path heads, long number, long endOfRecords, List<Entry> entries)
      throws IOException {
    ByteBuffer bytes =
        ByteBuffer.wrap(Files.exists(heads) ? Files.readAllBytes(heads) : new byte[0]);
    long offset = 0;
    for (byte[] head; (head = nextIntact(bytes)) != null; ) {
      Place place = new Place(number, offset, ByteBuffer.wrap(head).getInt());
      if (offset + HEAD_BYTES + place.length() > endOfRecords) {
        break;
      }
      entries.add(new Entry(place, Arrays.copyOfRange(head, Integer.BYTES, head.length)));
      offset += HEAD_BYTES + place.length();
    }
    return offset;
  }

  /** Null unless it is intact. */
  private static byte @Nullable [] recordAt(FileChannel file, long offset) throws IOException {
    ByteBuffer start = bytesAt(file, offset, Integer.BYTES);
    int length = start.remaining() < Integer.BYTES ? 0 : start.getInt();
    return length <= 0 || length > ChunkPool.CHUNK_BYTES
        ? null
        : nextIntact(bytesAt(file, offset, HEAD_BYTES + length));
  }

  /** Fewer at the file's end. */
  private static ByteBuffer bytesAt(FileChannel file, long offset, int count) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(count);
    int read = 0;
    while (bytes.hasRemaining() && read >= 0) {
      read = file.read(bytes, offset + bytes.position());
    }
    return bytes.flip();
  }

  /** Null at the end, and at a record that is torn or damaged. */
  private static byte @Nullable [] nextIntact(ByteBuffer bytes) {
    if (bytes.remaining() < HEAD_BYTES) {
      return null;
    }
    int length = bytes.getInt();
    int checksum = bytes.getInt();
    if (length <= 0 || length > bytes.remaining()) {
      return null;
    }
    byte[] record = new byte[length];
    bytes.get(record);
    return checksumOf(record) == checksum ? record : null;
  }

  private Path fileOf(long epoch, long number) {
    return folder.resolve(epoch + "." + number);
  }

  private static Path headsOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".heads");
  }

  /** It covers a name, so that no frame of a wire before {@code highwater/7} is read. */
  private static int checksumOf(byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update("highwater/7".getBytes(US_ASCII));
    crc.update(record);
    return (int) crc.getValue();
  }

  /** Returns the file's size. */
  private long note(long epoch, Path file, long moreBytes) {
    totalBytes += moreBytes;
    return fileBytes.computeIfAbsent(epoch, _ -> new HashMap<>()).merge(file, moreBytes, Long::sum);
  }

  @Override
  public Map<Long, List<Entry>> takeSaved() {
    Map<Long, List<Entry>> taken = saved;
    saved = Map.of();
    return taken;
  }

  @Override
  public boolean isHalfFull() {
    return isHalfFull;
  }

  /** How much more the files may take. */
  private long roomBytes() {
    File disk = folder.toFile();
    long mostBytes = Math.min(limitBytes, shareOf(disk.getUsableSpace(), disk.getTotalSpace()));
    isHalfFull = 2 * totalBytes > mostBytes;
    return mostBytes - totalBytes;
  }

  /**
   * The files take no more than they leave free. Only a revision frees them, so they must not be
   * what leaves no room for one.
   */
  static long shareOf(long freeBytes, long diskBytes) {
    boolean staysAmple =
        DiskRoom.of(freeBytes - 2L * SavedReports.SLICE_BYTES, diskBytes) == DiskRoom.AMPLE;
    return staysAmple ? freeBytes : 0;
  }

  @Override
  public void save(long epoch, List<byte[]> records, Consumer<List<Place>> onDone) {
    writer.execute(
        () -> {
          List<Place> places = new ArrayList<>();
          try {
            DurableFiles.createDirectories(folder);
            places.addAll(append(epoch, firstWithin(roomBytes(), records)));
          } catch (IOException e) {
            // No record could be found behind a torn one.
            appended.remove(epoch);
            LOG.debug("Could not save reports of epoch {}: {}", epoch, e.toString());
          } finally {
            failures.increment(places.size() < records.size() ? 1 : 0);
            threads.owner().execute(() -> onDone.accept(places));
          }
        });
  }

  private static List<byte[]> firstWithin(long roomBytes, List<byte[]> records) {
    int count = 0;
    for (long left = roomBytes; count < records.size(); count++) {
      left -= HEAD_BYTES + records.get(count).length;
      if (left < 0) {
        break;
      }
    }
    return records.subList(0, count);
  }

  private List<Place> append(long epoch, List<byte[]> records) throws IOException {
    if (records.isEmpty()) {
      return List.of();
    }
    long number = appended.computeIfAbsent(epoch, _ -> ++lastNumber);
    Path file = fileOf(epoch, number);
    long offset = note(epoch, file, 0);
    List<Place> places = new ArrayList<>();
    List<byte[]> heads = new ArrayList<>();
    for (byte[] record : records) {
      places.add(new Place(number, offset, record.length));
      offset += HEAD_BYTES + record.length;
      int length = headLength.applyAsInt(record);
      heads.add(
          ByteBuffer.allocate(Integer.BYTES + length)
              .putInt(record.length)
              .put(record, 0, length)
              .array());
    }
    append(epoch, file, records);
    append(epoch, headsOf(file), heads);
    if (places.getFirst().offset() == 0) {
      unsynced.add(folder);
    }
    return places;
  }

  private void append(long epoch, Path file, List<byte[]> records) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      if (channel.size() != note(epoch, file, 0)) {
        throw new IOException(file + " has been changed by something else");
      }
      unsynced.add(file);
      DataOutputStream out =
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
      for (byte[] record : records) {
        note(epoch, file, (long) HEAD_BYTES + record.length);
        out.writeInt(record.length);
        out.writeInt(checksumOf(record));
        out.write(record);
      }
      out.flush();
    }
  }

  @Override
  public void read(long epoch, List<Place> places, Consumer<Map<Place, byte[]>> onDone) {
    threads
        .reader()
        .execute(
            () -> {
              Map<Place, byte[]> records = new HashMap<>();
              try {
                places.stream()
                    .collect(groupingBy(Place::file))
                    .forEach((number, some) -> read(fileOf(epoch, number), some, records));
              } finally {
                unreadable.increment(places.size() - records.size());
                threads.owner().execute(() -> onDone.accept(records));
              }
            });
  }

  private static void read(Path file, List<Place> places, Map<Place, byte[]> records) {
    try (FileChannel channel = FileChannel.open(file)) {
      for (Place place : places) {
        byte[] record = nextIntact(bytesAt(channel, place.offset(), HEAD_BYTES + place.length()));
        if (record != null && record.length == place.length()) {
          records.put(place, record);
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not read the saved reports in {}: {}", file, e.toString());
    }
  }

  @Override
  public void sync(Runnable onDone) {
    writer.execute(
        () -> {
          try {
            for (Path file : unsynced) {
              DurableFiles.sync(file);
            }
          } catch (IOException e) {
            failures.increment();
            LOG.debug("Could not sync the saved reports: {}", e.toString());
          } finally {
            unsynced.clear();
            threads.owner().execute(onDone);
          }
        });
  }

  @Override
  public void forget(long epoch) {
    writer.execute(
        () -> {
          fileBytes.getOrDefault(epoch, Map.of()).forEach(this::delete);
          fileBytes.remove(epoch);
          appended.remove(epoch);
          roomBytes();
        });
  }

  private void delete(Path file, long bytes) {
    totalBytes -= bytes;
    unsynced.remove(file);
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Could not delete the saved reports in {}: {}", file, e.toString());
    }
  }
}
