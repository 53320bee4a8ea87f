package org.highwater.coordinator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** An empty disk never forms a cluster by itself: it may be a lost one. Someone has to say so. */
public final class NewCluster {
  private static final String MARKER = "form-cluster";

  private NewCluster() {}

  /** Lets the coordinator with this data directory, which must be empty, form a new cluster. */
  public static void allowIn(Path dataDir) throws IOException {
    if (!Files.isDirectory(dataDir)) {
      Files.createDirectories(dataDir);
    }
    try (Stream<Path> files = Files.list(dataDir)) {
      if (files
          .map(file -> file.getFileName().toString())
          .anyMatch(name -> !name.equals(MARKER) && !name.equals("lost+found"))) {
        throw new IOException(dataDir + " is not empty: a new cluster starts from empty disks");
      }
    }
    Files.writeString(dataDir.resolve(MARKER), "");
  }
}
