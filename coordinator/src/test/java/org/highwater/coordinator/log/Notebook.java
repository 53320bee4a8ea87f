package org.highwater.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A state that notes the first word of each command, in order. The rest is ballast. */
final class Notebook implements ReplicatedState {
  private final List<String> notes = new ArrayList<>();
  private long lastIndex = -1;

  @Override
  public synchronized byte[] apply(long index, byte[] command) {
    if (index <= lastIndex) {
      throw new AssertionError("index " + index + " after " + lastIndex);
    }
    lastIndex = index;
    notes.add(new String(command, 0, Math.min(command.length, 40), UTF_8).split(" ")[0]);
    return Integer.toString(notes.size()).getBytes(UTF_8);
  }

  @Override
  public synchronized void saveTo(Path directory) throws IOException {
    Files.write(Files.createDirectory(directory).resolve("notes"), notes);
  }

  @Override
  public synchronized void loadFrom(Path directory) throws IOException {
    notes.clear();
    notes.addAll(Files.readAllLines(directory.resolve("notes")));
    lastIndex = -1;
  }

  synchronized int size() {
    return notes.size();
  }

  synchronized List<String> notes() {
    return List.copyOf(notes);
  }
}
