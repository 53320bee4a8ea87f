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
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.wire.disk.DurableFiles;

/**
 * Shows whether a state was built from the same commands as another node's. It is a hash chain over
 * the applied commands, and goes with each saved state. One thread adds, and any may ask.
 */
public final class LogDigest {
  /** No command begins with a zero byte. */
  private static final byte[] COMMON_START = {0};

  private static final String FILE = "digest";
  private static final String TRAIL_FILE = "trail";
  private static final HexFormat HEX = HexFormat.of();

  private final Trail trail;
  private byte[] hash = new byte[32];
  private long since;

  /**
   * It began at a snapshot of an earlier release, which other nodes took at other entries. It then
   * keeps no trail, since no other node would have the same.
   */
  private volatile boolean startsAlone;

  /** Of a state that a cluster begins with. */
  public LogDigest() {
    this(Trail.ofANewCluster());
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
      return digest;
    } catch (RuntimeException e) {
      throw new IOException("the digest in " + state + " is malformed", e);
    }
  }

  public void saveTo(Path state) throws IOException {
    String lines = since + "\n" + startsAlone + "\n" + HEX.formatHex(hash) + "\n";
    DurableFiles.write(state.resolve(FILE), lines.getBytes(UTF_8));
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

  public void passBarrier(LogPosition position, byte[] entry) {
    if (startsAlone && entry.length > 0) {
      hash = new byte[hash.length];
      since = position.index();
      startsAlone = false;
      add(position, entry);
    }
  }

  public void add(LogPosition position, byte[] command) {
    long index = position.index();
    MessageDigest sha = sha256();
    sha.update(hash);
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(index).array());
    hash = sha.digest(command);
    if (!startsAlone) {
      trail.add(new Trail.Step(position.term(), index, ByteBuffer.wrap(hash).getLong()));
    }
  }

  public Trail trail() {
    return trail;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
