package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.highwater.consensus.recovery.Anchor;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.wire.disk.DurableFiles;

/**
 * Shows whether a state was built from the same commands as another node's. It is a hash chain over
 * the applied commands, and goes with each saved state. One thread adds, and any may ask.
 *
 * <p>It keeps an {@link Anchor} at each revocation, and then at distances that double. A revoked
 * node sees few true entries after its revocation, so a log that it forged differs at an early one
 * of those. Honest nodes apply the same commands, and so never differ.
 */
public final class LogDigest {
  /** No command begins with a zero byte. */
  private static final byte[] COMMON_START = {0};

  private static final String FILE = "digest";
  private static final String TRAIL_FILE = "trail";
  private static final HexFormat HEX = HexFormat.of();

  private final NavigableMap<Long, Anchor> anchors = new ConcurrentSkipListMap<>();
  private final Trail trail;
  private byte[] hash = new byte[32];
  private long since;
  private volatile long through;

  /**
   * It began at a snapshot of an earlier release, which other nodes took at other entries. It then
   * keeps no anchor, since no other node would have the same.
   */
  private volatile boolean startsAlone;

  /** Of a state that a history begins with. */
  public LogDigest() {
    this(Trail.ofANewHistory());
  }

  private LogDigest(Trail trail) {
    this.trail = trail;
  }

  /** Of a state that was saved at that index. An earlier release saved no digest with it. */
  public static LogDigest load(Path state, long index) throws IOException {
    Path trail = state.resolve(TRAIL_FILE);
    boolean hasTrail = Files.exists(trail) && Files.exists(state.resolve(FILE));
    LogDigest digest =
        new LogDigest(hasTrail ? Trail.decode(Files.readAllBytes(trail)) : new Trail());
    digest.trail.pass(index);
    digest.through = index;
    if (Files.notExists(state.resolve(FILE))) {
      digest.since = index;
      digest.startsAlone = true;
      return digest;
    }
    List<String> lines = Files.readAllLines(state.resolve(FILE));
    try {
      digest.since = Long.parseLong(lines.get(0));
      digest.startsAlone = Boolean.parseBoolean(lines.get(1));
      digest.hash = HEX.parseHex(lines.get(2));
      for (String line : lines.subList(3, lines.size())) {
        Anchor anchor = Anchor.parse(line).orElseThrow();
        digest.anchors.put(anchor.index(), anchor);
      }
      return digest;
    } catch (RuntimeException e) {
      throw new IOException("the digest in " + state + " is malformed", e);
    }
  }

  public void saveTo(Path state) throws IOException {
    StringBuilder lines =
        new StringBuilder(since + "\n" + startsAlone + "\n" + HEX.formatHex(hash) + "\n");
    anchors.values().forEach(anchor -> lines.append(anchor.text()).append('\n'));
    DurableFiles.write(state.resolve(FILE), lines.toString().getBytes(UTF_8));
    if (trail.claim().isPresent()) {
      DurableFiles.write(state.resolve(TRAIL_FILE), trail.encode());
    }
  }

  /**
   * An entry that leaves the state as it is. If this digest starts alone, it is one that has all
   * such digests start again. No earlier release wrote one, so the first is the same for all.
   */
  public byte[] barrier() {
    return startsAlone ? COMMON_START.clone() : new byte[0];
  }

  public static boolean isBarrier(byte[] entry) {
    return entry.length == 0 || Arrays.equals(entry, COMMON_START);
  }

  /**
   * @param anyRevoked by the state at that entry, which then stands for those revocations
   */
  public void passBarrier(LogPosition position, byte[] entry, boolean anyRevoked) {
    if (startsAlone && entry.length > 0) {
      hash = new byte[hash.length];
      since = position.index();
      startsAlone = false;
      add(position, entry, anyRevoked);
    }
  }

  public void add(LogPosition position, byte[] command, boolean revokes) {
    long index = position.index();
    MessageDigest sha = sha256();
    sha.update(hash);
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(index).array());
    hash = sha.digest(command);
    Optional<Long> revocation =
        revokes && !startsAlone
            ? Optional.of(index)
            : latest()
                .filter(last -> index - last.index() >= last.index() - last.revocation())
                .map(Anchor::revocation);
    revocation.ifPresent(
        at -> anchors.put(index, new Anchor(position, at, since, HEX.formatHex(hash))));
    if (!startsAlone) {
      trail.add(new Trail.Step(position.term(), index, ByteBuffer.wrap(hash).getLong()));
    }
    through = index;
  }

  public Trail trail() {
    return trail;
  }

  public Optional<Anchor> latest() {
    return Optional.ofNullable(anchors.lastEntry()).map(Map.Entry::getValue);
  }

  /** Whether this state has come as far as that anchor, by other commands. */
  public boolean contradicts(Anchor other) {
    return through >= other.index() && !mayHold(other);
  }

  /** Whether this state has that anchor's commands. */
  public boolean mayHold(Anchor other) {
    return other.equals(anchors.get(other.index()));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
