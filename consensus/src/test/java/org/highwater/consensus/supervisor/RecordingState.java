package org.highwater.consensus.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedState;
import org.highwater.core.revocation.Revocation;

/** A state that notes the first word of each command, in order. The rest is ballast. */
final class RecordingState implements ReplicatedState {
  /**
   * A note that begins so revokes the serial number that follows, with a signature after a colon.
   */
  static final String REVOKE = "revoke-";

  private static final String GONE_BAD = "(gone-bad)";

  /** While set, the supervisor stands still in its next step, as it does on a frozen disk. */
  volatile boolean holdsSupervisor;

  private volatile List<Revocation> revoked = List.of();
  private final List<String> notes = new ArrayList<>();
  private long lastIndex = -1;
  private boolean jammed;
  private boolean heldUp;

  @Override
  public synchronized byte[] apply(long index, byte[] command) {
    if (index <= lastIndex) {
      throw new AssertionError("index " + index + " after " + lastIndex);
    }
    while (jammed) {
      heldUp = true;
      try {
        wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
    lastIndex = index;
    notes.add(noteIn(command));
    if (noteIn(command).startsWith(REVOKE)) {
      revoked = revokedBy(notes);
    }
    return Integer.toString(notes.size()).getBytes(UTF_8);
  }

  @Override
  public synchronized void saveTo(Path directory) throws IOException {
    Files.write(Files.createDirectory(directory).resolve("notes"), notes);
    for (int i = 0; i < Integer.getInteger("log.snapshotMegabytes", 0); i++) {
      Files.write(directory.resolve("ballast-" + i), new byte[1_000_000]);
    }
  }

  @Override
  public void verify(Path file) throws IOException {
    if (file.endsWith("notes") && Files.readAllLines(file).contains(GONE_BAD)) {
      throw new DamagedFileException(file, "a note has gone bad");
    }
  }

  /** As a bug in applying does: later commands have other results than on the other nodes. */
  synchronized void drift() {
    notes.add("(drift)");
  }

  /** As a bad bit in the store does, which no snapshot shares yet. */
  synchronized void spoil() {
    notes.set(0, GONE_BAD);
  }

  @Override
  public synchronized void loadFrom(Path directory) throws IOException {
    notes.clear();
    notes.addAll(Files.readAllLines(directory.resolve("notes")));
    revoked = revokedBy(notes);
    lastIndex = -1;
  }

  @Override
  public void releaseDisk() {}

  @Override
  public Set<BigInteger> revoked() {
    return revoked.stream().map(Revocation::serial).collect(Collectors.toSet());
  }

  @Override
  public List<Revocation> signedRevocations() {
    while (holdsSupervisor && Thread.currentThread().getName().equals("log-supervisor")) {
      LockSupport.parkNanos(10_000_000);
    }
    return revoked;
  }

  @Override
  public void onRevoked(Set<BigInteger> serials) {}

  private static String noteIn(byte[] command) {
    return new String(command, 0, Math.min(command.length, 200), UTF_8).split(" ")[0];
  }

  private static List<Revocation> revokedBy(List<String> notes) {
    return notes.stream()
        .filter(note -> note.startsWith(REVOKE))
        .map(note -> note.substring(REVOKE.length()).split(":", -1))
        .map(parts -> new Revocation(new BigInteger(parts[0], 16), parts[1]))
        .toList();
  }

  /** While jammed it applies nothing, like a store whose disk refuses writes. */
  synchronized void jam(boolean on) {
    jammed = on;
    notifyAll();
  }

  /** Whether a command has met the jam. */
  synchronized boolean isHeldUp() {
    return heldUp;
  }

  synchronized int size() {
    return notes.size();
  }

  synchronized List<String> notes() {
    return List.copyOf(notes);
  }
}
