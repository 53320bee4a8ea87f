package org.highwater.state.alert;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.store.Tables;

/**
 * The alerts that wait for their webhooks, in a queue for each rule: a transactional outbox. The
 * log's thread changes them, and any thread may read.
 *
 * <p>While an owner has too many waiting in memory, a queue grows on disk, in {@link AlertPages}.
 * Once that room is used up too, it is folded. Of the alerts that both fired and were resolved in
 * its unsent part, only each key's newest stays, and if that is not enough, none does. One summary
 * counts the others. An alert that is still firing is never folded, and neither is the end of one
 * that the webhook may have heard of.
 */
public final class AlertQueues {
  /** At about 400 bytes each, 8 MB of heap. The slowest webhook accepts as many in a minute. */
  static final int MAX_PER_OWNER = 20_000;

  /** Chosen by hand: five owners at their limit. */
  static final int MAX_IN_ALL = 5 * MAX_PER_OWNER;

  /** About 100 MB of disk. A rule that changes all its keys in every epoch takes 7 hours for it. */
  static final int MAX_PAGED_PER_OWNER = 1_000_000;

  /** As for memory. It counts delivered alerts too, for as long as an older one waits. */
  static final int MAX_PAGED_IN_ALL = 5 * MAX_PAGED_PER_OWNER;

  /** An owner's rules share this many alerts that may be sent, which fill the largest request. */
  private static final int SENDABLE_PER_OWNER = 4_000;

  /**
   * However many rules there are, each can send this many at once: all the keys that it follows.
   */
  private static final int LEAST_SENDABLE = 100;

  /** Five epochs in which all of a rule's keys change. A request takes at most two epochs. */
  private static final int MOST_SENDABLE = 1_000;

  private final Map<Long, AlertQueue> queues = new ConcurrentSkipListMap<>();

  private final AlertPages pages;

  public AlertQueues(SavedAlerts saved, Tables store) {
    pages = new AlertPages(store, saved.getLastPage());
    saved.getQueuesList().forEach(queue -> queues.put(queue.getRule(), queue));
  }

  /** How many events wait in it. */
  public static int lengthOf(AlertQueue queue) {
    return inMemory(queue) + queue.getPaged().getCount();
  }

  private static int inMemory(AlertQueue queue) {
    return queue.getAlertsCount() + queue.getLaterCount();
  }

  /** Its events, without those of alerts that both begin and end on disk. */
  public static List<QueuedAlert> outlineOf(AlertQueue queue) {
    return Stream.of(
            queue.getAlertsList(), queue.getPaged().getUnpairedList(), queue.getLaterList())
        .flatMap(List::stream)
        .toList();
  }

  public long lastPage() {
    return pages.lastPage();
  }

  public List<AlertQueue> all() {
    return List.copyOf(queues.values());
  }

  public AlertQueue of(long rule) {
    return queues.getOrDefault(rule, AlertQueue.getDefaultInstance());
  }

  /** Whether an alert that has ended may be among those that wait. */
  public boolean hasEnded(long rule) {
    return of(rule).hasPaged() || !endedIn(of(rule)).isEmpty();
  }

  private static Set<AlertIdentity> endedIn(AlertQueue queue) {
    return outlineOf(queue).stream()
        .filter(alert -> !alert.getFiring())
        .map(alert -> AlertIdentity.of(alert.getTrack()))
        .collect(Collectors.toSet());
  }

  public void remove(long rule) {
    AlertQueue removed = queues.remove(rule);
    if (removed != null && removed.hasPaged()) {
      pages.dropBelow(oldestPage());
    }
  }

  private long oldestPage() {
    return queues.values().stream()
        .filter(AlertQueue::hasPaged)
        .mapToLong(queue -> queue.getPaged().getFirstPage())
        .min()
        .orElse(pages.lastPage() + 1);
  }

  /** Empties a queue. Its numbers go on, so that a late receipt accepts no later alert. */
  public void clear(long rule) {
    queues.computeIfPresent(
        rule,
        (number, queue) ->
            queue.toBuilder().clearAlerts().clearPaged().clearLater().clearSendable().build());
  }

