package org.highwater.lab.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.UnhealthySetup;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.live.LiveFeed;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/** What the faults excuse, and no more. It follows from the faults, not from how the system did. */
final class Conditions {
  /**
   * From the guarantees. The checker keeps its own copy, so that a change to the product cannot
   * loosen it.
   */
  static final long CLOCK_TOLERANCE_MS = 250;

  /** Also from the guarantees: a report that has arrived is in a revision within this time. */
  private static final long REVISED_WITHIN_MS = 10_000;

  /**
   * A client cannot see when a report arrives, so a switch that is free to send gets this long: its
   * budget of 2 Mbps empties a send buffer of 2.5 MB no sooner.
   */
  static final long SENT_WITHIN_MS = 10_000;

  static final String CALM = "no fault";

  /** A killed switch has this long from its command to start, connect and install the plan. */
  private static final long RESTART_MS = 10_000;

  /** A held switch has this long to reconnect and to send what it kept. */
  private static final long CATCH_UP_MS = 5_000;

  private final History history;

  /** The switches whose input lets them be in every first answer. */
  private final DeviceSet prompt;

  /** The switches whose input lets them be in a revision of every answer, and no sooner. */
  private final DeviceSet exported;

  private final List<Event> events;
  private final List<Outage> outages = new ArrayList<>();

  /** From a fault's start until the coordinator first says, after its end, that it is ready. */
  record Outage(Fault fault, String coordinator, long readyMs) {}

  Conditions(History history) {
    this.history = history;
    DeviceSet absent = DeviceSet.EMPTY;
    if (history.run.unhealthy()) {
      UnhealthySetup setup = new UnhealthySetup(history.run.honest().size());
      absent = setup.dead().plus(setup.lagging());
    }
    this.prompt =
        enrolled(id -> !history.run.live() || LiveFeed.isPromptAndWhole(id)).minus(absent);
    this.exported =
        enrolled(
            id -> history.run.live() && LiveFeed.isExportedAndWhole(id, history.run.attacked()));
    this.events = Workload.parse(history.run.workload()).events();
    for (Fault fault : history.faults) {
      for (String coordinator : fault.coordinators()) {
        if (!history.run.coordinators().contains(coordinator)) {
          throw new IllegalArgumentException("a fault names an unknown " + coordinator);
        }
        outages.add(new Outage(fault, coordinator, readyAfter(coordinator, fault.endMs())));
      }
    }
  }

  /** The switch of an unhealthy fleet that is a minute late, with or without a fault. */
  DeviceSet lagging() {
    return history.run.unhealthy()
        ? new UnhealthySetup(history.run.honest().size()).lagging()
        : DeviceSet.EMPTY;
  }

  List<Outage> outages() {
    return outages;
  }

  /** The coordinators that owe this epoch's deadline: none, unless they are a majority. */
  List<String> owingDeadline(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    return majority(closeMs, closeMs + Epochs.DEADLINE_MS);
  }

  /** Those that are sound all this while, if they are a majority. */
  List<String> majority(long fromMs, long untilMs) {
    List<String> sound = new ArrayList<>(history.run.coordinators());
    sound.removeAll(impaired(fromMs, untilMs));
    return 2 * sound.size() > history.run.coordinators().size() ? sound : List.of();
  }

