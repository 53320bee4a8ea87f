package org.highwater.lab.flood;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;

/**
 * A trial's packets, a millisecond at a time: a light background at every switch, two decoys that
 * have just the most that may get no notice, and the floods once they are scheduled.
 */
final class FloodTraffic {

  static final int PACKET_BYTES = 500;

  private static final int TIMES_THRESHOLD = 10;
  private static final int EVERYWHERE = -1;

  /** 198.18.0.0/15 is kept for benchmarks. Its second half has the decoys and the victims. */
  private static final long BACKGROUND = 0xc612_0000L;

  private static final long DECOYS = 0xc613_0000L;
  private static final long VICTIMS = DECOYS + 256;

  /** Takes a packet that a switch is to see. */
  interface Sink {
    /**
     * @param packets those that it stands for: itself, and those that its sampler has passed over
     */
    void take(int device, RecordBatch one, long packets) throws IOException;
  }

  /** One try. */
  record Flood(String victim, long startMs, boolean spread) {}

  /** Evenly spaced packets, of which each is sampled by itself. */
  private final class Stream {
    final long destination;
    final int device;
    final long untilMs;
    final double packetsPerMs;
    long sent;
    long untilNext;
    double dueMs;

    Stream(long destination, int device, long fromMs, long untilMs, double packetsPerSecond) {
      this.destination = destination;
      this.device = device;
      this.untilMs = untilMs;
      packetsPerMs = packetsPerSecond / 1_000;
      dueMs = (double) (fromMs - originMs);
      skip();
    }

    void skip() {
      untilNext = 1 + (long) (random.nextExponential() / -Math.log1p(-1.0 / input.samplingRate));
      dueMs += untilNext / packetsPerMs;
    }

    void sendUntil(long nowMs, Sink sink) throws IOException {
      for (; dueMs < nowMs - originMs + 1 && nowMs < untilMs; skip()) {
        one.size = 0;
        long to = destination == BACKGROUND ? BACKGROUND + random.nextInt(1 << 16) : destination;
        long header = Header.of(false, random.nextInt(1_024, 65_536), 53, 17, 0);
        one.add(nowMs, 0, 0x0a00_0000L + random.nextInt(1 << 24), 0, to, header, 1, PACKET_BYTES);
        sink.take(device == EVERYWHERE ? (int) (sent++ % switches) : device, one, untilNext);
      }
    }
  }

  private final FloodInput input;
  private final int switches;
  private final long originMs;
  private final SplittableRandom random;
  private final SplittableRandom forSchedule;
  private final RecordBatch one = new RecordBatch();
  private final List<Stream> streams = new ArrayList<>();
  private long nextMs;

  /**
   * @param background the packets or samples a second at each switch
   */
  FloodTraffic(FloodInput input, int switches, int background, long fromMs, long seed) {
    this.input = input;
    this.switches = switches;
    originMs = fromMs;
    nextMs = fromMs;
    random = new SplittableRandom(seed);
    forSchedule = random.split();
    double decoyPps = 0.999 * (1 + input.epsilon) * input.thresholdPps;
    streams.add(
        new Stream(
            BACKGROUND,
            EVERYWHERE,
            fromMs,
            Long.MAX_VALUE,
            (double) background * switches * input.samplingRate));
    streams.add(new Stream(DECOYS + 1, EVERYWHERE, fromMs, Long.MAX_VALUE, decoyPps));
    streams.add(new Stream(DECOYS + 2, 0, fromMs, Long.MAX_VALUE, decoyPps));
  }

  static String addressText(long address) {
    return new Prefix(false, 0, address, 32).addressText();
  }

  /**
   * Has a concentrated and a spread flood begin in each of so many epochs, and last until a second
   * before the next one's close. Their moments are stratified: each try has its own part of an
   * epoch, so some always begin just before a close.
   */
  synchronized List<Flood> schedule(long firstEpoch, int tries) {
    List<Flood> floods = new ArrayList<>();
    for (boolean spread : List.of(false, true)) {
      List<Integer> parts = new ArrayList<>(IntStream.range(0, tries).boxed().toList());
      Collections.shuffle(parts, forSchedule);
      for (int i = 0; i < tries; i++) {
        long startMs =
            Epochs.startMs(firstEpoch + i)
                + (long) ((parts.get(i) + forSchedule.nextDouble()) * Epochs.LENGTH_MS / tries);
        long victim = VICTIMS + floods.size();
        streams.add(
            new Stream(
                victim,
                spread ? EVERYWHERE : forSchedule.nextInt(switches),
                startMs,
                Epochs.closeMs(firstEpoch + i + 1) - 1_000,
                (double) TIMES_THRESHOLD * input.thresholdPps));
        floods.add(new Flood(addressText(victim), startMs, spread));
      }
    }
    return floods;
  }

  /** Gives the packets up to this time that it has not given yet, in time order. */
  synchronized void sendUntil(long untilMs, Sink sink) throws IOException {
    for (; nextMs < untilMs; nextMs++) {
      for (Stream stream : streams) {
        stream.sendUntil(nextMs, sink);
      }
    }
  }
}
