package org.highwater.lab.micro;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;

/**
 * A live link that repeats one epoch of packets from memory, so that generating them is no part of
 * a switch's time. A packet takes 24 bytes outside the heap, and 40 more if it is IPv6.
 */
final class StoredEpoch implements RecordSource {
  private static final int ROWS = RecordBatch.CAPACITY;
  private static final int V6_WORDS = 5;
  private static final int CHUNK_WORDS = 1 << 22;

  /** A batch is a word with its time and sizes, three columns, and then its IPv6 addresses. */
  private final long[] words = new long[(3 + V6_WORDS) * ROWS];

  private final List<MemorySegment> chunks = new ArrayList<>();
  private long packets;
  private long epoch;
  private int chunk;
  private long place = CHUNK_WORDS;

  StoredEpoch(RecordSource oneEpoch, long firstEpoch) {
    RecordBatch batch = new RecordBatch();
    for (oneEpoch.read(batch); batch.size > 0; oneEpoch.read(batch)) {
      store(batch);
      packets += batch.size;
    }
    epoch = firstEpoch;
    place = 0;
  }

  private void store(RecordBatch batch) {
    int end = 3 * ROWS;
    for (int row = 0; row < batch.size; row++) {
      words[row] = batch.header[row];
      words[ROWS + row] = batch.srcLow[row] << 32 | batch.dstLow[row];
      words[2 * ROWS + row] = batch.packets[row] << 32 | Math.toIntExact(batch.bytes[row]);
      if (Header.isV6(batch.header[row])) {
        words[end++] = row;
        words[end++] = batch.srcHigh[row];
        words[end++] = batch.srcLow[row];
        words[end++] = batch.dstHigh[row];
        words[end++] = batch.dstLow[row];
      }
    }
    if (place + end + 1 >= CHUNK_WORDS) {
      chunks.add(Arena.global().allocate(JAVA_LONG, CHUNK_WORDS));
      place = 0;
    }
    long elapsedMs = batch.timeMs[0] % Epochs.LENGTH_MS;
    chunks.getLast().setAtIndex(JAVA_LONG, place++, elapsedMs << 32 | end << 16 | batch.size);
    MemorySegment.copy(words, 0, chunks.getLast(), JAVA_LONG, Long.BYTES * place, end);
    place += end;
  }

  long packets() {
    return packets;
  }

  /** The time of the next batch. */
  long nextMs() {
    if (chunks.get(chunk).getAtIndex(JAVA_LONG, place) == 0) {
      chunk = (chunk + 1) % chunks.size();
      epoch += chunk == 0 ? 1 : 0;
      place = 0;
    }
    return Epochs.startMs(epoch) + (chunks.get(chunk).getAtIndex(JAVA_LONG, place) >>> 32);
  }

  @Override
  public void read(RecordBatch batch) {
    Arrays.fill(batch.timeMs, nextMs());
    long head = chunks.get(chunk).getAtIndex(JAVA_LONG, place++);
    int end = (int) head >>> 16;
    MemorySegment.copy(chunks.get(chunk), JAVA_LONG, Long.BYTES * place, words, 0, end);
    place += end;
    batch.size = (int) head & 0xffff;
    Arrays.fill(batch.srcHigh, 0);
    Arrays.fill(batch.dstHigh, 0);
    System.arraycopy(words, 0, batch.header, 0, ROWS);
    split(ROWS, batch.srcLow, batch.dstLow);
    split(2 * ROWS, batch.packets, batch.bytes);
    for (int at = 3 * ROWS; at < end; at += V6_WORDS) {
      int row = (int) words[at];
      batch.srcHigh[row] = words[at + 1];
      batch.srcLow[row] = words[at + 2];
      batch.dstHigh[row] = words[at + 3];
      batch.dstLow[row] = words[at + 4];
    }
  }

  private void split(int from, long[] highs, long[] lows) {
    System.arraycopy(words, from, lows, 0, ROWS);
    for (int row = 0; row < ROWS; row++) {
      long both = lows[row];
      highs[row] = both >>> 32;
      lows[row] = both & 0xffff_ffffL;
    }
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public void close() {}
}
