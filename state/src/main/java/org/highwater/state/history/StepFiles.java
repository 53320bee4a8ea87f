package org.highwater.state.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.highwater.core.history.Resolution;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.wire.disk.DurableFiles;

/**
 * One coordinator's steps on disk. A file holds 64 neighbouring steps of one run and resolution, in
 * any order, and is only ever appended to or deleted, unless it cannot be read. A step that fails
 * its checksum is treated as absent. Safe for any thread.
 *
 * <p>A record is a CRC-32C of the rest, the content's length, the step's minute, and the content.
 */
public final class StepFiles {
  /** A month of five-minute steps is then 135 files, and one of 2,000 keys has under 2 MB. */
  private static final int STEPS_A_FILE = 64;

  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final Pattern FOLDER =
      Pattern.compile("q(\\d{1,18})-(\\d{1,3})d-(\\p{XDigit}{16})");
  private static final Pattern FILE = Pattern.compile("([0-2])-(\\d{1,18})(\\.lost)?");

  /**
   * @param end of the last intact record
   */
  private record Contents(Map<Long, ByteString> byMinute, int end) {}

  private final Path directory;
  private final UnwrittenSteps unwritten;
  private final Map<Long, Long> bytesByQuery = new ConcurrentHashMap<>();
  private final Set<StepId> unreadable = ConcurrentHashMap.newKeySet();

  public StepFiles(Path directory, UnwrittenSteps unwritten) {
    this.directory = directory;
    this.unwritten = unwritten;
  }

  /** Names the file that holds a step, by the first step that it could hold. */
  public static StepId fileOf(StepId step) {
    return step.toBuilder()
        .setMinute(step.getMinute() - step.getMinute() % minutesIn(step))
        .build();
  }

  static long minutesIn(StepId file) {
    return (long) STEPS_A_FILE * Resolution.values()[file.getResolution()].minutes();
  }

  /** By minute, the contents of a file's steps, with those that are yet to be written to it. */
  public Map<Long, ByteString> read(StepId file) throws IOException {
    // In this order, since a step may be written in between.
    List<StoredStep> waiting = unwritten.all();
    Map<Long, ByteString> steps = contentsOf(file).byMinute();
    waiting.stream()
        .filter(step -> fileOf(step.getId()).equals(file))
        .forEach(step -> steps.putIfAbsent(step.getId().getMinute(), step.getContent()));
    return steps;
  }

  /** What a file takes; 0 if there is none. */
  public long bytesOf(StepId file) {
    return pathOf(file).toFile().length();
  }

  /**
   * Whether the file is absent, or is close to one that is. Only there can a time without the log
   * have left steps out. It may have ended in the next file, so this looks two files ahead.
   */
  public boolean isAtAGap(StepId file) {
    return IntStream.rangeClosed(-1, 2)
        .mapToObj(by -> file.toBuilder().setMinute(file.getMinute() + by * minutesIn(file)).build())
        .anyMatch(each -> bytesOf(each) == 0);
  }

  /** What each query's files take, as of the last {@link #expire} and the writes since. */
  public Map<Long, Long> bytesByQuery() {
    return Map.copyOf(bytesByQuery);
  }

  /** The same, with the steps that wait to be written. One may be counted twice for a moment. */
  public Map<Long, Long> bytesByQueryOnceWritten() {
    Map<Long, Long> bytes = new HashMap<>();
    unwritten
        .all()
        .forEach(
            step -> bytes.merge(step.getId().getQuery(), bytesOf(step.getContent()), Long::sum));
    bytesByQuery.forEach((query, size) -> bytes.merge(query, size, Long::sum));
    return bytes;
  }

  /** What a step with this content takes of a file. */
  public static long bytesOf(ByteString content) {
    return (long) HEADER_BYTES + content.size();
  }

  /** Writes what the log has applied. Steps that could not be written go on waiting. */
  public synchronized void writeWaiting() throws IOException {
    write(unwritten.all());
  }

  /** Whether all of these steps are durable here, once what waits has been written. */
  public boolean hasWritten(List<StepId> steps) throws IOException {
    writeWaiting();
    for (var each : steps.stream().collect(Collectors.groupingBy(StepFiles::fileOf)).entrySet()) {
      Map<Long, ByteString> present = syncedContentsOf(each.getKey());
      if (!each.getValue().stream().allMatch(step -> present.containsKey(step.getMinute()))) {
        return false;
      }
    }
    return true;
  }

