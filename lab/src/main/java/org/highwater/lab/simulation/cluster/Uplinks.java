package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.agent.Switch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Network;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Watches what switches send: how many bytes in any second, and when a report has arrived whole.
 */
public final class Uplinks implements Network.Tap {
  /** Counted apart from the switch's own pacer: TLS 1.3, and TCP with timestamps at MTU 1500. */
  private static final int HANDSHAKE_BYTES = 3_000;

  private static final int LENGTH_BYTES = 4;

  /**
   * The largest TLS 1.3 record. It and the next three are the sizes of TLS, TCP and IP on Ethernet.
   */
  private static final int RECORD_BYTES = 16_384;

  private static final int RECORD_OVERHEAD = 22;
  private static final int SEGMENT_BYTES = 1_448;
  private static final int SEGMENT_OVERHEAD = 52;

  /** A report whose every frame coordinators have read, the last of them at {@code atMs}. */
  public record Arrival(Host from, long epoch, long planVersion, long atMs) {}

  private record Run(Host from, long incarnation, long epoch) {}

  private record Report(int device, long epoch) {}

  private static final class Received {
    final BitSet sequences = new BitSet();
    final BitSet readLate = new BitSet();
    @Nullable FrameHead sealed;
    boolean whole;
  }

  /** One switch's use of its two budgets. */
  public static final class Use implements Switch.SocketMeter {
    private record Sent(long atMs, int bytes) {}

    private final Deque<Sent> lastSecond = new ArrayDeque<>();
    private long inSecond;
    private long peak;
    private long total;
    private int countersPeak;
    private long messagesExchanged;

    private void add(long nowMs, int bytes) {
      while (!lastSecond.isEmpty() && lastSecond.peek().atMs() < nowMs - 1_000) {
        inSecond -= lastSecond.poll().bytes();
      }
      lastSecond.add(new Sent(nowMs, bytes));
      inSecond += bytes;
      total += bytes;
      peak = Math.max(peak, inSecond);
    }

    @Override
    public long totalBytes() {
      return total;
    }

    @Override
    public long peakBytesPerSecond() {
      return peak;
    }

    /** Those that it has read, and those of its own that coordinators have. */
    public long messagesExchanged() {
      return messagesExchanged;
    }

    /** By the switch's own statistics message. */
    public int countersPeak() {
      return countersPeak;
    }
  }

  public final List<Arrival> arrivals = new ArrayList<>();

  /**
   * When a frame was last read past its deadline for the first time. It may have been read in time
   * too, by a coordinator that then died.
   */
  public long lastLateFrameMs;

  private final Timeline timeline;
  private long coordinatorsSentBytes;
  private final Map<Host, Use> uses = new HashMap<>();
  private final Map<Host, Use> arrived = new HashMap<>();
  private final Map<Connection, Long> incarnations = new HashMap<>();
  private final Map<Connection, FrameFragments> fragments = new HashMap<>();
  private final Map<Report, Long> sealsReadMs = new HashMap<>();
  private final Map<Run, Received> runs = new HashMap<>();

  Uplinks(Timeline timeline) {
    this.timeline = timeline;
  }

  public Use of(Host device) {
    return uses.computeIfAbsent(device, unused -> new Use());
  }

  /** Its messages alone, by when they were read, which is later if they waited in a socket. */
  public Use arrivedFrom(Host device) {
    return arrived.computeIfAbsent(device, unused -> new Use());
  }

  /** From the close until a coordinator first read the switch's seal; 0 if none has. */
  public long sealLateMs(int device, long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    return sealsReadMs.getOrDefault(new Report(device, epoch), closeMs) - closeMs;
  }

  private static boolean isSwitch(Host host) {
    return host.identity().role() == Identity.Role.SWITCH;
  }

  @Override
  public void dialed(Host from) {
    if (isSwitch(from)) {
      of(from).add(timeline.nowMs(), HANDSHAKE_BYTES);
    }
  }

  /** To each other and to switches, before TLS. */
  public long coordinatorsSentBytes() {
    return coordinatorsSentBytes;
  }

  @Override
  public void sent(Host from, byte[] message) {
    if (isSwitch(from)) {
      int plain = LENGTH_BYTES + message.length;
      int encrypted = plain + RECORD_OVERHEAD * (1 + plain / RECORD_BYTES);
      of(from)
          .add(timeline.nowMs(), encrypted + SEGMENT_OVERHEAD * (1 + encrypted / SEGMENT_BYTES));
    } else {
      coordinatorsSentBytes += message.length;
    }
  }

  @Override
  public void read(Host from, Host to, Connection socket, byte[] part) {
    if (isSwitch(from) || isSwitch(to)) {
      of(isSwitch(to) ? to : from).messagesExchanged++;
    }
    if (isSwitch(from)) {
      arrivedFrom(from).add(timeline.nowMs(), part.length);
    }
    byte[] message =
        isSwitch(from)
            ? fragments.computeIfAbsent(socket, unused -> new FrameFragments()).reassemble(part)
            : null;
    if (message != null && Messages.isFrame(message)) {
      readFrame(
          from, to, requireNonNull(incarnations.get(socket)), Frame.fromSwitch(message).head());
    } else if (message != null) {
      Upstream control = Messages.parseControl(message, Upstream.parser());
      if (control.hasStatus()) {
        incarnations.put(socket, control.getStatus().getIncarnation());
      }
      of(from).countersPeak = Math.max(of(from).countersPeak, control.getStats().getCountersPeak());
    }
  }

  private void readFrame(Host from, Host to, long incarnation, FrameHead frame) {
    EpochTrailer seal = frame.seal();
    timeline.tell(
        () ->
            String.format(
                "%s reads frame %d of %s from %s%s",
                to,
                frame.sequence(),
                Timeline.epochLabel(frame.epoch()),
                from,
                seal == null ? "" : seal.isPartial() ? ", which abstains" : ", the seal"));
    if (seal != null) {
      sealsReadMs.putIfAbsent(
          new Report(from.identity().switchId(), frame.epoch()), timeline.nowMs());
    }
    Run run = new Run(from, incarnation, frame.epoch());
    Received received = runs.computeIfAbsent(run, unused -> new Received());
    if (!received.readLate.get(frame.sequence())
        && timeline.nowMs() > Epochs.closeMs(frame.epoch()) + Epochs.DEADLINE_MS) {
      received.readLate.set(frame.sequence());
      lastLateFrameMs = timeline.nowMs();
    }
    received.sequences.set(frame.sequence());
    received.sealed = seal == null || seal.isPartial() ? received.sealed : frame;
    if (!received.whole
        && received.sealed != null
        && received.sequences.nextClearBit(0) > received.sealed.sequence()) {
      received.whole = true;
      long planVersion = requireNonNull(received.sealed.seal()).planVersion();
      arrivals.add(new Arrival(from, frame.epoch(), planVersion, timeline.nowMs()));
    }
  }
}
