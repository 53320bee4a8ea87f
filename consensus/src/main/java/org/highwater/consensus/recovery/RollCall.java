package org.highwater.consensus.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.Witnesses.Testimony;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;

/**
 * Decides whether a poll's answers admit a node that cannot trust its own disk. No I/O.
 *
 * <p>Raft is safe only if nodes remember their votes and entries. As in Viewstamped Replication's
 * recovery (Liskov and Cowling, 2012), a starting node gets that memory back from the others.
 * Either enough of them never lost theirs, and it follows without voting until it has caught up. Or
 * every seat answers, no {@linkplain Witnesses witness} knows of more, and it votes only for a log
 * as new as any of theirs.
 */
final class RollCall {
  private static final String HOW_TO_OVERRIDE =
      "To go on without, see \"highwater coordinator recover\" in the runbook";

  private final ClusterIdentity cluster;
  private final List<NodeStatus> answers;

  /** Those in a seat. An empty disk may sit in any cluster's. */
  private final List<NodeStatus> voters;

  /** Whether voters that have forgotten nothing answer from a seat of every majority. */
  private final boolean isVouchedFor;

  private RollCall(ClusterIdentity cluster, List<NodeStatus> answers) {
    this.cluster = cluster;
    this.answers = answers;
    long caughtUp =
        answers.stream()
            .filter(
                one ->
                    cluster.seats().contains(one.name())
                        && isMember(one)
                        && one.stage() == Stage.CAUGHT_UP)
            .count();
    this.isVouchedFor =
        replacesADisk(answers.getFirst())
            ? cluster.isMajority(caughtUp)
            : cluster.meetsEveryMajority(caughtUp);
    this.voters =
        answers.stream()
            .filter(one -> cluster.seats().contains(one.name()))
            .filter(one -> isMember(one) || !one.log().holdsLog())
            .filter(
                one -> condition(one) != DiskCondition.DISPLACED || hasSucceededTheLaterDisk(one))
            .toList();
  }

  /**
   * Most seats must learn of that. If only half of an even number did, their disks could be lost
   * together, and the replaced machine would count again.
   */
  private boolean replacesADisk(NodeStatus asker) {
    return cluster.seats().contains(asker.name()) && condition(asker) != DiskCondition.WHOLE;
  }

  /**
   * Caught-up voters hold all that it saved. It can save no more once a newer run is admitted, or
   * by the end of that run's own polls.
   */
  private boolean hasSucceededTheLaterDisk(NodeStatus displaced) {
    return isVouchedFor && (displaced.takesPart() || displaced.equals(answers.getFirst()));
  }

  /** The first answer is that of the node which asks. */
  static StartDecision decide(ClusterIdentity cluster, List<NodeStatus> answers) {
    return new RollCall(cluster, answers).decide();
  }

  private StartDecision decide() {
    Optional<NodeStatus> newest =
        voters.stream()
            .filter(one -> one.log().holdsLog())
            .max(Comparator.comparing(one -> one.log().last()));
    if (newest.isEmpty()) {
      return new StartDecision.Wait("a voter that holds the log" + strangers());
    }
    Optional<String> obstacle = obstacle(newest.get());
    if (obstacle.isPresent() && !isVouchedFor) {
      return new StartDecision.Wait(obstacle.get() + ". " + HOW_TO_OVERRIDE + strangers());
    }
    return new StartDecision.Admit(
        cluster,
        answers.stream()
            .filter(this::isMember)
            .mapToLong(one -> one.log().term())
            .max()
            .orElseThrow(),
        obstacle.isPresent() ? LogPosition.BEYOND : newest.get().log().last(),
        newest.get().log().members(),
        isNew());
  }

  /** Why the newest log among the answers may lack something that was saved, if it may. */
  private Optional<String> obstacle(NodeStatus newest) {
    List<String> absent = new ArrayList<>(cluster.seats());
    voters.forEach(one -> absent.remove(one.name()));
    if (!absent.isEmpty()) {
      return Optional.of(
          "%s, which may hold saved data that no disk here has (the newest log here is on %s). If a machine is gone for good, start another in its place"
              .formatted(String.join(" and ", absent), newestOfAll()));
    }
    List<NodeStatus> blank =
        voters.stream().filter(one -> condition(one) == DiskCondition.BLANK).toList();
    // Any of them may have led, and so be alone in knowing of a commit.
    boolean allRemember = blank.stream().allMatch(one -> isMember(one) && one.remembers());
    int left = voters.size() - blank.size();
    boolean areMostLost = !cluster.meetsEveryMajority(left);
    // A disk cannot know that it has been replaced, so it takes a second to speak for it.
    if (!isNew() && !allRemember && (areMostLost || left == 1)) {
      return Optional.of(
          "the disks of %s: with %s lost, the newest log left (on %s) may lack saved data"
              .formatted(
                  String.join(" and ", blank.stream().map(NodeStatus::name).sorted().toList()),
                  areMostLost ? "a majority of disks" : "one of two disks",
                  newestOfAll()));
    }
    return answers.stream()
        .filter(one -> !newest.log().last().reaches(knownSaved(one)))
        .findFirst()
        .map(
            witness ->
                "a disk with %s, which %s knows to be saved (the newest log here is on %s)"
                    .formatted(knownSaved(witness), witness.name(), newestOfAll()))
        .or(() -> objectionOfSwitches(newest));
  }

