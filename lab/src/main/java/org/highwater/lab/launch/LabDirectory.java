package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.consensus.LogSettings;
import org.highwater.wire.disk.DurableFiles;

/** Where a lab keeps what. Other files in its directory are left alone. */
record LabDirectory(Path root) {
  private static final String MARK = ".highwater-lab";

  /** By its real path, which is how its processes are recognised. It need not exist. */
  static LabDirectory at(Path path) throws IOException {
    return new LabDirectory(
        Files.exists(path) ? path.toRealPath() : path.toAbsolutePath().normalize());
  }

  static LabDirectory create(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectories(path);
    }
    return at(path);
  }

  Path tls() {
    return root.resolve("tls");
  }

  Path data(String process) {
    return root.resolve("coordinators").resolve(process);
  }

  /** Where a coordinator keeps what outlives its process, but not its machine's boot. */
  Path mark(String process) {
    return LogSettings.markFile(LogSettings.defaultMarkDir(), process, data(process));
  }

  void deleteMarks() throws IOException {
    for (Path data : DurableFiles.children(root.resolve("coordinators"))) {
      Files.deleteIfExists(mark(data.getFileName().toString()));
    }
  }

  Path configuration(String process) {
    return root.resolve("coordinators").resolve(process + ".yaml");
  }

  Path log(String process) {
    return root.resolve("logs").resolve(process + ".log");
  }

  /** Removes what an earlier lab left, and refuses to remove what anyone else did. */
  void clear() throws IOException {
    boolean wasLab = Files.exists(root.resolve(MARK));
    for (String name : List.of("tls", "coordinators", ClusterFile.NAME)) {
      if (!wasLab && Files.exists(root.resolve(name))) {
        throw new IOException(root.resolve(name) + " is in the way, and no lab made it");
      }
      deleteTree(root.resolve(name));
    }
    if (Files.isDirectory(root.resolve("logs"))) {
      try (var logs =
          Files.newDirectoryStream(root.resolve("logs"), "{coordinator,switch}-*.log")) {
        for (Path log : logs) {
          Files.delete(log);
        }
      }
    }
    Files.writeString(root.resolve(MARK), "");
  }

  static void deleteTree(Path path) throws IOException {
    if (Files.notExists(path)) {
      return;
    }
    try (Stream<Path> tree = Files.walk(path)) {
      for (Path file : tree.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
