package org.highwater.consensus.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.consensus.ReplicatedState;

/** A state that notes the first word of each command, in order. The rest is ballast. */
final class RecordingState implements ReplicatedState {
  private final List<String> notes = new ArrayList<>();
  private long lastIndex = -1;
  private boolean jammed;

  @Override
  public synchronized byte[] apply(long index, byte[] command) {
    if (index <= lastIndex) {
      throw new AssertionError("index " + index + " after " + lastIndex);
    }
    while (jammed) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
    lastIndex = index;
    notes.add(new String(command, 0, Math.min(command.length, 40), UTF_8).split(" ")[0]);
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
  public synchronized void loadFrom(Path directory) throws IOException {
    notes.clear();
    notes.addAll(Files.readAllLines(directory.resolve("notes")));
    lastIndex = -1;
  }

  @Override
  public void releaseDisk() {}

  /** While jammed it applies nothing, like a store whose disk refuses writes. */
  synchronized void jam(boolean on) {
    jammed = on;
    notifyAll();
  }

  synchronized int size() {
    return notes.size();
  }

  synchronized List<String> notes() {
    return List.copyOf(notes);
  }
}
