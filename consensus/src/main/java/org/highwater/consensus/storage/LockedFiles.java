package org.highwater.consensus.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** Opens files that only one holder may have open. The lock ends with the process. */
final class LockedFiles {
  private LockedFiles() {}

  /** Not a channel, which the interrupt of any thread that uses it would close. */
  static RandomAccessFile open(Path path) throws IOException {
    RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
    try {
      if (file.getChannel().tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      return file;
    } catch (IOException | OverlappingFileLockException e) {
      file.close();
      throw new IOException(
          "cannot lock " + path + ": stop the coordinator that is running there", e);
    }
  }
}
