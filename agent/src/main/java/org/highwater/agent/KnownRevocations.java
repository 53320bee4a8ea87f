package org.highwater.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked certificates that one switch knows of, kept across its restarts.
 *
 * <p>It takes any coordinator's word, and remembers whose it was. The holder of a stolen key can
 * call the honest coordinators revoked, and only the operator can say who is right. So the word of
 * a certificate that the configuration revokes is void.
 *
 * <p>Each line of the file has a serial number in hex, then that of a coordinator that told it, and
 * its name. It is written in the background, so a slow disk delays no report.
 */
final class KnownRevocations {
  private static final Logger LOG = LoggerFactory.getLogger(KnownRevocations.class);

  /** Format 3 has only the first number. */
  private static final Pattern LINE =
      Pattern.compile("(\\p{XDigit}+)(?: (\\p{XDigit}+) ([\\w.-]+))?");

  private record Witness(BigInteger serial, String name) {
    static final Witness UNKNOWN = new Witness(BigInteger.ZERO, "unknown");
  }

  /** Chosen by judgement. */
  private static final int RETRY_MS = 10_000;

  private final @Nullable Path file;
  private final Set<BigInteger> configured = new HashSet<>();
  private final Map<Witness, Set<BigInteger>> heard = new HashMap<>();
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Knows none, and saves nothing. */
  KnownRevocations() {
    file = null;
  }

  /**
   * @param configured are refused too, but not saved
   * @throws IOException if the file cannot be read, or could not be written
   */
  KnownRevocations(Path file, Collection<BigInteger> configured) throws IOException {
    this.file = file;
    this.configured.addAll(configured);
    try {
      if (Files.exists(file)) {
        try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
          lines.map(LINE::matcher).filter(Matcher::matches).forEach(this::recall);
        }
      }
      Files.delete(Files.writeString(file.resolveSibling(file.getFileName() + ".probe"), "\n"));
    } catch (IOException | UncheckedIOException e) {
      throw new IOException(
          "cannot keep revoked certificates in %s (%s). Set STATE_DIRECTORY to a writable folder"
              .formatted(file, e),
          e);
    }
  }

  private void recall(Matcher line) {
    note(
        line.group(2) == null
            ? Witness.UNKNOWN
            : new Witness(new BigInteger(line.group(2), 16), line.group(3)),
        Set.of(new BigInteger(line.group(1), 16)));
  }

  synchronized boolean contains(BigInteger serial) {
    return configured.contains(serial)
        || heard.values().stream().anyMatch(said -> said.contains(serial));
  }

  synchronized void add(Identity witness, Collection<BigInteger> serials) {
    if (note(new Witness(witness.serial(), witness.name()), serials)) {
      saveAfter(0);
    }
  }

  /** Refuses these too until the next start, and forgets what their holders said. */
  synchronized void configure(Collection<BigInteger> serials) {
    configured.addAll(serials);
    if (heard.keySet().removeIf(witness -> configured.contains(witness.serial()))) {
      saveAfter(0);
    }
  }

  private boolean note(Witness witness, Collection<BigInteger> serials) {
    return !configured.contains(witness.serial())
        && heard.computeIfAbsent(witness, first -> new HashSet<>()).addAll(serials);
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
    StringBuilder text = new StringBuilder();
    heard.forEach(
        (witness, said) ->
            said.forEach(
                serial ->
                    text.append("%x %x %s\n".formatted(serial, witness.serial(), witness.name()))));
    return text.toString();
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
