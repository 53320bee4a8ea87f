package org.highwater.core.catalog;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.TimeMemory;
import org.jspecify.annotations.Nullable;

/**
 * What the report path needs of the replicated state: the plan, which answers exist, and a way to
 * propose more. Safe for any thread; reads are from memory and cheap.
 */
public interface AnswerLog {
  /** The newest revision of one answer. Of a window, the contributors are its last epoch's. */
  record Published(int revision, DeviceSet contributors) {}

  /** Its voters are those that the log has now, which an administrator may have asked to change. */
  Catalog catalog();

  /** Whether this node has caught up since it started, so that the reads here are recent. */
  boolean caughtUp();

  /**
   * Whether it is in contact with a majority of the voters now, so that it has missed no change.
   */
  boolean inTouch();

  /** Earlier epochs are finished, and take no more answers. It is 0 before the first query. */
  default long finalizedBelowEpoch() {
    return 0;
  }

  /** Earlier epochs take no more answers of a query that keeps a series. */
  default long settledBelowEpoch() {
    return finalizedBelowEpoch();
  }

  /** Whether an answer that this query has for an unfinished epoch can get a revision. */
  default boolean takesRevisions(PlannedQuery query, long epoch) {
    return epoch >= settledBelowEpoch() || !query.query().isKept();
  }

  /** For a query of the plan: the first of its epochs that has no answer yet. */
  long firstUnpublishedEpoch(long query);

  /**
   * Null if not published, as far as this node has read. Known from {@link #finalizedBelowEpoch}
   * on.
   */
  @Nullable Published latest(long query, long epoch);

  /** One revision of an answer, or null. Reads the disk. */
  default @Nullable Answer answer(long query, long epoch, int revision) {
    return null;
  }

  /** The pane that was saved with one revision of a window's answer, or null. Reads the disk. */
  default byte @Nullable [] pane(long query, long epoch, int revision) {
    return null;
  }

  /**
   * Offers answers to the log, which keeps revision 0 only if there is none, revision n only if its
   * contributors are a strict superset of revision n - 1's, and either only within the query's
   * lifetime. Encodes on the calling thread. Completes when the log has decided, and fails if that
   * is unknown; offering again is harmless.
   *
   * @param madeBy the catalog that the answers were made by; the log keeps none whose {@link
   *     Premises} are out of date
   */
  CompletableFuture<Void> propose(List<Answer> answers, Catalog madeBy);

  /**
   * False until a cluster that was founded from another's state has begun, and once it is sealed.
   */
  default boolean takesAnswers() {
    return true;
  }

  /** The cluster's id; empty while this node does not know it. */
  default String cluster() {
    return "";
  }

  /** The ids of the sealed clusters that this one carries on from. */
  default List<String> predecessors() {
    return List.of();
  }

  /** The wire version that the cluster's nodes write; 0 if the log asks for none. */
  default int wireVersion() {
    return 0;
  }

  /** How many keys an epoch the log has room to keep. It binds only while a disk is filling. */
  default long keysOnDisk() {
    return Long.MAX_VALUE;
  }

  /** What this node's own disk has room for. */
  default DiskRoom diskRoom() {
    return DiskRoom.AMPLE;
  }

  /** Whether that coordinator leads the log, as far as this node knows. */
  default boolean isLeader(String name) {
    return false;
  }

  /** If this node leads the log, asks another to. It returns at once, and may be called often. */
  void yieldLead();

  /** If this node leads the log, asks that voter to. It returns at once, and may have no effect. */
  default void handLeadTo(String voter) {}

  /**
   * How long the log's leader may be unheard before it is replaced; 0 for the usual timeouts. It
   * returns at once, and may be called often.
   */
  default void setPatience(int ms) {}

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

  /** How many of the enrolled switches are known to exist. Most of so many vouch for the time. */
  default int installedSwitches() {
    return 0;
  }
}
