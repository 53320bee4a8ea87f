package org.highwater.agent.uplink;

import com.google.protobuf.ByteString;
import java.util.List;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.VolumeDifference;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.RevocationRelay;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Greeting;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/** A switch's connection to one coordinator, and what it last heard from there. */
final class Route {

  /** When an answer is this late, a new connection will heal sooner than TCP's retransmissions. */
  private static final int GIVE_UP_MS = 4_500;

  /**
   * A handshake can take this long when thousands of switches arrive at once. It is a little over
   * the 30 s that a coordinator allows for one.
   */
  private static final int FIRST_WORD_MS = 35_000;

  final String address;

  /** Empty for an address that no coordinator has told the switch. */
  String site = "";

  /** Whether it is the switch's usual home or one of its standbys. */
  boolean isHolder;

  /** Whether the switch stays connected to it: a holder, or the first of a near site. */
  boolean isKept;

  /** The name in the certificate that last answered at the address; empty if none has. */
  @Nullable Identity peer;

  @Nullable Connection connection;
  Greeting greeting = Greeting.getDefaultInstance();
  boolean open;
  boolean heard;
  boolean serving;

  /** Whether it takes frames though it does not serve. */
  boolean storing;

  /** Whether what it stores is of no use until it has caught up. */
  boolean catchingUp;

  /** Since then it has been storing, and caught up. */
  long storingSinceMs;

  long dialedMs;
  long heardMs;

  /** When it should have spoken again: as it has promised, or because it has been asked. */
  long expectedMs;

  /** Since then it has been serving, and the switch has not had to leave it. */
  long healthySinceMs;

  /** The last status that it was sent, and when that and any message last left. */
  SwitchStatus status = SwitchStatus.getDefaultInstance();

  /** The order of the sites that this connection has been told. */
  List<String> toldSites = List.of();

  long statusSentMs;
  long sentMs;

  /** Whether it has yet to answer a probe, and when that left. */
  boolean probePending;

  long probedMs;

  private long wokeMs = Long.MIN_VALUE;
  long neededMs;
  long retryAtMs = Long.MIN_VALUE;
  int failures;

  /** Whether a working connection has just been lost, so that one dial need not wait. */
  boolean retriesAtOnce;

  /** Frames on this connection. */
  long framesSent;

  Credit credit = new Credit();

  /** Each connection that opens gets a new one. */
  RevocationRelay revocations = RevocationRelay.toCoordinator(Revocations.none());

  /** Whether it last said that it may be slow for a reason that another home would not mend. */
  boolean congested;

  /** Whether it last said that it could relieve a slow home. */
  boolean hasRoom;

  /** It wants one in so many of a statistics message's samples; all if this is under 2. */
  int sampleDivisor;

  /** The base of this connection's next difference of tunings. */
  private ByteString volumes = ByteString.EMPTY;

  Route(String address) {
    this.address = address;
  }

  /** Whether it has been probed, and may yet answer in time. */
  boolean isAnswering(long withinMs, long nowMs) {
    return (serving || storing) && probePending && nowMs - probedMs < withinMs;
  }

  /** One that the switch has lately had to leave is no better than a slow home. */
  boolean mayRelieve(long nowMs) {
    return serving && hasRoom && !congested && nowMs - healthySinceMs > TimeBudget.HOLD_DOWN_MS;
  }

  void expectBy(long atMs) {
    expectedMs = Math.min(expectedMs, atMs);
  }

  boolean isWorking(long nowMs) {
    return serving && nowMs - expectedMs < TimeBudget.EXPIRY_MS;
  }

  /**
   * Bytes that are stuck in a silent home's socket must not leave later, on top of the resends. The
   * pacer keeps room for them only if that costs less than the handshake of a new connection.
   */
  void abandon(int stuckBytes, Pacer pacer, long nowMs) {
    if (stuckBytes > Pacer.HANDSHAKE_BYTES) {
      Connection ended = connection;
      disconnect();
      // The resends to the new home need its room at once.
      if (ended != null) {
        pacer.forget(ended, nowMs);
      }
      // Or the next dial would pass for a standby, and no other would be sought.
      failures++;
    } else if (stuckBytes > 0) {
      pacer.withhold(stuckBytes, nowMs, nowMs + GIVE_UP_MS);
    }
    healthySinceMs = nowMs;
  }

  /** Every message of the connection must pass through this, whether it is heeded or not. */
  Downstream withWholeTuning(Downstream said) {
    if (said.getTuningDifference().isEmpty()) {
      return said;
    }
    volumes = VolumeDifference.apply(volumes, said.getTuningDifference());
    // Two encoded messages in a row are read as one that has the fields of both.
    ByteString rest = Tuning.newBuilder().setMeasurements(volumes).build().toByteString();
    return said.toBuilder().setTuning(said.getTuning().concat(rest)).build();
  }

  void hear(Downstream downstream, long nowMs) {
    healthySinceMs = serving ? healthySinceMs : nowMs;
    serving = downstream.getServing();
    storingSinceMs = storing && !catchingUp ? storingSinceMs : nowMs;
    storing = downstream.getStoring();
    catchingUp = downstream.getCatchingUp();
    congested = downstream.getCongested();
    hasRoom = downstream.getHasRoom();
    sampleDivisor = downstream.getSampleDivisor();
    credit.hear(downstream);
    heard = true;
    heardMs = nowMs;
    expectedMs =
        nowMs
            + Math.clamp(
                downstream.getNextWithinMs(), TimeBudget.SWITCH_HEARTBEAT_MS, Epochs.LENGTH_MS);
    failures = 0;
  }

  /** A first attempt that may well succeed, so that there is no need to try another yet. */
  boolean isFirstDialPending(long nowMs) {
    return connection != null && !heard && failures == 0 && nowMs - dialedMs < GIVE_UP_MS;
  }

  /**
   * A coordinator may be heard though it hears nothing, so what it has been asked counts too.
   *
   * @param framesWaitingSinceMs since when it has acknowledged nothing that it owes
   */
  boolean hasTimedOut(long framesWaitingSinceMs, long nowMs) {
    long askedMs = Math.min(framesWaitingSinceMs, probePending ? probedMs : Long.MAX_VALUE);
    long dueMs = congested ? expectedMs : Math.min(expectedMs, Math.max(askedMs, wokeMs));
    return connection != null
        && (heard ? nowMs - dueMs > GIVE_UP_MS : nowMs - dialedMs > FIRST_WORD_MS);
  }

  /** The switch stood still, so the silence until now was its own. */
  void ignoreSilenceUntil(long nowMs) {
    heardMs = nowMs;
    wokeMs = nowMs;
    expectedMs = Math.max(expectedMs, nowMs + TimeBudget.SWITCH_HEARTBEAT_MS);
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    greeting = Greeting.getDefaultInstance();
    open = false;
    heard = false;
    serving = false;
    storing = false;
    probePending = false;
    framesSent = 0;
    volumes = ByteString.EMPTY;
    toldSites = List.of();
    credit = new Credit();
  }

  /** Its name, which is empty before the first connection. */
  String coordinator() {
    return peer == null ? "" : peer.name();
  }
}
