package org.highwater.lab.traffic;

import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;

/** One switch's background and planted records, in time order. A batch stays in one epoch. */
final class GeneratedSource implements RecordSource {
  private final Workload workload;
  private final int id;
  private final long lastEpoch;

  private long epoch;
  private boolean entered;

  @SuppressWarnings("NullAway.Init")
  private Background background;

  @SuppressWarnings("NullAway.Init")
  private List<PlantedRecord> planted;

  private long nextIndex;
  private int nextPlanted;

  GeneratedSource(Workload workload, int id, long firstEpoch, long lastEpoch) {
    this.workload = workload;
    this.id = id;
    this.epoch = firstEpoch;
    this.lastEpoch = lastEpoch;
  }

  @Override
  public void read(RecordBatch batch) {
    batch.size = 0;
    if (entered && nextIndex == background.records()) {
      epoch++;
      entered = false;
    }
    if (epoch > lastEpoch) {
      return;
    }
    enter();
    while (!batch.isFull() && nextIndex < background.records()) {
      long plantedAt = positionOf(nextPlanted);
      if (plantedAt <= nextIndex) {
        planted.get(nextPlanted++).addTo(batch, background.timeMs(nextIndex));
      } else {
        int count = (int) Math.min(RecordBatch.CAPACITY - batch.size, plantedAt - nextIndex);
        background.append(batch, nextIndex, count);
        nextIndex += count;
      }
    }
  }

  @Override
  public void skipTo(long unixMs) {
    if (Epochs.at(unixMs) > epoch) {
      epoch = Epochs.at(unixMs);
      entered = false;
    }
    if (Epochs.at(unixMs) == epoch) {
      enter();
      nextIndex = Math.max(nextIndex, background.indexAt(unixMs));
      while (positionOf(nextPlanted) < nextIndex) {
        nextPlanted++;
      }
    }
  }

  @Override
  public void close() {}

  private void enter() {
    if (!entered) {
      background = new Background(workload, id, epoch, background);
      planted = workload.planted(id, epoch);
      nextIndex = 0;
      nextPlanted = 0;
      entered = true;
    }
  }

  /** The background record that a planted one precedes. Each switch has its own phase. */
  private long positionOf(int plantedIndex) {
    long records = background.records();
    if (plantedIndex == planted.size()) {
      return records;
    }
    long phase = (HashRandom.of(id, epoch) >>> 1) % records;
    return (plantedIndex * records + phase) / planted.size();
  }
}
