package org.highwater.state.store;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * One open RocksDB, with its tuning. Its memory is capped at about 135 MB: the cache, which also
 * holds the indexes, and three write buffers for each table.
 */
final class Database implements AutoCloseable {
  private static final long MB = 1 << 20;

  /** About all the write buffers that can be full at once. */
  static final long MAX_UNFLUSHED_BYTES = 64 * MB;

  private final List<AbstractNativeReference> settings = new ArrayList<>();
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  final RocksDB rocks;

  /** The replicated log is the write-ahead log. */
  final WriteOptions unlogged = owned(new WriteOptions().setDisableWAL(true));

  Database(Path directory) throws RocksDBException {
    Cache cache = owned(new LRUCache(48 * MB));
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Table table : Table.values()) {
      descriptors.add(
          new ColumnFamilyDescriptor(
              // An earlier release cannot open a checkpoint with a family that it does not know.
              table == Table.ALERT_PAGES
                  ? RocksDB.DEFAULT_COLUMN_FAMILY
                  : table.name().getBytes(StandardCharsets.US_ASCII),
              tuned(cache, writeBufferBytes(table))
                  // Each snapshot adds a tiny file to the audit log, and only this style joins
                  // them.
                  .setCompactionStyle(
                      table == Table.AUDIT ? CompactionStyle.UNIVERSAL : CompactionStyle.LEVEL)
                  // A file can be dropped only once it has left level 0.
                  .setLevel0FileNumCompactionTrigger(table == Table.AUDIT ? 4 : 1)));
    }

    DBOptions options =
        owned(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // The directory is thrown away at the next start.
            .setAvoidFlushDuringShutdown(true)
            .setAllowFAllocate(false)
            .setMaxOpenFiles(512)
            .setMaxManifestFileSize(4 * MB)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(MB)
            .setKeepLogFileNum(2);
    rocks = RocksDB.open(options, directory.toString(), descriptors, families);
  }

  /**
   * Unpacks the native code of RocksDB and Zstandard here. The temporary folder may be full or
   * forbid execution, and every crash would leave a copy there. Call it before the first database
   * is made.
   */
  static void loadLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    RocksDB.loadLibrary();
    try {
      Native.load(directory.toFile());
    } catch (LinkageError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  ColumnFamilyHandle family(Table table) {
    return families.get(table.ordinal());
  }

  /** The rows that are in no file yet, and would be lost by closing. */
  Changes unflushedRows() throws RocksDBException {
    Changes rows = new Changes();
    try (ReadOptions inMemory = new ReadOptions()) {
      inMemory.setReadTier(ReadTier.MEMTABLE_TIER);
      for (Table table : Table.values()) {
        try (RocksIterator each = rocks.newIterator(family(table), inMemory)) {
          for (each.seekToFirst(); each.isValid(); each.next()) {
            rows.put(table, each.key(), each.value());
          }
          each.status();
        }
      }
    }
    return rows;
  }

  private static long writeBufferBytes(Table table) {
    return switch (table) {
      case ANSWERS -> 16 * MB;
      case PANES -> 8 * MB;
      case POSITIONS, AUDIT, POOLED_STEPS -> 2 * MB;
      case ALERT_PAGES -> MB;
    };
  }

  private ColumnFamilyOptions tuned(Cache cache, long writeBufferBytes) {
    return owned(new ColumnFamilyOptions())
        .setWriteBufferSize(writeBufferBytes)
        .setMaxWriteBufferNumber(3)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setTargetFileSizeBase(2 * MB)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(16 * 1024)
                .setCacheIndexAndFilterBlocks(true));
  }

  private <T extends AbstractNativeReference> T owned(T setting) {
    settings.add(setting);
    return setting;
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
    settings.forEach(AbstractNativeReference::close);
  }
}
