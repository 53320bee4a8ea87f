package org.highwater.aggregation.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many bytes a coordinator's link can take in without a standing queue, so that heartbeats and
 * the log are neither delayed nor dropped. It limits nothing until the link has been seen full,
 * which is when every peer's heartbeats stand in a queue, switches' messages are no prompter, and
 * bytes keep arriving. From then on the link is <em>paced</em>: switches send only what they are
 * given credit for.
 *
 * <p>Whenever the link is full, no credit is given until the queue has drained. What arrived
 * meanwhile is the link's rate. Credit resumes a little below that, and probes beyond it along the
 * curve of CUBIC (RFC 9438). A delay that outlasts the arrivals is not a queue of this node's
 * making, and is taken for the path's own. journal/deadline.md has the measurements.
 */
public final class InboundLink {
  private static final Logger LOG = LoggerFactory.getLogger(InboundLink.class);

  /**
   * A link is first taken for full, or for narrower than it was, after so long. The shorter time
   * serves only where it was full before, or each moment of delay would lower the rate further.
   */
  private static final int FIRST_STANDING_MS = 240;

  private static final int STANDING_MS = 80;

  /** Half of the narrowest link that can be configured. Fewer bytes fill no link. */
  private static final int MIN_BYTES_PER_SECOND = 62_500;

  private static final double DECREASE = 0.85;

  /** The rate is back where the link was full after credit has been short for this long. */
  private static final double PLATEAU_MS = 600;

  /** A link that was full only once may not be narrow at all, so its rate doubles in this time. */
  private static final double DOUBLING_MS = 200;

  /** After an epoch without a queue the link may have been widened, and spare copies find out. */
  private static final double COPY_DOUBLING_MS = 500;

  /** Pacing ends when the link has not been full, and credit has not been short, for this long. */
  private static final int CALM_MS = 15_000;

  /** A switch that waits so long for its share of this link would be better off on another. */
  private static final int OVERWHELMING_BACKLOG_MS = 500;

  /** A queue that stands so long is more than a burst, or than pacing would let stand. */
  private static final int HOPELESS_STANDING_MS = 400;

  /** So many different switches must be prompt to show that no queue stands. */
  private static final int WITNESSES = 4;

  /**
   * Among at most so many delayed messages. A queue delays all, so a quarter that are prompt refute
   * it, and in a storm the rest may be late for reasons of their own. Chosen by judgement.
   */
  private static final int MOST_DELAYED = 3 * WITNESSES;

  private final Set<QueueDelay> witnesses = new HashSet<>();
  private final long narrowBytesPerSecond;
  private final RecentBytes received = new RecentBytes();
  private final RecentBytes copies = new RecentBytes();
  private final RecentBytes withoutCredit = new RecentBytes();

  /** How often it has been full since pacing began; 0 while it is not paced. */
  private int timesFull;

  private boolean draining;
  private long drainingPeak;
  private long arrivingMs;
  private long fullBytesPerSecond;

  /** How long credit has been short since the link was last full. */
  private long shortForMs;

  private long copiesShortForMs;
  private long troubledMs;
  private long wantedMs = Long.MIN_VALUE / 2;
  private long copingMs;
  private long queuedMs = Long.MIN_VALUE / 2;
  private long firstWitnessMs;
  private int delayedAmongWitnesses;
  private long switchesPromptMs = Long.MIN_VALUE / 2;
  private boolean needsWitnesses;
  private boolean tooNarrow;
  private boolean isShort;
  private double credit;
  private long tickedMs;

  InboundLink(TimeBudget budget) {
    narrowBytesPerSecond = budget.linkBitsPerSecond() / 8 / 16;
  }

  /** Any message but a spare copy. Unless it was sent on credit, it takes the place of some. */
  public void onReceived(int bytes, boolean onCredit, long now) {
    received.add(bytes, now);
    credit -= onCredit ? 0 : bytes;
    withoutCredit.add(onCredit ? 0 : bytes, now);
  }

