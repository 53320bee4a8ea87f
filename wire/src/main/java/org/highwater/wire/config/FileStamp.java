package org.highwater.wire.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Differs after a file is written, replaced, or given to another owner. Empty if there is none. */
public record FileStamp(Map<String, Object> attributes) {
  public static List<FileStamp> of(Collection<Path> files) {
    return files.stream().map(FileStamp::of).toList();
  }

  private static FileStamp of(Path file) {
    try {
      return new FileStamp(Files.readAttributes(file, "unix:ino,ctime,size"));
    } catch (IOException absent) {
      return new FileStamp(Map.of());
    }
  }
}
