package org.highwater.wire.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is read from files, and read again when it is asked for after they have changed. If
 * that fails, as between the writes of a key and its certificate, the last good value stays. Safe
 * for any thread.
 */
public final class FileBacked<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(FileBacked.class);

  /** Reads the value. */
  public interface Loader<T> {
    T load() throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private List<FileStamp> stamps;
  private T value;

  public FileBacked(List<Path> files, Loader<T> loader) throws IOException {
    this.files = files;
    this.loader = loader;
    stamps = FileStamp.of(files);
    value = loader.load();
  }

  /** Returns the same object for as long as the files are unchanged. */
  @Override
  public synchronized T get() {
    List<FileStamp> now = FileStamp.of(files);
    if (!now.equals(stamps)) {
      stamps = now;
      try {
        value = loader.load();
      } catch (IOException | IllegalArgumentException e) {
        LOG.warn("Going on without the change to {}: {}", files, e.getMessage());
      }
    }
    return value;
  }
}