  /** Takes a switch's message that says when it was sent. */
  public void onDated(QueueDelay ofSwitch, long sentMs, long now) {
    if (!ofSwitch.isPrompt(sentMs, now)) {
      if (++delayedAmongWitnesses > MOST_DELAYED) {
        witnesses.clear();
      }
    } else if (witnesses.add(ofSwitch) && witnesses.size() == 1) {
      firstWitnessMs = now;
      delayedAmongWitnesses = 0;
    } else if (witnesses.size() == WITNESSES) {
      switchesPromptMs = firstWitnessMs;
      witnesses.clear();
    }
  }

  /** Whether it may soon be taken for full for the first time, unless switches show otherwise. */
  public boolean needsWitnesses() {
    return needsWitnesses;
  }

  void onCopy(int bytes, long now) {
    copies.add(bytes, now);
    onReceived(bytes, false, now);
  }

  /**
   * @param copiesShort whether some peer sends about all the spare copies that it may
   */
  void tick(List<QueueDelay> peers, boolean copiesShort, long now) {
    long elapsedMs = Math.min(TimeBudget.HEARTBEAT_MS, now - tickedMs);
    tickedMs = now;
    long arriving = received.perSecond(now);
    needsWitnesses = !isPaced() && areAllDelayed(peers, now - TimeBudget.HEARTBEAT_MS);
    queuedMs = stands(peers, now - (isPaced() ? 1L : 2L) * STANDING_MS) ? now : queuedMs;
    boolean overwhelmed = isPaced() && now - copingMs > TimeBudget.PAUSE_TOLERANCE_MS;
    tooNarrow =
        (overwhelmed || stands(peers, now - HOPELESS_STANDING_MS))
            && Math.max(arriving, isPaced() ? bytesPerSecond() : 0) < narrowBytesPerSecond;
    boolean isAtKnownRate = isPaced() && arriving > DECREASE * fullBytesPerSecond;
    if (draining) {
      drain(peers, arriving, now);
    } else if (stands(peers, now - (isAtKnownRate ? STANDING_MS : FIRST_STANDING_MS))
        && arriving >= MIN_BYTES_PER_SECOND
        // Copies yield first. They may also be queued at their senders, and not here.
        && 4 * copies.perSecond(now) < arriving
        && (!isPaced() || 2 * arriving > fullBytesPerSecond || isShort)) {
      if (timesFull++ == 0) {
        LOG.info("This node's link is full at {} bytes a second, so switches are paced", arriving);
      }
      draining = true;
      drainingPeak = arriving;
      arrivingMs = now;
    }
    shortForMs += isShort && !draining ? elapsedMs : 0;
    boolean clear = isPaced() && !draining && now - queuedMs > Epochs.LENGTH_MS;
    copiesShortForMs = clear ? copiesShortForMs + (copiesShort ? elapsedMs : 0) : 0;
    if (clear && arriving > 1.5 * bytesPerSecond()) {
      resumeFrom(arriving);
    }
    troubledMs = isShort || draining ? now : troubledMs;
    timesFull = now - troubledMs > CALM_MS ? 0 : timesFull;
    double perMs = bytesPerSecond() / 1e3;
    credit = Math.max(-perMs * RecentBytes.WINDOW_MS, credit + perMs * elapsedMs);
    credit = draining || !isPaced() ? 0 : Math.min(credit, perMs * TimeBudget.HEARTBEAT_MS * 0.75);
  }

  /** Queues at all the peers' own links delay every heartbeat too, but no switch's message. */
  private boolean stands(List<QueueDelay> peers, long sinceMs) {
    return switchesPromptMs < sinceMs && areAllDelayed(peers, sinceMs);
  }

  private static boolean areAllDelayed(List<QueueDelay> peers, long sinceMs) {
    return peers.stream().allMatch(peer -> peer.promptMs() < sinceMs)
        && peers.stream().anyMatch(peer -> peer.standsSince(sinceMs));
  }

