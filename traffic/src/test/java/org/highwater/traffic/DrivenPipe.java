package org.highwater.traffic;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A pipe's source, with a writer and a clock that a test drives. Epoch 1 is from 5 to 10 s. */
@Timeout(30)
abstract class DrivenPipe {
  PipedOutputStream writer;
  final List<Row> given = new ArrayList<>();
  volatile long nowMs = 1_000;
  RecordSource source;

  private final AtomicLong timerRounds = new AtomicLong();
  private AtomicLong takenBytes;
  private long writtenBytes;

  @BeforeEach
  void open() throws IOException {
    open(SourceOptions.DEFAULTS);
  }

  void open(SourceOptions options) throws IOException {
    writer = new PipedOutputStream();
    AtomicLong taken = new AtomicLong();
    takenBytes = taken;
    writtenBytes = 0;
    PipedInputStream pipe =
        new PipedInputStream(writer, 1 << 16) {
          private long readBytes;

          @Override
          public void close() {
            // As standard input does, it stays open.
          }

          @Override
          public synchronized int read(byte[] bytes, int offset, int length) throws IOException {
            taken.set(readBytes);
            int read = super.read(bytes, offset, length);
            readBytes += read;
            return read;
          }
        };
    source = new PipeSource("pipe", () -> pipe, options, Integer.MAX_VALUE, new DrivenClock());
  }

  @AfterEach
  void close() throws IOException {
    source.close();
    writer.close();
  }

  void write(byte[]... parts) throws IOException {
    byte[] bytes = Octets.join(parts);
    writtenBytes += bytes.length;
    writer.write(bytes);
    writer.flush();
  }

  /** The timer of piped exports begins each of its rounds by reading the Unix time. */
  private final class DrivenClock implements Clock {
    @Override
    public long unixMs() {
      if (Thread.currentThread().getName().equals("traffic-pipe-timer")) {
        timerRounds.incrementAndGet();
      }
      return nowMs;
    }

    @Override
    public long monotonicMs() {
      return nowMs;
    }
  }

  /** Waits until the reader has dealt with all that was written, and has asked for more. */
  void awaitReader() throws InterruptedException {
    while (takenBytes.get() < writtenBytes) {
      Thread.sleep(1);
    }
  }

  /** Waits until the timer of piped exports has acted on the present time. */
  void awaitTimer() throws InterruptedException {
    for (long before = timerRounds.get(); timerRounds.get() < before + 2; ) {
      Thread.sleep(1);
    }
  }

  void readUntil(BooleanSupplier done) throws InterruptedException {
    for (given.addAll(Row.drain(source)); !done.getAsBoolean(); given.addAll(Row.drain(source))) {
      Thread.sleep(2);
    }
  }

  boolean isSealedWhole(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    boolean passed =
        source.completeUntilMs(nowMs) >= closeMs
            || given.stream().anyMatch(row -> row.timeMs() >= closeMs);
    return passed && source.isSettled(epoch) && source.quality(epoch).complete();
  }
}
