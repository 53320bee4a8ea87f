package org.highwater.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.TimeMemory;

/** Orders commands across the coordinators and applies them to each one's state. */
public interface ReplicatedLog {
  /**
   * Completes with what the state returned, once a majority has the command on disk. Retries across
   * a change of leader until the timeout, so a command may be applied twice, and a failure means
   * that the outcome is unknown.
   */
  CompletableFuture<byte[]> append(byte[] command, Duration timeout);

  /** Completes when this node has applied everything that was committed before the call. */
  CompletableFuture<Void> catchUp(Duration timeout);

  /** Completes with what another member's {@link #answerWith} makes of the request. */
  default CompletableFuture<byte[]> ask(String member, byte[] request, Duration timeout) {
    return CompletableFuture.failedFuture(new IOException("no connection to " + member));
  }

  /** Sets what answers the other members' {@link #ask}. It may block. */
  default void answerWith(UnaryOperator<byte[]> answerer) {}

  /** Whether this node has recovered and caught up since it started. */
  boolean recovered();

  /**
   * Whether it has recovered, is in touch with a majority now, is not far behind, and can get its
   * commands to the leader.
   */
  boolean inTouch();

  /** If this node leads, asks another to. It returns at once, and may be called often. */
  void yieldLead();

  /** If this node leads, asks that voter to. It returns at once, and may have no effect. */
  default void handLeadTo(String voter) {}

  /**
   * From now on, a leader and its followers may fail to hear each other for so long before this
   * node helps to replace the leader, or steps down as one. With 0, the usual timeouts hold. It
   * returns at once, and may be called often.
   */
  default void setPatience(int ms) {}

  /** The leader's name, if one is known. */
  Optional<String> leader();

  /**
   * The id of this node's cluster, as 16 hexadecimal digits. An empty disk has none until it finds
   * one. It never changes once this node has recovered.
   */
  Optional<String> cluster();

  /** The names of the cluster's seats, which never change. Empty while this node takes no part. */
  Set<String> voters();

  /** In words for an operator: what keeps this node from being in touch. Empty if nothing does. */
  Optional<String> waitingFor();

  /** What the switches are to be told of the log's end, and where what they remember goes. */
  default Receipts receipts() {
    return Receipts.NONE;
  }

  /** The revocations that this node exchanges with switches and keeps, in any cluster. */
  default Revocations revocations() {
    return Revocations.none();
  }

  /** What this machine remembers of the time across restarts of the process. */
  default TimeMemory timeMemory() {
    return new TimeMemory();
  }
}