  /**
   * Begins the changes of one command, by counting what each owner has.
   *
   * @param usesDisk false while a coordinator of an earlier release may apply the same command
   */
  public Changes change(Collection<AlertRule> rules, boolean usesDisk) {
    return new Changes(rules, usesDisk);
  }

  /** The changes that one command makes. */
  public final class Changes {
    private final Map<String, Integer> rulesByOwner = new HashMap<>();
    private final Map<String, Integer> waitingByOwner = new HashMap<>();
    private final Map<String, Integer> pagedByOwner = new HashMap<>();
    private final boolean usesDisk;
    private int waiting;

    private Changes(Collection<AlertRule> rules, boolean usesDisk) {
      this.usesDisk = usesDisk;
      for (AlertRule rule : rules) {
        rulesByOwner.merge(rule.getOwner(), 1, Integer::sum);
        count(rule, of(rule.getNumber()), 1);
      }
    }

    public void append(AlertRule rule, List<QueuedAlert> raised) {
      AlertQueue before = of(rule.getNumber());
      List<QueuedAlert> alerts =
          new ArrayList<>(before.hasPaged() ? before.getLaterList() : before.getAlertsList());
      long sequence = before.getLastSequence();
      for (QueuedAlert alert : raised) {
        alerts.add(alert.toBuilder().setSequence(++sequence).build());
      }
      AlertQueue.Builder after = before.toBuilder().clearLater();
      List<QueuedAlert> unsent = alerts;
      if (!before.hasPaged()) {
        int sendable = sendable(rule, before.getSendable(), alerts.size());
        after.clearAlerts().addAllAlerts(alerts.subList(0, sendable)).setSendable(sendable);
        unsent = alerts.subList(sendable, alerts.size());
      }
      int room =
          inMemory(before)
              - after.getAlertsCount()
              + Math.min(
                  MAX_PER_OWNER - waitingByOwner.getOrDefault(rule.getOwner(), 0),
                  MAX_IN_ALL - waiting);
      if ((before.hasPaged() || unsent.size() > room) && fitsOnDisk(rule, unsent.size())) {
        for (int from = 0; from < unsent.size(); from += MOST_SENDABLE) {
          List<QueuedAlert> page =
              unsent.subList(from, Math.min(unsent.size(), from + MOST_SENDABLE));
          after.setPaged(pages.append(after.getPaged(), page));
        }
        unsent = List.of();
      } else {
        for (boolean keepsNewest : List.of(true, false)) {
          if (unsent.size() > room) {
            unsent = fold(unsent, keepsNewest, ++sequence);
          }
        }
      }
      after.setLastSequence(sequence);
      put(rule, after.hasPaged() ? after.addAllLater(unsent) : after.addAllAlerts(unsent));
    }

    private boolean fitsOnDisk(AlertRule rule, int more) {
      return usesDisk
          && pagedByOwner.getOrDefault(rule.getOwner(), 0) + more <= MAX_PAGED_PER_OWNER
          && pages.lastPage() - oldestPage() + more <= MAX_PAGED_IN_ALL;
    }

    /** The webhook has accepted the rule's alerts up to and including this one. */
    public void accept(AlertRule rule, long sequence) {
      AlertQueue before = of(rule.getNumber());
      List<QueuedAlert> left =
          before.getAlertsList().stream().dropWhile(one -> one.getSequence() <= sequence).toList();
      int stillSendable = before.getSendable() - (before.getAlertsCount() - left.size());
      putRefilled(rule, left, stillSendable);
    }

    /** For a destination that takes leases from now on, which tell it what is still firing. */
    public void keepOnlyEnded(AlertRule rule) {
      AlertQueue before = of(rule.getNumber());
      Set<AlertIdentity> ended = endedIn(before);
      List<QueuedAlert> left =
          before.getAlertsList().stream()
              .filter(one -> ended.contains(AlertIdentity.of(one.getTrack())))
              .toList();
      putRefilled(rule, left, Math.min(before.getSendable(), left.size()));
    }

