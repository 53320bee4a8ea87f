package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.highwater.core.json.FilterJson;
import org.highwater.core.query.Filter;
import org.highwater.state.message.FollowUpRound;

/**
 * Decides which incidents have follow-ups running. There is room for a few at a time, and those
 * that are furthest above their thresholds go first. All that it knows is saved with the incidents.
 */
final class FollowUpSchedule {
  /** Their queries then take about a tenth of a switch's counters. */
  static final int AT_ONCE = 3;

  /** A round makes way for another incident's after half a minute, which gives four answers. */
  static final int MIN_EPOCHS = 6;

  /** Ten minutes, so that a key which is always heavy does not keep its follow-ups. */
  static final int MAX_EPOCHS = 120;

  /** A long incident gets another round each hour. */
  static final int REPEAT_EPOCHS = 720;

  /** A round outlasts a pause of two minutes, which is also the longest delay of flow exports. */
  private static final int PAUSE_EPOCHS = 24;

  private FollowUpSchedule() {}

  static void update(Collection<LiveIncident> incidents, long epoch) {
    List<LiveIncident> running = new ArrayList<>();
    for (LiveIncident incident : incidents) {
      if (!incident.record.getRound().getRunning()) {
        continue;
      }
      long age = ageOf(incident, epoch);
      if (!isActive(incident, epoch)
          || age >= MAX_EPOCHS
          || (hasMoved(incident)
              && (age >= MIN_EPOCHS || incident.record.getRound().getNumber() == 1))) {
        stop(incident);
      } else {
        running.add(incident);
      }
    }
    Comparator<LiveIncident> mildestFirst =
        Comparator.comparingDouble(one -> one.record.getExcess());
    List<LiveIncident> waiting =
        incidents.stream()
            .filter(incident -> isDue(incident, epoch))
            .sorted(mildestFirst.reversed())
            .toList();
    for (LiveIncident next : waiting) {
      if (running.size() >= AT_ONCE) {
        Optional<LiveIncident> served =
            running.stream()
                .filter(
                    one ->
                        ageOf(one, epoch) >= MIN_EPOCHS
                            || next.record.getExcess() >= 2 * one.record.getExcess())
                .min(mildestFirst);
        if (served.isEmpty()) {
          return;
        }
        stop(served.get());
        running.remove(served.get());
      }
      start(next, epoch);
      running.add(next);
    }
  }

  /** A round may have seen nothing, if it had to make way or came between two pulses. */
  private static boolean isDue(LiveIncident incident, long epoch) {
    FollowUpRound last = incident.record.getRound();
    return isActive(incident, epoch)
        && !last.getRunning()
        && (hasMoved(incident)
            || (incident.record.getBreakdownsCount() == 0 && ageOf(incident, epoch) >= PAUSE_EPOCHS)
            || incident.record.getExcess() >= 2 * last.getExcess()
            || ageOf(incident, epoch) >= REPEAT_EPOCHS);
  }

  private static boolean isActive(LiveIncident incident, long epoch) {
    return incident.isOpen() && incident.record.getLastEpoch() >= epoch - PAUSE_EPOCHS;
  }

  private static long ageOf(LiveIncident incident, long epoch) {
    return epoch - incident.record.getRound().getStartEpoch();
  }

  /** Whether its newest round, if it has had one, asked about other traffic. */
  static boolean hasMoved(LiveIncident incident) {
    return incident.record.getRound().getDigest() != digestOf(incident);
  }

  private static int digestOf(LiveIncident incident) {
    return Objects.hash(
            incident.target().fields(), incident.target().values(), incident.record.getLeadQuery())
        + incident.record.getLeadFilterDigest();
  }

  /** Tells the incidents their follow-ups' filter, by a digest that every coordinator shares. */
  static void noteFilter(Collection<LiveIncident> incidents, Filter filter) {
    int digest = filter.equals(Filter.ALL) ? 0 : FilterJson.write(filter).toString().hashCode();
    incidents.forEach(incident -> incident.record.setLeadFilterDigest(digest));
  }

  private static void start(LiveIncident incident, long epoch) {
    incident.record.setRound(
        FollowUpRound.newBuilder()
            .setNumber(incident.record.getRound().getNumber() + 1)
            .setStartEpoch(epoch)
            .setRunning(true)
            .setDigest(digestOf(incident)));
  }

  private static void stop(LiveIncident incident) {
    incident.record.setRound(
        incident.record.getRound().toBuilder()
            .setRunning(false)
            .setExcess(incident.record.getExcess()));
  }
}
