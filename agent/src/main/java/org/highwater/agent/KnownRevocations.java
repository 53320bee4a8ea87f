package org.highwater.agent;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.tls.RevocationFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked certificates that one switch knows of: those in its configuration, and those that the
 * authority has signed. It keeps the latter across restarts, in a file that is written in the
 * background, so that a slow disk delays no report.
 */
public final class KnownRevocations {
  private static final Logger LOG = LoggerFactory.getLogger(KnownRevocations.class);

  /** Chosen by judgement. */
  private static final int RETRY_MS = 10_000;

  private final @Nullable Path file;
  private final Set<BigInteger> configured = new HashSet<>();
  private final Revocations heard;
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Knows none, and saves nothing. */
  KnownRevocations() {
    file = null;
    heard = Revocations.none();
  }

  /**
   * @param isGenuine checks the authority's signature
   * @param configured are refused too, but not saved
   * @throws IOException if the file cannot be read, or could not be written
   */
  KnownRevocations(Path file, Predicate<Revocation> isGenuine, Collection<BigInteger> configured)
      throws IOException {
    this.file = file;
    this.configured.addAll(configured);
    try {
      heard =
          new Revocations(
              isGenuine,
              RevocationFile.read(file, line -> LOG.warn("A line of {} is damaged", file)),
              () -> saveAfter(0));
    } catch (IOException e) {
      throw cannotKeep(file, e);
    }
    checkWritable(file);
  }

  /** Throws, with the line for the operator, unless this file could be written. */
  public static void checkWritable(Path file) throws IOException {
    try {
      Files.delete(Files.writeString(file.resolveSibling(file.getFileName() + ".probe"), "\n"));
    } catch (IOException e) {
      throw cannotKeep(file, e);
    }
  }

  private static IOException cannotKeep(Path file, IOException cause) {
    return new IOException(
        "cannot keep revoked certificates in %s (%s). Set STATE_DIRECTORY to a writable folder"
            .formatted(file, cause),
        cause);
  }

  Revocations heard() {
    return heard;
  }

  synchronized boolean contains(BigInteger serial) {
    return configured.contains(serial) || heard.contains(serial);
  }

  /** Refuses these too, until the next start. */
  synchronized void configure(Collection<BigInteger> serials) {
    configured.addAll(serials);
  }

  /** Waits for the write that is under way, if any. */
  void flush() {
    CompletableFuture<Void> last;
    synchronized (this) {
      last = saved;
    }
    last.join();
  }

  private synchronized void saveAfter(int delayMs) {
    if (file != null && !due) {
      due = true;
      saved =
          saved.thenRunAsync(
              () -> save(file), CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS));
    }
  }

  private synchronized Collection<Revocation> takeDue() {
    due = false;
    return heard.all();
  }

  private void save(Path to) {
    try {
      RevocationFile.write(to, takeDue());
    } catch (IOException e) {
      LOG.warn("Cannot write {}, so a restart would forget a revocation: {}", to, e.toString());
      saveAfter(RETRY_MS);
    }
  }
}
