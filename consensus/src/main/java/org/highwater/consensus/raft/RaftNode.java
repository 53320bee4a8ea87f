package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.time.TimeBudget;

/**
 * This coordinator's part in Raft, from one start of the server to its first failure. It puts the
 * Ratis server together with the transport and the rules for votes, and it gives up the lead when
 * asked. None of the parts refers back to it.
 */
public final class RaftNode implements AutoCloseable {
  /** Ratis refuses appends during a transfer, so one may take about as long as an election. */
  private static final int TRANSFER_TIMEOUT_MS = 700;

  private final RatisServer server;
  private final RatisStateMachine stateMachine;
  private final VotePolicy votes;
  private final QuorumContact contact;
  private final FollowerTracker followers;
  private final RaftRequestDispatcher dispatcher;

  /**
   * @param minLog until it is lowered, this node helps to elect only a log that reaches it
   * @param members whom to know if the disk names nobody
   * @param mayCall by name, whether a peer may be sent anything now
   */
  public RaftNode(
      NodeContext context, LogPosition minLog, RaftMembers members, Predicate<String> mayCall)
      throws IOException {
    server = new RatisServer(context, mayCall);
    stateMachine =
        new RatisStateMachine(
            context.replica(), context.disk(), context.mark(), context.revoked(), server::fail);
    votes = new VotePolicy(server.name(), minLog, context.clock());
    votes.backoff().onStart(context.disk().syncAllowanceMs());
    contact = new QuorumContact(context.replica()::applied, context.clock());
    followers = new FollowerTracker(server, contact);
    RaftTransport transport = new RaftTransport(server, votes, followers);
    dispatcher =
        new RaftRequestDispatcher(server, stateMachine, transport, votes, contact, followers);
    server.start(
        members, stateMachine, transport.getRpcType(), transport.asParameters(), votes.backoff());
  }

  /** Calls a coordinator's log, which may be this one. */
  public CompletableFuture<byte[]> call(String peer, MessageKind kind, byte[] body) {
    return peer.equals(server.name())
        ? dispatcher.serve(kind, body)
        : server.callPeer(peer, kind, body);
  }

  /** If this node leads, has the most up-to-date follower take over (Ongaro's thesis, 3.10). */
  public CompletableFuture<?> transferLeadership() throws IOException {
    return transferLeadership(TRANSFER_TIMEOUT_MS + 2 * roundTripMs());
  }

  /** Has that follower take over, if it has answered lately. */
  public CompletableFuture<?> transferLeadershipTo(String voter) throws IOException {
    return followers.isResponsive(voter)
        ? server.transferLeadership(Optional.of(voter), TRANSFER_TIMEOUT_MS + 2 * roundTripMs())
        : CompletableFuture.completedFuture(null);
  }

  private int roundTripMs() {
    return server.context().links().longestRoundTripMs();
  }

  /**
   * Gives up the lead without relying on this node's links, which may be what is wrong with it. Its
   * heartbeats stop at once, so the followers' election timers run while it tries a transfer. If
   * that has not succeeded soon, it steps down and resets its links, since each request that TCP
   * sent again would put the election off.
   */
  public CompletableFuture<?> resign() throws IOException {
    long term = server.info().getCurrentTerm();
    votes.onResigned(term);
    // A successor that is cut off with this node would raise its term without a pre-vote, and
    // depose the majority's leader when the cut ends.
    CompletableFuture<?> transfer =
        followers.hearsMajority(term)
            ? transferLeadership(TimeBudget.LEAD_TRANSFER_MS)
            : CompletableFuture.completedFuture(null);
    return transfer
        .handleAsync((reply, failure) -> stepDown(term))
        .thenCompose(steppedDown -> steppedDown)
        .thenAccept(
            steppedDown -> {
              if (steppedDown) {
                server.context().links().reset();
              }
            });
  }

  /** Returns whether this node still led in that term. It may stand again at once. */
  public CompletableFuture<Boolean> stepDown(long term) {
    if (!server.info().isLeader() || server.info().getCurrentTerm() != term) {
      return CompletableFuture.completedFuture(false);
    }
    try {
      return server
          .transferLeadership(Optional.empty(), TRANSFER_TIMEOUT_MS)
          .thenApply(reply -> true);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<?> transferLeadership(int timeoutMs) throws IOException {
    Optional<String> successor = followers.successor().map(FollowerTracker.Follower::name);
    if (!server.info().isLeader() || successor.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // Until it has applied its first entry, Ratis lets a leader step down but name no successor.
    return server.transferLeadership(
        server.info().isLeaderReady() ? successor : Optional.empty(), timeoutMs);
  }

  /** A node's part in its term. */
  public enum Role {
    FOLLOWER,
    CANDIDATE,
    /** It leads, but has not yet applied its first entry. */
    ELECTED,
    LEADER
  }

  /**
   * How far this server has come in each kind of work.
   *
   * @param savedTerm the term that is on its disk
   * @param quorumNanos the latest moment at which a majority accepted it as leader
   * @param successorIndex the last entry of the voter best placed to lead instead, if there is one
   * @param patienceMs how much longer everything may take, in an overload
   * @param allowanceMs the same, with what distance, slow disks and failed elections add
   */
  public record Progress(
      Role role,
      long term,
      long savedTerm,
      long votesAsked,
      long quorumNanos,
      long appended,
      long synced,
      long committed,
      long applied,
      OptionalLong successorIndex,
      int patienceMs,
      int allowanceMs) {}

  /** Touches no file, and does not take the server's lock. Empty once the server has closed. */
  public Optional<Progress> progress() {
    long term = server.info().getCurrentTerm();
    try {
      return Optional.of(
          new Progress(
              role(),
              term,
              server.savedTerm(),
              votes.asked(),
              followers.quorumNanos(term),
              server.log().getNextIndex() - 1,
              server.log().getFlushIndex(),
              server.commitIndex(),
              server.info().getLastAppliedIndex(),
              followers.successor().stream().mapToLong(FollowerTracker.Follower::matchIndex).max(),
              votes.patienceMs(),
              votes.backoff().allowanceMs(server.context().clock().monotonicMs()) + roundTripMs()));
    } catch (IllegalStateException closed) {
      return Optional.empty();
    }
  }

  private Role role() {
    if (server.info().isLeader()) {
      return server.info().isLeaderReady() ? Role.LEADER : Role.ELECTED;
    }
    return server.info().isCandidate() ? Role.CANDIDATE : Role.FOLLOWER;
  }

  /** A snapshot that was refused for lack of room, and the free bytes that it needs. */
  public record Shortage(LogPosition snapshot, long bytes) {}

  /** The last refusal since the previous call. The leader offers its snapshot again and again. */
  public Optional<Shortage> takeShortage() {
    return dispatcher.takeShortage();
  }

  public RatisServer server() {
    return server;
  }

  public RatisStateMachine stateMachine() {
    return stateMachine;
  }

  public VotePolicy votes() {
    return votes;
  }

  public QuorumContact contact() {
    return contact;
  }

  public FollowerTracker followers() {
    return followers;
  }

  @Override
  public void close() throws IOException {
    dispatcher.close();
    server.close();
    followers.review();
  }
}