  private synchronized Map<Long, ByteString> syncedContentsOf(StepId file) throws IOException {
    return contentsOf(file).byMinute();
  }

  /**
   * Makes the steps durable. One that is here already is left as it is. A file that fails holds up
   * no other, and its failure is thrown at the end.
   */
  public synchronized void write(List<StoredStep> steps) throws IOException {
    IOException failure = null;
    Map<Path, List<StoredStep>> byFolder = new HashMap<>();
    for (Map.Entry<StepId, List<StoredStep>> each :
        steps.stream().collect(Collectors.groupingBy(step -> fileOf(step.getId()))).entrySet()) {
      try {
        append(each.getKey(), each.getValue());
        byFolder
            .computeIfAbsent(folderOf(each.getKey()), _ -> new ArrayList<>())
            .addAll(each.getValue());
      } catch (IOException e) {
        failure = e;
      }
    }
    for (Map.Entry<Path, List<StoredStep>> each : byFolder.entrySet()) {
      DurableFiles.sync(each.getKey());
      each.getValue().forEach(unwritten::remove);
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** The minutes of a file's steps that every coordinator was found to lack. None if in doubt. */
  public Set<Long> lostIn(StepId file) {
    ByteBuffer note;
    try {
      note = ByteBuffer.wrap(Files.readAllBytes(noteOfLossesIn(file)));
    } catch (IOException absentOrUnreadable) {
      return Set.of();
    }
    int bytes = note.capacity();
    if (bytes % Long.BYTES != Integer.BYTES || note.getInt() != checksum(note.array(), 0, bytes)) {
      return Set.of();
    }
    Set<Long> minutes = new HashSet<>();
    while (note.hasRemaining()) {
      minutes.add(note.getLong());
    }
    return minutes;
  }

  /** Replaces what {@link #lostIn} gives, durably. It is a CRC-32C, and then the minutes. */
  public synchronized void noteLost(StepId file, Set<Long> minutes) throws IOException {
    if (minutes.isEmpty()) {
      Files.deleteIfExists(noteOfLossesIn(file));
      return;
    }
    ByteBuffer note = ByteBuffer.allocate(Integer.BYTES + Long.BYTES * minutes.size()).putInt(0);
    minutes.forEach(note::putLong);
    note.putInt(0, checksum(note.array(), 0, note.capacity()));
    DurableFiles.createDirectories(folderOf(file));
    DurableFiles.write(noteOfLossesIn(file), note.array());
  }

  private Path noteOfLossesIn(StepId file) {
    return Path.of(pathOf(file) + ".lost");
  }

  /** The files that could not be read since the last call. */
  public List<StepId> takeUnreadable() {
    List<StepId> taken = List.copyOf(unreadable);
    taken.forEach(unreadable::remove);
    return taken;
  }

  /** Puts a file with just these steps in the place of one that cannot be read, atomically. */
  public synchronized void replace(StepId file, List<StoredStep> steps) throws IOException {
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    steps.forEach(step -> records.writeBytes(recordOf(step).array()));
    long sizeBefore = bytesOf(file);
    DurableFiles.write(pathOf(file), records.toByteArray());
    bytesByQuery.merge(file.getQuery(), records.size() - sizeBefore, Long::sum);
  }

  private void append(StepId file, List<StoredStep> steps) throws IOException {
    Contents before = contentsOf(file);
    Path path = pathOf(file);
    DurableFiles.createDirectories(folderOf(file));
    try (FileChannel out =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long sizeBefore = out.size();
      out.truncate(before.end()).position(before.end());
      for (StoredStep step : steps) {
        if (before.byMinute().putIfAbsent(step.getId().getMinute(), step.getContent()) == null) {
          for (ByteBuffer record = recordOf(step); record.hasRemaining(); ) {
            out.write(record);
          }
        }
      }
      out.force(true);
      bytesByQuery.merge(file.getQuery(), out.size() - sizeBefore, Long::sum);
    }
  }

  private static ByteBuffer recordOf(StoredStep step) {
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + step.getContent().size());
    record.putInt(0).putInt(step.getContent().size()).putLong(step.getId().getMinute());
    step.getContent().copyTo(record);
    return record.putInt(0, checksum(record.array(), 0, record.capacity())).flip();
  }

  private Contents contentsOf(StepId file) throws IOException {
    Map<Long, ByteString> steps = new HashMap<>();
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(pathOf(file));
    } catch (NoSuchFileException none) {
      return new Contents(steps, 0);
    } catch (IOException e) {
      unreadable.add(file);
      throw e;
    }
    ByteBuffer records = ByteBuffer.wrap(bytes);
    int end = 0;
    for (int at = 0; at + HEADER_BYTES <= bytes.length; ) {
      int length = records.getInt(at + Integer.BYTES);
      long minute = records.getLong(at + 2 * Integer.BYTES);
      if (minute >= file.getMinute()
          && minute < file.getMinute() + minutesIn(file)
          && length >= 0
          && length <= bytes.length - at - HEADER_BYTES
          && records.getInt(at) == checksum(bytes, at, HEADER_BYTES + length)) {
        steps.putIfAbsent(
            minute, UnsafeByteOperations.unsafeWrap(bytes, at + HEADER_BYTES, length));
        at += HEADER_BYTES + length;
        end = at;
      } else {
        // Damage costs only its own record, since the next one is found by its header.
        at++;
      }
    }
    return new Contents(steps, end);
  }