  private void drain(List<QueueDelay> peers, long arriving, long now) {
    drainingPeak = Math.max(drainingPeak, arriving);
    arrivingMs = 3 * arriving > drainingPeak ? now : arrivingMs;
    boolean drained =
        peers.stream().anyMatch(peer -> now - peer.promptMs() < TimeBudget.HEARTBEAT_MS);
    if (drained || now - arrivingMs > TimeBudget.CONGESTED_SILENCE_MS) {
      resumeFrom(drainingPeak);
    } else if (now - arrivingMs > STANDING_MS
        && stands(peers, arrivingMs)
        // Where a queue overflows, little arrives too, but heartbeats then come in fits.
        && peers.stream().allMatch(peer -> peer.isSteadyOrGone(now))) {
      peers.forEach(peer -> peer.rebase(now));
      draining = false;
      timesFull--;
    }
  }

  private void resumeFrom(long bytesPerSecond) {
    draining = false;
    fullBytesPerSecond = bytesPerSecond;
    shortForMs = 0;
    copiesShortForMs = 0;
  }

  /** A sixteenth of the configured rate. */
  long narrowBytesPerSecond() {
    return narrowBytesPerSecond;
  }

  public boolean isPaced() {
    return timesFull > 0;
  }

  /** Whether a queue stands on it now. */
  public boolean isFull() {
    return draining;
  }

  /** What it is taken to carry, if it is paced. */
  public long bytesPerSecond() {
    if (draining && timesFull == 1) {
      return drainingPeak;
    }
    double factor =
        timesFull == 1
            ? DECREASE * Math.pow(2, shortForMs / DOUBLING_MS)
            : 1 + (1 - DECREASE) * Math.pow(shortForMs / PLATEAU_MS - 1, 3);
    return (long) Math.min(1e12, Math.max(MIN_BYTES_PER_SECOND, fullBytesPerSecond * factor));
  }

  /** What heartbeats and the like leave of that. Copies yield, and a burst takes half at most. */
  public long bytesPerSecondForCredit() {
    long taken = withoutCredit.perSecond(tickedMs) - copies.perSecond(tickedMs);
    return bytesPerSecond() - Math.min(bytesPerSecond() / 2, taken);
  }

  /** The bytes that switches may be given credit for now; it may be negative. */
  public long credit() {
    return (long) credit;
  }

  /**
   * Takes the outcome of a round of giving credit.
   *
   * @param ranShort whether some switch would have been given more
   * @param withheld whether none was given, however much was left
   * @param backlogBytes what the switches have waiting that can still be on time
   */
  public void onGranted(
      long bytes, boolean ranShort, boolean withheld, long backlogBytes, long now) {
    credit -= bytes;
    isShort = ranShort && !withheld;
    wantedMs = ranShort || withheld ? now : wantedMs;
    boolean coping = backlogBytes * 1_000 <= bytesPerSecond() * OVERWHELMING_BACKLOG_MS;
    copingMs = coping ? now : copingMs;
  }

  /** Whether a queue has stood on it so lately that a silence may have begun with a drop. */
  boolean mayHaveDropped(long now) {
    return now - queuedMs < TimeBudget.SILENCE_MS;
  }

  boolean hasQueuedSince(long sinceMs) {
    return queuedMs >= sinceMs;
  }

  /** Whether it is paced, or a queue has lately stood on it. */
  boolean isCrowded(long now) {
    return isPaced() || now - queuedMs < TimeBudget.HOLD_DOWN_MS;
  }

  /**
   * Whether it cannot take what is sent to it, although that is under a sixteenth of its configured
   * rate. That is a fault, unless the other coordinators' links are no better.
   */
  boolean isTooNarrow() {
    return tooNarrow;
  }

  /** What is left for all spare copies. They get nothing while a switch is short of credit. */
  long copyBytesPerSecond(long now) {
    if (!isPaced()) {
      return CopyRate.UNLIMITED;
    }
    double share = 2.0 / 3 * Math.pow(2, copiesShortForMs / COPY_DOUBLING_MS);
    return draining || now - wantedMs < RecentBytes.WINDOW_MS
        ? 0
        : (long) Math.min(1e12, share * bytesPerSecond());
  }
}
