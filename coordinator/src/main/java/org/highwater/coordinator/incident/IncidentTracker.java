package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentAlert;

/** Decides which incident each attack continues. It has no thread, clock or storage of its own. */
final class IncidentTracker {
  /**
   * For so long after it has closed, an attack on the same target opens an incident again. So a
   * pulsed attack is one incident, and so is one of which a late revision shows more.
   */
  static final int REOPEN_EPOCHS = 64;

  private final NavigableMap<Long, LiveIncident> live = new TreeMap<>();
  private long lastNumber;

  IncidentTracker(List<Incident> recent, long lastNumber) {
    recent.forEach(this::add);
    this.lastNumber = lastNumber;
  }

  void add(Incident saved) {
    live.put(saved.getNumber(), new LiveIncident(saved));
  }

  /** By rising number. */
  Collection<LiveIncident> incidents() {
    return live.values();
  }

  /** Returns the incidents that were seen in the epoch. */
  Set<LiveIncident> accept(long epoch, List<Attack> attacks, KnownAlerts known) {
    Set<LiveIncident> seen = new LinkedHashSet<>();
    Candidates candidates = new Candidates(epoch);
    List<Attack> moved = new ArrayList<>();
    for (Attack attack : attacks) {
      LiveIncident same =
          candidates.byTargetThen.getOrDefault(
              attack.target(), candidates.byTarget.get(attack.target()));
      if (same == null) {
        moved.add(attack);
      } else {
        candidates.unclaimed.remove(same);
        same.add(attack, epoch, known);
        seen.add(same);
      }
    }
    for (Attack attack : moved) {
      if (!candidates.isAfterglow(attack)) {
        LiveIncident incident =
            candidates
                .continuedBy(attack, known)
                .or(() -> candidates.ledUpToBy(attack).filter(later -> !seen.contains(later)))
                .orElseGet(() -> open(attack, candidates.startOf(attack)));
        candidates.unclaimed.remove(incident);
        Target before = incident.target();
        incident.add(attack, epoch, known);
        if (!before.equals(incident.target()) && incident.target().covers(before)) {
          PeakSeries.dropUpperBounds(incident.record, other -> other != epoch);
        }
        seen.add(incident);
      }
    }
    return seen;
  }

  private LiveIncident open(Attack attack, long epoch) {
    LiveIncident incident = LiveIncident.opening(++lastNumber, attack, epoch);
    live.put(incident.number(), incident);
    return incident;
  }

  /** Whether nothing can change it any more. */
  static boolean isPast(LiveIncident incident, long presentEpoch) {
    return !incident.isOpen()
        && incident.isSettled()
        && incident.record.getClosedEpoch() + REOPEN_EPOCHS < presentEpoch;
  }

  /** The incidents that the attacks of one epoch may continue. */
  private final class Candidates {
    final Map<Target, LiveIncident> byTarget = new HashMap<>();

    /** What an earlier reading of this epoch decided. */
    final Map<Target, LiveIncident> byTargetThen = new HashMap<>();

    /** Those that were seen in this epoch or next to it, and that no attack has continued yet. */
    final Set<LiveIncident> unclaimed = new LinkedHashSet<>();

    private final Map<KnownAlerts.Name, LiveIncident> byDirectAlert = new HashMap<>();
    private final Map<KnownAlerts.Name, LiveIncident> byIndirectAlert = new HashMap<>();
    private final long epoch;

    Candidates(long epoch) {
      this.epoch = epoch;
      for (LiveIncident incident : live.values()) {
        Incident.Builder record = incident.record;
        if (record.getMergedInto() != 0
            || (!incident.isOpen() && epoch > record.getClosedEpoch() + REOPEN_EPOCHS)) {
          continue;
        }
        incident.targetsIn(epoch).forEach(target -> byTargetThen.put(target, incident));
        byTarget.merge(
            incident.target(),
            incident,
            (older, newer) -> epoch < newer.record.getFirstEpoch() ? older : newer);
        if (epoch >= record.getFirstEpoch() - 1 && epoch <= record.getLastEpoch() + 1) {
          unclaimed.add(incident);
        }
        for (IncidentAlert alert : record.getAlertsList()) {
          if (alert.getResolvedEpoch() != 0 && alert.getResolvedEpoch() < epoch) {
            continue;
          }
          if (alert.getIndirect()) {
            byIndirectAlert.put(KnownAlerts.Name.of(alert), incident);
          } else {
            byDirectAlert.put(KnownAlerts.Name.of(alert), incident);
          }
        }
      }
    }

