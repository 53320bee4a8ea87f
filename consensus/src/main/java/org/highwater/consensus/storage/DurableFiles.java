package org.highwater.consensus.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void write(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.write(draft, content);
    sync(draft);
    move(draft, file);
  }

  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(requireNonNull(to.toAbsolutePath().getParent()));
  }

  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      FileUtils.deleteFully(path);
      sync(requireNonNull(path.toAbsolutePath().getParent()));
    }
  }

  public static void syncTree(Path directory) throws IOException {
    for (Path path : tree(directory)) {
      sync(path);
    }
  }

  static void sync(Path path) throws IOException {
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
  static long bytesIn(List<Path> directories) throws IOException {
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

  static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException none) {
      // Any other error says nothing of what is there.
      return List.of();
    }
  }
}
