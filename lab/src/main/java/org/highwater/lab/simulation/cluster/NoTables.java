package org.highwater.lab.simulation.cluster;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StreamEvent;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Table;
import org.highwater.state.store.Tables;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's disk, for one whose answers are read from memory as soon as they are published.
 * It keeps only what later answers are made from.
 */
final class NoTables implements Tables {
  private final Map<Table, Map<ByteBuffer, byte[]>> kept =
      Map.of(
          Table.PANES,
          new HashMap<>(),
          Table.ANSWERS,
          new HashMap<>(),
          Table.POOLED_STEPS,
          new HashMap<>());

  /** Shows the reader every answer after a position, and returns the new position. */
  static long readOn(ClusterState state, long position, Consumer<StreamEvent> reader) {
    AnswerState answers = state.answers();
    long from = Math.max(position, answers.goneThroughPosition());
    AnswerState.Page page = answers.recentAfter(from, (query, epoch) -> true, Integer.MAX_VALUE);
    page.events().forEach(reader);
    return page.throughPosition();
  }

  @Override
  public void write(Changes changes) {
    kept.forEach(
        (table, rows) ->
            changes.forEachPut(table, (key, row) -> rows.put(ByteBuffer.wrap(key), row)));
  }

  @Override
  public Optional<String> writeError() {
    return Optional.empty();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    Map<ByteBuffer, byte[]> rows = kept.get(table);
    if (rows == null) {
      throw unused();
    }
    return rows.get(ByteBuffer.wrap(key));
  }

  @Override
  public void scan(Table table, byte[] first, BiPredicate<byte[], byte[]> visitor) {
    throw unused();
  }

  @Override
  public void checkpointTo(Path target) {
    throw unused();
  }

  @Override
  public void loadCheckpoint(Path source) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("the simulation has no disk");
  }

  @Override
  public void discard() {}
}
