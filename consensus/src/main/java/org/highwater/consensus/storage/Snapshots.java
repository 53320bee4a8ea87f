package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.wire.disk.DurableFiles;

/**
 * The saved copies of the state. Each is a directory {@code <term>_<index>} that holds {@code
 * state/} and a list of that directory's files with their checksums.
 */
public final class Snapshots {
  private static final String CHECKSUMS = "checksums";

  /** The one before the latest stays, as an operator may be copying it. */
  private static final int MAX_SNAPSHOTS = 2;

  /** One snapshot. */
  public record Snapshot(LogPosition position, Path directory) {
    public Path state() {
      return directory.resolve("state");
    }

    Path checksums() {
      return directory.resolve(CHECKSUMS);
    }

    public List<Path> files() throws IOException {
      return DurableFiles.tree(directory).stream().filter(Files::isRegularFile).toList();
    }
  }

  /** Writes a state into a directory that it creates. */
  public interface Saver {
    void saveTo(Path directory) throws IOException;
  }

  /** Throws if a file of a state is not as it was written. */
  public interface FileCheck {
    FileCheck NONE = file -> {};

    void verify(Path file) throws IOException;
  }

  private final Path root;
  private final FileCheck check;
  private final Supplier<Set<Long>> held;

  /** Most of a snapshot is hard links to the files of the last, which need not be read again. */
  private Map<List<Object>, Long> knownChecksums = Map.of();

  /**
   * @param held the indexes of the snapshots that are on their way to other nodes
   */
  Snapshots(Path root, Supplier<Set<Long>> held, FileCheck check) {
    this.check = check;
    this.held = held;
    this.root = root;
  }

  /** Whether this directory says what a whole snapshot has, so that it can be checked. */
  public static boolean hasChecksums(Path copy) {
    return Files.exists(copy.resolve(CHECKSUMS));
  }

  /** The state in a copy of a snapshot, once checked. Any other directory is taken as a state. */
  public static Path stateIn(Path copy) throws IOException {
    if (!hasChecksums(copy)) {
      return copy;
    }
    Snapshot snapshot = new Snapshot(LogPosition.NONE, copy);
    new Snapshots(copy, Set::of, FileCheck.NONE).verify(snapshot);
    return snapshot.state();
  }

  public synchronized Snapshot take(LogPosition position, Saver saver) throws IOException {
    Snapshot draft = new Snapshot(position, root.resolve("draft"));
    Path directory = at(position).directory();
    DurableFiles.delete(draft.directory());
    try {
      Files.createDirectories(draft.directory());
      saver.saveTo(draft.state());
      DurableFiles.write(draft.directory().resolve(CHECKSUMS), checksums(draft).getBytes(UTF_8));
      DurableFiles.move(draft.directory(), directory);
    } finally {
      DurableFiles.delete(draft.directory());
    }
    List<Snapshot> all = all();
    for (Snapshot old : all.subList(0, Math.max(0, all.size() - MAX_SNAPSHOTS))) {
      if (!held.get().contains(old.position().index())) {
        DurableFiles.delete(old.directory());
      }
    }
    return new Snapshot(position, directory);
  }

  /** Checks and syncs the snapshot in a transfer's directory, as Ratis itself does neither. */
  synchronized List<Snapshot> checkReceived(Path transfer) throws IOException {
    for (Path directory : DurableFiles.children(transfer)) {
      verify(new Snapshot(LogPosition.NONE, directory));
    }
    DurableFiles.syncTree(transfer);
    return allIn(transfer);
  }

  /** Makes it durable that Ratis has moved a received snapshot into place. */
  public synchronized Snapshot adoptReceived() throws IOException {
    Snapshot received = latest().orElseThrow(() -> new IOException("no snapshot was received"));
    DurableFiles.sync(requireNonNull(root.getParent()));
    return received;
  }

  /**
   * Ratis renames the old snapshots, moves the received one into their place, and deletes them.
   * After a crash between the two moves, they are put back. After a later one, they are deleted.
   */
  void settleReplacement() throws IOException {
    for (Path old : DurableFiles.children(requireNonNull(root.getParent())).reversed()) {
      if (old.getFileName().toString().startsWith(root.getFileName() + ".tmp")) {
        if (Files.exists(root)) {
          DurableFiles.delete(old);
        } else {
          DurableFiles.move(old, root);
        }
      }
    }
  }

  void sync() throws IOException {
    DurableFiles.syncTree(root);
    DurableFiles.sync(requireNonNull(root.getParent()));
  }

  static String checksumLine(long checksum, long bytes, Path name) {
    return Long.toHexString(checksum) + " " + bytes + " " + name;
  }

  /** Where the snapshot at this position is, if there is one. */
  public Snapshot at(LogPosition position) {
    return new Snapshot(position, root.resolve(position.term() + "_" + position.index()));
  }

  public Optional<Snapshot> latest() throws IOException {
    return all().stream().reduce((older, newer) -> newer);
  }

  synchronized void verify(Snapshot snapshot) throws IOException {
    Files.createDirectories(snapshot.state());
    String expected = Files.readString(snapshot.checksums());
    for (Path file : snapshot.files()) {
      // Ratis leaves one of these beside each file that it receives.
      if (file.toString().endsWith(".md5")
          && !expected.contains(" " + snapshot.state().relativize(file) + "\n")) {
        Files.delete(file);
      }
    }
    knownChecksums = Map.of();
    if (!checksums(snapshot).equals(expected)) {
      throw new IOException("the snapshot " + snapshot.directory() + " fails its checksums");
    }
  }

  private List<Snapshot> all() throws IOException {
    return allIn(root);
  }

  private static List<Snapshot> allIn(Path parent) throws IOException {
    List<Snapshot> all = new ArrayList<>();
    for (Path directory : DurableFiles.children(parent)) {
      String name = directory.getFileName().toString();
      if (name.matches("\\d+_\\d+")) {
        String[] parts = name.split("_");
        LogPosition position = new LogPosition(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
        all.add(new Snapshot(position, directory));
      }
    }
    all.sort(Comparator.comparing(Snapshot::position));
    return all;
  }

  private String checksums(Snapshot snapshot) throws IOException {
    Map<List<Object>, Long> seen = new HashMap<>();
    StringBuilder lines = new StringBuilder();
    for (Path file : DurableFiles.tree(snapshot.state())) {
      BasicFileAttributes facts = Files.readAttributes(file, BasicFileAttributes.class);
      if (facts.isRegularFile()) {
        Path name = snapshot.state().relativize(file);
        Object inode = facts.fileKey() == null ? file : facts.fileKey();
        List<Object> key = List.of(name, inode, facts.size(), facts.lastModifiedTime());
        long checksum = knownChecksums.containsKey(key) ? knownChecksums.get(key) : checksum(file);
        seen.put(key, checksum);
        lines.append(checksumLine(checksum, facts.size(), name)).append('\n');
      }
    }
    knownChecksums = seen;
    return lines.toString();
  }

  private long checksum(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    try (FileChannel in = FileChannel.open(file)) {
      while (in.read(buffer.clear()) >= 0) {
        crc.update(buffer.flip());
      }
    }
    // Afterwards, so that the checksum vouches for no damage that came before it.
    check.verify(file);
    return crc.getValue();
  }
}
