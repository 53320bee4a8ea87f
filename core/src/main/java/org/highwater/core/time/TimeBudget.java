package org.highwater.core.time;

import java.util.function.IntSupplier;
import org.highwater.core.time.EpochSchedule.Links;

/**
 * Divides the 3 s between an epoch's close and its deadline, into an {@link EpochSchedule}, and
 * holds the report path's other timers.
 *
 * <p>Switches are awaited until the {@linkplain EpochSchedule#cutoffMs cutoff}. The worst that can
 * follow is a failure just before the merge's answers are committed, which costs either an
 * election, or its detection and a second merge:
 *
 * <pre>
 * cutoff + merge + max(election, suspicion + second merge) + commit &le; 3,000 ms
 * </pre>
 *
 * {@link #mergeCapacity} is the most reports an epoch for which that holds. Over longer round
 * trips, a full uplink's last frames come later than that sum allows, and the cutoff waits for
 * them. Up to 100 ms, the sum then holds for the provisional merge, which starts by the {@linkplain
 * EpochSchedule#fallbackMs fallback}. Beyond that, a failure in an epoch's last second can make it
 * late: see journal/one-schedule.md.
 *
 * @param leastRoundTripMs what is allowed for a round trip, however short the measured ones are
 * @param linkBitsPerSecond of one coordinator's link to the others
 * @param measuredMs the longest round trip between two sites at present
 */
public record TimeBudget(int leastRoundTripMs, long linkBitsPerSecond, IntSupplier measuredMs) {
  public static final TimeBudget DEFAULT = new TimeBudget(40, 2_500_000_000L);

  /** The longest round trip at which the promises hold. */
  public static final int MAX_ROUND_TRIP_MS = 300;

  /** Between two coordinators. */
  public static final int HEARTBEAT_MS = 40;

  /** A home speaks this often to a switch that is waiting for something, such as its plan. */
  public static final int SWITCH_HEARTBEAT_MS = 250;

  /**
   * A home answers a frame or a progress message within this. By then the progress has gone round
   * the coordinators, so one message acknowledges the one and brings the tuning for the other.
   */
  public static final int ANSWER_MS = 350;

  /** A switch sends its home a status at least this often, and a standby one in each epoch. */
  public static final int HOME_STATUS_MS = Epochs.LENGTH_MS / 2;

  /** A pause shorter than this, such as a garbage collection, is no failure. */
  public static final int PAUSE_TOLERANCE_MS = 200;

  /**
   * A peer that has not answered for this long is unreachable, and a switch leaves a home that is
   * so overdue. Unlike one that is only late, it is out of the view even in a general congestion.
   * It is as long as a failover can wait: see journal/suspicion.md.
   */
  public static final int SILENCE_MS = 750;

  /** How long a congested connection may be silent: three backed-off resends and a silence. */
  public static final int CONGESTED_SILENCE_MS = 3 * SILENCE_MS;

  /**
   * In an overload, the log's leader may be unheard for this long before it is replaced. A silence
   * may pass at the leader, and the follower that wakes needs a moment to read what has come.
   */
  public static final int OVERLOADED_ELECTION_MS = SILENCE_MS + PAUSE_TOLERANCE_MS + HEARTBEAT_MS;

  /** A coordinator that was dismissed stays out for this long, and switches avoid it as long. */
  public static final int HOLD_DOWN_MS = 5_000;

  /** How long absent switches are waited for: over twice their longest pause between dials. */
  public static final int SWITCH_WAIT_MS = 5_000;

  /**
   * What a peer or a switch last said is forgotten after this long. One silence passes before a
   * switch leaves its home, and the second lets its new home name it.
   */
  public static final int EXPIRY_MS = 2 * SILENCE_MS;

  /**
   * The upper end of the log's random election timeout; the lower end is the pause tolerance. Ratis
   * looks for a silent leader only once in each timeout, so it can take two to notice one.
   */
  public static final int ELECTION_TIMEOUT_MS = PAUSE_TOLERANCE_MS + HEARTBEAT_MS;