    /** Replaces the front of a queue, and reads as many pages as the rule may send. */
    private void putRefilled(AlertRule rule, List<QueuedAlert> front, int stillSendable) {
      AlertQueue before = of(rule.getNumber());
      AlertQueue.Builder queue = before.toBuilder().clearAlerts().addAllAlerts(front);
      while (queue.hasPaged() && queue.getAlertsCount() < sendable(rule, 0, Integer.MAX_VALUE)) {
        AlertPages.Taken taken = pages.takeFirst(queue.getPaged());
        queue.addAllAlerts(taken.alerts()).setPaged(taken.rest());
        if (taken.rest().getCount() == 0) {
          queue.clearPaged().addAllAlerts(before.getLaterList()).clearLater();
        }
      }
      put(rule, queue.setSendable(sendable(rule, stillSendable, queue.getAlertsCount())));
      if (queue.getPaged().getCount() < before.getPaged().getCount()) {
        pages.dropBelow(oldestPage());
      }
    }

    private int sendable(AlertRule rule, int already, int length) {
      int share = SENDABLE_PER_OWNER / rulesByOwner.getOrDefault(rule.getOwner(), 1);
      return Math.max(already, Math.min(length, Math.clamp(share, LEAST_SENDABLE, MOST_SENDABLE)));
    }

    private void put(AlertRule rule, AlertQueue.Builder queue) {
      count(rule, of(rule.getNumber()), -1);
      queues.put(rule.getNumber(), queue.setRule(rule.getNumber()).build());
      count(rule, of(rule.getNumber()), 1);
    }

    private void count(AlertRule rule, AlertQueue queue, int sign) {
      waiting += sign * inMemory(queue);
      waitingByOwner.merge(rule.getOwner(), sign * inMemory(queue), Integer::sum);
      pagedByOwner.merge(rule.getOwner(), sign * queue.getPaged().getCount(), Integer::sum);
    }
  }

  /**
   * Puts one summary at the end, in place of any earlier one and of whole incidents.
   *
   * @param keepsNewest whether each key's newest whole incident stays
   * @param sequence for the summary
   */
  private static List<QueuedAlert> fold(
      List<QueuedAlert> alerts, boolean keepsNewest, long sequence) {
    Set<AlertIdentity> fired = new HashSet<>();
    Set<AlertIdentity> folded = new HashSet<>();
    Map<List<Object>, AlertIdentity> newest = new HashMap<>();
    for (QueuedAlert alert : alerts) {
      AlertIdentity incident = AlertIdentity.of(alert.getTrack());
      if (alert.getFiring()) {
        fired.add(incident);
        folded.remove(incident);
      } else if (fired.contains(incident)) {
        folded.add(incident);
        newest.put(List.of(incident.kind(), incident.key()), incident);
      }
    }
    if (keepsNewest) {
      newest.values().forEach(folded::remove);
    }
    if (folded.isEmpty()) {
      return alerts;
    }
    List<QueuedAlert> kept = new ArrayList<>();
    long count = folded.size();
    long firstEpoch = Long.MAX_VALUE;
    long lastEpoch = 0;
    for (QueuedAlert alert : alerts) {
      AlertTrack track = alert.getTrack();
      if (track.getKind() == AlertTrack.Kind.FOLDED
          || folded.contains(AlertIdentity.of(alert.getTrack()))) {
        count += track.getFolded();
        firstEpoch = Math.min(firstEpoch, track.getSinceEpoch());
        lastEpoch = Math.max(lastEpoch, alert.getEpoch());
      } else {
        kept.add(alert);
      }
    }
    // Its key gives it an id of its own, since two summaries may begin with the same epoch.
    AlertTrack.Builder summary =
        AlertTrack.newBuilder()
            .setKind(AlertTrack.Kind.FOLDED)
            .setKey(Long.toString(sequence))
            .setSinceEpoch(firstEpoch)
            .setFolded(count)
            .setReason(count + " more alerts fired and were resolved while delivery was behind");
    kept.add(
        QueuedAlert.newBuilder()
            .setSequence(sequence)
            .setEpoch(lastEpoch)
            .setTrack(summary)
            .build());
    return kept;
  }
}
