package org.highwater.consensus.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other coordinators for their status, and answers them. Polls also spread revocations,
 * and find the nodes whose logs have parted from this one's. Safe for any thread.
 */
final class Polls {
  private static final Logger LOG = LoggerFactory.getLogger(Polls.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * A node that has not replied by then counts as absent. Chosen by hand: over three round trips of
   * 120 ms.
   */
  private static final int TIMEOUT_MS = 400;

  /**
   * A roll call may need every answer, and each node first syncs the runs that it has just heard
   * of. One that is down or frozen fails sooner, with its connection. Chosen by hand.
   */
  private static final int ROLL_CALL_TIMEOUT_MS = 3_000;

  /** A node that serves polls at least three times in this. Chosen by hand. */
  private static final int CALLED_FOR_MS = 5_000;

  /** What this node said, and the replies that it may believe. */
  record Poll(NodeStatus self, List<NodeStatus> replies) {
    /** The names of the other members of this node's cluster that pass the test. */
    Set<String> members(Predicate<NodeStatus> test) {
      return replies.stream()
          .filter(one -> one.cluster().equals(self.cluster()) && test.test(one))
          .map(NodeStatus::name)
          .collect(Collectors.toSet());
    }
  }

  /** A request, or its reply. */
  private record Said(
      NodeStatus status,
      List<String> revocations,
      Trail.@Nullable Claim applied,
      Set<String> apart) {}

  private final NodeContext context;
  private final Recovery recovery;
  private final Supplier<Optional<DiskContents>> held;

  /** Those whose last word contradicted what this node has applied. */
  private final Set<String> contradicting = ConcurrentHashMap.newKeySet();

  /** Those that last said the same of this node. Often only the one that is further on can tell. */
  private final Set<String> contradicted = ConcurrentHashMap.newKeySet();

  /** By name, what each node said of itself when it last polled this one. */
  private final Map<String, NodeStatus> callers = new ConcurrentHashMap<>();

  private volatile long calledUntilMs = Long.MIN_VALUE;

  /**
   * @param held gives what this node's log holds now, if that is known
   */
  Polls(NodeContext context, Recovery recovery, Supplier<Optional<DiskContents>> held) {
    this.context = context;
    this.recovery = recovery;
    this.held = held;
  }

  /** Sends the requests. The result completes when each has been answered or given up. */
  CompletableFuture<Poll> start() throws IOException {
    Said own = say();
    byte[] request = JSON.writeValueAsBytes(own);
    Links links = context.links();
    int timeoutMs =
        recovery.isAdmitted() ? TIMEOUT_MS + links.longestRoundTripMs() : ROLL_CALL_TIMEOUT_MS;
    Map<Identity, CompletableFuture<byte[]>> calls = new HashMap<>();
    for (String name : links.names()) {
      links
          .lastMet(name)
          .ifPresent(
              peer ->
                  calls.put(
                      peer,
                      links
                          .call(name, MessageKind.STATUS, own.status().run(), request)
                          .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
                          .exceptionally(absent -> new byte[0])));
    }
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(done -> new Poll(own.status(), believed(calls)));
  }

  private List<NodeStatus> believed(Map<Identity, CompletableFuture<byte[]>> calls) {
    Map<Identity, Said> replies = new HashMap<>();
    calls.forEach(
        (peer, call) -> hear(peer.name(), call.join()).ifPresent(said -> replies.put(peer, said)));
    Revocations revoked = context.revoked().all();
    replies.keySet().removeIf(peer -> revoked.contains(peer.serial()) || isApartFrom(peer.name()));
    return replies.values().stream()
        .map(Said::status)
        .sorted(Comparator.comparing(NodeStatus::name))
        .toList();
  }

  /** It may wait for the disk. */
  byte[] answer(String peer, byte[] request) throws IOException {
    Said said = hear(peer, request).orElseThrow(() -> new IOException("not a poll by " + peer));
    callers.put(peer, said.status());
    if (said.status().stage() == NodeStatus.Stage.CAUGHT_UP) {
      calledUntilMs = context.clock().monotonicMs() + CALLED_FOR_MS;
    }
    recovery.onPolledBy(peer);
    return JSON.writeValueAsBytes(say());
  }

  /** Whether a node that is caught up has lately looked for this one here. */
  boolean isCalled() {
    return context.clock().monotonicMs() < calledUntilMs;
  }

  /** The nodes that have polled this one, which need not know their addresses. */
  List<NodeStatus> callers() {
    return List.copyOf(callers.values());
  }

  /**
   * Each of two logs that have parted may be the only copy of what it has saved, so both are kept.
   */
  boolean isApartFrom(String peer) {
    return contradicting.contains(peer) || contradicted.contains(peer);
  }

  private Said say() throws IOException {
    ClusterIdentity cluster = context.seats().cluster();
    Trail.Claim claim = context.replica().trail().claim().orElse(null);
    LogPosition applied = claim == null ? LogPosition.NONE : claim.last().position();
    DiskContents log = held.get().orElseThrow(() -> new IOException("still checking its disk"));
    NodeStatus status = recovery.status(log, applied, context.bootstrap().forming());
    if (!status.cluster().equals(cluster)) {
      throw new IOException("just entering another cluster");
    }
    List<String> revocations =
        context.revoked().all().signed().list().stream().map(Revocation::line).toList();
    return new Said(status, revocations, claim, Set.copyOf(contradicting));
  }

  private Optional<Said> hear(String peer, byte[] bytes) {
    Said said;
    try {
      said = JSON.readValue(bytes, Said.class);
    } catch (IOException absentOrMalformed) {
      return Optional.empty();
    }
    // A node speaks only under the name in its certificate.
    if (!said.status().name().equals(peer)) {
      return Optional.empty();
    }
    ClusterIdentity cluster = context.seats().cluster();
    boolean isMember = cluster.id() != 0 && said.status().cluster().equals(cluster);
    if (isMember) {
      context.seats().learn(said.status().table());
    }
    context
        .revoked()
        .all()
        .learn(
            said.revocations().stream()
                .flatMap(line -> Revocation.parseSigned(line).stream())
                .toList());
    boolean wasApart = isApartFrom(peer);
    Trail.Claim claim = said.applied();
    set(
        contradicting,
        peer,
        isMember && claim != null && context.replica().trail().contradicts(claim));
    set(contradicted, peer, isMember && said.apart().contains(context.settings().name()));
    if (isApartFrom(peer) && !wasApart) {
      LOG.error(
          "{} has saved other entries than this node, so one of the two went on from old disks. They stay apart until an operator decides: see the runbook",
          peer);
    }
    return Optional.of(said);
  }

  private static void set(Set<String> names, String name, boolean isIn) {
    if (isIn) {
      names.add(name);
    } else {
      names.remove(name);
    }
  }
}
