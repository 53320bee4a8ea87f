package org.highwater.traffic.probe;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.MiscountedFrames;
import org.highwater.traffic.capture.MiscountedFrames.Kind;
import org.highwater.traffic.live.OpenEpochs;

/**
 * Puts the {@link MiscountedFrames} of the probes on this host into their epochs' bounds, and knows
 * in which epochs each probe's cards were watched. Its owner guards it.
 */
public final class WatchedProbes {
  /** NetFlow v9 can place a flow so much too late. */
  private static final int FLOW_TIME_ERROR_MS = 1_000;

  /** Chosen, not measured: 50 a second. softflowd is late under about 20. */
  private static final int FEW_FRAMES = 250;

  /** More than are ever open. */
  private static final int MAX_EPOCHS = 120;

  private record Watch(long fromMs, long untilMs) {}

  private final OpenEpochs epochs;
  private final int largestPacketBytes;
  private final boolean exportsFlows;
  private final Map<InetSocketAddress, Watch> bySender = new HashMap<>();
  private final NavigableMap<Long, Long> framesByEpoch = new TreeMap<>();
  private long longerUntilMs = Long.MIN_VALUE;

  public WatchedProbes(OpenEpochs epochs, int largestPacketBytes, boolean exportsFlows) {
    this.epochs = epochs;
    this.largestPacketBytes = largestPacketBytes;
    this.exportsFlows = exportsFlows;
  }

  /** Takes the frames that have passed this sender's cards since the last call for it. */
  public void take(InetSocketAddress sender, Map<Kind, Long> frames, long nowMs) {
    Watch watch = bySender.getOrDefault(sender, new Watch(nowMs, nowMs));
    bySender.put(sender, new Watch(watch.fromMs(), nowMs));
    bySender.values().removeIf(each -> Epochs.at(each.untilMs()) < epochs.first() - 1);

    framesByEpoch.headMap(epochs.first()).clear();
    for (long epoch = Math.max(epochs.first(), Epochs.at(watch.untilMs()));
        epoch <= Math.min(Epochs.at(nowMs), epochs.first() + MAX_EPOCHS);
        epoch++) {
      framesByEpoch.merge(epoch, frames.getOrDefault(Kind.ANY, 0L), Long::sum);
    }

    long fragments = exportsFlows ? frames.getOrDefault(Kind.FRAGMENT, 0L) : 0;
    long skipped = frames.getOrDefault(Kind.SKIPPED, 0L) + fragments;
    InputLoss loss = InputLoss.dropped(skipped, skipped * largestPacketBytes);
    if (fragments > 0) {
      int fields = UnknownFields.PORTS | UnknownFields.TCP_FLAGS | UnknownFields.GUESSED;
      loss = loss.plus(InputLoss.partlyRead(fields, fragments, fragments * largestPacketBytes));
    }
    if (skipped > 0) {
      epochs.declare(Epochs.at(watch.untilMs()), Epochs.at(nowMs), loss);
    }
    if (frames.containsKey(Kind.LONGER)) {
      longerUntilMs = nowMs + FLOW_TIME_ERROR_MS;
    }
  }

  public boolean covers(InetSocketAddress sender, long epoch) {
    Watch watch = bySender.get(sender);
    return watch != null
        && watch.fromMs() <= Epochs.startMs(epoch)
        && watch.untilMs() >= Epochs.closeMs(epoch);
  }

  /**
   * If few frames passed in this epoch, puts them all in its bound, so that it needs no export.
   * False if there were more.
   */
  public boolean boundIfQuiet(long epoch) {
    long frames = framesByEpoch.getOrDefault(epoch, Long.MAX_VALUE);
    if (frames <= FEW_FRAMES) {
      epochs.declare(epoch, epoch, InputLoss.dropped(frames, frames * largestPacketBytes));
    }
    return frames <= FEW_FRAMES;
  }

  /** The most bytes of labels or trailer in each packet of a flow that began at this time. */
  public int extraBytes(long startMs) {
    return startMs <= longerUntilMs ? MiscountedFrames.EXTRA_BYTES : 0;
  }
}
