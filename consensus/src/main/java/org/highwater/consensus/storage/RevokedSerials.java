package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked certificates that this node has ever known of, by serial number. They are kept in a
 * file beside the log, so they are known before the state is loaded, and outlast a log that is
 * damaged or set aside. Safe for any thread.
 */
public final class RevokedSerials {
  private static final Logger LOG = LoggerFactory.getLogger(RevokedSerials.class);

  private final Path file;
  private final Object saving = new Object();
  private final Supplier<Set<BigInteger>> applied;
  private final Consumer<Set<BigInteger>> onChange;
  private volatile Set<BigInteger> known = Set.of();
  private Set<BigInteger> saved;
  private volatile boolean warned;

  /**
   * @param applied those in the state now
   * @param onChange is given all of them, whenever they change
   */
  public RevokedSerials(
      Path dataDir, Supplier<Set<BigInteger>> applied, Consumer<Set<BigInteger>> onChange) {
    this.file = dataDir.resolve("revoked");
    this.applied = applied;
    this.onChange = onChange;
    try {
      if (Files.exists(file)) {
        learn(Files.readAllLines(file, ISO_8859_1).stream().flatMap(this::serialIn).toList());
      }
    } catch (IOException e) {
      LOG.error("{} is unreadable, and will be made again from the log: {}", file, e.toString());
    }
    saved = known;
  }

  /** An earlier release wrote no checksum. */
  private Stream<BigInteger> serialIn(String line) {
    String hex = line.replaceFirst(",.*", "");
    if (hex.matches("\\p{XDigit}+") && (line.equals(hex) || line.equals(lineOf(hex)))) {
      return Stream.of(new BigInteger(hex, 16));
    }
    LOG.error("A line of {} is damaged. The log and the other coordinators make up for it", file);
    return Stream.empty();
  }

  /** No flipped bit turns the comma into a digit. */
  private static String lineOf(String hex) {
    CRC32C crc = new CRC32C();
    crc.update(hex.getBytes(ISO_8859_1));
    return hex + "," + Long.toHexString(crc.getValue());
  }

  public boolean contains(BigInteger serial) {
    return known.contains(serial) || applied.get().contains(serial);
  }

  public synchronized Set<BigInteger> all() {
    learn(applied.get());
    return known;
  }

  public synchronized void learn(Collection<BigInteger> serials) {
    if (known.containsAll(serials)) {
      return;
    }
    Set<BigInteger> more = new HashSet<>(known);
    more.addAll(serials);
    known = Set.copyOf(more);
    onChange.accept(known);
  }

  /** Writes the file if it is out of date. */
  public void save() throws IOException {
    synchronized (saving) {
      Set<BigInteger> now = all();
      if (!now.equals(saved)) {
        String lines =
            now.stream()
                .sorted()
                .map(one -> lineOf(one.toString(16)) + "\n")
                .collect(Collectors.joining());
        DurableFiles.write(file, lines.getBytes(ISO_8859_1));
        saved = now;
        warned = false;
      }
    }
  }

  /** The same, for while the log holds them too, and a failure can wait for the next call. */
  public void trySave() {
    try {
      save();
    } catch (IOException e) {
      if (!warned) {
        LOG.warn("Cannot write {} yet: {}", file, e.toString());
      }
      warned = true;
    }
  }
}
