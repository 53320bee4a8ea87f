package org.highwater.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked certificates that one switch knows of, kept across its restarts.
 *
 * <p>Each line of the file begins with a serial number in hex. It is written in the background, so
 * a slow disk delays no report.
 */
final class KnownRevocations {
  private static final Logger LOG = LoggerFactory.getLogger(KnownRevocations.class);

  /** Format 2 followed a serial number with that of the coordinator that told it, and its name. */
  private static final Pattern LINE = Pattern.compile("(\\p{XDigit}+)(?: \\p{XDigit}+ [\\w.-]+)?");

  /** Chosen by judgement. */
  private static final int RETRY_MS = 10_000;

  private final @Nullable Path file;
  private final Set<BigInteger> configured;
  private final Set<BigInteger> heard = new HashSet<>();
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Knows none, and saves nothing. */
  KnownRevocations() {
    file = null;
    configured = Set.of();
  }

  /**
   * @param configured are refused too, but not saved
   * @throws IOException if the file cannot be read, or could not be written
   */
  KnownRevocations(Path file, Collection<BigInteger> configured) throws IOException {
    this.file = file;
    this.configured = Set.copyOf(configured);
    try {
      if (Files.exists(file)) {
        Files.readAllLines(file, ISO_8859_1).stream()
            .map(LINE::matcher)
            .filter(Matcher::matches)
            .forEach(line -> heard.add(new BigInteger(line.group(1), 16)));
      }
      Files.delete(Files.writeString(file.resolveSibling(file.getFileName() + ".probe"), "\n"));
    } catch (IOException e) {
      throw new IOException(
          "cannot keep revoked certificates in %s (%s). Set STATE_DIRECTORY to a writable folder"
              .formatted(file, e),
          e);
    }
  }

  synchronized boolean contains(BigInteger serial) {
    return heard.contains(serial) || configured.contains(serial);
  }

  synchronized void add(Collection<BigInteger> serials) {
    if (heard.addAll(serials)) {
      saveAfter(0);
    }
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

  private synchronized String takeDueText() {
    due = false;
    return heard.stream().map(serial -> serial.toString(16) + "\n").collect(Collectors.joining());
  }

  private void save(Path to) {
    try {
      DurableFiles.write(to, takeDueText().getBytes(ISO_8859_1));
    } catch (IOException e) {
      LOG.warn("Cannot write {}, so a restart would forget a revocation: {}", to, e.toString());
      saveAfter(RETRY_MS);
    }
  }
}
