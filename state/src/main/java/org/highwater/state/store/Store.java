package org.highwater.state.store;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorted tables on disk, for what is too large for memory. One thread writes; any may read.
 *
 * <p>Nothing here is durable by itself. The store starts empty, and the replicated log fills it
 * from a checkpoint and the commands after that.
 */
public final class Store implements Tables, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  /** How often a write that the disk refused is tried again. Chosen by hand. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A second, in which RocksDB may go on by itself. This and the next were chosen by hand. */
  private static final int RETRIES_BEFORE_REOPENING = 5;

  private static final long MIN_REOPENING_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private interface Use<T> {
    T of(Database database) throws RocksDBException;
  }

  private final Path directory;
  private final FileChannel ownership;
  private final Counter writeRetries;

  /** Using a RocksDB that another thread closes would crash the process. */
  private final ReadWriteLock open = new ReentrantReadWriteLock();

  private volatile @Nullable Database database;
  private long reopenedNanos = System.nanoTime() - MIN_REOPENING_GAP_NANOS;
  private volatile boolean closed;
  private volatile @Nullable String writeError;

  /** What any read has found wrong with the files, until a checkpoint is loaded. */
  private volatile @Nullable RocksDBException damage;

  /** Discards whatever the directory holds. */
  public Store(Path directory, MeterRegistry metrics) throws IOException {
    this.directory = directory;
    writeRetries =
        Counter.builder("highwater.store.write.retries")
            .description("Writes that failed and were tried again, as on a full disk")
            .register(metrics);
    ownership = claim(directory);
    try {
      reopen(List.of());
    } catch (IOException e) {
      ownership.close();
      throw e;
    }
    Gauge.builder("highwater.store.size", this::sizeOnDisk)
        .description("Answers and the audit log on disk")
        .baseUnit("bytes")
        .register(metrics);
  }

  /** Null if there is no such row. */
  @Override
  public byte[] get(Table table, byte[] key) {
    return use(db -> db.rocks.get(db.family(table), key));
  }

  /** Shows the rows from {@code first} on to the visitor, until it returns false. */
  @Override
  @SuppressWarnings("NullAway") // The work has no result.
  public void scan(Table table, byte[] first, BiPredicate<byte[], byte[]> visitor) {
    use(
        db -> {
          try (RocksIterator rows = db.rocks.newIterator(db.family(table))) {
            rows.seek(first);
            while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
              rows.next();
            }
            rows.status();
          }
          return null;
        });
  }

  /**
   * Waits for as long as the disk refuses. A replica may fall behind, which it can say, but may not
   * skip a write, which would make it differ from the others unnoticed.
   *
   * @throws UncheckedIOException if a read has found damage, or the disk takes writes but the store
   *     cannot go on. A checkpoint must then be loaded
   */
  @Override
  public void write(Changes changes) {
    for (int failures = 1; ; failures++) {
      RocksDBException found = damage;
      if (found != null) {
        // Only the writer can have the log check this disk, and leave the lead to a sound one.
        throw new UncheckedIOException(
            new IOException(directory + " is damaged: " + found.getMessage(), found));
      }
      try {
        use(db -> writeOnce(db, changes));
        writeError = null;
        return;
      } catch (UncheckedIOException e) {
        if (closed || database == null || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (writeError == null) {
          LOG.error("Cannot write to {}; waiting until it can be written", directory, e);
        }
        writeError =
            "cannot write to " + directory + ": " + requireNonNull(e.getCause()).getMessage();
        writeRetries.increment();
        LockSupport.parkNanos(RETRY_NANOS);
        if (failures % RETRIES_BEFORE_REOPENING == 0 && diskTakesWrites()) {
          clearError(e);
        }
      }
    }
  }

  private boolean diskTakesWrites() {
    Path probe = directory.resolve("probe");
    try (FileChannel file =
        FileChannel.open(
            probe,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(4_096));
      file.force(true);
      return directory.toFile().getUsableSpace() >= Database.MAX_UNFLUSHED_BYTES;
    } catch (IOException stillFailing) {
      return false;
    }
  }

  /**
   * RocksDB refuses all writes after an error in a flush or a compaction, and clears only that of a
   * full disk by itself. So it is opened again, and given the rows that it had only in memory.
   */
  private void clearError(UncheckedIOException error) {
    // An error that comes back at once is in the files. Loading a checkpoint has them checked.
    if (System.nanoTime() - reopenedNanos < MIN_REOPENING_GAP_NANOS
        || !Files.exists(directory.resolve("CURRENT"))) {
      throw error;
    }
    open.writeLock().lock();
    try {
      if (database != null) {
        Changes unflushed = database.unflushedRows();
        closeDatabase();
        database = new Database(directory);
        writeOnce(database, unflushed);
        reopenedNanos = System.nanoTime();
        LOG.warn("Opened {} again, now that the disk takes writes", directory);
      }
    } catch (RocksDBException e) {
      closeDatabase();
      throw new UncheckedIOException(new IOException(e.getMessage(), e));
    } finally {
      open.writeLock().unlock();
    }
  }

  /** Why writes are stuck, if they are. */
  @Override
  public Optional<String> writeError() {
    return Optional.ofNullable(writeError);
  }

  /** Creates the directory, with a durable copy that shares its large files with this store. */
  @Override
  @SuppressWarnings("NullAway") // The work has no result.
  public void checkpointTo(Path target) throws IOException {
    try {
      use(
          db -> {
            try (Checkpoint checkpoint = Checkpoint.create(db.rocks)) {
              checkpoint.createCheckpoint(target.toString());
            }
            return null;
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Replaces all rows with those of a checkpoint, which it leaves as it is. */
  @Override
  public void loadCheckpoint(Path source) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      reopen(files.filter(Files::isRegularFile).toList());
    }
  }

  @Override
  public void discard() throws IOException {
    open.writeLock().lock();
    try {
      closeDatabase();
      emptyDirectory();
    } finally {
      open.writeLock().unlock();
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    open.writeLock().lock();
    try (ownership) {
      closeDatabase();
    } finally {
      open.writeLock().unlock();
    }
  }

  /** Or a coordinator that is started twice by mistake would wipe the running one's store. */
  private static FileChannel claim(Path directory) throws IOException {
    Path lock = directory.toAbsolutePath().resolveSibling(directory.getFileName() + ".lock");
    Files.createDirectories(lock.getParent());
    FileChannel file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw new IOException(lock.getParent() + " is in use by another coordinator");
    }
    return file;
  }

  private static Void writeOnce(Database db, Changes changes) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Changes.Put put : changes.puts) {
        batch.put(db.family(put.table()), put.key(), put.value());
      }
      for (Changes.DropRange range : changes.ranges) {
        batch.deleteRange(db.family(range.table()), range.first(), range.end());
      }
      db.rocks.write(db.unlogged, batch);
    }
    for (Changes.DropBelow drop : changes.drops) {
      // No tombstone: one would make every new file overlap all others, and have them rewritten.
      db.rocks.deleteFilesInRanges(
          db.family(drop.table()), List.of(Keys.of(0), Keys.of(drop.firstKept())), false);
    }
    return null;
  }

  private <T> T use(Use<T> use) {
    open.readLock().lock();
    try {
      if (database == null) {
        throw new UncheckedIOException(new IOException("the store is closed"));
      }
      return use.of(database);
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
        damage = e;
      }
      throw new UncheckedIOException(new IOException(e.getMessage(), e));
    } finally {
      open.readLock().unlock();
    }
  }

  private void reopen(List<Path> files) throws IOException {
    open.writeLock().lock();
    try {
      closeDatabase();
      emptyDirectory();
      for (Path file : files) {
        adopt(file, directory.resolve(file.getFileName()));
      }
      Database.loadLibrary(directory);
      database = new Database(directory);
      writeError = null;
      damage = null;
    } catch (RocksDBException e) {
      throw new IOException("cannot open " + directory + ": " + e.getMessage(), e);
    } finally {
      open.writeLock().unlock();
    }
  }

  /** Table files never change, so they can be shared. RocksDB appends to some of the others. */
  private static void adopt(Path file, Path copy) throws IOException {
    if (file.toString().endsWith(".sst")) {
      try {
        Files.createLink(copy, file);
        return;
      } catch (FileSystemException | UnsupportedOperationException e) {
        LOG.debug("Copying {}, which cannot be linked", file, e);
      }
    }
    Files.copy(file, copy);
  }

  private void emptyDirectory() throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
    Files.createDirectories(directory);
  }

  private void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  /** NaN while it is being opened again. */
  public double sizeOnDisk() {
    try {
      return use(db -> db.rocks.getAggregatedLongProperty("rocksdb.total-sst-files-size"));
    } catch (UncheckedIOException e) {
      return Double.NaN;
    }
  }
}
