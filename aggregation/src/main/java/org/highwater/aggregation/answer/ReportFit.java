package org.highwater.aggregation.answer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.ListReading;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.frame.EpochTrailer;

/**
 * Judges by its seal whether a report can count for one query in one epoch. A report is
 * <em>outdated</em> if its switch made the query's measurement, but had not heard of an edit, a
 * prefix list's version or a hash secret. It then counts with a bound that allows for that ({@link
 * OutdatedReports}). Used by one thread.
 */
public final class ReportFit {

  enum Fit {
    CURRENT,
    OUTDATED,
    UNUSABLE
  }

  /** Pairs that differ in this were hashed differently. */
  private record PairHashing(long secretVersion, List<Long> listsThatNumberLabels) {}

  private final PlannedQuery planned;
  private final Query query;
  private final Plan plan;
  private final long epoch;

  /** By the ids in a seal, which nearly all switches share. */
  private final Map<List<Long>, Fit> fitsOfLists = new HashMap<>();

  private final Map<List<Long>, Boolean> matchesDiffer = new HashMap<>();
  private final Map<Long, Optional<PlannedQuery>> versions = new HashMap<>();

  public ReportFit(PlannedQuery planned, Plan plan, long epoch) {
    this.planned = planned;
    this.plan = plan;
    this.epoch = epoch;
    query = planned.query();
  }

  /** If so, it is current for every query that its plan had, and that uses no prefix list. */
  static boolean isPlain(EpochTrailer seal, Plan plan, long epoch) {
    return seal.planBaseVersion() == plan.baseVersion()
        && seal.samplingRate() == 1
        && seal.unknownFields() == UnknownFields.NONE
        && seal.secretVersion() == plan.secrets().inForce(epoch).version();
  }

  /** Whether the switch had not heard of a query, edit, list or secret that the epoch needs. */
  public static boolean missesAChange(EpochTrailer seal, Plan plan, long epoch) {
    return seal.planBaseVersion() != plan.baseVersion()
        || plan.entriesIn(epoch)
            .map(planned -> new ReportFit(planned, plan, epoch))
            .anyMatch(
                fit ->
                    fit.lacksEdit(seal)
                        || fit.lacksSecret(seal)
                        || fit.ofLists(fit.planned, seal.lists()) != Fit.CURRENT);
  }

  Fit of(Contributor from) {
    EpochTrailer seal = from.seal();
    if (seal.planBaseVersion() != plan.baseVersion() || !inputServes(from) || spoilsTotal(from)) {
      return Fit.UNUSABLE;
    }
    if (lacksEdit(seal)) {
      return measuredByEarlierVersion(from) ? Fit.OUTDATED : Fit.UNUSABLE;
    }
    Fit ofLists = fitsOfLists.computeIfAbsent(seal.lists(), ids -> ofLists(planned, ids));
    return ofLists == Fit.CURRENT && lacksSecret(seal) ? Fit.OUTDATED : ofLists;
  }

  /**
   * It does not if the query needs every packet, or reads a field which the input did not show in
   * some uncounted or sampled packets.
   */
  private boolean inputServes(Contributor from) {
    EpochTrailer seal = from.seal();
    boolean needsEveryPacket =
        query.measure().isDistinct() && query.filter().includesDevice(from.device());
    int unknown =
        seal.unknownFields()
            | (seal.sampling().isSampled() ? seal.loss().unreadFields() : UnknownFields.NONE);
    return (seal.samplingRate() == 1 || !needsEveryPacket)
        && (unknown == UnknownFields.NONE
            || (unknown & UnknownFields.readBy(query, from.device())) == 0);
  }

  /**
   * A total of exact input must be exact, and nothing shows how much of the switch's traffic
   * matches by only one of two versions of a list.
   */
  private boolean spoilsTotal(Contributor from) {
    EpochTrailer seal = from.seal();
    return query.threshold() instanceof Threshold.ShareOfMatched
        && query.filter().includesDevice(from.device())
        && seal.packets() > 0
        && !seal.sampling().isSampled()
        && matchesDiffer.computeIfAbsent(seal.lists(), this::changesWhatMatches);
  }

  private boolean changesWhatMatches(List<Long> listIds) {
    return readingOf(listIds)
        .filter(reading -> ListDoubt.changesWhatMatches(planned.measurement().filter(), reading))
        .isPresent();
  }

