package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;

/** Makes a workload's records again. A busy switch's epoch is cut into stretches of time. */
record GeneratedReplay(Workload workload) implements Replay {
  private static final int RECORDS_PER_PIECE = 100_000;

  @Override
  public void play(int device, long epoch, Consumer<RecordBatch> consumer) {
    play(device, Epochs.startMs(epoch), Epochs.closeMs(epoch), consumer);
  }

  @Override
  public List<Piece> pieces(int device, long epoch) {
    long count = Math.min(100, 1 + workload.records(device, epoch) / RECORDS_PER_PIECE);
    List<Piece> pieces = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long fromMs = Epochs.startMs(epoch) + (long) Epochs.LENGTH_MS * i / count;
      long untilMs = Epochs.startMs(epoch) + (long) Epochs.LENGTH_MS * (i + 1) / count;
      pieces.add(consumer -> play(device, fromMs, untilMs, consumer));
    }
    return pieces;
  }

  private void play(int device, long fromMs, long untilMs, Consumer<RecordBatch> consumer) {
    RecordSource source = workload.source(device, Epochs.at(fromMs), Epochs.at(fromMs));
    source.skipTo(fromMs);
    RecordBatch batch = new RecordBatch();
    for (source.read(batch); batch.size > 0 && batch.timeMs[0] < untilMs; source.read(batch)) {
      while (batch.timeMs[batch.size - 1] >= untilMs) {
        batch.size--;
      }
      consumer.accept(batch);
    }
  }
}