  /**
   * How long a leader that is out of the view tries to transfer the lead, before it leaves the
   * others to an election. On sound links that takes a round trip and a half, and a lost packet
   * costs 200 ms or more.
   */
  public static final int LEAD_TRANSFER_MS = 120;

  /** The pacer's sliding window. A switch plans no more for after the close than fits in one. */
  public static final int UPLINK_WINDOW_MS = 1_060;

  /**
   * Before the {@linkplain EpochSchedule#lastResortMs last resort}, each coordinator has this long
   * to merge the switches that it holds. Its work is sized for a third of that.
   */
  public static final int SOLO_MERGE_MS = 450;

  /** At the last resort, the leader's proposal is this far ahead of the next that may be needed. */
  public static final int LAST_RESORT_TURN_MS = 2 * HEARTBEAT_MS;

  /** The contract's tolerance for clocks. */
  public static final int CLOCK_ERROR_MS = 250;

  /** From the close by a switch's clock until it has built its last frame. */
  static final int SEAL_MS = 100;

  /** Apart from round trips: writing the log, applying it, and a client's read. */
  private static final int COMMIT_MS = 70;

  /** Apart from round trips and scans: computing bounds, and encoding the answers. */
  private static final int ASSEMBLY_MS = 40;

  /** The cutoff leaves at least this much for the scans and the decoding of two merges. */
  private static final int MIN_WORK_MS = 480;

  /** One core's time for one report, measured on an epoch of kestrel on an AMD EPYC. */
  private static final double DECODE_NANOS = 45;

  private static final double SCAN_NANOS = 22;

  /**
   * One core's time to merge the rows of a byte of frames, when the coordinators also take in a
   * storm on shared virtual processors: see journal/merge-ahead.md.
   */
  private static final double LOADED_MERGE_NANOS_PER_BYTE = 10;

  /**
   * A pair takes about 3 bytes of a frame and a sum 6 or more. An epoch of kestrel has 3 to 4 for
   * each report.
   */
  private static final int BYTES_PER_REPORT = 4;

  /** What a paced link gave to reports in the simulation: see journal/deadline.md. */
  private static final double LINK_PART_FOR_REPORTS = 0.8;

  public TimeBudget(int roundTripMs, long linkBitsPerSecond) {
    this(roundTripMs, linkBitsPerSecond, () -> 0);
  }

  /** A budget whose timers follow that measurement. */
  public TimeBudget following(IntSupplier longestRoundTripMs) {
    return new TimeBudget(leastRoundTripMs, linkBitsPerSecond, longestRoundTripMs);
  }

  /** The longest between two coordinators, or a switch and a coordinator. */
  public int roundTripMs() {
    return Math.min(MAX_ROUND_TRIP_MS, Math.max(leastRoundTripMs, measuredMs.getAsInt()));
  }

  /** How long a coordinator may hear nothing from a peer before that link is late. */
  public int suspicionMs() {
    return PAUSE_TOLERANCE_MS + HEARTBEAT_MS + roundTripMs();
  }

  /** How long a switch waits for a home that is in the view: it may answer late, and pause. */
  public int homeSilenceMs() {
    return Math.max(SILENCE_MS, ANSWER_MS + 2 * HEARTBEAT_MS + PAUSE_TOLERANCE_MS + roundTripMs());
  }

  /**
   * From the close until a switch has delivered everything, even if it had to change homes. The
   * pacer's two round trips do not fit beside those of a failover.
   */
  public int deliveryMs() {
    int failoverMs = suspicionMs() + 3 * roundTripMs() / 2;
    return quietDeliveryMs() + UPLINK_WINDOW_MS + failoverMs;
  }

  /** The last bytes of a full window wait for acknowledgements, for up to two round trips. */
  int deliveryWithoutFailoverMs() {
    return quietDeliveryMs() + UPLINK_WINDOW_MS + 2 * roundTripMs();
  }

