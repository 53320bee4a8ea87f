package org.highwater.state.store;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  private interface Use<T> {
    T of(Database database) throws RocksDBException;
  }

  private final Path directory;
  private final FileChannel ownership;
  private final Counter writeRetries;

  /** Using a RocksDB that another thread closes would crash the process. */
  private final ReadWriteLock open = new ReentrantReadWriteLock();

  private @Nullable Database database;
  private volatile boolean closed;
  private volatile @Nullable String writeError;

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
   */
  @Override
  public void write(Changes changes) {
    while (true) {
      try {
        use(db -> writeOnce(db, changes));
        writeError = null;
        return;
      } catch (UncheckedIOException e) {
        if (closed || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (writeError == null) {
          LOG.error("Cannot write to {}; waiting until it can be written", directory, e);
        }
        writeError =
            "cannot write to " + directory + ": " + requireNonNull(e.getCause()).getMessage();
        writeRetries.increment();
        LockSupport.parkNanos(RETRY_NANOS);
      }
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
