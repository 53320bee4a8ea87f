package org.highwater.state.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** What the state machine needs of a {@link Store}, so that its rules also run in a simulation. */
public interface Tables {
  byte @Nullable [] get(Table table, byte[] key);

  void scan(Table table, byte[] first, BiPredicate<byte[], byte[]> visitor);

  void write(Changes changes);

  Optional<String> writeError();

  void checkpointTo(Path target) throws IOException;

  void loadCheckpoint(Path source) throws IOException;

  /** Deletes every file. Until a checkpoint is loaded, reads and writes fail. */
  void discard() throws IOException;
}
