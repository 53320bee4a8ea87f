package org.highwater.agent;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

  /**
   * What the switches of one process and one authority know together. A collector has hundreds, and
   * this way it checks and holds each signature once.
   */
  static final class Shared {
    private final List<KnownRevocations> switches = new CopyOnWriteArrayList<>();
    private final Revocations heard;

    /** The last file that was read, since most are alike. */
    private byte[] lastText = new byte[0];

    private List<Revocation> lastLines = List.of();

    /**
     * @param isGenuine checks the authority's signature
     */
    Shared(Predicate<Revocation> isGenuine) {
      heard =
          new Revocations(isGenuine, List.of(), () -> switches.forEach(one -> one.saveAfter(0)));
    }

    /** Learns the signed ones in that file, and returns all of its lines. */
    private synchronized List<Revocation> read(Path file) throws IOException {
      byte[] text = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      if (!Arrays.equals(text, lastText)) {
        lastLines = RevocationFile.read(file, line -> LOG.warn("A line of {} is damaged", file));
        lastText = text;
        heard.learn(lastLines.stream().filter(Revocation::isSigned).toList());
      }
      return lastLines;
    }
  }

  private final @Nullable Path file;
  private final Set<BigInteger> configured = new HashSet<>();

  /** An earlier release wrote these to this switch's file. They count here alone. */
  private final List<Revocation> unsigned;

  private final Shared shared;
  private final Revocations heard;
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Knows none, and saves nothing. */
  KnownRevocations() {
    file = null;
    unsigned = List.of();
    shared = new Shared(any -> false);
    heard = shared.heard;
  }

  /**
   * @param configured are refused too, but not saved
   * @throws IOException if the file cannot be read, or could not be written
   */
  KnownRevocations(Path file, Shared shared, Collection<BigInteger> configured) throws IOException {
    this.file = file;
    this.configured.addAll(configured);
    this.shared = shared;
    heard = shared.heard;
    List<Revocation> lines;
    try {
      lines = shared.read(file);
    } catch (IOException e) {
      throw cannotKeep(file, e);
    }
    unsigned = lines.stream().filter(one -> !one.isSigned()).toList();
    unsigned.forEach(one -> this.configured.add(one.serial()));
    checkWritable(file);
    shared.switches.add(this);
    if (lines.size() - unsigned.size() != heard.signed().list().size()) {
      saveAfter(0);
    }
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

  /** Its file no longer follows what the process's other switches learn. */
  void detach() {
    shared.switches.remove(this);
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
    return Stream.concat(
            heard.all().stream(), unsigned.stream().filter(one -> !heard.contains(one.serial())))
        .toList();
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