  private int quietDeliveryMs() {
    return CLOCK_ERROR_MS + SEAL_MS + roundTripMs() / 2;
  }

  /** The schedule of an epoch on ample links. */
  public EpochSchedule schedule() {
    return schedule(Links.AMPLE);
  }

  public EpochSchedule schedule(Links links) {
    int quietMs = quietDeliveryMs() + PAUSE_TOLERANCE_MS;
    int cutoffMs = cutoffMs(links);
    int fullWindowMs = SEAL_MS + UPLINK_WINDOW_MS + roundTripMs() / 2;
    int lastProposalMs = Epochs.DEADLINE_MS - commitMs() - HEARTBEAT_MS;
    return new EpochSchedule(
        quietMs,
        links == Links.AMPLE ? Math.min(fullWindowMs, cutoffMs) : cutoffMs,
        cutoffMs,
        links == Links.AMPLE ? lastMergeMs() : cutoffMs,
        lastProposalMs - 2 * LAST_RESORT_TURN_MS,
        lastProposalMs,
        roundTripMs(),
        messagesMs(),
        commitMs());
  }

  /**
   * The latest moment that leaves time for a failure after it, unless the switches that can be in
   * the answers need longer. It always leaves time for one merge, proposed in the leader's site.
   */
  private int cutoffMs(Links links) {
    int oneMergeMs = messagesMs() + MIN_WORK_MS / 2 + commitMs() - roundTripMs() / 2;
    int neededMs =
        links == Links.OVERFULL
            ? quietDeliveryMs() + PAUSE_TOLERANCE_MS
            : Math.min(deliveryWithoutFailoverMs(), Epochs.DEADLINE_MS - oneMergeMs);
    int lostPacketsMs =
        switch (links) {
          case AMPLE -> 0;
          case PACED -> PAUSE_TOLERANCE_MS;
          case OVERFULL -> 2 * PAUSE_TOLERANCE_MS + 3 * HEARTBEAT_MS;
        };
    return Math.max(neededMs, twoMergeCutoffMs() - lostPacketsMs);
  }

  /** From the close: the latest start of a merge that a failure and a second merge can follow. */
  int twoMergeCutoffMs() {
    int afterCutoffMs = 2 * messagesMs() + suspicionMs() + MIN_WORK_MS + commitMs();
    return Math.min(deliveryMs(), Epochs.DEADLINE_MS - afterCutoffMs);
  }

  /**
   * The cutoff keeps time for a failure's detection and a second merge. After a failure, that goes
   * to switches whose uplinks are full, and that have to send frames again.
   */
  private int lastMergeMs() {
    int reserveMs = suspicionMs() + roundTripMs() + messagesMs();
    return Math.min(lastScanMs(), cutoffMs(Links.AMPLE) + reserveMs);
  }

  /**
   * From the close: an epoch that is still unanswered is copied whole to its standbys. After a
   * failure much later than this, switches could not send it again by the cutoff.
   */
  public int copyAllMs() {
    return schedule().cutoffMs() - SILENCE_MS;
  }

  /** From the close: scans that end later than this make the answers miss the deadline. */
  int lastScanMs() {
    return Epochs.DEADLINE_MS - commitMs() - messagesMs();
  }

  /** The most bytes of frames that a coordinator with so many cores merges alone. */
  public static long soloMergeBytes(int cores) {
    double workMs = SOLO_MERGE_MS / 3.0;
    return (long) (workMs * 1e6 * cores / LOADED_MERGE_NANOS_PER_BYTE);
  }

  /**
   * The most bytes of spare copies that may be unacknowledged on the link to one of so many peers.
   */
  public long spareWindowBytes(int peers) {
    return linkBitsPerSecond / 8_000 * (roundTripMs() + HEARTBEAT_MS) / Math.max(1, peers);
  }

  /** Late frames may arrive at a coordinator at a sixteenth of its link's rate. */
  public long backfillBytesPerMs() {
    return linkBitsPerSecond / 8_000 / 16;
  }

