package org.highwater.state.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedState.DamagedFileException;
import org.highwater.wire.disk.DurableFiles;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * Holds the files of a {@link Store}'s checkpoint to the checksums that RocksDB wrote in them. It
 * changes no file. A store must have been opened first, since that loads RocksDB's native code.
 */
public final class CheckpointFiles {
  /** Without a limit, RocksDB opens every table file at once. This is the lowest that it takes. */
  private static final int MAX_OPEN_FILES = 20;

  private CheckpointFiles() {}

  /**
   * Only table files and the manifest are older than their checkpoint, and ever read.
   *
   * @throws DamagedFileException if the file can be read, but is not as it was written
   */
  public static void verify(Path file) throws IOException {
    try {
      if (isTable(file)) {
        verifyTable(file);
      } else if (file.getFileName().toString().startsWith("MANIFEST-")) {
        verifyManifest(file);
      }
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.IOError) {
        throw new IOException(e.getMessage(), e);
      }
      throw new DamagedFileException(file, String.valueOf(e.getMessage()));
    }
  }

  private static void verifyTable(Path file) throws RocksDBException {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    }
  }

  /** RocksDB takes a record with a bad length for a torn end, and goes back to earlier files. */
  private static void verifyManifest(Path file) throws RocksDBException, IOException {
    Path directory = requireNonNull(file.getParent());
    Set<Path> present =
        DurableFiles.children(directory).stream()
            .filter(CheckpointFiles::isTable)
            .map(Path::getFileName)
            .collect(Collectors.toSet());
    if (!listedTables(directory.toString()).equals(present)) {
      throw new DamagedFileException(file, "it lists other table files than those beside it");
    }
  }

  private static Set<Path> listedTables(String directory) throws RocksDBException {
    try (DBOptions options =
            new DBOptions().setMaxOpenFiles(MAX_OPEN_FILES).setMaxFileOpeningThreads(1);
        ColumnFamilyOptions plain = new ColumnFamilyOptions();
        Options both = new Options(options, plain)) {
      // This gives none after an error. Opening then meets the same error, and throws it.
      List<byte[]> names = RocksDB.listColumnFamilies(both, directory);
      List<ColumnFamilyDescriptor> families =
          (names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names)
              .stream().map(name -> new ColumnFamilyDescriptor(name, plain)).toList();
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      try (RocksDB rocks = RocksDB.openReadOnly(options, directory, families, handles)) {
        return rocks.getLiveFilesMetaData().stream()
            .map(table -> Path.of(table.fileName()).getFileName())
            .collect(Collectors.toSet());
      }
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }
}
