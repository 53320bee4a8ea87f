package org.highwater.consensus.raft;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.time.TimeBudget;

/**
 * Every setting in which the log departs from Ratis's defaults, and why. The sizes and times were
 * chosen by hand, not measured, unless a comment says otherwise.
 */
final class RatisProperties {
  /** By default a deposed leader may not stand for 10 s, even when only it can win. */
  private static final TimeDuration STEP_DOWN_WAIT = TimeDuration.valueOf(500, MILLISECONDS);

  private RatisProperties() {}

  static RaftProperties of(LogDisk disk, RpcType rpc) {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(disk.root().toFile()));
    RaftConfigKeys.Rpc.setType(p, rpc);

    // Narrower than the default of 150 to 300 ms, since VotePolicy breaks ties between candidates.
    // journal/log-elections.md has the measurements.
    Rpc.setTimeoutMin(p, TimeDuration.valueOf(TimeBudget.PAUSE_TOLERANCE_MS, MILLISECONDS));
    Rpc.setTimeoutMax(p, TimeDuration.valueOf(TimeBudget.ELECTION_TIMEOUT_MS, MILLISECONDS));
    // Ratis also deposes a leader that was paused for this long, so followBackoff shortens only the
    // wait that the setting is named for.
    LeaderElection.setLeaderStepDownWaitTime(
        p, TimeDuration.valueOf(TimeBudget.CONGESTED_SILENCE_MS, MILLISECONDS));
    // By default the server closes itself after a freeze of a minute.
    RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(3_650, DAYS));
    // A new member counts toward majorities only when it is nearly level.
    RaftServerConfigKeys.setStagingCatchupGap(p, 100);
    RaftServerConfigKeys.setStagingTimeout(p, TimeDuration.valueOf(10, SECONDS));

    // The other policy takes any error in reading for a torn tail. LogDisk cuts those off itself.
    Log.setCorruptionPolicy(p, Log.CorruptionPolicy.EXCEPTION);
    // Saves a second sync for each commit. The appender announces commits instead.
    Log.setLogMetadataEnabled(p, false);
    // One thread delivers requests, so an entry is in the log before the next vote is judged.
    Log.setAppendEntriesComposeEnabled(p, false);
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(LogDisk.MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(LogDisk.MAX_ENTRY_BYTES + 8));
    Log.Appender.setSnapshotChunkSizeMax(p, SizeInBytes.ONE_MB);
    // The log is purged a segment at a time.
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("2MB"));
    Log.setPreallocatedSize(p, SizeInBytes.ONE_MB);
    Log.setSegmentCacheNumMax(p, 8);
    RaftServerConfigKeys.Write.setByteLimit(p, SizeInBytes.valueOf("256MB"));
    // Retries are never recognised as such: commands may be applied twice.
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, TimeDuration.valueOf(5, SECONDS));

    // By itself Ratis purges only what every node has. LogRetention bounds what a dead one
    // holds up.
    Log.setPurgeGap(p, 1);
    return p;
  }

  /**
   * Has the election timeout follow the backoff. Ratis uses that timeout for a round of voting as
   * well, and has no way to change it while it runs, so this replaces the object that it asks. Call
   * it before the server starts.
   */
  static void followBackoff(
      RaftServer.Division division, ElectionBackoff backoff, IntSupplier roundTripMs)
      throws IOException {
    DivisionProperties fixed = division.properties();
    DivisionProperties growing =
        new DivisionProperties() {
          // Ratis reads the lower end and then the upper, which must not have fallen below it.
          @SuppressWarnings(
              "ThreadLocalUsage") // there is one for each server, which ends with its threads
          private final ThreadLocal<Integer> raisedMs = ThreadLocal.withInitial(() -> 0);

          @Override
          public TimeDuration minRpcTimeout() {
            // A round's length is drawn between the ends, and a short one wastes a term.
            raisedMs.set(
                division.getInfo().isCandidate() ? extraMs() / 2 + roundTripMs.getAsInt() : 0);
            return fixed.minRpcTimeout().add(raisedMs.get(), MILLISECONDS);
          }

          @Override
          public TimeDuration maxRpcTimeout() {
            // A leader that wakes may look at its followers' replies before any has been read.
            int patienceMs = division.getInfo().isLeader() ? backoff.leadersPatienceMs() : 0;
            // A follower hears heartbeats as often at any distance. The others wait for replies.
            int distanceMs = division.getInfo().isFollower() ? 0 : roundTripMs.getAsInt();
            return fixed
                .maxRpcTimeout()
                .add(Math.max(raisedMs.get(), extraMs() + patienceMs + distanceMs), MILLISECONDS);
          }

          private int extraMs() {
            return backoff.extraRoundMs(division.getInfo().getCurrentTerm());
          }

          @Override
          public TimeDuration rpcSleepTime() {
            return fixed.rpcSleepTime();
          }

          @Override
          public TimeDuration rpcSlownessTimeout() {
            return fixed.rpcSlownessTimeout();
          }
        };
    try {
      replace(division, "divisionProperties", growing);
      // Until a node has won, lost or heard a leader, Ratis would use fixed timeouts of its own.
      replace(division, "firstElectionSinceStartup", new AtomicBoolean(false));
      replace(division, "leaderStepDownWaitTime", STEP_DOWN_WAIT);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis keeps its timeouts elsewhere, so this needs a review", e);
    }
  }

  private static void replace(RaftServer.Division division, String name, Object value)
      throws ReflectiveOperationException {
    Field field = division.getClass().getDeclaredField(name);
    field.setAccessible(true);
    field.set(division, value);
  }
}
