package org.highwater.wire.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  /** More than a log has files when it is idle. */
  private static final int SYNCS_AT_ONCE = 32;

  private DurableFiles() {}

  /** Replaces the file as a whole, or leaves it as it was. */
  public static void write(Path file, byte[] content) throws IOException {
    replace(file, content, "rw-r--r--");
  }

  /** As {@link #write}, for a secret: at no moment can another user read it. */
  public static void writePrivate(Path file, byte[] content) throws IOException {
    replace(file, content, "rw-------");
  }

  private static void replace(Path file, byte[] content, String mode) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    try {
      sync(Files.write(draft, content));
      move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Creates the directory, and any of its parents that are missing. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDirectories(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(requireNonNull(to.toAbsolutePath().getParent()));
  }

  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      for (Path each : tree(path).stream().sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(each);
      }
      sync(requireNonNull(path.toAbsolutePath().getParent()));
    }
  }

  /** Syncs many files at once, so that the file system can put them in one commit. */
  public static void syncTree(Path directory) throws IOException {
    List<Callable<Path>> syncs = new ArrayList<>();
    for (Path path : tree(directory)) {
      syncs.add(
          () -> {
            sync(path);
            return path;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(SYNCS_AT_ONCE)) {
      for (Future<Path> synced : threads.invokeAll(syncs)) {
        synced.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("while syncing " + directory);
    }
  }

  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** The directory and all below it, parents first. */
  public static List<Path> tree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }

  /** Counts a file with several names once. Files may come and go meanwhile. */
  public static long bytesIn(List<Path> directories) throws IOException {
    Map<Object, Long> sizes = new HashMap<>();
    for (Path directory : directories) {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes facts) {
              sizes.put(facts.fileKey() == null ? file : facts.fileKey(), facts.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
              return FileVisitResult.CONTINUE;
            }
          });
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  public static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException none) {
      // Any other error says nothing of what is there.
      return List.of();
    }
  }
}