  /** When the first outage ends that has not ended by then. */
  private long firstReadyFrom(long fromMs) {
    return outages.stream()
        .mapToLong(Outage::readyMs)
        .filter(readyMs -> readyMs >= fromMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean hasMajorityThroughout(long epoch) {
    return !majority(Epochs.startMs(epoch), deadlineMs(epoch)).isEmpty();
  }

  DeviceSet healthySwitches(long epoch) {
    DeviceSet healthy = prompt;
    for (Fault fault : history.faults) {
      if (touches(fault.startMs(), switchesWellMs(fault), epoch)) {
        healthy = healthy.minus(fault.switchIds());
      }
    }
    return healthy;
  }

  /**
   * The switches that must be in an answer's last revision. A switch spools what it cannot send, so
   * only these excuse it: its own death or wrong clock, an absence of over 30 s, or an absence in
   * which it missed the answer's version. Empty if the run ended before that revision was due.
   *
   * @param versionEpoch the first epoch of the answer's version of its query
   */
  DeviceSet switchesThatLoseNothing(long epoch, long versionEpoch) {
    DeviceSet owed = prompt;
    long freeMs = Epochs.closeMs(epoch);
    for (Fault fault : history.faults) {
      if (fault.switches().isEmpty()
          || switchesWellMs(fault) < Epochs.startMs(epoch)
          || fault.startMs() > revisionDueMs(epoch, freeMs + SENT_WITHIN_MS)) {
        continue;
      }
      if (fault.forgetful() != Fault.Forgetful.NO
          || fault.endMs() - fault.startMs() > Epochs.LATE_REPORT_MS
          || fault.startMs() <= Epochs.startMs(versionEpoch)
          || history.run.live()) {
        owed = owed.minus(fault.switchIds());
      } else {
        freeMs = Math.max(freeMs, fault.endMs());
      }
    }
    return revisionDueMs(epoch, freeMs + SENT_WITHIN_MS) > history.endMs ? DeviceSet.EMPTY : owed;
  }

  /**
   * The same for an epoch that an unhealthy fleet has finished, in which the lagging switch is owed
   * too, and no length of absence is an excuse. A switch that is killed loses what it had yet to
   * deliver, which is taken to be the last 30 s, or the last 90 s if it lags.
   */
  DeviceSet switchesOwedOnceFinished(long epoch, long versionEpoch) {
    DeviceSet lagging = lagging();
    DeviceSet owed = prompt.plus(lagging);
    for (Fault fault : history.faults) {
      boolean excuses =
          fault.forgetful() != Fault.Forgetful.NO
              || fault.startMs() <= Epochs.startMs(versionEpoch);
      if (excuses && switchesWellMs(fault) >= Epochs.startMs(epoch)) {
        long sinceCloseMs = fault.startMs() - Epochs.closeMs(epoch);
        if (sinceCloseMs <= Epochs.LATE_REPORT_MS) {
          owed = owed.minus(fault.switchIds());
        } else if (sinceCloseMs <= Epochs.LATE_EXPORT_MS) {
          owed = owed.minus(fault.switchIds().intersect(lagging));
        }
      }
    }
    return owed;
  }

  /** After an outage of the majority, a report has all its time again from the return. */
  long revisionDueMs(long epoch, long arrivedMs) {
    long fromMs = Epochs.startMs(epoch);
    long dueMs = arrivedMs + REVISED_WITHIN_MS;
    while (dueMs <= history.endMs && majority(fromMs, dueMs).isEmpty()) {
      fromMs = Math.min(history.endMs, firstReadyFrom(fromMs)) + 1;
      dueMs = Math.max(dueMs, fromMs + Epochs.LATE_REPORT_MS + REVISED_WITHIN_MS);
    }
    return dueMs;
  }

  /** Those that wait for a router, and that no fault touched until their reports were due. */
  DeviceSet healthyExportedSwitches(long epoch) {
    DeviceSet healthy = exported;
    for (Fault fault : history.faults) {
      if (fault.startMs() <= Epochs.closeMs(epoch) + Epochs.LATE_REPORT_MS
          && switchesWellMs(fault) >= Epochs.startMs(epoch)) {
        healthy = healthy.minus(fault.switchIds());
      }
    }
    return healthy;
  }

  /** The faults that may have been felt between the epoch's start and its deadline. */
  List<Fault> faultsIn(long epoch) {
    return history.faults.stream()
        .filter(fault -> touches(fault.startMs(), overMs(fault), epoch))
        .toList();
  }

  /** A storm triples the traffic, which is beyond the envelope. */
  boolean isStormy(long epoch) {
    return events.stream()
        .anyMatch(event -> event.kind() != Event.Kind.MARKERS && event.isActiveIn(epoch));
  }

  String describe(long epoch) {
    String faults =
        faultsIn(epoch).stream()
            .map(
                f ->
                    "#%d %s at %+d ms"
                        .formatted(f.number(), f.kind(), f.startMs() - Epochs.closeMs(epoch)))
            .collect(Collectors.joining(", "));
    return "epoch %d (%s%s)"
        .formatted(epoch, faults.isEmpty() ? CALM : faults, isStormy(epoch) ? ", storm" : "");
  }

  private DeviceSet enrolled(IntPredicate wanted) {
    BitSet ids = new BitSet();
    history.run.honest().stream().filter(wanted).forEach(ids::set);
    return DeviceSet.copyOf(ids);
  }

  private Set<String> impaired(long fromMs, long untilMs) {
    return outages.stream()
        .filter(outage -> outage.fault().startMs() <= untilMs && outage.readyMs() >= fromMs)
        .map(Outage::coordinator)
        .collect(Collectors.toSet());
  }

  private long overMs(Fault fault) {
    return outages.stream()
        .filter(outage -> outage.fault() == fault)
        .mapToLong(Outage::readyMs)
        .reduce(fault.switches().isEmpty() ? fault.endMs() : switchesWellMs(fault), Math::max);
  }

  private static long switchesWellMs(Fault fault) {
    return fault.endMs() + (fault.forgetful() == Fault.Forgetful.NO ? CATCH_UP_MS : RESTART_MS);
  }

  private long readyAfter(String coordinator, long afterMs) {
    return history.calls(Ask.READY).stream()
        .filter(call -> call.sentMs() >= afterMs && call.status() == 200)
        .filter(call -> call.coordinator().equals(coordinator))
        .mapToLong(Call::receivedMs)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean touches(long fromMs, long untilMs, long epoch) {
    return fromMs <= deadlineMs(epoch) && untilMs >= Epochs.startMs(epoch);
  }

  private static long deadlineMs(long epoch) {
    return Epochs.closeMs(epoch) + Epochs.DEADLINE_MS;
  }
}
