package org.highwater.lab.traffic;

import org.highwater.core.flow.RecordBatch;

/** An IPv4 record that an event adds. Both addresses lie where no other traffic does. */
public record PlantedRecord(int src, int dst, long header, long packets, long bytes) {
  public void addTo(RecordBatch batch, long timeMs) {
    batch.add(timeMs, 0, src & 0xffff_ffffL, 0, dst & 0xffff_ffffL, header, packets, bytes);
  }
}