  private static int checksum(byte[] bytes, int record, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, record + Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue();
  }

  /**
   * Deletes the files whose steps are all past their days. Those of a run that the state does not
   * know get their query's full time, since they may belong to a backup that is yet to be restored.
   */
  public void expire(HistoryState history, long nowMinute) throws IOException {
    for (Path folder : DurableFiles.children(directory)) {
      Matcher run = FOLDER.matcher(folder.getFileName().toString());
      if (run.matches()) {
        expire(
            StepId.newBuilder()
                .setQuery(Long.parseLong(run.group(1)))
                .setKeepDays(Integer.parseInt(run.group(2)))
                .setRun(Long.parseUnsignedLong(run.group(3), 16))
                .build(),
            history,
            nowMinute);
      }
    }
    Map<Long, Long> sizes = new HashMap<>();
    for (Path folder : DurableFiles.children(directory)) {
      Matcher run = FOLDER.matcher(folder.getFileName().toString());
      if (run.matches()) {
        sizes.merge(Long.parseLong(run.group(1)), DurableFiles.bytesIn(List.of(folder)), Long::sum);
      }
    }
    bytesByQuery.keySet().retainAll(sizes.keySet());
    bytesByQuery.putAll(sizes);
  }

  private synchronized void expire(StepId run, HistoryState history, long nowMinute)
      throws IOException {
    for (Path path : DurableFiles.children(folderOf(run))) {
      Matcher name = FILE.matcher(path.getFileName().toString());
      if (name.matches()) {
        StepId file =
            run.toBuilder()
                .setResolution(Integer.parseInt(name.group(1)))
                .setMinute(Long.parseLong(name.group(2)))
                .build();
        if (file.getMinute() + minutesIn(file) <= oldestKept(file, history, nowMinute)) {
          Files.delete(path);
        }
      }
    }
    if (DurableFiles.children(folderOf(run)).isEmpty()) {
      Files.delete(folderOf(run));
    }
  }

  private static long oldestKept(StepId file, HistoryState history, long nowMinute) {
    Resolution resolution = Resolution.values()[file.getResolution()];
    return history.find(file.getQuery()).stream()
        .flatMap(
            series ->
                series.runs().stream()
                    .filter(run -> run.getId() == file.getRun())
                    .map(run -> series.oldestKept(run, resolution, nowMinute)))
        .findAny()
        .orElse(Series.oldestFor(file.getKeepDays(), nowMinute));
  }

  private Path folderOf(StepId step) {
    return directory.resolve(
        "q" + step.getQuery() + "-" + step.getKeepDays() + "d-" + "%016x".formatted(step.getRun()));
  }

  private Path pathOf(StepId file) {
    return folderOf(file).resolve(file.getResolution() + "-" + file.getMinute());
  }
}
