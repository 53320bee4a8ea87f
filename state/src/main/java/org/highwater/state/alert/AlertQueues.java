package org.highwater.state.alert;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.QueuedAlert;

/**
 * The alerts that wait for their webhooks, in a queue for each rule: a transactional outbox. The
 * log's thread changes them, and any thread may read.
 *
 * <p>While an owner has too many waiting, a queue that grows is folded. Of the alerts that both
 * fired and were resolved in its unsent part, only each key's newest stays, and if that is not
 * enough, none does. One summary counts the others. An alert that is still firing is never folded,
 * and neither is the end of one that the webhook may have heard of.
 */
public final class AlertQueues {
  /** At about 400 bytes each, 8 MB of heap. The slowest webhook accepts as many in a minute. */
  static final int MAX_PER_OWNER = 20_000;

  /** Chosen by hand: five owners at their limit. */
  static final int MAX_IN_ALL = 5 * MAX_PER_OWNER;

  /** An owner's rules share this many alerts that may be sent, which fill the largest request. */
  private static final int SENDABLE_PER_OWNER = 4_000;

  /**
   * However many rules there are, each can send this many at once: all the keys that it follows.
   */
  private static final int LEAST_SENDABLE = 100;

  /** Five epochs in which all of a rule's keys change. A request takes at most two epochs. */
  private static final int MOST_SENDABLE = 1_000;

  private final Map<Long, AlertQueue> queues = new ConcurrentSkipListMap<>();

  public AlertQueues(List<AlertQueue> saved) {
    saved.forEach(queue -> queues.put(queue.getRule(), queue));
  }

  public List<AlertQueue> all() {
    return List.copyOf(queues.values());
  }

  public AlertQueue of(long rule) {
    return queues.getOrDefault(rule, AlertQueue.getDefaultInstance());
  }

  public void remove(long rule) {
    queues.remove(rule);
  }

  /** Empties a queue. Its numbers go on, so that a late receipt accepts no later alert. */
  public void clear(long rule) {
    queues.computeIfPresent(
        rule, (number, queue) -> queue.toBuilder().clearAlerts().clearSendable().build());
  }

  /** Begins the changes of one command, by counting what each owner has. */
  public Changes change(Collection<AlertRule> rules) {
    return new Changes(rules);
  }

  /** The changes that one command makes. */
  public final class Changes {
    private final Map<String, Integer> rulesByOwner = new HashMap<>();
    private final Map<String, Integer> waitingByOwner = new HashMap<>();
    private int waiting;

    private Changes(Collection<AlertRule> rules) {
      for (AlertRule rule : rules) {
        rulesByOwner.merge(rule.getOwner(), 1, Integer::sum);
        count(rule, of(rule.getNumber()).getAlertsCount());
      }
    }

    public void append(AlertRule rule, List<QueuedAlert> raised) {
      AlertQueue before = of(rule.getNumber());
      List<QueuedAlert> alerts = new ArrayList<>(before.getAlertsList());
      long sequence = before.getLastSequence();
      for (QueuedAlert alert : raised) {
        alerts.add(alert.toBuilder().setSequence(++sequence).build());
      }
      int sendable = sendable(rule, before.getSendable(), alerts.size());
      int room =
          before.getAlertsCount()
              + Math.min(
                  MAX_PER_OWNER - waitingByOwner.getOrDefault(rule.getOwner(), 0),
                  MAX_IN_ALL - waiting);
      List<QueuedAlert> unsent = alerts.subList(sendable, alerts.size());
      for (boolean keepsNewest : List.of(true, false)) {
        if (sendable + unsent.size() > room) {
          unsent = fold(unsent, keepsNewest, ++sequence);
        }
      }
      put(
          rule,
          AlertQueue.newBuilder()
              .addAllAlerts(alerts.subList(0, sendable))
              .addAllAlerts(unsent)
              .setSendable(sendable)
              .setLastSequence(sequence));
    }

    /** The webhook has accepted the rule's alerts up to and including this one. */
    public void accept(AlertRule rule, long sequence) {
      AlertQueue before = of(rule.getNumber());
      List<QueuedAlert> left =
          before.getAlertsList().stream().dropWhile(one -> one.getSequence() <= sequence).toList();
      int stillSendable = before.getSendable() - (before.getAlertsCount() - left.size());
      put(
          rule,
          before.toBuilder()
              .clearAlerts()
              .addAllAlerts(left)
              .setSendable(sendable(rule, stillSendable, left.size())));
    }

    private int sendable(AlertRule rule, int already, int length) {
      int share = SENDABLE_PER_OWNER / rulesByOwner.getOrDefault(rule.getOwner(), 1);
      return Math.max(already, Math.min(length, Math.clamp(share, LEAST_SENDABLE, MOST_SENDABLE)));
    }

    private void put(AlertRule rule, AlertQueue.Builder queue) {
      count(rule, queue.getAlertsCount() - of(rule.getNumber()).getAlertsCount());
      queues.put(rule.getNumber(), queue.setRule(rule.getNumber()).build());
    }

    private void count(AlertRule rule, int more) {
      waiting += more;
      waitingByOwner.merge(rule.getOwner(), more, Integer::sum);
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
