package org.highwater.lab.switches;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;

/** Generates each epoch from the workload that a file holds when that epoch is first read. */
final class ScriptedSource implements RecordSource {
  private final Path script;
  private final int id;
  private long epoch = Epochs.at(System.currentTimeMillis());
  private RecordSource current;

  ScriptedSource(Path script, int id) {
    this.script = script;
    this.id = id;
    this.current = open();
  }

  @Override
  public void read(RecordBatch batch) {
    current.read(batch);
    // On an idle network nothing else would keep it from reading far ahead of the script.
    if (batch.size == 0 && epoch <= Epochs.at(System.currentTimeMillis())) {
      moveTo(epoch + 1);
      current.read(batch);
    }
  }

  @Override
  public long completeUntilMs(long nowMs) {
    return Epochs.startMs(epoch);
  }

  @Override
  public void skipTo(long unixMs) {
    if (Epochs.at(unixMs) > epoch) {
      moveTo(Epochs.at(unixMs));
    }
  }

  @Override
  public void close() {
    current.close();
  }

  private void moveTo(long later) {
    current.close();
    epoch = later;
    current = open();
  }

  private RecordSource open() {
    try {
      return Workload.parse(Files.readString(script).strip()).source(id, epoch, epoch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
