package org.highwater.traffic;

import java.net.InetSocketAddress;
import java.util.Map;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.MiscountedFrames;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.collector.KnownStreams;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.local.LocalProbes;

/** One router's exports, from a feed that other routers may share. */
final class ExportSource implements RecordSource {
  private final ExportFeed feed;
  private final boolean maySample;
  private final Counters counters = new Counters();
  private final CollectorSettings settings;
  private final KnownStreams known;
  private final LocalProbes probes;
  private final Clock clock;
  private volatile Inbox inbox;
  private long lastEpoch;
  private boolean isPolled;

  ExportSource(
      ExportFeed feed,
      CollectorSettings settings,
      KnownStreams known,
      LocalProbes probes,
      Clock clock) {
    this.probes = probes;
    this.known = known;
    this.feed = feed;
    this.settings = settings;
    this.clock = clock;
    maySample = settings.samplingRate() != 1 && settings.maxSamplingRate() > 1;
    inbox = startCollector();
  }

  private Inbox startCollector() {
    Collector started = new Collector(settings, known, counters, clock.unixMs());
    LocalProbes.Observer observer =
        new LocalProbes.Observer() {
          @Override
          public void found(boolean isSoftflowd) {
            started.recognizeProbe(isSoftflowd);
          }

          @Override
          public void lost(Counter why) {
            caughtUp().lostBeforeExport(why, clock.unixMs());
          }

          @Override
          public void miscounted(
              InetSocketAddress sender, Map<MiscountedFrames.Kind, Long> frames) {
            started.miscounted(sender, frames, clock.unixMs());
          }
        };
    started.onNewSender(from -> probes.watch(from, observer));
    Inbox added = new Inbox(started);
    feed.add(added);
    return added;
  }

  private Collector collector() {
    return inbox.collector();
  }

  private Collector caughtUp() {
    Inbox present = inbox;
    present.deliver();
    return present.collector();
  }

  /**
   * Takes IPFIX from a live pipe, whose feed gives a loopback address as the sender.
   *
   * @throws IllegalArgumentException with the line to add, if the options lack a fact
   */
  static ExportSource ofPipe(
      ExportFeed feed,
      SourceOptions options,
      int maxSamplingRate,
      KnownStreams known,
      Clock clock) {
    return new ExportSource(
        feed, ExportSettings.ofPipe(options, maxSamplingRate), known, new LocalProbes(), clock);
  }

  ExportFeed feed() {
    return feed;
  }

  @Override
  public void read(RecordBatch batch) {
    caughtUp().poll(batch);
    if (batch.size == 0 && feed.failure() != null) {
      throw feed.failure();
    }
  }

  @Override
  public void check() {
    if (!isPolled) {
      isPolled = true;
      feed.allAdded();
    }
    inbox.noteReader();
    inbox.deliver();
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public long completeUntilMs(long nowMs) {
    return collector().completeUntilMs();
  }

  @Override
  public boolean rewind() {
    Inbox old = inbox;
    old.deliver();
    inbox = startCollector();
    feed.remove(old);
    return true;
  }

  @Override
  public InputQuality quality(long epoch) {
    lastEpoch = epoch;
    boolean complete = collector().isComplete(epoch);
    return new InputQuality(
        complete,
        complete ? collector().sampling(epoch) : withoutLosses(collector().sampling(epoch)),
        collector().unknownFields(epoch),
        collector().countedLoss(epoch));
  }

  @Override
  public InputQuality qualitySoFar(long epoch) {
    return new InputQuality(
        collector().isSoundSoFar(epoch),
        collector().sampling(epoch),
        collector().unknownFields(epoch),
        collector().countedLoss(epoch));
  }

  @Override
  public String problem() {
    return collector().problem(lastEpoch);
  }

  @Override
  public InputSampling recentSampling() {
    return withoutLosses(collector().sampling(Epochs.at(collector().completeUntilMs())));
  }

  /** Losses that are in no answer must not make admission refuse the whole fleet's queries. */
  private static InputSampling withoutLosses(InputSampling sampling) {
    return sampling.lostPackets() == 0
        ? sampling
        : new InputSampling(sampling.rate(), sampling.largestPacketBytes(), 0, 0);
  }

  @Override
  public int lackingFields() {
    return collector().lackingFields();
  }

  @Override
  public Holding holding() {
    return new Holding(
        collector().delayMs(),
        settings.longestWaitMs(),
        collector().bufferedBytes(),
        collector().bufferLimitBytes());
  }

  @Override
  public HeldTraffic heldTraffic() {
    return collector().heldTraffic();
  }

  @Override
  public boolean maySample() {
    return maySample;
  }

  @Override
  public Map<String, Long> counters() {
    inbox.deliver();
    return counters.snapshot();
  }

  @Override
  public void close() {
    feed.remove(inbox);
    known.flush();
  }
}
