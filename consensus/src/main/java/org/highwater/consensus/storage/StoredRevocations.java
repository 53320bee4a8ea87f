package org.highwater.consensus.storage;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.tls.RevocationFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signed revocations that this node has ever known of. They are kept in a file beside the log,
 * so they are known before the state is loaded, and outlast a log that is damaged or set aside.
 * What the state has without a signature is not kept, since a thief may have put it there. Safe for
 * any thread.
 */
public final class StoredRevocations {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRevocations.class);

  /** Each takes about a millisecond, and the caller may be a thread that sends heartbeats. */
  private static final int CHECKED_AT_ONCE = 32;

  private final Path file;
  private final Object checking = new Object();
  private final Object saving = new Object();
  private final Supplier<List<Revocation>> applied;
  private final Consumer<Set<BigInteger>> onChange;
  private final Revocations known;
  private volatile List<Revocation> checked = List.of();
  private Revocations.Signed saved;
  private volatile boolean warned;

  /**
   * @param applied gives the signed ones in the state, as the same object until they change
   * @param onChange is given all serial numbers, now and whenever they change
   */
  public StoredRevocations(
      Path dataDir,
      Predicate<Revocation> isGenuine,
      Supplier<List<Revocation>> applied,
      Consumer<Set<BigInteger>> onChange) {
    this.file = dataDir.resolve("revoked");
    this.applied = applied;
    this.onChange = onChange;
    known = new Revocations(isGenuine, read(file), this::announce);
    saved = known.signed();
    announce();
  }

  private static Collection<Revocation> read(Path file) {
    try {
      return RevocationFile.read(
          file, line -> LOG.error("A line of {} is damaged. Other nodes make up for it", file));
    } catch (IOException e) {
      LOG.error("{} is unreadable, and will be made again from the log: {}", file, e.toString());
      return List.of();
    }
  }

  private synchronized void announce() {
    onChange.accept(known.serials());
  }

  /**
   * Includes those that the state has gained since the last call. If they are many, as after a
   * restore, they follow when their signatures have been checked. The state refuses them meanwhile.
   */
  @SuppressWarnings("ReferenceEquality") // It is called at every step, and the list may be long.
  public Revocations all() {
    List<Revocation> inState = applied.get();
    if (inState != checked) {
      if (inState.stream().filter(one -> !known.hasSigned(one.serial())).count()
          <= CHECKED_AT_ONCE) {
        known.learn(inState);
      } else {
        Thread.ofPlatform().name("revocations").daemon().start(() -> checkAll(inState));
      }
      checked = inState;
    }
    return known;
  }

  private void checkAll(List<Revocation> many) {
    synchronized (checking) {
      known.learn(many);
    }
  }

  /** Writes the file if it is out of date. */
  public void save() throws IOException {
    synchronized (saving) {
      Revocations.Signed now = all().signed();
      if (now.digest() != saved.digest()) {
        RevocationFile.write(file, known.all());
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