  private boolean lacksEdit(EpochTrailer seal) {
    return seal.planVersion() < planned.measuredSinceVersion();
  }

  private boolean lacksSecret(EpochTrailer seal) {
    return query.measure().isDistinct()
        && seal.secretVersion() != plan.secrets().inForce(epoch).version();
  }

  /**
   * Whether the newest version of the query that the switch had makes the same measurement, or none
   * is needed there.
   */
  private boolean measuredByEarlierVersion(Contributor from) {
    EpochTrailer seal = from.seal();
    boolean isNeeded = query.filter().includesDevice(from.device());
    if (isNeeded != planned.measurement().filter().includesDevice(from.device())) {
      return false;
    }
    return versions
        .computeIfAbsent(seal.planVersion(), known -> plan.versionAsOf(planned.number(), known))
        .filter(had -> !isNeeded || had.measurement().id() == planned.measurement().id())
        .filter(had -> had.firstEpoch() <= epoch && ofLists(had, seal.lists()) != Fit.UNUSABLE)
        .isPresent();
  }

  /** A switch runs no query one of whose lists it lacks, even if that has only its thresholds. */
  private Fit ofLists(PlannedQuery version, List<Long> listIds) {
    ListReading reading = readingOf(listIds).orElse(null);
    if (reading == null
        || version.listNames().stream().anyMatch(name -> plan.listAmong(name, listIds).isEmpty())) {
      return Fit.UNUSABLE;
    }
    boolean hasThresholds =
        version.listNames().stream()
            .filter(name -> !planned.measurement().filter().listNames().contains(name))
            .allMatch(name -> plan.listAmong(name, listIds).equals(plan.list(name, epoch)));
    return hasThresholds && reading.older().isEmpty() ? Fit.CURRENT : Fit.OUTDATED;
  }

  private Optional<ListReading> readingOf(List<Long> listIds) {
    return ListReading.of(planned.measurement(), plan, epoch, listIds);
  }

  /** What an answer over these contributors must allow for. */
  public OutdatedReports outdatedAmong(List<Contributor> contributors) {
    BitSet devices = new BitSet();
    Set<String> unheard = new TreeSet<>();
    Set<PairHashing> hashings = new HashSet<>();
    Map<List<Long>, List<Contributor>> byLists = new LinkedHashMap<>();
    for (Contributor each : contributors) {
      if (query.filter().includesDevice(each.device())) {
        byLists.computeIfAbsent(each.seal().lists(), _ -> new ArrayList<>()).add(each);
        devices.set(each.device(), of(each) != Fit.CURRENT);
      }
    }
    List<ListDoubt> doubts = new ArrayList<>();
    byLists.forEach(
        (listIds, alike) -> {
          // The scanner could read it, so a coordinator that cannot has only just forgotten a
          // version.
          ListReading reading = readingOf(listIds).orElseThrow();
          doubts.add(ListDoubt.of(planned, reading, alike));
          if (ofLists(planned, listIds) == Fit.OUTDATED) {
            unheard.add("a prefix list's new version");
          }
          List<Long> renumbering = listsThatChangeHashes(reading);
          for (Contributor each : alike) {
            if (lacksEdit(each.seal())) {
              unheard.add("the query's edit");
            }
            if (lacksSecret(each.seal())) {
              unheard.add("the new hash secret");
            }
            if (query.measure().isDistinct()) {
              hashings.add(new PairHashing(each.seal().secretVersion(), renumbering));
            }
          }
        });
    return new OutdatedReports(
        DeviceSet.copyOf(devices),
        unheard,
        hashings.stream()
            .anyMatch(each -> each.secretVersion() != plan.secrets().inForce(epoch).version()),
        hashings.stream().map(PairHashing::secretVersion).collect(Collectors.toSet()),
        hashings.size(),
        doubts);
  }

  /** Labels are hashed by their numbers, except in windows. */
  private List<Long> listsThatChangeHashes(ListReading reading) {
    return Stream.concat(query.key().stream(), query.measure().items().stream())
        .flatMap(part -> Stream.ofNullable(reading.older().get(part.list())))
        .filter(older -> !query.hasWindow() && !older.change().keepsNumbers())
        .map(older -> older.used().id())
        .toList();
  }
}
