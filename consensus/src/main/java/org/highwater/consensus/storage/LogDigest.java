package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.ReceiptKey;
import org.highwater.consensus.recovery.Trail;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether a state was built from the same commands as another node's. It is a hash chain over
 * the applied commands and what the state made of them, and goes with each saved state. One thread
 * adds, and any may ask.
 */
public final class LogDigest {
  /** A zero byte, with which no command begins, and a nonce. */
  private static final int NONCE_BARRIER_BYTES = 1 + Integer.BYTES;

  /** The same, and then a key for receipts. */
  private static final int KEY_BARRIER_BYTES = NONCE_BARRIER_BYTES + ReceiptKey.BYTES;

  private static final String NONCE = "nonce ";

  private static final String KEY = "key ";
  private static final String COMMANDS = "commands ";
  private static final String FILE = "digest";
  private static final String TRAIL_FILE = "trail";
  private static final HexFormat HEX = HexFormat.of();

  private final Trail trail;
  private byte[] hash = new byte[32];

  /** A checksum of the commands alone, without their verdicts, since the log has had its key. */
  private int commands;

  private long since;
  private volatile int nonce;
  private volatile @Nullable ReceiptKey receiptKey;

  /**
   * It began at a snapshot of an earlier release, which other nodes took at other entries. It then
   * keeps no trail, since no other node would have the same.
   */
  private volatile boolean startsAlone;

  /** Of a state that a cluster begins with. It draws that cluster's key for receipts. */
  public LogDigest() {
    this(Trail.ofANewCluster());
    receiptKey = ReceiptKey.draw();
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
      for (String line : lines) {
        if (line.startsWith(NONCE)) {
          digest.nonce = Integer.parseInt(line.substring(NONCE.length()));
        } else if (line.startsWith(KEY)) {
          digest.receiptKey = ReceiptKey.of(HEX.parseHex(line.substring(KEY.length())));
        } else if (line.startsWith(COMMANDS)) {
          digest.commands = Integer.parseInt(line.substring(COMMANDS.length()));
        }
      }
      return digest;
    } catch (RuntimeException e) {
      throw new IOException("the digest in " + state + " is malformed", e);
    }
  }

  public void saveTo(Path state) throws IOException {
    String lines =
        since
            + "\n"
            + startsAlone
            + "\n"
            + HEX.formatHex(hash)
            + "\n"
            + receiptKey().map(key -> KEY + key.hex() + "\n").orElse("")
            + COMMANDS
            + commands
            + "\n"
            + NONCE
            + nonce
            + "\n";
    DurableFiles.write(state.resolve(FILE), lines.getBytes(UTF_8));
    if (trail.claim().isPresent()) {
      DurableFiles.write(state.resolve(TRAIL_FILE), trail.encodeInFull());
    }
  }

  /**
   * An entry that leaves the state as it is. While the log lacks a {@link #nonce} or a {@link
   * #receiptKey}, it offers both.
   */
  public byte[] barrier() {
    return nonce != 0 && receiptKey != null
        ? new byte[0]
        : ByteBuffer.allocate(KEY_BARRIER_BYTES)
            .putInt(1, new SecureRandom().nextInt() | 1)
            .put(NONCE_BARRIER_BYTES, ReceiptKey.draw().bytes())
            .array();
  }

  public static boolean isBarrier(byte[] entry) {
    return entry.length == 0
        || (entry[0] == 0 && (entry.length == 1 || isOffer(ByteBuffer.wrap(entry))));
  }

  private static boolean isOffer(ByteBuffer entry) {
    return (entry.remaining() == NONCE_BARRIER_BYTES || entry.remaining() == KEY_BARRIER_BYTES)
        && entry.get(entry.position()) == 0;
  }

  /**
   * Digests that start alone all start again at the first barrier that is not empty. An earlier
   * release wrote that as a single zero byte.
   */
  public void passBarrier(LogPosition position, byte[] entry) {
    boolean startsAgain = startsAlone && entry.length > 0;
    if (startsAgain) {
      hash = new byte[hash.length];
      commands = 0;
      since = position.index();
      startsAlone = false;
    }
    if (takeOffer(ByteBuffer.wrap(entry)) || startsAgain) {
      add(position, entry, new byte[0]);
    }
  }

  /** Takes from that entry the nonce or the key, if the log lacks it. Returns whether it did. */
  boolean takeOffer(ByteBuffer entry) {
    if (!isOffer(entry)) {
      return false;
    }
    boolean takesNonce = nonce == 0;
    boolean takesKey = receiptKey == null && entry.remaining() == KEY_BARRIER_BYTES;
    if (takesKey) {
      byte[] key = new byte[ReceiptKey.BYTES];
      entry.get(entry.position() + NONCE_BARRIER_BYTES, key);
      receiptKey = ReceiptKey.of(key);
    }
    if (takesNonce) {
      nonce = entry.getInt(entry.position() + 1);
    }
    return takesNonce || takesKey;
  }

  /** A log that an earlier release founded has none until its first barrier that offers one. */
  public Optional<ReceiptKey> receiptKey() {
    return Optional.ofNullable(receiptKey);
  }

  /** The random number in the first barrier that has one, or 0 before that. */
  public int nonce() {
    return nonce;
  }

  /** The verdict counts only after the nonce, since earlier releases' trails do not cover it. */
  public void add(LogPosition position, byte[] command, byte[] verdict) {
    long index = position.index();
    MessageDigest sha = sha256();
    sha.update(hash);
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(index).array());
    if (nonce != 0) {
      sha.update(verdict);
    }
    hash = sha.digest(command);
    Trail.Step step = new Trail.Step(position.term(), index, ByteBuffer.wrap(hash).getLong());
    if (receiptKey != null) {
      CRC32C crc = new CRC32C();
      crc.update(
          ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(commands).putLong(index).flip());
      crc.update(command);
      commands = (int) crc.getValue();
      step = step.withCommands(commands);
    }
    if (!startsAlone) {
      trail.add(step);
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
