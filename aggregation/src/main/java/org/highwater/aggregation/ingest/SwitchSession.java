package org.highwater.aggregation.ingest;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import org.highwater.aggregation.cluster.QueueDelay;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.RevocationRelay;
import org.highwater.wire.message.CreditRequest;
import org.highwater.wire.message.EarlyTuning;
import org.highwater.wire.message.Greeting;
import org.highwater.wire.message.HeardIncarnation;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/** One switch's connection to this coordinator. */
final class SwitchSession {

  final Connection connection;
  final Identity identity;
  final int device;

  /** Null unless the switch speaks only the first wire version. */
  final @Nullable EarlierNeeds earlierNeeds;

  /** Null until the switch has said who it is. */
  @Nullable SwitchStatus status;

  /** As its statistics last named it. */
  String version = "unknown";

  /** In the list of all sessions. */
  int place;

  long heardMs;
  long clockOffsetMs;

  /** Of its latest statuses, how many in a row have shown it too far behind to make a cutoff. */
  private int statusesBehind = 1;

  /** The deadline of the last epoch at whose close it was behind. */
  private long missedUntilMs = Long.MIN_VALUE;

  /** The voters' time when its last status arrived; 0 if that was not known. */
  long statusVotersMs;

  /** Its clock less this node's monotonic one, which holds though the cluster's time steps. */
  long unixLessMonotonicMs;

  /** The offset that the other coordinators were last told, and when. */
  long toldClockOffsetMs;

  long clockToldMs = Long.MIN_VALUE / 2;

  /** When it was last spoken to, when it is to be next, and when its progress is to be answered. */
  long spokeMs = Long.MIN_VALUE / 2;

  long dueMs;
  long tuningDueMs = Long.MIN_VALUE;
  long planVersion;
  long planBaseVersion;
  long planWholeThroughEpoch;
  final PrefixListSender.Sent listsSent = new PrefixListSender.Sent();

  /** Whether it has been asked for a status, and whether that one asked for a list. */
  boolean owesStatus;

  boolean wantsNewList;
  long newQueryMs = Long.MIN_VALUE / 2;
  List<Member> toldCoordinators = List.of();
  int toldRoundTripMs;

  long answeredMs = Long.MIN_VALUE / 2;

  /**
   * Its latest request for credit, all that it has been given, and when its uplink has used that.
   */
  CreditRequest request = CreditRequest.getDefaultInstance();

  long credit;
  long creditUsedMs = Long.MIN_VALUE;

  /** When its incarnation began, by this node's monotonic clock. */
  long beganMs;

  /** The last epoch of which it is known to have no whole report; 0 if none. */
  long incompleteEpoch;

  /** As of its last status. */
  boolean hasRival;

  /** The other processes that have run beside this one, until the switch has been told of them. */
  List<HeardIncarnation> untoldRivals = List.of();

  /** The sum of the times at which those last spoke, which changes with any news of them. */
  long rivalsSpokeSumMs;

  /** The measurements of the last tuning that it was sent as a difference. */
  ByteString toldVolumes = ByteString.EMPTY;

  boolean toldPaced;
  boolean toldServing;
  Receipt toldReceipt = Receipt.NONE;
  List<Receipt> shownReceipts = List.of();
  RevocationRelay revocations = RevocationRelay.toSwitch(Revocations.none());
  EarlyTuning toldEarlyTuning = EarlyTuning.getDefaultInstance();
  Greeting toldGreeting = Greeting.getDefaultInstance();
  List<String> toldExcluded = List.of();

  /** Of its late backlog, what it has not been given credit for. */
  long lateBytes;

  final QueueDelay delay = new QueueDelay();
  final FrameFragments fragments = new FrameFragments();
  long framesReceived;
  int unacknowledgedBytes;

  /** When some of its frames were last acknowledged. */
  long acknowledgedMs = Long.MIN_VALUE / 2;

  SwitchSession(Connection connection, Identity identity, long nowMs) {
    this.connection = connection;
    this.identity = identity;
    device = identity.switchId();
    earlierNeeds = connection.wireVersion() == WireVersion.FIRST ? new EarlierNeeds() : null;
    heardMs = nowMs;
    dueMs = nowMs;
  }

  void dueBy(long atMs) {
    dueMs = Math.min(dueMs, atMs);
  }

  /** Whether it has spoken as lately as a working switch would have. */
  boolean isHeard(long nowMs) {
    return nowMs < heardUntilMs();
  }

  long heardUntilMs() {
    return heardMs
        + (isHome() ? TimeBudget.HOME_STATUS_MS : Epochs.LENGTH_MS)
        + TimeBudget.SILENCE_MS;
  }

  /**
   * @param lagMs how far its measuring is behind the cluster's time
   */
  void noteLag(long lagMs, int cutoffMs, long clusterMs) {
    if (!keepsUp()) {
      missedUntilMs =
          heardMs + Epochs.startMs(Epochs.at(clusterMs)) + Epochs.DEADLINE_MS - clusterMs;
    }
    statusesBehind = lagMs < cutoffMs ? 0 : Math.min(2, statusesBehind + 1);
  }

  /** One status says too little, since a switch that was only paused catches up at once. */
  boolean keepsUp() {
    return statusesBehind < 2;
  }

  /**
   * Until then first answers do not wait for it. One that catches up after a close is awaited again
   * only for the next: it has an uplink's backlog too, and the merge has begun without it.
   */
  long behindUntilMs() {
    return keepsUp() ? missedUntilMs : heardUntilMs();
  }

  /** Whether it is still sending a backlog that reaches back to this epoch. */
  boolean owesReportOf(long epoch) {
    long oldest = status == null ? 0 : status.getOldestUndeliveredEpoch();
    return oldest > 0 && oldest <= epoch;
  }

  /**
   * By its last status, the first epoch of which it has or will have a report that the view lacks.
   */
  long firstUndelivered() {
    SwitchStatus last = requireNonNull(status);
    long timely = Epochs.at(last.getUnixMs() - Epochs.DEADLINE_MS);
    long stated =
        earlier(earlier(timely, last.getUnsealedEpoch()), last.getOldestUndeliveredEpoch());
    return earlierNeeds == null ? stated : earlier(stated, earlierNeeds.oldestDropped());
  }

  /** The same for a report that no answer has. */
  long firstUnanswered() {
    return earlier(firstUndelivered(), requireNonNull(status).getOldestUnansweredEpoch());
  }

  private static long earlier(long epoch, long statedOrZero) {
    return statedOrZero > 0 ? Math.min(epoch, statedOrZero) : epoch;
  }

  boolean isHome() {
    return status != null && status.getHome();
  }
}