  /**
   * The last entry of this cluster that a node's mark or disk, even a damaged one, has as saved.
   */
  private LogPosition knownSaved(NodeStatus one) {
    LogPosition saved = isMember(one) ? one.saved() : LogPosition.NONE;
    NodeStatus.Salvage salvage = one.salvage();
    return salvage != null && salvage.cluster().equals(cluster)
        ? saved.max(salvage.saved())
        : saved;
  }

  /** Old disks and replaced machines agree with each other, and only the switches know better. */
  private Optional<String> objectionOfSwitches(NodeStatus newest) {
    if (isVouchedFor || isNew()) {
      return Optional.empty();
    }
    LogPosition last = newest.log().last();
    boolean isASwitchHeard = false;
    // An empty disk has no key with which to check a receipt.
    for (NodeStatus one :
        answers.stream().filter(any -> isMember(any) && any.log().holdsLog()).toList()) {
      Testimony told = one.testimony();
      if (told == null) {
        if (voters.contains(one)) {
          return Optional.of("a few seconds, in which switches may show that more was saved");
        }
      } else if (!last.reaches(told.saved()) || last.index() < told.saved().index()) {
        // The indexes are compared too, since an old log may have gone on in a later term.
        return Optional.of(
            "a disk with %s, which switch %d knows to be saved (the newest log here is on %s)"
                .formatted(told.saved(), told.device(), newestOfAll()));
      } else {
        isASwitchHeard |= told.hearsASwitch();
      }
    }
    if (!isASwitchHeard && voters.stream().noneMatch(NodeStatus::remembers)) {
      return Optional.of(
          "a switch to connect, whether enrolled or not: every voter has rebooted, so only a switch can tell whether the newest log here (on %s) is old"
              .formatted(newestOfAll()));
    }
    return Optional.empty();
  }

  /** For the operator, who forces a start from it. A non-voter's log will do for that too. */
  private String newestOfAll() {
    NodeStatus newest =
        answers.stream()
            .max(
                Comparator.comparing(this::readableEnd)
                    .thenComparing(one -> one.log().holdsLog())
                    .thenComparing(NodeStatus::name, Comparator.reverseOrder()))
            .orElseThrow();
    return "%s, up to %s%s"
        .formatted(
            newest.name(),
            readableEnd(newest),
            newest.log().holdsLog() ? "" : ", though its disk is damaged");
  }

  /** Of the part of this cluster's log that a forced start on that node would keep. */
  private LogPosition readableEnd(NodeStatus one) {
    NodeStatus.Salvage salvage = one.salvage();
    if (salvage != null && salvage.cluster().equals(cluster)) {
      return salvage.last();
    }
    return isMember(one) ? one.log().last() : LogPosition.NONE;
  }

  /** For the operator: those that answer, and yet count for nothing. */
  private String strangers() {
    StringBuilder words = new StringBuilder();
    for (NodeStatus one : answers) {
      if (!isMember(one) && one.log().holdsLog()) {
        words.append(
            "; the disk of %s belongs to %s, not to %s: see \"highwater coordinator join\""
                .formatted(one.name(), one.cluster(), ClusterIdentity.format(cluster.id())));
      } else if (condition(one) == DiskCondition.DISPLACED) {
        words.append(
            "; the disk of %s has been replaced: start the later one, or empty this one if that is gone"
                .formatted(one.name()));
      }
    }
    return words.toString();
  }

  private boolean isNew() {
    return isAny(DiskCondition.NEW) && !isAny(DiskCondition.WHOLE);
  }

  private boolean isAny(DiskCondition condition) {
    return voters.stream().anyMatch(one -> condition(one) == condition);
  }

  private DiskCondition condition(NodeStatus one) {
    return isMember(one) ? one.table().condition() : DiskCondition.BLANK;
  }

  private boolean isMember(NodeStatus one) {
    return one.cluster().equals(cluster);
  }
}