    /**
     * Whether an indirect alert only outlasts its cause: a window still holds the attack, and a
     * source or a port has no narrower keys to explain it.
     */
    boolean isAfterglow(Attack attack) {
      return attack.direct().stream()
              .allMatch(
                  sighting ->
                      !sighting.target().isDestination()
                          || (sighting.query().hasWindow() && !hasOutgrownItsCause(sighting)))
          && attack.alerts().map(KnownAlerts.Name::of).allMatch(byIndirectAlert::containsKey);
    }

    /** Whether the key would pass its threshold without a whole window of its incident's peak. */
    private boolean hasOutgrownItsCause(Sighting wide) {
      return wide.alerts().stream()
          .flatMap(alert -> Stream.ofNullable(byIndirectAlert.get(KnownAlerts.Name.of(alert))))
          .mapToDouble(cause -> wide.mostExplainedBy(cause.peaks()))
          .anyMatch(most -> wide.lower() - most >= wide.threshold());
    }

    /** An early notice may have raised its alert in an epoch whose answer lacks that switch. */
    long startOf(Attack attack) {
      return attack
          .directAlerts()
          .filter(alert -> !byIndirectAlert.containsKey(KnownAlerts.Name.of(alert)))
          .mapToLong(IncidentAlert::getSinceEpoch)
          .min()
          .orElse(epoch);
    }

    /** For an attack that has spread, or has been narrowed down. */
    Optional<LiveIncident> continuedBy(Attack attack, KnownAlerts known) {
      List<LiveIncident> sharing =
          Stream.concat(
                  attack
                      .directAlerts()
                      .flatMap(
                          alert ->
                              Stream.ofNullable(byDirectAlert.get(KnownAlerts.Name.of(alert)))),
                  // A range lists other keys as a flood grows, so it may share no alert.
                  unclaimed.stream()
                      .filter(
                          part ->
                              attack.isListedByRange() && attack.target().covers(part.target())))
              .filter(incident -> incident.record.getMergedInto() == 0)
              .distinct()
              .sorted(Comparator.comparingLong(LiveIncident::number))
              .toList();
      sharing.stream()
          .skip(1)
          .filter(
              part -> epoch >= part.record.getLastEpoch() && attack.target().covers(part.target()))
          .forEach(
              part -> {
                PeakSeries.dropUpperBounds(part.record, any -> true);
                sharing.getFirst().absorb(part, epoch, known);
                unclaimed.remove(part);
              });
      return sharing.stream()
          .findFirst()
          .or(() -> unclaimed.stream().filter(wider -> narrows(attack, wider)).findFirst());
    }

    /**
     * For an epoch that comes after later ones: the incident that would have been narrowed down
     * from this attack.
     */
    Optional<LiveIncident> ledUpToBy(Attack attack) {
      return Stream.concat(
              attack
                  .directAlerts()
                  .map(KnownAlerts.Name::of)
                  .flatMap(name -> Stream.ofNullable(byIndirectAlert.get(name))),
              unclaimed.stream().filter(part -> attack.target().covers(part.target())))
          .filter(incident -> incident.record.getMergedInto() == 0)
          .filter(incident -> incident.laterAccountsFor(attack, epoch))
          .findFirst();
    }

    /** A source or a port may only coincide with a flood, which must then account for its peak. */
    private boolean narrows(Attack attack, LiveIncident incident) {
      Target wider = incident.target();
      return wider.covers(attack.target())
          || (attack.indirect().stream().anyMatch(sighting -> sighting.target().equals(wider))
              && (wider.field().equals(attack.target().field())
                  || incident.mayBeDueTo(attack, epoch)));
    }
  }
}
