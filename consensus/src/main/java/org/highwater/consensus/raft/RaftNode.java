package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.Optional;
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
    return transferLeadership(TRANSFER_TIMEOUT_MS);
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
    return transferLeadership(TimeBudget.LEAD_TRANSFER_MS)
        .handleAsync((reply, failure) -> stepDown(term))
        .thenCompose(steppedDown -> steppedDown);
  }

  private CompletableFuture<Void> stepDown(long term) {
    if (!server.info().isLeader() || server.info().getCurrentTerm() != term) {
      return CompletableFuture.completedFuture(null);
    }
    try {
      return server
          .transferLeadership(Optional.empty(), TRANSFER_TIMEOUT_MS)
          .thenRun(server.context().links()::reset);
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