  /**
   * The longest wait for an answer. A merge starts at {@link #twoMergeCutoffMs}, and {@code
   * failures} coordinators are lost: some before the cutoff, and the rest together at the worst
   * moment.
   *
   * @param cores of each coordinator
   */
  public double worstWaitMs(long reports, int coordinators, int cores, int failures) {
    double worstMs = twoMergeCutoffMs() + mergeMs(reports, coordinators, cores, 0) + commitMs();
    for (int early = 0; early < failures; early++) {
      int first = coordinators - early;
      int late = failures - early;
      double secondMs = mergeMs(reports, first - late, cores, (double) late / first);
      double recoveryMs = Math.max(electionMs(), suspicionMs() + secondMs);
      double waitMs =
          twoMergeCutoffMs() + mergeMs(reports, first, cores, 0) + recoveryMs + commitMs();
      worstMs = Math.max(worstMs, waitMs);
    }
    return worstMs;
  }

  /** The most reports an epoch for which {@link #worstWaitMs} is within the deadline. */
  public long mergeCapacity(int coordinators, int cores, int failures) {
    long reports = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      boolean fits =
          worstWaitMs(reports + step, coordinators, cores, failures) <= Epochs.DEADLINE_MS;
      reports += fits ? step : 0;
    }
    return reports;
  }

  /**
   * The most reports an epoch that admission may reserve. Reservations are for {@code headroom}
   * times today's traffic. Today's traffic survives the worst order of failures, and all that is
   * reserved survives those that come before the cutoff.
   */
  public long bookedCapacity(int coordinators, int cores, int failures, double headroom) {
    return Math.min(
        (long) (headroom * mergeCapacity(coordinators, cores, failures)),
        capacityOfOneMerge(coordinators, cores, failures));
  }

  /**
   * The most reports an epoch that the links of the coordinators that survive can take in. Each
   * report arrives at one more coordinator than failures are tolerated.
   */
  public long linkCapacity(int coordinators, int failures) {
    double bytes = LINK_PART_FOR_REPORTS * linkBitsPerSecond / 8_000 * Epochs.LENGTH_MS;
    return (long) (bytes * (coordinators - failures) / (1 + failures) / BYTES_PER_REPORT);
  }

  /** The longest wait if all failures come before the cutoff, so that there is no second merge. */
  double waitAfterEarlyFailuresMs(long reports, int coordinators, int cores, int failures) {
    double spareShare = (double) failures / coordinators;
    return schedule().cutoffMs()
        + mergeMs(reports, coordinators - failures, cores, spareShare)
        + commitMs();
  }

  /**
   * The most reports an epoch for which {@link #waitAfterEarlyFailuresMs} is within the deadline.
   */
  public long capacityOfOneMerge(int coordinators, int cores, int failures) {
    double nanos = SCAN_NANOS + DECODE_NANOS * failures / coordinators;
    return (long)
        ((lastScanMs() - schedule().cutoffMs()) * 1e6 * (coordinators - failures) * cores / nanos);
  }

  /**
   * @param spareShare the part of the reports that must first be decoded from spare copies
   */
  private double mergeMs(long reports, int coordinators, int cores, double spareShare) {
    double nanos = reports * (SCAN_NANOS + spareShare * DECODE_NANOS);
    return messagesMs() + nanos / 1e6 / (coordinators * cores);
  }

  /** A merge that was not asked for ahead passes six messages in a row. */
  private int messagesMs() {
    return 3 * roundTripMs() + ASSEMBLY_MS;
  }

  /**
   * Allows for a failed transfer, for noticing the silence, and then for a pre-vote, a vote and the
   * new leader's first entry.
   */
  int electionMs() {
    return LEAD_TRANSFER_MS + 2 * ELECTION_TIMEOUT_MS + 3 * roundTripMs();
  }

  /** From a proposal until every coordinator can show it. */
  public int commitMs() {
    return COMMIT_MS + 2 * roundTripMs();
  }
}
