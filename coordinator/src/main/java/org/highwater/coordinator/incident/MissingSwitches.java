package org.highwater.coordinator.incident;

import java.util.Map;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentOrBuilder;

/**
 * Records how many switches an incident's figures lack. Any epoch of an open incident counts, since
 * its true peak may have entered at a missing switch. A revision replaces its epoch's count, so
 * switches that were only late leave no mark.
 */
public final class MissingSwitches {
  private MissingSwitches() {}

  /** The most that any one answer lacked. */
  public static int mostIn(IncidentOrBuilder incident) {
    return incident.getMissingSwitchesMap().values().stream().reduce(0, Math::max);
  }

  static void note(Incident.Builder incident, long epoch, int count) {
    if (epoch < incident.getFirstEpoch()
        || (incident.getClosedEpoch() != 0 && epoch > incident.getClosedEpoch())) {
      return;
    }
    incident.putMissingSwitches(epoch, count);
    Map<Long, Integer> counts = Map.copyOf(incident.getMissingSwitchesMap());
    // An epoch that is final stands for all that lacked no more, which bounds the record's size.
    Map.Entry<Long, Integer> settled =
        counts.entrySet().stream()
            .filter(entry -> entry.getKey() < epoch - Epochs.MAX_REVISABLE_EPOCHS)
            .max(Map.Entry.<Long, Integer>comparingByValue().thenComparing(Map.Entry::getKey))
            .orElse(Map.entry(-1L, 0));
    counts.forEach(
        (other, lacking) -> {
          if (lacking <= settled.getValue() && !other.equals(settled.getKey())) {
            incident.removeMissingSwitches(other);
          }
        });
  }
}
