package org.highwater.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Holds a snapshot's files to its checksums while they are read to be sent, so that damage is found
 * on the disk that has it. One thread uses it, for one pass over the files.
 */
public final class SnapshotCheck {
  private final Snapshots.Snapshot snapshot;
  private final Set<String> unseen;
  private final CRC32C crc = new CRC32C();
  private long bytes;

  public SnapshotCheck(Snapshots.Snapshot snapshot) throws IOException {
    this.snapshot = snapshot;
    this.unseen = new HashSet<>(Files.readAllLines(snapshot.checksums()));
  }

  /** Takes the next part of a file, and throws if the file ends with it and is damaged. */
  public void add(Path file, ByteBuffer part, boolean last) throws IOException {
    bytes += part.remaining();
    crc.update(part);
    if (last) {
      String line =
          Snapshots.checksumLine(crc.getValue(), bytes, snapshot.state().relativize(file));
      if (!file.equals(snapshot.checksums()) && !unseen.remove(line)) {
        throw new IOException(file + " fails its checksum");
      }
      crc.reset();
      bytes = 0;
    }
  }

  /** Throws unless every file that the checksums list has been seen. */
  public void finish() throws IOException {
    if (!unseen.isEmpty()) {
      throw new IOException(snapshot.directory() + " lacks " + unseen.size() + " of its files");
    }
  }
}
